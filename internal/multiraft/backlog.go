package multiraft

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// On a node with too little CPU, messages wait for a processor longer than the timeouts last. Leaders would step down,
// campaigns and probes would repeat, and that work would keep the queues long. So each node measures its queue delay,
// its heartbeats carry that, and the timeouts between two nodes grow with the delays of both.

const (
	// queueCountPerMessage is the number of times that a message waits on one node: for its writer or reader, for its
	// group and for the log writer.
	queueCountPerMessage = 3
	// usualQueueDelay fits into every timeout, and is not counted.
	usualQueueDelay = 20 * time.Millisecond
	// queueDelayDecayDivisor gives the estimate a half-life of 5 s, because the delay comes in bursts.
	queueDelayDecayDivisor = 16
	// maxQueueDelay bounds the effect of another node on the timeouts of this one.
	maxQueueDelay = 20 * time.Second
	// backlogQueueDelay is the delay from which optional work waits.
	backlogQueueDelay = 250 * time.Millisecond
)

// queueDelays has the estimate of how long a goroutine waits for a processor and a group for a worker, on this node and its peers.
type queueDelays struct {
	estimate atomic.Int64
	// reports maps a cluster.NodeID to its latest queueDelayReport, unless that is zero.
	reports sync.Map

	mutex sync.Mutex
	// probeTime is zero unless a probe is running.
	probeTime      time.Time
	lastProbeDelay time.Duration
}

type queueDelayReport struct {
	delay time.Duration
	// expiryTime follows the timeouts that delay has extended.
	expiryTime time.Time
}

// update runs once in each heartbeatInterval. The estimate at most doubles and adds one interval, so that one pause
// of the process has little effect.
func (d *queueDelays) update(workers *async.Queue) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delay := d.lastProbeDelay
	if !d.probeTime.IsZero() {
		delay = max(delay, time.Since(d.probeTime))
	} else {
		d.probeTime = time.Now()
		workers.Go(d.finishProbe)
	}
	previous := d.getOwn()
	delay = min(max(delay-usualQueueDelay, previous-previous/queueDelayDecayDivisor), 2*previous+heartbeatInterval, maxQueueDelay)
	d.estimate.Store(int64(delay.Truncate(time.Millisecond)))
	for node, report := range d.reports.Range {
		if time.Now().After(report.(queueDelayReport).expiryTime) {
			d.reports.CompareAndDelete(node, report)
		}
	}
}

func (d *queueDelays) finishProbe() {
	// This waits behind the other runnable goroutines, as the writers of the log and of the connections do.
	runtime.Gosched()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastProbeDelay, d.probeTime = time.Since(d.probeTime), time.Time{}
}

func (d *queueDelays) getOwn() time.Duration { return time.Duration(d.estimate.Load()) }

func (d *queueDelays) recordReport(node cluster.NodeID, delay time.Duration) {
	if delay = min(delay, maxQueueDelay); delay > 0 {
		d.reports.Store(node, queueDelayReport{delay, time.Now().Add(maxUnansweredCount*heartbeatInterval + 2*queueCountPerMessage*delay)})
	} else {
		d.reports.Delete(node)
	}
}

// getAllowance returns what a timeout adds for the queues of this node and of node.
func (d *queueDelays) getAllowance(node cluster.NodeID) time.Duration {
	delay := d.getOwn()
	if report, exists := d.reports.Load(node); exists {
		delay += report.(queueDelayReport).delay
	}
	return queueCountPerMessage * delay
}

// getTickStride returns the number of heartbeat intervals between two ticks of a leader. Raft's check of the quorum
// then outlasts the allowance of the fastest of its other members.
func (d *queueDelays) getTickStride(members []cluster.ReplicaID) uint64 {
	var allowance time.Duration
	for index, member := range members {
		if next := d.getAllowance(member.Node()); index == 0 || next < allowance {
			allowance = next
		}
	}
	return uint64(2*allowance/quorumTimeout) + 1
}

// IsBacklogged reports whether the groups wait so long for their turn that optional work, such as the balancing of leaders, should wait.
func (h *Host) IsBacklogged() bool { return h.queueDelays.getOwn() >= backlogQueueDelay }
