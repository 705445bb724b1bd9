package transport

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// keepAliveDelay keeps an idle connection in the state tables of firewalls. The transport detects silence itself.
const keepAliveDelay = 3 * time.Minute

// OSNetwork is the operating system's TCP network. If it listens on one IP address, it dials from that address,
// so that firewall rules see one address per node. Use one OSNetwork per Transport.
type OSNetwork struct {
	sourceAddress atomic.Pointer[net.TCPAddr]
}

// Listen binds address. Only the dialer sends TCP keep-alives.
func (n *OSNetwork) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	// A Multipath TCP listener would pass the interface binding of a stopping S3 server on to its queued connections.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if bound := listener.Addr().(*net.TCPAddr); !bound.IP.IsUnspecified() {
		n.sourceAddress.Store(&net.TCPAddr{IP: bound.IP, Zone: bound.Zone})
	}
	return tcpListener{listener}, nil
}

// SyscallConn implements syscall.Conn.
func (l tcpListener) SyscallConn() (syscall.RawConn, error) {
	return l.Listener.(syscall.Conn).SyscallConn()
}

// Dial connects to address.
func (n *OSNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: keepAliveDelay}
	if source := n.sourceAddress.Load(); source != nil {
		dialer.LocalAddr, dialer.Control = source, deferPortSelection
	}
	return wrapConnection(dialer.DialContext(ctx, "tcp", address))
}
