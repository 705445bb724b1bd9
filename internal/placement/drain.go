package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/cluster"
)

// Transfer is the move of one replica off a draining node.
type Transfer struct {
	Group cluster.GroupID
	// Target is zero if the group cannot move now, because it is already moving or has another voter down.
	Target cluster.NodeID
}

// CheckDrain returns an error if the cluster would have too few nodes or zones without node.
func CheckDrain(m *cluster.Map, node cluster.NodeID) error {
	if m.Nodes[node].IsGatewayOnly {
		return nil
	}
	zones, remainingZones, remainingCount := map[string]bool{}, map[string]bool{}, 0
	for id, other := range m.Nodes {
		if other.IsGatewayOnly || other.State == cluster.NodeGone {
			continue
		}
		zones[other.Zone] = true
		if id != node && other.State == cluster.NodeActive {
			remainingZones[other.Zone] = true
			remainingCount++
		}
	}
	if remainingCount < ShardVoterCount {
		return fmt.Errorf("%d active storage nodes would remain, expected at least %d", remainingCount, ShardVoterCount)
	}
	if expectedCount := min(len(zones), ShardVoterCount); len(remainingZones) < expectedCount {
		return fmt.Errorf("%d zones would remain, expected at least %d", len(remainingZones), expectedCount)
	}
	return nil
}

// PreviewDrain returns where each replica of node would go if all were moved now.
func PreviewDrain(m *cluster.Map, node cluster.NodeID) []Transfer {
	draining, preview := *m.Nodes[node], *m
	draining.State, draining.IsDrainRequested = cluster.NodeDraining, true
	preview.Nodes = maps.Clone(m.Nodes)
	preview.Nodes[node] = &draining
	p := newPlanner(&preview, Options{}, math.MaxInt)
	var transfers []Transfer
	for group, placement := range m.IteratePlacements {
		slot := slices.Index(placement.Nodes, node)
		if slot < 0 {
			continue
		}
		transfer := Transfer{Group: group}
		if p.moveVoter(group, p.nodes[node], cluster.MoveDrain, p.eligible) {
			transfer.Target = p.moves[len(p.moves)-1].Nodes[slot]
		}
		transfers = append(transfers, transfer)
	}
	return transfers
}

// DrainProgress counts the groups that still depend on a node.
type DrainProgress struct {
	// WaitingCount groups have the node as a target voter, and MovingCount groups are moving off it.
	WaitingCount, MovingCount int
}

// IsSafeToRemove reports whether the node hosts no replica.
func (p DrainProgress) IsSafeToRemove() bool { return p == DrainProgress{} }

// GetDrainProgress returns what node still hosts.
func GetDrainProgress(m *cluster.Map, node cluster.NodeID) DrainProgress {
	var progress DrainProgress
	for _, placement := range m.IteratePlacements {
		if slices.Contains(placement.Nodes, node) {
			progress.WaitingCount++
		} else if slices.Contains(placement.PreviousNodes, node) {
			progress.MovingCount++
		}
	}
	return progress
}

// CheckRemoval returns an error unless node is drained, or is down and every group has a majority without it.
func CheckRemoval(m *cluster.Map, node cluster.NodeID) error {
	progress := GetDrainProgress(m, node)
	if !m.Nodes[node].IsDown && !progress.IsSafeToRemove() {
		return fmt.Errorf("it is up and hosts %d replicas; drain it first", progress.WaitingCount+progress.MovingCount)
	}
	for group, placement := range m.IteratePlacements {
		sources := placement.GetSettledNodes()
		survivors := filter(sources, func(id cluster.NodeID) bool { return id != node && !m.IsGone(id) && !m.Nodes[id].IsDown })
		if slices.Contains(sources, node) && 2*len(survivors) <= len(sources) {
			return fmt.Errorf("group %s would have %d of its %d voters up", group, len(survivors), len(sources))
		}
	}
	return nil
}
