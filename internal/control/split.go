package control

import (
	"cmp"
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// SplitStep advances the split that creates Child. A step that does not follow the child's phase has no effect.
type SplitStep struct {
	Child cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// Next has the new Phase, and the fields that are set with it.
	Next cluster.Split `cbor:"2,keyasint"`
	// ParentVersion is the Placement.Version of the parent when its leader decided. A recovery of the parent, which may
	// undo what the leader has seen, changes it.
	ParentVersion uint64 `cbor:"3,keyasint,omitempty"`
	// RepeatsCopy returns a finished child to cluster.SplitInheriting, because a recovery has taken its rows and the parent has them again.
	RepeatsCopy bool `cbor:"4,keyasint,omitempty"`
}

// RequestSplit adds a pending child for the upper half of shard on the same nodes, and returns its ID. The shard's leader
// then finishes or abandons the split. The error is that of CheckSplit, or names a node that does not answer.
func (c *Client) RequestSplit(ctx context.Context, shard cluster.GroupID) (cluster.GroupID, error) {
	m, err := c.SyncMap(ctx)
	if err == nil && m.ClusterVersion >= cluster.Version5 {
		if err = CheckSplit(m, shard); err == nil {
			err = c.confirmSplitNodes(ctx, m, shard)
		}
	}
	if err == nil {
		err = c.execute(ctx, newSplitCommand(shard))
	}
	if err != nil {
		return 0, err
	}
	// An abandoned child has left Placement.Children.
	for id, placement := range slices.Backward(c.GetMap().Shards) {
		if placement.Split != nil && placement.Split.Parent == shard {
			return cluster.GroupID(id), nil
		}
	}
	return 0, ErrUnavailable
}

// confirmSplitNodes returns nil once the control nodes and the nodes of shards have m. A control majority that has returned
// to an earlier state would otherwise assign a child's ID again, and a recovery could keep only one of the two children.
func (n *localNode) confirmSplitNodes(ctx context.Context, m *cluster.Map, shards ...cluster.GroupID) error {
	nodes := slices.Clone(m.Control.Nodes)
	for _, shard := range shards {
		nodes = append(nodes, m.Shards[shard].Nodes...)
	}
	nodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodes))), func(node cluster.NodeID) bool { return m.Nodes[node] == nil || m.IsGone(node) })
	if unconfirmed := n.confirmMap(ctx, m, nodes); len(unconfirmed) > 0 {
		return newRefusal(ErrConflict, "a split needs every node of its shard and of the control group, and %s has not confirmed the map", m.Nodes[unconfirmed[0]].Name)
	}
	return nil
}

// newSplitCommand returns the command that requests a split of each of shards. If one cannot be split, none is.
func newSplitCommand(shards ...cluster.GroupID) *command {
	return &command{RequiredVersion: cluster.Version5, RequestSplits: shards}
}

// AdvanceSplit commits step. The node's map then shows whether it had an effect.
func (c *Client) AdvanceSplit(ctx context.Context, step SplitStep) error {
	return c.execute(ctx, &command{RequiredVersion: cluster.Version5, AdvanceSplit: &step})
}

// CheckSplit returns the reason why m allows no split of shard now, or nil.
func CheckSplit(m *cluster.Map, shard cluster.GroupID) error {
	if refused := checkSplit(m, shard); refused != nil {
		return refused
	}
	return nil
}

func checkSplit(m *cluster.Map, shard cluster.GroupID) *refusal {
	parent := m.GetPlacement(shard)
	if shard == cluster.ControlGroup || !parent.IsServing() {
		return newRefusal(ErrInvalidArgument, "shard %d does not exist; `kavrel shard list` shows the IDs", uint32(shard))
	}
	switch served := m.GetRange(shard); {
	case len(m.Shards) >= maxShardCount:
		return newRefusal(ErrInvalidArgument, "the cluster has used all %d shard IDs", maxShardCount)
	case served.Last-served.First < 2:
		return newRefusal(ErrInvalidArgument, "shard %s serves too few positions", shard)
	case m.IsSplitting(shard):
		return newRefusal(ErrConflict, "shard %s is part of a split that has not finished", shard)
	case !parent.IsSettled():
		return newRefusal(ErrConflict, "shard %s is moving", shard)
	case parent.IsOrphanDeletionSuspended:
		return newRefusal(ErrConflict, "a recovery has suspended the orphan deletion of shard %s", shard)
	}
	// The start-up check of a new group needs every voter.
	for _, id := range parent.Nodes {
		if node := m.Nodes[id]; node == nil || node.IsDown || node.State != cluster.NodeActive {
			return newRefusal(ErrConflict, "a node of shard %s is down or is being drained", shard)
		}
	}
	return nil
}

func (u *update) requestSplits(shards []cluster.GroupID) *refusal {
	for _, shard := range shards {
		if refused := checkSplit(u.applyTo(u.m), shard); refused != nil {
			return refused
		}
		parent, served, childID := *u.m.Shards[shard], u.m.GetRange(shard), cluster.GroupID(u.Header.ShardCount)
		parent.Children = append(slices.Clone(parent.Children), childID)
		u.Placements[shard], u.Placements[childID] = &parent, &cluster.Placement{
			Nodes: parent.Nodes, StartPosition: served.First + (served.Last-served.First)/2 + 1,
			Split: &cluster.Split{Parent: shard, Phase: cluster.SplitPending, LastPosition: served.Last},
		}
		u.Header.ShardCount++
	}
	return nil
}

func (u *update) advanceSplit(step *SplitStep) *refusal {
	current := u.m.GetPlacement(step.Child)
	if !current.IsUnfinishedChild() && (!step.RepeatsCopy || current.GetSplitPhase() != cluster.SplitFinished) {
		return nil
	}
	child, split, parent := *current, *current.Split, *u.m.Shards[current.Split.Parent]
	switch isPending := split.Phase == cluster.SplitPending; {
	case parent.Version != step.ParentVersion:
		return nil
	case step.RepeatsCopy:
		isPendingChild := func(id cluster.GroupID) bool { return !u.m.Shards[id].IsServing() }
		if slices.ContainsFunc(parent.Children, isPendingChild) || step.Next.Phase != cluster.SplitInheriting {
			return nil
		}
		split.Epoch = max(split.Epoch, step.Next.Epoch)
	case isPending && step.Next.Phase == cluster.SplitInheriting:
		split.Epoch, split.SequenceBase = step.Next.Epoch, step.Next.SequenceBase
		// The holders have the child's fragments, and link them.
		child.HolderSets, child.IsOrphanDeletionSuspended = parent.HolderSets, child.IsOrphanDeletionSuspended || parent.IsOrphanDeletionSuspended
	case isPending && step.Next.Phase == cluster.SplitAbandoned:
		u.abandonChild(step.Child, step.Next.AbandonReason)
		parent.Children = slices.DeleteFunc(slices.Clone(parent.Children), func(id cluster.GroupID) bool { return id == step.Child })
		u.Placements[split.Parent] = &parent
		return nil
	case isPending || step.Next.Phase != cluster.SplitFinished:
		return nil
	}
	split.Phase, child.Split, u.Placements[step.Child] = step.Next.Phase, &split, &child
	return nil
}

// abandonChild changes a pending child, and the pending descendants that mergeSplits may have given it.
func (u *update) abandonChild(id cluster.GroupID, reason string) {
	child, split := *u.m.Shards[id], *u.m.Shards[id].Split
	for _, descendant := range child.Children {
		u.abandonChild(descendant, reason)
	}
	split.Phase, split.AbandonReason = cluster.SplitAbandoned, reason
	child.Split, child.Children, u.Placements[id] = &split, nil, &child
}

// mergeSplits returns kept with the children that only other, a map of a discarded history, has published or requested.
// Their replicas may exist, so their IDs are never assigned again. Each becomes pending, and its parent's state then decides:
// if that has been cut, the child has the only current rows of its range.
func mergeSplits(kept, other *cluster.Map) *cluster.Map {
	m, hasSameSplits := *kept, true
	m.Shards = slices.Clone(m.Shards)
	for index, theirs := range other.Shards {
		id, own := cluster.GroupID(index), m.GetPlacement(cluster.GroupID(index))
		if theirs.Split == nil || own != nil && own.Split == nil {
			continue
		}
		hasSameSplits = hasSameSplits && (own == nil || own.StartPosition == theirs.StartPosition && own.Split.Parent == theirs.Split.Parent)
		if own != nil && (!hasSameSplits || own.GetSplitPhase() != cluster.SplitPending || !theirs.IsServing()) {
			continue
		}
		parent, split := *m.Shards[theirs.Split.Parent], *theirs.Split
		child := &cluster.Placement{Version: theirs.Version, StartPosition: theirs.StartPosition, Split: &split, IsOrphanDeletionSuspended: theirs.IsOrphanDeletionSuspended}
		if child.Nodes = slices.DeleteFunc(slices.Clone(theirs.Nodes), func(node cluster.NodeID) bool { return m.Nodes[node] == nil }); len(child.Nodes) == 0 {
			child.Nodes = parent.Nodes
		}
		switch {
		case own != nil:
			split.Phase, child.Children, m.Shards[id] = cluster.SplitPending, own.Children, child
			continue
		case !hasSameSplits || split.Phase == cluster.SplitAbandoned || parent.GetSplitPhase() == cluster.SplitAbandoned:
			split.Phase, split.AbandonReason = cluster.SplitAbandoned, cmp.Or(split.AbandonReason, "a recovery has discarded its history")
		default:
			split.Phase, parent.Children = cluster.SplitPending, append(slices.Clone(parent.Children), id)
			m.Shards[split.Parent] = &parent
		}
		m.Shards = append(m.Shards, child)
	}
	return &m
}
