package s3api

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// blockHandshakes makes a TCP listener drop each new SYN, and reports whether it does. The client sends that SYN again
// after a second, and then finds the port closed before it has sent a request.
func blockHandshakes(listener net.Listener) bool {
	const flagsOffset, synFlag = 13, 0x02
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: synFlag, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
	}
	return testSocket(listener, func(descriptor int) bool {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}) == nil
	})
}

// limitUnsentBytes lets a write on each connection of listener return as the client reads. By default it returns only
// once a third of a send buffer of up to 4 MiB is free, which takes a slow client longer than stallTimeout.
func limitUnsentBytes(listener net.Listener) {
	testSocket(listener, func(descriptor int) bool {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxWriteBytes/2) == nil
	})
}

func hasQueuedConnection(listener net.Listener) bool {
	return testSocket(listener, func(descriptor int) bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		return readyCount != 0
	})
}

// getQueuedDuration returns the time since the handshake of connection, on which nothing has been sent yet.
func getQueuedDuration(connection net.Conn) (duration time.Duration) {
	testSocket(connection, func(descriptor int) bool {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			duration = time.Duration(info.Last_data_sent) * time.Millisecond
		}
		return err == nil
	})
	return duration
}

// hasPeerClosed reports whether the kernel has received the end of the stream or a reset, even behind unread data.
func hasPeerClosed(connection net.Conn) bool {
	return testSocket(connection, func(descriptor int) bool {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err == nil && info.State != unix.BPF_TCP_ESTABLISHED
	})
}

// testSocket returns the result of test for the descriptor of a listener or connection, or false if it has no open one.
func testSocket(endpoint any, test func(descriptor int) bool) (result bool) {
	if socket, isSocket := endpoint.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { result = test(int(descriptor)) })
		}
	}
	return result
}
