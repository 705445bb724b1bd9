package transport

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

// The monitor counts its own punctual ticks instead of reading a clock. So a pause of this process, or a period
// in which it gets no CPU, is not mistaken for the silence of a peer.
const (
	tickInterval = 250 * time.Millisecond
	// pingTicks without a byte in one direction make a busy dialer ping, and a reading acceptor send a keep-alive.
	pingTicks = 2
	// heartbeatPingTicks replaces pingTicks for sparse one-way messages to a node that is sending to this one.
	heartbeatPingTicks = int(5 * time.Second / tickInterval)
	// silenceTicks without a received byte close a busy outbound connection or end a dial.
	silenceTicks = 8
	// inboundSilenceTicks without a received byte close a busy inbound connection.
	inboundSilenceTicks = 2 * silenceTicks
	// repairSilenceTicks replaces both on ClassRepair, where the sender may be waiting for its rate limiter.
	// A failed node is detected sooner, by pings on ClassMetadata.
	repairSilenceTicks = int(time.Minute / tickInterval)
	handshakeTicks     = int(10 * time.Second / tickInterval)
	// idleTicks without use close an outbound connection. An acceptor waits twice as long.
	// A gateway with 6 writes per second meets each of 1,000 leaders every three minutes on average.
	idleTicks = int(20 * time.Minute / tickInterval)
	// sweepTicks separate the checks of all connections. Other ticks check only those that are in use.
	sweepTicks = int(5 * time.Second / tickInterval)
	// Of the outbound connections unused for sweepTicks, the most recently used ones stay open: one per
	// idleConnectionBytes of Config.MemoryBytes, and at least minIdleCount.
	idleConnectionBytes = 64 << 10
	minIdleCount        = 512
	// probeTicks is how long a suspected node is probed after a caller last received the suspicion error.
	probeTicks = int32(time.Minute / tickInterval)
)

var errHandshakeTimeout = errors.New("handshake timed out")

// monitorState belongs to the monitor goroutine.
type monitorState struct {
	ageTicks, unusedTicks int
	// silentTicks counts ticks without a received byte. On an outbound connection only busy ticks count.
	silentTicks int
	// unwrittenTicks counts ticks without a sent byte, in which an acceptor was receiving or a dialer was busy.
	unwrittenTicks int
	// lastReadTick and lastCheckTick are the Transport.tickCount of the latest received byte and the latest check.
	lastReadTick, lastCheckTick int
	// isUnconfirmed is set from the use of an outbound connection until the next received byte.
	isUnconfirmed bool
}

func (t *Transport) runMonitor() {
	for startTime := time.Now(); async.WaitForTick(t.ctx, tickInterval); startTime = time.Now() {
		t.checkConnections(time.Since(startTime) < 2*tickInterval)
		if t.hasSuspectedNode.Swap(false) {
			t.checkRemoteNodes()
		}
	}
}

func (t *Transport) checkConnections(isPunctual bool) {
	t.tickCount++
	connections, isSweep := t.takeScheduledConnections(), t.tickCount%sweepTicks == 0
	if isSweep {
		connections = t.listConnections()
	}
	for _, c := range connections {
		c.checkActivity(isPunctual)
	}
	if isSweep {
		t.retireIdleConnections(connections)
	}
}

// scheduleCheck makes the next tick check c. It follows each event that may make c busy.
func (c *connection) scheduleCheck() {
	if t := c.transport; !c.isCheckScheduled.Load() && !c.isCheckScheduled.Swap(true) {
		t.scheduleMutex.Lock()
		defer t.scheduleMutex.Unlock()
		t.scheduledConnections = append(t.scheduledConnections, c)
	}
}

func (t *Transport) takeScheduledConnections() []*connection {
	t.scheduleMutex.Lock()
	connections := t.scheduledConnections
	t.scheduledConnections = nil
	t.scheduleMutex.Unlock()
	return slices.DeleteFunc(connections, func(c *connection) bool {
		c.isCheckScheduled.Store(false)
		return c.ctx.Err() != nil
	})
}

func (c *connection) checkActivity(isPunctual bool) {
	state, now := &c.monitorState, c.transport.tickCount
	if state.lastCheckTick == 0 {
		state.lastReadTick = now
	} else {
		state.unusedTicks += now - state.lastCheckTick
	}
	state.lastCheckTick = now
	hasRead := c.socket.hasRead.Swap(false)
	if hasRead {
		state.silentTicks, state.isUnconfirmed, state.lastReadTick = 0, false, now
	} else if isPunctual {
		state.silentTicks++
	}
	if state.unwrittenTicks++; c.socket.hasWritten.Swap(false) {
		state.unwrittenTicks = 0
	}
	switch {
	case !c.isEstablished.Load():
		c.scheduleCheck()
		c.checkHandshake()
	case c.isInbound:
		c.checkInbound(hasRead)
	default:
		c.checkOutbound(hasRead)
	}
}

func (t *Transport) getMaxIdleCount() int {
	return max(int(t.config.MemoryBytes/idleConnectionBytes), minIdleCount)
}

func (t *Transport) retireIdleConnections(connections []*connection) {
	connections = slices.DeleteFunc(connections, func(c *connection) bool {
		return c.isInbound || !c.isEstablished.Load() || c.monitorState.unusedTicks < sweepTicks
	})
	maxIdleCount := t.getMaxIdleCount()
	if len(connections) > maxIdleCount {
		slices.SortFunc(connections, func(a, b *connection) int {
			return cmp.Compare(a.monitorState.unusedTicks, b.monitorState.unusedTicks)
		})
	}
	for index, c := range connections {
		if index >= maxIdleCount || c.monitorState.unusedTicks >= idleTicks {
			c.retire()
		}
	}
}

func (c *connection) checkHandshake() {
	state := &c.monitorState
	if c.socket.permit.isWaiting.Load() {
		// The delay is this node's own and says nothing about the peer.
		state.silentTicks = 0
		return
	}
	state.ageTicks++
	if !c.isInbound && state.silentTicks >= silenceTicks {
		c.failSilent()
	} else if state.ageTicks >= handshakeTicks {
		_ = c.fail(errHandshakeTimeout)
	}
}

func (c *connection) checkInbound(hasRead bool) {
	state := &c.monitorState
	if hasRead {
		c.transport.getRemoteNode(c.node).lastInboundTick = c.transport.tickCount
	}
	isBusy := c.callCount.Load() > 0 || c.queuedBytes.Load() > 0
	if isBusy || hasRead {
		c.scheduleCheck()
	}
	switch {
	case isBusy && c.isSilent(inboundSilenceTicks):
		c.failSilent()
	case c.transport.tickCount-state.lastReadTick >= 2*idleTicks:
		_ = c.close(errIdle)
	case !hasRead:
		state.unwrittenTicks = 0
	case state.unwrittenTicks > pingTicks && c.queuedBytes.Load() == 0:
		// The dialer's ping may be queued behind a long upload.
		c.sendControl(frameKeepAlive, 0)
	}
}

func (c *connection) checkOutbound(hasRead bool) {
	state := &c.monitorState
	wasUsed, hasCalls := c.wasUsed.Swap(false), c.callCount.Load() > 0
	if wasUsed || hasCalls {
		state.isUnconfirmed = !hasRead && (state.isUnconfirmed || hasCalls || !c.isExchangingHeartbeats())
		state.unusedTicks = 0
	}
	if c.class == ClassRepair && c.remote != nil && state.unusedTicks == 0 {
		// This also keeps the round-trip time current for the repair controller.
		c.remote.probe()
	}
	isBusy := hasCalls || state.isUnconfirmed || c.isProbing.Load() || c.isRetired.Load()
	if isBusy {
		c.scheduleCheck()
	}
	switch {
	case !isBusy:
		state.silentTicks, state.unwrittenTicks = 0, 0
	case c.isSilent(silenceTicks):
		c.failSilent()
	case c.isRetired.Load():
	case state.silentTicks >= pingTicks:
		c.probe()
	case state.unwrittenTicks >= pingTicks && c.queuedBytes.Load() == 0:
		// The pong may be queued behind a long download, during which the acceptor must receive bytes from this side.
		c.sendPing()
	}
}

// isExchangingHeartbeats reports whether an outbound connection that was unused in the previous tick needs no ping yet.
// Otherwise the pings of an idle node would be as many as its Raft messages.
func (c *connection) isExchangingHeartbeats() bool {
	now := c.transport.tickCount
	return c.monitorState.unusedTicks > 1 && now-c.monitorState.lastReadTick < heartbeatPingTicks &&
		c.remote != nil && c.remote.lastInboundTick > 0 && now-c.remote.lastInboundTick <= pingTicks
}

// isSilent takes the usual limit of an established connection's silent ticks.
func (c *connection) isSilent(tickCount int) bool {
	if c.class == ClassRepair {
		tickCount = repairSilenceTicks
	}
	excessCount := c.monitorState.silentTicks - tickCount
	if excessCount < 0 {
		return false
	}
	getAllowance := c.transport.examiner.getHooks().GetQueueAllowance
	return getAllowance == nil || excessCount >= int(getAllowance(c.node)/tickInterval)
}

// probe sends a ping unless one is outstanding, and keeps the connection busy until a pong arrives.
func (c *connection) probe() {
	if !c.isProbing.Swap(true) {
		c.sendPing()
	}
}

func (c *connection) failSilent() {
	c.transport.metrics.silences.Inc()
	isNodeSilent := c.remote != nil && c.class == ClassMetadata && !c.isRetired.Load()
	_ = c.fail(errSilent)
	if isNodeSilent {
		c.remote.closeRepairConnections()
	}
}

// checkRemoteNodes probes suspected nodes, at intervals that double while no caller queries them.
// It then forgets those that are gone.
func (t *Transport) checkRemoteNodes() {
	t.remoteNodes.Range(func(_, value any) bool {
		remote := value.(*remoteNode)
		if !remote.isSuspected.Load() {
			return true
		}
		t.hasSuspectedNode.Store(true)
		switch {
		case remote.unusedTicks.Load() < probeTicks:
			// Every gateway may suspect the same node, and each probe of a wiped one costs its successor a handshake.
			ticks := uint32(remote.unusedTicks.Add(1))
			if (ticks <= silenceTicks || bits.OnesCount32(ticks) == 1) && !t.getMap().IsGone(remote.id) {
				remote.probe()
			}
		case t.getMap().IsGone(remote.id):
			t.remoteNodes.Delete(remote.id)
		}
		return true
	})
}
