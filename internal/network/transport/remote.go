package transport

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	minDialBackoff = 25 * time.Millisecond
	maxDialBackoff = 400 * time.Millisecond
	// Each dial of a replaced node costs its successor a handshake, which delays its registration. Every node of the map
	// may dial, so each waits replacedBackoffPerNode times their number, up to maxReplacedBackoff.
	replacedBackoffPerNode = 5 * time.Millisecond
	maxReplacedBackoff     = 5 * time.Second
	// maxBodyConnectionCount bounds the ClassBody connections to one node. TLS on one connection uses one core.
	maxBodyConnectionCount = 4
	// A connection's load is its outstanding calls plus one per loadUnitBytes queued. It is busy from busyLoad.
	loadUnitBytes = 256 << 10
	busyLoad      = 8
	// roundTripSmoothing is the inverse weight of a new round-trip sample.
	roundTripSmoothing = 4
)

var errNoAddress = fmt.Errorf("%w: address is unknown", ErrUnreachable)

// remoteNode holds the outbound connections to one node and what is known of its health.
type remoteNode struct {
	transport *Transport
	id        cluster.NodeID
	// isSlow and hasLatenessVerdict mirror the node's examination.
	isSlow, hasLatenessVerdict atomic.Bool
	// hasSent means that a byte has arrived from the node since its latest stall check began. Bytes of ClassRepair do not
	// count, because they may have waited in a socket.
	hasSent, hasStallVerdict atomic.Bool
	// isSuspected mirrors suspicion != nil.
	isSuspected atomic.Bool
	// unusedTicks counts monitor ticks since a caller last received the suspicion error.
	unusedTicks   atomic.Int32
	roundTripTime atomic.Int64
	repairPacer   Pacer
	// repairWindowBytes is zero until SetRepairWindow.
	repairWindowBytes atomic.Int64
	// lastInboundTick is the Transport.tickCount of the latest byte on a connection from the node.
	lastInboundTick int

	mutex       sync.Mutex
	connections [classCount][]*connection
	// advertisedAddress is from the latest handshake, and suggestedAddress from a third node after that.
	advertisedAddress, suggestedAddress string
	// suspicion wraps ErrUnreachable. Calls return it until retryTime or, if it wraps errSilent, until it is cleared.
	suspicion    error
	retryTime    time.Time
	failureCount int
	// minRoundTrip is zero before the first sample.
	minRoundTrip time.Duration
}

// selectConnection returns a connection for a new frame, which may still be dialling.
func (r *remoteNode) selectConnection(class Class) (*connection, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.suspicion != nil {
		r.unusedTicks.Store(0)
		if errors.Is(r.suspicion, errSilent) {
			return nil, r.suspicion
		}
	}
	return r.selectConnectionLocked(class)
}

func (r *remoteNode) selectConnectionLocked(class Class) (*connection, error) {
	connections := r.listConnectionsLocked(class)
	if len(connections) == 0 {
		return r.dialLocked(class)
	}
	if class != ClassBody {
		return connections[0], nil
	}
	// Filling connections in order coalesces small frames and lets surplus connections become idle.
	selected, isDialling := connections[0], false
	for _, c := range connections {
		switch load := c.getLoad(); {
		case !c.isEstablished.Load():
			isDialling = true
		case load < busyLoad:
			return c, nil
		case load < selected.getLoad():
			selected = c
		}
	}
	if !isDialling && len(connections) < maxBodyConnectionCount {
		// The frame does not wait for the additional connection.
		_, _ = r.dialLocked(class)
	}
	return selected, nil
}

func (c *connection) getLoad() int64 {
	return int64(c.callCount.Load()) + c.queuedBytes.Load()/loadUnitBytes
}

func (r *remoteNode) listConnectionsLocked(class Class) []*connection {
	r.connections[class] = slices.DeleteFunc(r.connections[class], func(c *connection) bool { return c.isRetired.Load() })
	return r.connections[class]
}

func (r *remoteNode) dialLocked(class Class) (*connection, error) {
	if r.suspicion != nil && time.Now().Before(r.retryTime) {
		return nil, r.suspicion
	}
	address := r.selectAddressLocked()
	if address == "" {
		return nil, errNoAddress
	}
	c := r.transport.newConnection(class, r)
	r.connections[class] = append(r.connections[class], c)
	r.transport.startConnection(c, func() error { return c.dial(address) })
	return c, nil
}

// releaseRetired drops the references to retired connections of class, and with them their TLS buffers.
func (r *remoteNode) releaseRetired(class Class) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.listConnectionsLocked(class)
}

// probe pings the node on ClassMetadata unless a ping is outstanding. A new connection pings after its handshake.
func (r *remoteNode) probe() {
	r.mutex.Lock()
	c, err := r.selectConnectionLocked(ClassMetadata)
	r.mutex.Unlock()
	if err == nil && c.isEstablished.Load() {
		c.probe()
	}
}

// suspect records a failed dial or a silent connection.
func (r *remoteNode) suspect(reason error) {
	var minBackoff time.Duration
	if errors.Is(reason, ErrReplaced) {
		minBackoff = min(time.Duration(len(r.transport.getMap().Nodes))*replacedBackoffPerNode, maxReplacedBackoff)
	}
	r.mutex.Lock()
	isFirstFailure := r.suspicion == nil
	r.suspicion = wrapUnreachable(reason)
	r.isSuspected.Store(true)
	r.transport.hasSuspectedNode.Store(true)
	r.retryTime = time.Now().Add(max(min(minDialBackoff<<min(r.failureCount, 8), maxDialBackoff), minBackoff))
	r.failureCount++
	r.mutex.Unlock()
	if isFirstFailure {
		r.unusedTicks.Store(0)
		r.transport.config.Logger.Info("peer is unreachable", "peer", r.id, "error", reason)
	}
}

// closeRepairConnections closes the connections that rely on ClassMetadata for their silence detection.
func (r *remoteNode) closeRepairConnections() {
	r.mutex.Lock()
	connections := slices.Clone(r.connections[ClassRepair])
	r.mutex.Unlock()
	for _, c := range connections {
		_ = c.close(errSilent)
	}
}

// recordHandshake notes that the node advertised address on source.
func (r *remoteNode) recordHandshake(address string, source *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advertisedAddress, r.suggestedAddress = address, ""
	if errors.Is(r.suspicion, errSilent) {
		// A probe that began during the outage may hang until its timeout, and new calls would wait behind it.
		for _, c := range r.connections[ClassMetadata] {
			if c != source && !c.isEstablished.Load() {
				_ = c.close(errIdle)
			}
		}
	}
	r.clearSuspicionLocked()
}

func (r *remoteNode) recordPong(sample time.Duration) {
	r.updateMinRoundTrip(sample)
	r.transport.holders.recordAnswer(r.id)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clearSuspicionLocked()
	smoothed := max(int64(sample), 0)
	if previous := r.roundTripTime.Load(); previous != 0 {
		smoothed = previous + (smoothed-previous)/roundTripSmoothing
	}
	r.roundTripTime.Store(smoothed)
}

func (r *remoteNode) clearSuspicionLocked() {
	r.suspicion, r.failureCount = nil, 0
	r.isSuspected.Store(false)
}
