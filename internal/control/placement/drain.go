package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/model/cluster"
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

func newDrainPlanner(m *cluster.Map, node cluster.NodeID, usages map[cluster.NodeID]*Usage) *planner {
	draining, preview := *m.Nodes[node], *m
	draining.State, draining.IsDrainRequested = cluster.NodeDraining, true
	preview.Nodes = maps.Clone(m.Nodes)
	preview.Nodes[node] = &draining
	return newPlanner(&preview, Options{Usages: usages}, math.MaxInt)
}

// CheckDrainSpace returns an error that names the missing space unless every shard of node fits on a node that
// the zone rule allows.
func CheckDrainSpace(m *cluster.Map, node cluster.NodeID, usages map[cluster.NodeID]*Usage) error {
	const maxNameCount = 5
	if m.Nodes[node].IsGatewayOnly {
		return nil
	}
	p := newDrainPlanner(m, node, usages)
	var overfull []*nodeLoad
	for _, group := range p.nodes[node].groups {
		peers := subtract(m.Shards[group].Nodes, []cluster.NodeID{node})
		target := p.chooseTarget(group, peers, p.eligible, cluster.MoveDrain)
		if target == nil {
			// Only its metadata volume can have excluded a node that the zone rule allows.
			if allowed := filter(p.eligible, func(other *nodeLoad) bool { return p.canJoin(group, other, peers) }); len(allowed) > 0 {
				return fmt.Errorf("space is missing on the metadata volume of %q, and shard %s has no other target", allowed[0].Name, group)
			}
		}
		if target != nil && p.shardBytes[group] > 0 {
			p.addMove(group, append(peers, target.ID), cluster.MoveDrain)
			if target.getSpaceLevel(0) == spaceExceeded && !slices.Contains(overfull, target) {
				overfull = append(overfull, target)
			}
		}
	}
	if len(overfull) == 0 {
		return nil
	}
	var totalBytes uint64
	var descriptions []string
	for _, target := range overfull {
		missingBytes := uint64(target.assignedBytes - target.usage.getUsableBytes())
		totalBytes += missingBytes
		descriptions = append(descriptions, fmt.Sprintf("%s on %q in zone %q", humanize.IBytes(missingBytes), target.Name, target.Zone))
	}
	if len(descriptions) > maxNameCount {
		descriptions = append(descriptions[:maxNameCount], "and the rest on other nodes")
	}
	return fmt.Errorf("%s of space is missing: %s; add disks or nodes there, or delete objects", humanize.IBytes(totalBytes), strings.Join(descriptions, ", "))
}

// PreviewDrain returns where each replica of node would go if all were moved now.
func PreviewDrain(m *cluster.Map, node cluster.NodeID, usages map[cluster.NodeID]*Usage) []Transfer {
	p := newDrainPlanner(m, node, usages)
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
	// A slot of fragments counts as a group.
	WaitingCount, MovingCount int
}

// IsSafeToRemove reports whether the node hosts no replica and holds no slot.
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
		for _, set := range placement.HolderSets {
			if index := set.FindSlot(node); index >= 0 && set.Slots[index].Holder == node && set.Slots[index].Incoming != 0 {
				progress.MovingCount++
			} else if index >= 0 {
				progress.WaitingCount++
			}
		}
	}
	// A pending child is either abandoned, or published on its nodes and then moved.
	for _, shard := range m.Shards {
		if shard.GetSplitPhase() == cluster.SplitPending && slices.Contains(shard.Nodes, node) {
			progress.MovingCount++
		}
	}
	return progress
}

// CheckRemoval returns an error unless node is drained, or is down and every group has a majority, and every stripe enough holders, without it.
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
		for _, set := range placement.HolderSets {
			remaining := filter(set.Slots, func(slot cluster.HolderSlot) bool {
				return slot.Holder != node && m.Nodes[slot.Holder] != nil && !m.Nodes[slot.Holder].IsDown
			})
			if set.FindSlot(node) >= 0 && len(remaining) < set.Code.GetDataCount() {
				return fmt.Errorf("shard %s would have %d holders of erasure code %s up, expected at least %d", group, len(remaining), set.Code, set.Code.GetDataCount())
			}
		}
	}
	return nil
}
