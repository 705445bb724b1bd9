package shardclient

import (
	"sync/atomic"
	"time"
)

// leaderWaits describes the calls to leaders.
type leaderWaits struct {
	count atomic.Int64
	// latency is that of the calls which a leader answered.
	latency SmoothedDuration
}

// GetWaitingCallCount returns the number of calls that wait for a silent leader to be replaced.
// They use no capacity of the cluster.
func (c *Client) GetWaitingCallCount() int64 { return c.leaderWaits.count.Load() }

// GetLeaderLatency returns the recent mean latency of the calls that a leader answered.
func (c *Client) GetLeaderLatency() time.Duration { return c.leaderWaits.latency.GetValue() }

// leaderWait is the part of one callLeader in leaderWaits. Its methods are safe for concurrent use.
type leaderWait struct {
	waits *leaderWaits
	state atomic.Int32
}

const (
	waitUncounted = iota
	waitCounted
	waitEnded
)

// countIfSilent counts the call until it ends, if no leader of the shard has answered for WatchInterval.
func (w *leaderWait) countIfSilent(s *Router) {
	if int64(s.client.GetUptime()-WatchInterval) >= s.lastAnswerTime.Load() && w.state.CompareAndSwap(waitUncounted, waitCounted) {
		w.waits.count.Add(1)
	}
}

func (w *leaderWait) end() {
	if w.state.Swap(waitEnded) == waitCounted {
		w.waits.count.Add(-1)
	}
}
