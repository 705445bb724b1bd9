package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

var (
	// errIdle is the reason for a deliberate close, which says nothing about the peer.
	errIdle   = errors.New("connection is no longer needed")
	errSilent = errors.New("node is silent")
	// errRetired means that a connection takes no more frames.
	errRetired = fmt.Errorf("%w: connection is closed", ErrUnreachable)
)

// connection is one TLS connection. An outbound connection queues frames while it is still being dialled.
type connection struct {
	transport *Transport
	isInbound bool
	// remote is the expected node of an outbound connection, or nil if any node will do.
	remote    *remoteNode
	startTime time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	socket    socket

	// node, stream and the class of an inbound connection are valid once isEstablished is set.
	class         Class
	node          cluster.NodeID
	stream        *tls.Conn
	isEstablished atomic.Bool
	// recoveryID is that of this node's map at the handshake, and isForeign means that the peer's map had another.
	recoveryID cluster.RecoveryID
	isForeign  bool
	// process is the Holder.Process of the admitted peer, or zero.
	process atomic.Uint64
	// established is closed after a successful handshake.
	established chan struct{}

	// isRetired is set, with mutex held, when the connection takes no more requests or one-way messages.
	isRetired atomic.Bool
	// callCount counts the calls that await a response or, if isInbound, the requests being read or handled.
	callCount   atomic.Int32
	queuedBytes atomic.Int64
	// wasUsed is set by requests and one-way messages and cleared by the monitor.
	wasUsed          atomic.Bool
	isProbing        atomic.Bool
	isCheckScheduled atomic.Bool
	monitorState     monitorState

	// hasCarriedOneWay belongs to the reading goroutine, and unflushedBytes to the writing one.
	hasCarriedOneWay bool
	unflushedBytes   int
	writeFunction    func()

	mutex       sync.Mutex
	raw         net.Conn
	closeReason error
	queue       *frameBatch
	hasWriter   bool
	lastID      uint64
	calls       map[uint64]chan<- callResult
	// handlerCancels holds the running handlers of an inbound connection by request ID.
	handlerCancels map[uint64]context.CancelFunc
}

func (t *Transport) newConnection(class Class, remote *remoteNode) *connection {
	c := &connection{
		transport: t, class: class, remote: remote, startTime: time.Now(), established: make(chan struct{}),
		calls: map[uint64]chan<- callResult{}, handlerCancels: map[uint64]context.CancelFunc{},
	}
	c.socket.transport, c.socket.onRead, c.writeFunction = t, c.recordRead, c.writeQueue
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *connection) recordRead() {
	c.scheduleCheck()
	c.grantCredit()
}

// attach passes ownership of raw to c.
func (c *connection) attach(raw net.Conn) {
	c.socket.attach(raw)
	c.mutex.Lock()
	c.raw = raw
	isClosed := c.closeReason != nil
	c.mutex.Unlock()
	if isClosed {
		_ = raw.Close()
	}
}

// run is the connection's goroutine.
func (c *connection) run(establish func() error) {
	if c.remote != nil {
		defer c.remote.releaseRetired(c.class)
	}
	// A handshake needs a much larger stack than this goroutine, which lasts as long as the connection.
	result := make(chan error, 1)
	c.transport.workers.Go(func() { result <- establish() })
	if err := <-result; err != nil {
		c.transport.metrics.handshakeFailures.Inc()
		c.transport.config.Logger.Debug("peer handshake failed", "inbound", c.isInbound, "error", c.fail(err))
		return
	}
	c.socket.finishHandshake(c.class)
	if c.isInbound && c.class == ClassRepair {
		c.socket.pacer, c.socket.credit.raised = c.transport.GetRepairPacer(c.node), make(chan struct{}, 1)
	}
	connectionGauge := c.transport.metrics.classes[c.class].connections
	connectionGauge.Inc()
	defer connectionGauge.Dec()

	c.mutex.Lock()
	c.isEstablished.Store(c.closeReason == nil)
	c.startWriterLocked()
	c.mutex.Unlock()
	close(c.established)
	if c.remote != nil && c.class == ClassMetadata {
		c.sendPing()
	}
	reason := c.fail(c.readFrames())
	if c.hasCarriedOneWay && !errors.Is(reason, errIdle) && !errors.Is(reason, errClosed) {
		c.transport.notifyDisconnect(c.node)
	}
}

// fail is close for a reason that may make the remote node suspected. The suspicion is recorded before any call
// returns, so that an immediate retry sees it.
func (c *connection) fail(reason error) error {
	if c.remote != nil && !c.isRetired.Load() && (!c.isEstablished.Load() || errors.Is(reason, errSilent)) {
		c.remote.suspect(reason)
	}
	return c.close(reason)
}

// close fails the outstanding calls and cancels the running handlers. It returns the reason of the first close.
func (c *connection) close(reason error) error {
	c.mutex.Lock()
	if c.closeReason != nil {
		defer c.mutex.Unlock()
		return c.closeReason
	}
	c.closeReason = reason
	c.isRetired.Store(true)
	raw, queue, calls, handlerCancels := c.raw, c.queue, c.calls, c.handlerCancels
	c.queue, c.calls, c.handlerCancels = nil, nil, nil
	callError := wrapUnreachable(reason)
	if c.isEstablished.Load() {
		callError = fmt.Errorf("%w: %w", ErrConnectionLost, reason)
	}
	c.mutex.Unlock()

	c.cancel()
	if raw != nil {
		_ = raw.Close()
	}
	if queue != nil {
		c.releaseBatch(queue)
	}
	for _, results := range calls {
		results <- callResult{err: callError}
	}
	for _, cancel := range handlerCancels {
		cancel()
	}
	return reason
}

func wrapUnreachable(reason error) error {
	if errors.Is(reason, ErrUnreachable) {
		return reason
	}
	return fmt.Errorf("%w: %w", ErrUnreachable, reason)
}

// submit queues a one-way message or, if results is not nil, a request, whose ID it assigns.
func (c *connection) submit(f *frame, results chan<- callResult) error {
	if err := f.validate(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeReason != nil && !c.isEstablished.Load() {
		return wrapUnreachable(c.closeReason)
	}
	if c.isRetired.Load() {
		return errRetired
	}
	if queuedBytes := c.queuedBytes.Load(); queuedBytes >= maxQueuedBytes {
		c.transport.metrics.classes[c.class].overloads.Inc()
		return fmt.Errorf("%w: send queue holds %d bytes", ErrOverloaded, queuedBytes)
	}
	if results != nil {
		c.lastID++
		f.id = c.lastID
		c.calls[f.id] = results
		c.callCount.Add(1)
	}
	c.wasUsed.Store(true)
	c.enqueueLocked(f)
	c.startWriterLocked()
	return nil
}

// takeCall removes an outstanding call. If the result is not nil, no other goroutine sends on it; otherwise the
// call has been abandoned, or its result is being sent without blocking.
func (c *connection) takeCall(id uint64) chan<- callResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	results := c.calls[id]
	delete(c.calls, id)
	return results
}

func (c *connection) sendPing() { c.sendControl(framePing, uint64(time.Since(c.startTime))) }

// retire begins to close an outbound connection, unless it has come into use. The acceptor completes the close.
func (c *connection) retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRetired.Load() || c.wasUsed.Load() || c.callCount.Load() > 0 {
		return
	}
	c.isRetired.Store(true)
	c.enqueueLocked(&frame{kind: frameGoodbye})
	c.startWriterLocked()
}
