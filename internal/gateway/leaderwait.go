package gateway

import "sync/atomic"

// leaderWaitBytes estimates the memory of a waiting request's connection and goroutines, with a margin.
const leaderWaitBytes = 128 << 10

// leaderWaits counts the calls that wait for a silent leader to be replaced. They use no capacity of the cluster,
// so up to maxCount of them do not count against the limit of active requests. An overloaded shard keeps
// answering, so overload is still refused at that limit.
type leaderWaits struct {
	count    atomic.Int64
	maxCount int64
	// latency is that of the calls which a leader answered.
	latency smoothedDuration
}

func (w *leaderWaits) getExemptCount() int64 { return min(w.count.Load(), w.maxCount) }

// leaderWait is the part of one callLeader in leaderWaits. Its methods are safe for concurrent use.
type leaderWait struct {
	shard *shardRouter
	state atomic.Int32
}

const (
	waitUncounted = iota
	waitCounted
	waitEnded
)

// countIfSilent counts the call until it ends, if no leader of the shard has answered for watchInterval.
func (w *leaderWait) countIfSilent() {
	g := w.shard.gateway
	if int64(g.getUptime()-watchInterval) >= w.shard.lastAnswerTime.Load() && w.state.CompareAndSwap(waitUncounted, waitCounted) {
		g.leaderWaits.count.Add(1)
	}
}

func (w *leaderWait) end() {
	if w.state.Swap(waitEnded) == waitCounted {
		w.shard.gateway.leaderWaits.count.Add(-1)
	}
}
