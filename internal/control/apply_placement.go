package control

import (
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// recoveryVersionGap exceeds the number of updates that recovery of the control group can have discarded.
const recoveryVersionGap = 1 << 32

func (u *update) initialize(first *cluster.Map) *refusal {
	if u.m == nil {
		u.delta = newFullDelta(first)
	}
	return nil
}

// areStorageNodes reports whether nodes lists one or more distinct storage nodes of m that pass isAccepted.
func areStorageNodes(m *cluster.Map, nodes []cluster.NodeID, isAccepted func(*cluster.Node) bool) bool {
	for index, id := range nodes {
		if node := m.Nodes[id]; node == nil || node.IsGatewayOnly || !isAccepted(node) || slices.Index(nodes, id) != index {
			return false
		}
	}
	return len(nodes) > 0
}

func (u *update) replacePlacement(group cluster.GroupID, next *cluster.Placement) {
	if group != cluster.ControlGroup {
		settledNodes := u.m.GetPlacement(group).GetSettledNodes()
		u.Header.FormerVoterCount = max(u.Header.FormerVoterCount, min(len(settledNodes), placement.ShardVoterCount))
	}
	u.Placements[group] = next
}

// startMoves skips each move that was planned for an older placement or that adds a node which is gone by now.
func (u *update) startMoves(moves []placement.Move) *refusal {
	for _, move := range moves {
		current := u.m.GetPlacement(move.Group)
		if !current.IsServing() || current.Version != move.Version {
			continue
		}
		isUsable := func(node *cluster.Node) bool {
			return node.State != cluster.NodeGone || slices.Contains(current.Nodes, node.ID)
		}
		if areStorageNodes(u.m, move.Nodes, isUsable) {
			u.replacePlacement(move.Group, current.Retarget(move.Nodes, move.Reason))
		}
	}
	return nil
}

func (u *update) settle(report *settlement) *refusal {
	if current := u.m.GetPlacement(report.Group); current != nil && current.Version == report.Version && !current.IsSettled() {
		u.Placements[report.Group] = current.Settle()
	}
	return nil
}

func (u *update) resetPlacement(reset *placementReset) *refusal {
	current := u.m.GetPlacement(reset.Group)
	if current == nil {
		return newRefusal(ErrInvalidArgument, "group %s does not exist", reset.Group)
	}
	if !areStorageNodes(u.m, reset.Voters, func(node *cluster.Node) bool { return node.State != cluster.NodeGone }) {
		return newRefusal(ErrInvalidArgument, "voters %v are not distinct storage nodes of the cluster", reset.Voters)
	}
	next := current.Retarget(reset.Voters, cluster.MoveRebuild)
	next.SourceNodes = reset.Voters
	u.replacePlacement(reset.Group, next)
	if reset.Group == cluster.ControlGroup {
		u.supersedeDiscardedUpdates(reset.KnownMapVersion)
	}
	return nil
}

// supersedeDiscardedUpdates turns the update into a whole map whose versions exceed all that the cluster has
// seen. Recovery may have rolled the map back, so nodes and groups can be ahead of it on a discarded history.
func (u *update) supersedeDiscardedUpdates(knownMapVersion uint64) {
	full := newFullDelta(u.applyTo(u.m))
	full.Header.Version = max(u.m.Version, knownMapVersion) + recoveryVersionGap
	for group, current := range full.Placements {
		if current.GetSplitPhase() == cluster.SplitAbandoned {
			continue
		}
		next := current.Retarget(current.Nodes, max(current.Reason, cluster.MoveRebuild))
		next.Version = current.Version + recoveryVersionGap
		full.Placements[group] = next
	}
	if full.Header.ClusterVersion >= cluster.Version2 {
		// A shard refuses the requests of a bucket whose revision is below one that was delivered to it.
		full.Buckets = maps.Clone(full.Buckets)
		for name, current := range full.Buckets {
			next := *current
			next.Revision = max(current.Revision+recoveryVersionGap, full.Header.Version)
			if full.Header.ClusterVersion >= cluster.Version3 {
				// The end of this attempt also removes the seals of discarded deletions.
				next.DeletionAttempt, next.IsDeletionCanceled = next.Revision, !isDeletionActive(current, current.DeletionAttempt)
			}
			full.Buckets[name] = &next
		}
	}
	u.delta = full
}
