package s3api

import (
	"errors"
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// blockHandshakes makes the kernel refuse new connections to a TCP listener, which still completes the handshakes in
// progress and keeps its queue. It binds the listener to an interface that does not exist, so that no SYN matches it.
// Since Linux 5.7 that needs no capability, whereas a socket filter needs CAP_NET_ADMIN.
func blockHandshakes(listener net.Listener) (err error) {
	err = errors.ErrUnsupported
	testSocket(listener, func(descriptor int) bool {
		err = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32)
		return err == nil
	})
	return err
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
