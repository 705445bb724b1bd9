// Package proxy simulates the network link between two sites.
package proxy

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	linkReadBytes = 64 << 10
	// maxLinkReadCount bounds the data in flight in each direction of a connection, as a TCP window of 16 MiB would.
	maxLinkReadCount = 256
)

// Link is a TCP proxy on loopback that delays data in both directions, and spreads its connections over addresses.
type Link struct {
	listener  net.Listener
	addresses []string
	delay     time.Duration
	// IsDown closes each connection at its next data.
	IsDown atomic.Bool
	tasks  sync.WaitGroup
	cancel context.CancelFunc
}

// StartLink returns a link that runs until ctx ends or Close is called.
func StartLink(ctx context.Context, addresses []string, roundTrip time.Duration) (*Link, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	l := &Link{listener: listener, addresses: addresses, delay: roundTrip / 2, cancel: cancel}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	l.tasks.Go(func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			l.tasks.Go(func() { l.serveConnection(ctx, client, index) })
		}
	})
	return l, nil
}

// GetEndpoint returns the HTTP URL of the link.
func (l *Link) GetEndpoint() string { return "http://" + l.listener.Addr().String() }

// Close returns once every connection is closed.
func (l *Link) Close() {
	l.cancel()
	l.tasks.Wait()
}

func (l *Link) serveConnection(ctx context.Context, client net.Conn, index int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	// The handshake takes a round trip.
	time.Sleep(2 * l.delay)
	for offset := range l.addresses {
		// Like a load balancer, it skips a node that is down.
		server, err := (&net.Dialer{}).DialContext(ctx, "tcp", l.addresses[(index+offset)%len(l.addresses)])
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		l.tasks.Go(func() {
			l.forward(ctx, server, client)
			cancel()
		})
		l.forward(ctx, client, server)
		return
	}
}

// forward returns once input has ended and its data is written, or after an error.
func (l *Link) forward(ctx context.Context, output io.Writer, input io.Reader) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, maxLinkReadCount)
	l.tasks.Go(func() {
		defer close(packets)
		for buffer := make([]byte, linkReadBytes); ; {
			count, err := input.Read(buffer)
			if err != nil || l.IsDown.Load() {
				return
			}
			select {
			case packets <- packet{append([]byte(nil), buffer[:count]...), time.Now().Add(l.delay)}:
			case <-ctx.Done():
				return
			}
		}
	})
	for next := range packets {
		time.Sleep(time.Until(next.dueTime))
		if _, err := output.Write(next.data); err != nil {
			break
		}
	}
}
