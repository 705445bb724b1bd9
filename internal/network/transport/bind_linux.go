package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortSelection makes connect select the local port instead of bind. Connections to different peers can then share
// a port; otherwise all nodes on one IP address together could dial only about 28,000 connections.
func deferPortSelection(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// A kernel without the option selects the port in bind.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
}
