package s3api

import (
	"container/list"
	"context"
	"errors"
	"log/slog"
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
	// minEvictedIdleDuration spares a connection whose client is probably about to send a request. It exceeds the
	// keepalive_timeout of deploy/nginx.conf too.
	minEvictedIdleDuration = drainIdleTimeout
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
// waited for either since the previous call. maxWriteTimeout bounds such a wait.
func (s *Server) WatchTransfers() (hasTransferred func() bool) {
	finishedCount := s.transfers.finishedCount.Load()
	return func() bool {
		previousCount := finishedCount
		finishedCount = s.transfers.finishedCount.Load()
		return s.transfers.startedCount.Load() > previousCount
	}
}

// connectionTracker lets a server stop without closing a connection on which a proxy may be sending a request, and
// selects the idle connections that new ones replace.
type connectionTracker struct {
	// activeCount is the number of connections with a request in progress.
	activeCount atomic.Int64

	mutex     sync.Mutex
	listeners []net.Listener
	// acceptLoops counts the listeners whose accepted connections may not have been recorded yet.
	acceptLoops sync.WaitGroup
	// order has the active connections, then boundary, and then the idle ones, longest idle first.
	order    list.List
	boundary *list.Element
	// elements has the element of each open connection. Its value is a *trackedConnection.
	elements map[net.Conn]*list.Element
}

type trackedConnection struct {
	connection net.Conn
	// idleTime is the time since which the connection has had no request, or zero during one.
	idleTime time.Time
}

func newConnectionTracker() *connectionTracker {
	t := &connectionTracker{elements: map[net.Conn]*list.Element{}}
	t.boundary = t.order.PushBack(nil)
	return t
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
	if state == http.StateNew {
		t.elements[connection] = t.order.PushBack(&trackedConnection{connection, time.Now()})
		return
	}
	element := t.elements[connection]
	if element == nil {
		// It has been evicted.
		return
	}
	tracked := element.Value.(*trackedConnection)
	if tracked.idleTime.IsZero() {
		t.activeCount.Add(-1)
	}
	switch state {
	case http.StateIdle:
		tracked.idleTime = time.Now()
		t.order.MoveToBack(element)
	case http.StateActive:
		tracked.idleTime = time.Time{}
		t.order.MoveToFront(element)
		t.activeCount.Add(1)
	default:
		t.order.Remove(element)
		delete(t.elements, connection)
	}
}

// evictIdleConnection removes the connection that has been idle longest, and returns it for the caller to close.
// It returns nil unless over maxCount connections are open and that one has been idle for minEvictedIdleDuration, or
// over twice as many are open.
func (t *connectionTracker) evictIdleConnection(maxCount int64) net.Conn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element, count := t.boundary.Next(), int64(len(t.elements))
	if element == nil || count <= maxCount {
		return nil
	}
	tracked := element.Value.(*trackedConnection)
	if count <= 2*maxCount && time.Since(tracked.idleTime) < minEvictedIdleDuration {
		return nil
	}
	t.order.Remove(element)
	delete(t.elements, tracked.connection)
	return tracked.connection
}

func (t *connectionTracker) hasConnectionInUse() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	newest := t.order.Back()
	return t.activeCount.Load() > 0 || newest != t.boundary && time.Since(newest.Value.(*trackedConnection).idleTime) < drainIdleTimeout
}

// drainConnections closes the listeners, and returns when ctx ends or no connection is in use.
// Responses must close their connections.
func (t *connectionTracker) drainConnections(ctx context.Context, logger *slog.Logger) {
	t.mutex.Lock()
	listeners := t.listeners
	t.listeners = nil
	t.mutex.Unlock()
	for _, listener := range listeners {
		// Closing a listener resets the connections that the kernel has established and the server has not accepted.
		err := blockHandshakes(listener)
		if err != nil && !errors.Is(err, errors.ErrUnsupported) {
			logger.Warn("the stop may reset new S3 connections, because the listener cannot be blocked", "error", err)
		}
		for isPending := err == nil; isPending && async.Sleep(ctx, drainPollInterval); {
			isPending = hasQueuedConnection(listener)
		}
		_ = listener.Close()
	}
	t.acceptLoops.Wait()
	for isInUse := t.hasConnectionInUse(); isInUse && async.Sleep(ctx, drainPollInterval); {
		isInUse = t.hasConnectionInUse()
	}
}
