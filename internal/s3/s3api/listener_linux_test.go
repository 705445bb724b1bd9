package s3api

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/s3/headerlimit"
)

// blockWithoutCapabilities calls blockHandshakes on a thread without capabilities, which ends with its goroutine.
func blockWithoutCapabilities(listener net.Listener) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		var none [2]unix.CapUserData
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
		result <- errors.Join(err, blockHandshakes(listener))
	}()
	return <-result
}

func TestBlockedListenerKeepsItsQueueAndEstablishesNoConnection(t *testing.T) {
	listener, err := (&transport.OSNetwork{}).Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	queued, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer queued.Close()
	require.NoError(t, blockWithoutCapabilities(listener))
	_, err = net.Dial("tcp", listener.Addr().String())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	require.True(t, hasQueuedConnection(listener))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.False(t, hasQueuedConnection(listener))
	_, err = queued.Write([]byte("x"))
	require.NoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)
	_, err = accepted.Write([]byte("y"))
	require.NoError(t, err)
	_, err = queued.Read(make([]byte, 1))
	require.NoError(t, err)
}

// A write that the kernel buffers by megabytes says nothing about a slow client's progress for minutes.
func TestDownloadIsWrittenAsItsClientReads(t *testing.T) {
	f := newFixture(t)
	listener, err := (&transport.OSNetwork{}).Listen("127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = f.server.Serve(listener) }()
	f.endpoint = "http://" + listener.Addr().String()
	// The first connection may be established before Serve has set the option.
	require.Equal(t, 200, f.send("HEAD", "/photos", "", "Connection", "close").status)
	require.Eventually(t, func() bool { return f.server.connectionCount.Load() == 0 }, time.Minute, time.Millisecond)
	require.Equal(t, 200, f.send("HEAD", "/photos", "").status)
	f.server.connections.mutex.Lock()
	defer f.server.connections.mutex.Unlock()
	require.Len(t, f.server.connections.elements, 1)
	for connection := range f.server.connections.elements {
		socket, err := connection.(*headerlimit.Connection).Conn.(syscall.Conn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			limit, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
			require.NoError(t, err)
			require.Positive(t, limit)
			require.Less(t, limit, maxWriteBytes)
		}))
	}
}
