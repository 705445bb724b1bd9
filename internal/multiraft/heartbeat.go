package multiraft

import (
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// idleHeartbeatInterval applies to a node that has not written to its log for idleLogTimeout, in the groups whose members
	// have all answered. It is below leaderTimeout, so followers need not know which interval applies.
	idleHeartbeatInterval = 2 * heartbeatInterval
	idleLogTimeout        = 5 * time.Second
)

// runTicker ticks all leaders together, so that their heartbeats to one node share a write.
func (h *Host) runTicker() {
	lastWriteTime := time.Now()
	for hasSkipped := false; async.WaitForTick(h.ctx, heartbeatInterval); {
		if h.writer.getSyncAge() > transport.MinSlowDelay {
			h.config.Endpoint.ExamineNode(h.node)
		}
		h.writer.syncIfIdle(diskHangTimeout)
		if h.writer.hasNewWrite.Swap(false) {
			lastWriteTime = time.Now()
		}
		// All nodes skip the same ticks of the wall clock. hasSkipped bounds the interval if that clock jumps.
		now := time.Now().Round(heartbeatInterval)
		hasSkipped = !hasSkipped && !now.Truncate(idleHeartbeatInterval).Equal(now) && time.Since(lastWriteTime) >= idleLogTimeout
		h.tickLeaders(hasSkipped)
	}
}

func (h *Host) tickLeaders(shouldSkipAnswered bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, group := range h.groups {
		if group.status.Load().IsLeader && (!shouldSkipAnswered || group.unansweredHeartbeatCount.Load() != 0) {
			group.enqueue(func(in *inbox) { in.isTickDue = true })
		}
	}
}
