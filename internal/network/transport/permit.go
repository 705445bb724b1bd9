package transport

import (
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// permitsPerCore lets handshakes take about 2 ms of each round of the scheduler. With one permit, a node that is
// busy with other work would make only one step of one handshake per round.
const permitsPerCore = 8

// handshakePermit bounds the TLS handshakes that compute concurrently, so that a burst of them queues in the semaphore
// instead of ahead of heartbeats in the scheduler. It is never held across I/O, so a stalled peer delays no other.
// Except for isWaiting and grantTime, it belongs to the connection's goroutine.
type handshakePermit struct {
	// semaphore is nil outside the TLS handshake.
	semaphore chan struct{}
	closed    <-chan struct{}
	isHeld    bool
	isWaiting atomic.Bool
	// grantTime is when acquire last succeeded.
	grantTime atomic.Pointer[time.Time]
}

// acquire waits in order of arrival. It returns net.ErrClosed if the connection closes first.
func (p *handshakePermit) acquire() error {
	p.isWaiting.Store(true)
	defer p.isWaiting.Store(false)
	select {
	case p.semaphore <- struct{}{}:
		p.isHeld = true
		p.grantTime.Store(new(time.Now()))
		// A step is shorter than a time slice. Without this yield, each would end before the next begins,
		// and the queue would form in the scheduler.
		runtime.Gosched()
		return nil
	case <-p.closed:
		return net.ErrClosed
	}
}

// release does nothing unless the permit is held.
func (p *handshakePermit) release() {
	if p.isHeld {
		p.isHeld = false
		<-p.semaphore
	}
}

func (p *handshakePermit) finish() {
	p.release()
	p.semaphore = nil
}
