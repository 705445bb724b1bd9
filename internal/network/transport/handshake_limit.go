package transport

import (
	"slices"
	"sync"
	"time"
)

// idleHandshakeTimeout is how long a handshake keeps its slot against a new connection while it waits for its peer.
// Without it, a burst of dialers would close each other's handshakes before any of them ends.
const idleHandshakeTimeout = 500 * time.Millisecond

// pendingHandshakes holds the accepted connections that have not authenticated yet, oldest first.
type pendingHandshakes struct {
	mutex       sync.Mutex
	connections []*connection
}

// add adds c. Beyond maxCount it removes and returns the oldest idle connection, or c if none is idle. The caller closes that one.
func (p *pendingHandshakes) add(c *connection, maxCount int) (removed *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.connections) >= maxCount {
		index := slices.IndexFunc(p.connections, (*connection).isHandshakeIdle)
		if index < 0 {
			return c
		}
		removed = p.connections[index]
		p.connections = slices.Delete(p.connections, index, index+1)
	}
	p.connections = append(p.connections, c)
	return removed
}

func (p *pendingHandshakes) remove(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
}

// isHandshakeIdle reports whether the peer has caused no step of the handshake for idleHandshakeTimeout.
func (c *connection) isHandshakeIdle() bool {
	if c.socket.permit.isWaiting.Load() {
		return false
	}
	stepTime := c.socket.permit.grantTime.Load()
	if stepTime == nil {
		stepTime = &c.startTime
	}
	return time.Since(*stepTime) >= idleHandshakeTimeout
}
