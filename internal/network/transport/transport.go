// Package transport carries requests and one-way messages between nodes over mutually authenticated connections.
//
// A connection has one class and one direction: the dialer sends requests and one-way messages, and the acceptor
// sends responses. Locks are taken in the order remoteNode.mutex, Transport.mutex, connection.mutex, and none is
// held across I/O.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	defaultMemoryBytes = 256 << 20
	// maxHandshakeCount is the default and the upper bound of Config.MaxHandshakeCount.
	maxHandshakeCount = 2048
	acceptRetryDelay  = 50 * time.Millisecond
)

var errClosed = errors.New("transport is closed")

// Transport is one node's connection to its peers. Its methods are safe for concurrent use.
type Transport struct {
	config    Config
	tlsConfig *tls.Config
	listener  net.Listener
	metrics   *metrics
	budgets   [classCount]budget
	workers   async.Pool
	examiner  *examiner
	stalls    *stallDetector
	holders   holderTable
	refusals  chan Refusal
	// succeededEpoch is the highest epoch that SucceedHolder has accepted.
	succeededEpoch atomic.Uint64
	// tickCount and the fields that hold one of its values belong to the monitor goroutine.
	tickCount        int
	hasSuspectedNode atomic.Bool
	// scheduleMutex guards scheduledConnections. No other lock is taken while it is held.
	scheduleMutex        sync.Mutex
	scheduledConnections []*connection

	handlers            registry[methodHandler]
	receivers           registry[Receiver]
	unrestrictedMethods registry[bool]
	foreignNodes        foreignNodeTable
	// remoteNodes maps cluster.NodeID to *remoteNode.
	remoteNodes       sync.Map
	pendingHandshakes pendingHandshakes
	// handshakeSemaphore has an element for each handshakePermit that is held.
	handshakeSemaphore chan struct{}
	// uploadWindow bounds the ClassRepair bytes of each second.
	uploadWindow *semaphore.Weighted
	// preconnectDemand holds a token while Preconnect has been called since the preconnector's last step.
	preconnectDemand chan struct{}

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex               sync.Mutex
	connections         map[*connection]struct{}
	disconnectCallbacks []func(cluster.NodeID)
	isClosed            bool
}

// New binds config.ListenAddress. The transport can make calls immediately, and accepts connections after Start.
// An empty config.AdvertiseAddress selects the bound address.
func New(config Config) (*Transport, error) {
	tlsConfig, err := newTLSConfig(config.Secrets)
	if err != nil {
		return nil, err
	}
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers on %q: %w", config.ListenAddress, err)
	}
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, listener.Addr().String())
	config.MemoryBytes = cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	config.MaxHandshakeCount = min(cmp.Or(config.MaxHandshakeCount, maxHandshakeCount), maxHandshakeCount)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	t := &Transport{
		uploadWindow:       semaphore.NewWeighted(uploadWindowCapacity),
		config:             config,
		tlsConfig:          tlsConfig,
		listener:           listener,
		metrics:            newMetrics(config.Registerer),
		connections:        map[*connection]struct{}{},
		handshakeSemaphore: make(chan struct{}, permitsPerCore*runtime.GOMAXPROCS(0)),
		preconnectDemand:   make(chan struct{}, 1),
		holders:            holderTable{holders: map[cluster.NodeID]Holder{}, refused: map[cluster.NodeID]*refusedProcess{}},
		foreignNodes:       foreignNodeTable{notifications: make(chan ForeignNode, foreignNodeQueueSize), nodes: map[cluster.NodeID]ForeignNode{}},
		refusals:           make(chan Refusal, 1),
	}
	for class := range Class(classCount) {
		t.budgets[class].configure(class, config.MemoryBytes)
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.examiner, t.stalls = newExaminer(t), newStallDetector()
	t.goroutines.Go(t.runMonitor)
	t.goroutines.Go(t.examiner.run)
	t.goroutines.Go(t.runPreconnector)
	return t, nil
}

// Start begins to accept connections.
func (t *Transport) Start() { t.goroutines.Go(t.acceptConnections) }

// Close closes the listener and all connections, cancels running handlers and waits for them.
// Later calls to Close do nothing.
func (t *Transport) Close() error {
	t.mutex.Lock()
	wasClosed := t.isClosed
	t.isClosed = true
	t.mutex.Unlock()
	if wasClosed {
		return nil
	}
	t.cancel()
	err := t.listener.Close()
	for _, c := range t.listConnections() {
		_ = c.close(errClosed)
	}
	t.goroutines.Wait()
	t.workers.Close()
	return err
}

// Node returns the ID of this node.
func (t *Transport) Node() cluster.NodeID { return t.config.Node }

// Address returns the address that this node advertises.
func (t *Transport) Address() string { return t.config.AdvertiseAddress }

// Handle sets the handler for requests of method.
func (t *Transport) Handle(method string, handler Handler) {
	t.handlers.set(method, methodHandler{serve: handler})
}

// HandleInline is Handle for a handler that returns within microseconds. It runs on the goroutine that reads the
// connection, and its context never ends.
func (t *Transport) HandleInline(method string, handler Handler) {
	t.handlers.set(method, methodHandler{serve: handler, isInline: true})
}

type methodHandler struct {
	serve    Handler
	isInline bool
}

// Receive sets the receiver for one-way messages of method. Messages without a receiver are dropped.
func (t *Transport) Receive(method string, receiver Receiver) { t.receivers.set(method, receiver) }

// OnDisconnect adds a callback that runs when a connection that carried one-way messages from a node breaks.
// Closing an idle connection does not count. The callback must not block.
func (t *Transport) OnDisconnect(callback func(cluster.NodeID)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.disconnectCallbacks = append(t.disconnectCallbacks, callback)
}

func (t *Transport) notifyDisconnect(node cluster.NodeID) {
	t.mutex.Lock()
	callbacks := t.disconnectCallbacks
	t.mutex.Unlock()
	for _, callback := range callbacks {
		callback(node)
	}
}

// PrepareConnection begins to dial node unless it has a connection of class, so that a later call waits less.
func (t *Transport) PrepareConnection(node cluster.NodeID, class Class) {
	if node != t.Node() {
		// The call reports an error again.
		_, _ = t.getRemoteNode(node).selectConnection(class)
	}
}

// Send queues a copy of payload as a one-way message on ClassMetadata, and reports whether it did. It never blocks.
// The messages of one connection arrive in order; those that are in flight when it breaks are lost.
func (t *Transport) Send(node cluster.NodeID, method string, payload []byte) bool {
	c, err := t.getRemoteNode(node).selectConnection(ClassMetadata)
	if err == nil {
		err = c.submit(&frame{kind: frameOneWay, method: method, Message: Message{Header: payload}}, nil)
	}
	if err != nil {
		t.metrics.droppedMessages.Inc()
	}
	return err == nil
}

// IsSuspected reports whether the latest attempt to reach node ended in a dial failure or in silence.
// A suspected node is probed in the background for as long as callers ask about it.
func (t *Transport) IsSuspected(node cluster.NodeID) bool {
	remote := t.getRemoteNode(node)
	if !remote.isSuspected.Load() {
		return false
	}
	remote.unusedTicks.Store(0)
	return true
}

// IsReplaced reports whether the latest attempt to reach node found a later incarnation at its address.
func (t *Transport) IsReplaced(node cluster.NodeID) bool {
	remote := t.getRemoteNode(node)
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	return errors.Is(remote.suspicion, ErrReplaced)
}

// GetRoundTripTime returns the smoothed round-trip time of pings to node on ClassMetadata, or 0 if it is unknown.
func (t *Transport) GetRoundTripTime(node cluster.NodeID) time.Duration {
	return time.Duration(t.getRemoteNode(node).roundTripTime.Load())
}

func (t *Transport) getRemoteNode(node cluster.NodeID) *remoteNode {
	remote, exists := t.remoteNodes.Load(node)
	if !exists {
		remote, _ = t.remoteNodes.LoadOrStore(node, &remoteNode{transport: t, id: node})
	}
	return remote.(*remoteNode)
}

func (t *Transport) acceptConnections() {
	for {
		raw, err := t.listener.Accept()
		if t.ctx.Err() != nil && err != nil || errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.config.Logger.Warn("accept peer connection", "error", err)
			async.Sleep(t.ctx, acceptRetryDelay)
			continue
		}
		c := t.newConnection(ClassMetadata, nil)
		c.isInbound = true
		c.attach(raw)
		if removed := t.pendingHandshakes.add(c, t.config.MaxHandshakeCount); removed != nil {
			if _ = removed.close(ErrOverloaded); removed == c {
				continue
			}
		}
		t.startConnection(c, func() error {
			defer t.pendingHandshakes.remove(c)
			return c.accept()
		})
	}
}

// startConnection runs establish and then reads from c until it closes.
func (t *Transport) startConnection(c *connection, establish func() error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		_ = c.close(errClosed)
		return
	}
	t.connections[c] = struct{}{}
	c.scheduleCheck()
	t.goroutines.Go(func() {
		c.run(establish)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.connections, c)
	})
}

func (t *Transport) listConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(make([]*connection, 0, len(t.connections)), maps.Keys(t.connections))
}

// getMap returns the cluster map, which is empty before the node has joined a cluster.
func (t *Transport) getMap() *cluster.Map {
	if clusterMap := t.config.Maps.GetMap(); clusterMap != nil {
		return clusterMap
	}
	return &cluster.Map{}
}

// GetClusterVersion returns the cluster version of the node's map, or zero without a map.
func (t *Transport) GetClusterVersion() uint32 { return t.getMap().ClusterVersion }

// registry is a copy-on-write map from method names, so that a lookup takes no lock.
type registry[T any] struct {
	mutex   sync.Mutex
	entries atomic.Pointer[map[string]T]
}

func (r *registry[T]) set(method string, value T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entries := map[string]T{}
	if previous := r.entries.Load(); previous != nil {
		maps.Copy(entries, *previous)
	}
	entries[method] = value
	r.entries.Store(&entries)
}

func (r *registry[T]) get(method []byte) (value T) {
	if entries := r.entries.Load(); entries != nil {
		value = (*entries)[string(method)]
	}
	return value
}
