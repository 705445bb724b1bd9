package transport

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDialFromTheListenAddressReservesNoPortInBind(t *testing.T) {
	network := &OSNetwork{}
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := network.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	socket, err := connection.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		value, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)
		require.NoError(t, err)
		require.Equal(t, 1, value)
	}))
}
