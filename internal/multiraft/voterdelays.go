package multiraft

import (
	"context"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// The transport compares a node with reference nodes, which may be slow too. So a follower also compares its leader
// with the group's other voters. That verdict applies to one group, and has no effect but on its leadership.

const (
	// A comparison takes the shortest delay of comparisonRoundCount rounds, so a queue that empties does not count.
	comparisonRoundCount = 12
	comparisonInterval   = 200 * time.Millisecond
	// transferRoundCount is that number before a transfer of leadership, which a wrong result only postpones.
	transferRoundCount = 2
	// comparisonLifetime is how long a follower's result waits for those of the others.
	comparisonLifetime = 10 * time.Second
)

// nodeDelays has the lowest result of MeasureDelay for each of some nodes.
type nodeDelays map[cluster.NodeID]time.Duration

// measureDelays probes subject and others concurrently. It returns nil as soon as subject answers within
// transport.MinSlowDelay.
func (h *Host) measureDelays(ctx context.Context, subject cluster.NodeID, others []cluster.NodeID, roundCount int) nodeDelays {
	probe := func(node cluster.NodeID) time.Duration { return h.config.Endpoint.MeasureDelay(ctx, node) }
	if len(others) == 0 || probe(subject) <= transport.MinSlowDelay {
		return nil
	}
	nodes, shortest := append([]cluster.NodeID{subject}, others...), nodeDelays{}
	for round := range roundCount {
		for index, duration := range async.Map(nodes, probe) {
			if round == 0 || duration < shortest[nodes[index]] {
				shortest[nodes[index]] = duration
			}
		}
		if shortest[subject] <= transport.MinSlowDelay || !async.Sleep(ctx, comparisonInterval) {
			return nil
		}
	}
	return shortest
}

// listThirdVoters returns the nodes of the voters other than this replica and subject.
func (s *Status) listThirdVoters(subject cluster.ReplicaID) (nodes []cluster.NodeID) {
	for _, voter := range s.Membership.Voters {
		if voter != s.ID && voter != subject {
			nodes = append(nodes, voter.Node())
		}
	}
	return nodes
}

// isSlowerThanMajority reports whether the replica of status forms a majority with voters that answer much sooner than subject.
// The queue allowance of those voters counts, because their shortest delay understates their queues. That of subject does not.
func (r nodeDelays) isSlowerThanMajority(status *Status, subject cluster.ReplicaID, queues *queueDelays) bool {
	faster := slices.DeleteFunc(slices.Clone(status.Membership.Voters), func(voter cluster.ReplicaID) bool {
		duration, isMeasured := r[voter.Node()]
		return voter != status.ID && (!isMeasured || r[subject.Node()] <= transport.ComputeDelayLimit(duration)+queues.getAllowance(voter.Node()))
	})
	return r != nil && status.Membership.HasQuorum(faster)
}

// IsSlowerThanMajority reports whether the followers would replace voter if it became the leader. It sends probes.
func (g *Group) IsSlowerThanMajority(ctx context.Context, voter cluster.ReplicaID) bool {
	status := g.GetStatus()
	return g.host.measureDelays(ctx, voter.Node(), status.listThirdVoters(voter), transferRoundCount).isSlowerThanMajority(status, voter, &g.host.queueDelays)
}

// queueComparison runs when a request to node is late. On overflow it is dropped, and the next late request repeats it.
func (h *Host) queueComparison(node cluster.NodeID) {
	if _, isPending := h.pendingComparisons.LoadOrStore(node, true); isPending {
		return
	}
	select {
	case h.comparisons <- node:
	default:
		h.pendingComparisons.Delete(node)
	}
}

func (h *Host) runComparisons() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case node := <-h.comparisons:
			h.tasks.Go(func() {
				defer h.pendingComparisons.Delete(node)
				h.compareLeader(node)
				async.Sleep(h.ctx, comparisonInterval)
			})
		}
	}
}

// compareLeader makes this node's replicas campaign against a leader on node that is slower than their majority.
func (h *Host) compareLeader(node cluster.NodeID) {
	var others []cluster.NodeID
	for _, group := range h.ListGroups() {
		if status := group.status.Load(); status.Leader.Node() == node {
			others = append(others, status.listThirdVoters(status.Leader)...)
		}
	}
	measured := h.measureDelays(h.ctx, node, slices.Compact(slices.Sorted(slices.Values(others))), comparisonRoundCount)
	if measured == nil {
		return
	}
	for _, group := range h.ListGroups() {
		if status := group.status.Load(); status.Leader.Node() == node && measured.isSlowerThanMajority(status, status.Leader, &h.queueDelays) {
			group.post(func() { group.election.slowerLeader, group.election.comparisonTime = status.Leader, time.Now() })
		}
	}
	h.handleSlowNode(node)
}
