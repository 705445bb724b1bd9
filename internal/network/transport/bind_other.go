//go:build !linux

package transport

import "syscall"

// deferPortSelection does nothing, because only Linux has IP_BIND_ADDRESS_NO_PORT.
func deferPortSelection(_, _ string, _ syscall.RawConn) error { return nil }
