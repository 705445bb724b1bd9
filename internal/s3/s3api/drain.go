package s3api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// drainIdleTimeout is how long a stopping server waits for a request on an open connection. It exceeds the
	// keepalive_timeout of deploy/nginx.conf, which cannot repeat an upload that it has begun to send.
	drainIdleTimeout = 2 * time.Second
	// drainPollInterval also covers the round trip of a TCP handshake.
	drainPollInterval = 50 * time.Millisecond
)

// transferTracker counts the reads of request bodies and the writes of response bodies.
type transferTracker struct {
	startedCount, finishedCount atomic.Uint64
	// largeDiscardCount is the number of requests that are discarding over smallDiscardReadBytes.
	largeDiscardCount atomic.Int64
}

func (t *transferTracker) trackIO(operation func([]byte) (int, error), buffer []byte) (int, error) {
	t.startedCount.Add(1)
	defer t.finishedCount.Add(1)
	return operation(buffer)
}

// WatchTransfers returns a function that reports whether any request has read from its client, written to it or
// waited for either since the previous call. stallTimeout bounds such a wait.
func (s *Server) WatchTransfers() (hasTransferred func() bool) {
	finishedCount := s.transfers.finishedCount.Load()
	return func() bool {
		previousCount := finishedCount
		finishedCount = s.transfers.finishedCount.Load()
		return s.transfers.startedCount.Load() > previousCount
	}
}

// connectionTracker lets a server stop without closing a connection on which a proxy may be sending a request.
type connectionTracker struct {
	mutex     sync.Mutex
	listeners []net.Listener
	// acceptLoops counts the listeners whose accepted connections may not have been recorded yet.
	acceptLoops sync.WaitGroup
	// idleTimes has the time since which each open connection has had no request, or zero during one.
	idleTimes map[net.Conn]time.Time
}

// addListener returns the function to call when listener accepts no more connections.
func (t *connectionTracker) addListener(listener net.Listener) (finishAccepting func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.listeners = append(t.listeners, listener)
	t.acceptLoops.Add(1)
	return t.acceptLoops.Done
}

func (t *connectionTracker) recordState(connection net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch state {
	case http.StateNew, http.StateIdle:
		t.idleTimes[connection] = time.Now()
	case http.StateActive:
		t.idleTimes[connection] = time.Time{}
	default:
		delete(t.idleTimes, connection)
	}
}

func (t *connectionTracker) hasConnectionInUse() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, idleTime := range t.idleTimes {
		if idleTime.IsZero() || time.Since(idleTime) < drainIdleTimeout {
			return true
		}
	}
	return false
}

// drainConnections closes the listeners, and returns when ctx ends or no connection is in use.
// Responses must close their connections.
func (t *connectionTracker) drainConnections(ctx context.Context) {
	t.mutex.Lock()
	listeners := t.listeners
	t.listeners = nil
	t.mutex.Unlock()
	for _, listener := range listeners {
		// Closing a listener resets the connections that the kernel has established and the server has not accepted.
		for isPending := blockHandshakes(listener); isPending && async.Sleep(ctx, drainPollInterval); {
			isPending = hasQueuedConnection(listener)
		}
		_ = listener.Close()
	}
	t.acceptLoops.Wait()
	for isInUse := t.hasConnectionInUse(); isInUse && async.Sleep(ctx, drainPollInterval); {
		isInUse = t.hasConnectionInUse()
	}
}
