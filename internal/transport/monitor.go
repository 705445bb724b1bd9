package transport

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// The monitor counts its own punctual ticks instead of reading a clock. So a pause of this process, or a period
// in which it gets no CPU, is not mistaken for the silence of a peer.
const (
	tickInterval = 250 * time.Millisecond
	// pingTicks without a byte in one direction make a busy dialer ping, and a reading acceptor send a keep-alive.
	pingTicks = 2
	// silenceTicks without a received byte close a busy outbound connection or end a dial.
	silenceTicks = 8
	// inboundSilenceTicks without a received byte close a busy inbound connection.
	inboundSilenceTicks = 2 * silenceTicks
	// repairSilenceTicks replaces both on ClassRepair, where the sender may be waiting for its rate limiter.
	// A failed node is detected sooner, by pings on ClassMetadata.
	repairSilenceTicks = int(time.Minute / tickInterval)
	handshakeTicks     = int(10 * time.Second / tickInterval)
	// idleTicks without use close an outbound connection. An acceptor waits twice as long.
	idleTicks = int(time.Minute / tickInterval)
	// Of the outbound connections unused for minIdleTicks, the maxIdleCount most recently used ones stay open.
	minIdleTicks = int(5 * time.Second / tickInterval)
	maxIdleCount = 512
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
	// isUnconfirmed is set from the use of an outbound connection until the next received byte.
	isUnconfirmed bool
}

func (t *Transport) runMonitor() {
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	for {
		startTime := time.Now()
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
		}
		isPunctual := time.Since(startTime) < 2*tickInterval
		t.checkConnections(isPunctual)
		t.checkRemoteNodes()
		timer.Reset(tickInterval)
	}
}

func (t *Transport) checkConnections(isPunctual bool) {
	var idleConnections []*connection
	for _, c := range t.listConnections() {
		state := &c.monitorState
		hasRead := c.socket.hasRead.Swap(false)
		if hasRead {
			state.silentTicks, state.isUnconfirmed = 0, false
		} else if isPunctual {
			state.silentTicks++
		}
		if state.unwrittenTicks++; c.socket.hasWritten.Swap(false) {
			state.unwrittenTicks = 0
		}
		switch {
		case !c.isEstablished.Load():
			c.checkHandshake()
		case c.isInbound:
			c.checkInbound(hasRead)
		default:
			c.checkOutbound(hasRead)
			if state.unusedTicks >= minIdleTicks {
				idleConnections = append(idleConnections, c)
			}
		}
	}
	if len(idleConnections) > maxIdleCount {
		slices.SortFunc(idleConnections, func(a, b *connection) int {
			return cmp.Compare(a.monitorState.unusedTicks, b.monitorState.unusedTicks)
		})
	}
	for index, c := range idleConnections {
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
	isBusy := c.callCount.Load() > 0 || c.queuedBytes.Load() > 0
	switch {
	case isBusy && state.silentTicks >= c.getSilenceLimit(inboundSilenceTicks):
		c.failSilent()
	case state.silentTicks >= 2*idleTicks:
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
	if state.unusedTicks++; wasUsed || hasCalls {
		state.unusedTicks, state.isUnconfirmed = 0, !hasRead
	}
	if c.class == ClassRepair && c.remote != nil && state.unusedTicks == 0 {
		// This also keeps the round-trip time current for the repair controller.
		c.remote.probe()
	}
	isBusy := hasCalls || state.isUnconfirmed || c.isProbing.Load() || c.isRetired.Load()
	switch {
	case !isBusy:
		state.silentTicks, state.unwrittenTicks = 0, 0
	case state.silentTicks >= c.getSilenceLimit(silenceTicks):
		c.failSilent()
	case c.isRetired.Load():
	case state.silentTicks >= pingTicks:
		c.probe()
	case state.unwrittenTicks >= pingTicks && c.queuedBytes.Load() == 0:
		// The pong may be queued behind a long download, during which the acceptor must receive bytes from this side.
		c.sendPing()
	}
}

func (c *connection) getSilenceLimit(tickCount int) int {
	if c.class == ClassRepair {
		return repairSilenceTicks
	}
	return tickCount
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

// checkRemoteNodes probes suspected nodes, and forgets gone nodes that no caller queries.
func (t *Transport) checkRemoteNodes() {
	t.remoteNodes.Range(func(_, value any) bool {
		remote := value.(*remoteNode)
		switch {
		case !remote.isSuspected.Load():
		case remote.unusedTicks.Load() < probeTicks:
			remote.unusedTicks.Add(1)
			remote.probe()
		case t.getMap().IsGone(remote.id):
			t.remoteNodes.Delete(remote.id)
		}
		return true
	})
}
