package s3client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// ThrottledBufferSize is the size of each buffer of a throttled connection, in the kernel and in this process.
	ThrottledBufferSize = 32 << 10
	// segmentSize is that of Ethernet. The server's kernel sizes its send buffer in segments, and with the 64 KiB
	// segments of a loopback interface it would accept megabytes at once.
	segmentSize = 1460
	// maxTimerDelay is the lateness that a connection makes up for. After a longer gap it gains no credit.
	maxTimerDelay = 5 * time.Millisecond
)

// Throttle opens connections that behave like slow links. It is safe for concurrent use.
type Throttle struct {
	// Each connection draws its rate uniformly from this range.
	MinBytesPerSecond, MaxBytesPerSecond int64

	byteCount atomic.Int64
}

// GetByteCount returns the bytes that all connections have sent and received.
func (t *Throttle) GetByteCount() int64 { return t.byteCount.Load() }

// GetMaxTransferTime returns the time that the slowest connection needs for byteCount bytes.
func (t *Throttle) GetMaxTransferTime(byteCount int64) time.Duration {
	return computeTransferTime(byteCount, t.MinBytesPerSecond)
}

func computeTransferTime(byteCount, bytesPerSecond int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(bytesPerSecond) * float64(time.Second))
}

func (t *Throttle) dial(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{Control: limitSocketBuffers}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return t.wrapConnection(socket), nil
}

func (t *Throttle) wrapConnection(socket net.Conn) net.Conn {
	link := pacer{bytesPerSecond: t.MinBytesPerSecond + rand.Int64N(t.MaxBytesPerSecond-t.MinBytesPerSecond+1), byteCount: &t.byteCount}
	return &throttledConnection{Conn: socket, reads: link, writes: link}
}

func limitSocketBuffers(_, _ string, socket syscall.RawConn) (optionErr error) {
	err := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, ThrottledBufferSize),
			syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_SNDBUF, ThrottledBufferSize),
			syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentSize))
	})
	return errors.Join(err, optionErr)
}

// pacer is one direction of a link.
type pacer struct {
	bytesPerSecond int64
	byteCount      *atomic.Int64
	busyUntil      time.Time
}

// waitForTransfer sleeps until the link has carried count more bytes.
func (p *pacer) waitForTransfer(count int) {
	if time.Since(p.busyUntil) > maxTimerDelay {
		p.busyUntil = time.Now()
	}
	p.busyUntil = p.busyUntil.Add(computeTransferTime(int64(count), p.bytesPerSecond))
	time.Sleep(time.Until(p.busyUntil))
	p.byteCount.Add(int64(count))
}

type throttledConnection struct {
	net.Conn
	reads, writes pacer
	// deferredSize is the size of the latest read if its wait is outstanding.
	deferredSize int
}

// Read defers the wait of a full buffer to the next call, so that the caller verifies the bytes while they are in the
// processor's cache.
func (c *throttledConnection) Read(output []byte) (int, error) {
	if c.deferredSize > 0 {
		c.reads.waitForTransfer(c.deferredSize)
		c.deferredSize = 0
	}
	count, err := c.Conn.Read(output[:min(len(output), ThrottledBufferSize)])
	if count == ThrottledBufferSize {
		c.deferredSize = count
	} else {
		c.reads.waitForTransfer(count)
	}
	return count, err
}

func (c *throttledConnection) Write(input []byte) (total int, err error) {
	for piece := range slices.Chunk(input, ThrottledBufferSize) {
		c.writes.waitForTransfer(len(piece))
		count, err := c.Conn.Write(piece)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}
