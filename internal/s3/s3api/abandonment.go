package s3api

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

// A client may close its connection after a complete write, which must then still take effect. But it may also have given
// up and written again elsewhere. So the write is proposed only within 10 s of the earliest time at which it can have been sent.
// journal/bug-abandoned-write-undoes-newer-ones.md has the alternatives.

const (
	// defaultDisconnectTimeout lets a write outlast an election. The rest of the 10 s covers a pause below minPause.
	defaultDisconnectTimeout = object.MaxProposalDelay
	// proxyRetryTimeout is the proxy_next_upstream_timeout of deploy/nginx.conf, which a repeated request has already used.
	proxyRetryTimeout = 3 * time.Second
	// maxBufferedBytes exceeds what the sockets and a proxy between a client and the node hold with Linux's defaults.
	maxBufferedBytes = 32 << 20
	// maxBacklogWait exceeds the time for which reads wait while the bytes that a delay has held back in those buffers arrive.
	maxBacklogWait = 2 * time.Second
	// minInheritedAge saves a fast request the system call that tests for the end of its stream.
	minInheritedAge = time.Millisecond
	// overtakeMargin keeps a client's previous write from refusing its next one. With object.MaxProposalDelay it makes the 10 s.
	overtakeMargin = object.OvertakeMargin
	// proxyPassesCloseHeader is non-empty if the proxy closes the request's connection when the client closes its own.
	proxyPassesCloseHeader = "X-Kavrel-Proxy-Passes-Close"
)

// clientConnection is the state that the consecutive requests of a connection share. Its methods accept nil.
type clientConnection struct {
	// socket is the connection below TLS.
	socket net.Conn
	// acceptTime is the end of the wait in the listener's queue.
	acceptTime time.Time
	// startPausedDuration excludes the pauses of the node that the next request cannot have waited for.
	startPausedDuration time.Duration
	// pipelineDelay is the time, without pauses, for which the next request may have waited for earlier ones since the client left.
	pipelineDelay time.Duration
}

// clientConnectionKey is the context key of a request's *clientConnection.
type clientConnectionKey struct{}

func (s *Server) newConnectionContext(ctx context.Context, connection net.Conn) context.Context {
	ctx = addConnectionToContext(ctx, connection)
	now := time.Now()
	client := &clientConnection{socket: ctx.Value(connectionKey{}).(net.Conn), acceptTime: now, startPausedDuration: s.pauses.getPausedDuration(now)}
	// The kernel establishes connections and receives their requests during a pause.
	if queuedDuration := getQueuedDuration(client.socket); queuedDuration >= minPause {
		client.startPausedDuration -= queuedDuration
	}
	return context.WithValue(ctx, clientConnectionKey{}, client)
}

// finishRequest forgets the delays so far, unless the client has left. Its pipelined requests may then be as old as the finished one.
func (c *clientConnection) finishRequest(finished *requestAge) {
	if c == nil {
		return
	}
	now := time.Now()
	if age, pausedDuration := finished.measureAge(now); age >= minInheritedAge && c.hasEndOfStream() {
		c.pipelineDelay = age - pausedDuration
	} else {
		c.startPausedDuration = finished.pauses.getPausedDuration(now)
	}
}

func (c *clientConnection) hasEndOfStream() bool { return c != nil && hasPeerClosed(c.socket) }

// requestAge bounds the time since the client has passed the received part of a request to its socket.
type requestAge struct {
	pauses *pauseMeter
	mutex  sync.Mutex
	// receivedTime is the start of the request. The node may have been paused for startDelay since its arrival.
	receivedTime time.Time
	startDelay   time.Duration
	// readTime is the start of the request or the end of its latest read, and readPausedDuration is from that time.
	readTime           time.Time
	readPausedDuration time.Duration
	// gap is the time from readTime to the start of the next read, without pauses.
	gap time.Duration
	// previous and current together cover at least the latest maxBufferedBytes or maxBacklogWait. No earlier delay has held the latest byte back.
	previous, current readWindow
}

// readWindow has the delays that the node has caused while it read byteCount consecutive bytes.
type readWindow struct {
	byteCount           int
	startPausedDuration time.Duration
	// longestGap is the longest time between two reads, and totalGap the sum of those times, without pauses.
	longestGap, totalGap time.Duration
	// waitDuration is the time within reads, without pauses.
	waitDuration time.Duration
}

func (a *requestAge) initialize(pauses *pauseMeter, client *clientConnection, now time.Time) {
	a.pauses, a.readTime, a.readPausedDuration = pauses, now, pauses.getPausedDuration(now)
	if a.current.startPausedDuration = a.readPausedDuration; client != nil {
		a.current.startPausedDuration, a.current.longestGap = client.startPausedDuration, client.pipelineDelay
	}
	a.previous, a.receivedTime, a.startDelay = a.current, now, a.readPausedDuration-a.current.startPausedDuration
	if client != nil && now.Sub(client.acceptTime) >= maxResumeDelay {
		// The request would have started earlier if it had arrived during an earlier pause or in the listener's queue.
		a.startDelay = min(a.startDelay, pauses.getRecentPausedDuration(now))
	}
}

func (a *requestAge) startRead(now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pausedDuration := a.pauses.getPausedDuration(now) - a.readPausedDuration
	a.gap = now.Sub(a.readTime) - pausedDuration
	a.current.longestGap, a.current.totalGap = max(a.current.longestGap, a.gap), a.current.totalGap+a.gap
}

func (a *requestAge) finishRead(now time.Time, byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pausedDuration := a.pauses.getPausedDuration(now)
	a.current.waitDuration += now.Sub(a.readTime) - a.gap - (pausedDuration - a.readPausedDuration)
	a.readTime, a.readPausedDuration = now, pausedDuration
	if a.current.byteCount += byteCount; a.current.byteCount >= maxBufferedBytes || a.current.waitDuration >= maxBacklogWait {
		a.previous, a.current = a.current, readWindow{startPausedDuration: a.readPausedDuration}
	}
}

// measureAge returns the age, and the part of it in which the node was paused.
func (a *requestAge) measureAge(now time.Time) (age, pausedDuration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	readDelay := a.readPausedDuration - a.previous.startPausedDuration + max(a.previous.longestGap, a.current.longestGap)
	return now.Sub(a.readTime) + readDelay, a.pauses.getPausedDuration(now) - a.previous.startPausedDuration
}

// measureHeldDuration returns what the age lacks if the node has held the request's end back by many short gaps.
func (a *requestAge) measureHeldDuration() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return max(a.previous.totalGap+a.current.totalGap-max(a.previous.longestGap, a.current.longestGap), 0)
}

// estimateArrivalTime returns the time by time.Now at which the request has reached the node's socket. Only its signing
// time tells how much of a recent pause on an idle connection it has waited for.
func (r *request) estimateArrivalTime() time.Time {
	age := &r.body.age
	return age.receivedTime.Add(-min(age.startDelay, max(r.startTime.Sub(r.signedTime), 0)))
}

// isClosePassedOn reports whether the proxy of the request closes its connection once it notices the client's close.
func (r *request) isClosePassedOn() bool {
	return r.route.mayRunLong() || r.getHeader(proxyPassesCloseHeader) != ""
}

// measureUnwatched implements object.Body.MeasureUnwatched. nginx misses a close that precedes the end of its reading. To refuse
// every old upload would fail those of waiting clients under load, so only a newer write of its key refuses one.
func (r *request) measureUnwatched() time.Duration {
	age, _ := r.body.age.measureAge(time.Now())
	heldDuration := r.body.age.measureHeldDuration()
	if age < r.getMaxAge() && heldDuration < proxyRetryTimeout {
		// The deadline of the proposal is within the 10 s.
		return 0
	}
	return max(age+heldDuration-overtakeMargin, 0)
}

// getMaxAge returns the age up to which the request is proposed although its client may have left.
func (r *request) getMaxAge() time.Duration {
	if r.isProxied {
		return r.server.disconnectTimeout - proxyRetryTimeout
	}
	return r.server.disconnectTimeout
}

// mayRunLong reports whether the request can rightly take longer than getMaxAge. No client sends it without reading the
// response, so deploy/nginx.conf passes its end of stream on.
func (o *route) mayRunLong() bool {
	return o.flags&isCopy != 0 || o.name == "UploadPart" || o.name == "DeleteObjects" || o.name == "Replicate"
}

// CheckAbandonment implements object.AbandonmentChecker.
func (r *request) CheckAbandonment() (time.Duration, error) {
	age, pausedDuration := r.body.age.measureAge(time.Now())
	switch maxAge := r.getMaxAge(); {
	case age < maxAge:
		return maxAge - age, nil
	case r.http.Context().Err() != nil || r.client.hasEndOfStream():
		return 0, object.ErrRequestAbandoned.WithMessage("The request has waited for %s, and its client has closed the connection.", age.Round(time.Millisecond))
	case r.isProxied && (pausedDuration > maxAge || !r.isClosePassedOn()):
		// nginx also misses an end of stream that arrives while it waits for the node to read.
		return 0, object.ErrRequestAbandoned.WithMessage("The request has waited for %s behind a proxy, which hides whether its client has left.", age.Round(time.Millisecond))
	}
	// The client is still connected.
	return object.MaxProposalDelay, nil
}

// delayCancellation makes r.ctx end once the client's stream has ended and the request has getMaxAge, at a shutdown, or with
// release. net/http cancels it at once, but a client may close its connection, or only its sending side, after a complete write.
// An incomplete body still fails its next read.
func (r *request) delayCancellation() (release func()) {
	server, parent := r.server, r.ctx
	r.isProxied = r.getHeader(proxyRequestIDHeader) != ""
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() {
		defer cancel()
		age, _ := r.body.age.measureAge(time.Now())
		select {
		case <-ctx.Done():
		case <-server.requestsCanceled:
		case <-time.After(r.getMaxAge() - age):
		}
	})
	r.ctx = object.WithAbandonmentChecker(ctx, r)
	return func() {
		stop()
		cancel()
	}
}
