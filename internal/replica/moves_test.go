package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

// moveModel runs the planner and the membership steps against nodes of limited capacity. Every group has a quorum.
type moveModel struct {
	t           *rapid.T
	m           *cluster.Map
	memberships map[cluster.GroupID]cluster.Membership
	shardBytes  map[cluster.GroupID]int64
	storedBytes map[cluster.NodeID]map[cluster.GroupID]int64
	// hasFullMetadata names the nodes that install no snapshot.
	hasFullMetadata map[cluster.NodeID]bool
}

func (c *moveModel) addNode(zoneIndex int, capacity int64) {
	id := cluster.NodeID(len(c.m.Nodes) + 1)
	c.m.Nodes[id] = &cluster.Node{ID: id, Name: fmt.Sprint("node", int(id)), Zone: fmt.Sprint("zone", zoneIndex), CapacityBytes: capacity}
	c.storedBytes[id] = map[cluster.GroupID]int64{}
}

func (c *moveModel) getAvailableBytes(node cluster.NodeID) int64 {
	available := c.m.Nodes[node].CapacityBytes
	for _, byteCount := range c.storedBytes[node] {
		available -= byteCount
	}
	return available
}

func (c *moveModel) getMissingBytes(node cluster.NodeID, group cluster.GroupID) int64 {
	return c.shardBytes[group] - c.storedBytes[node][group]
}

// startMoves does what the control leader does, and returns the number of moves.
func (c *moveModel) startMoves() int {
	options := placement.Options{StalledNodes: map[cluster.NodeID]bool{}}
	usages := map[cluster.NodeID]*placement.Usage{}
	for id, node := range c.m.Nodes {
		if options.StalledNodes[id] = node.IsDown; node.IsDown {
			continue
		}
		available := c.getAvailableBytes(id)
		usages[id] = &placement.Usage{
			CapacityBytes: node.CapacityBytes, StoredBytes: node.CapacityBytes - available, AvailableBytes: available,
			Replicas:       map[cluster.GroupID]placement.ReplicaUsage{},
			IsMetadataFull: c.hasFullMetadata[id], IsMetadataCritical: c.hasFullMetadata[id] && id%2 == 0,
		}
		for group, size := range c.shardBytes {
			if c.memberships[group].FindMember(id) != 0 {
				usages[id].Replicas[group] = placement.ReplicaUsage{ByteCount: size, MissingBytes: c.getMissingBytes(id, group)}
			}
		}
	}
	moves := placement.PlanRepairs(c.m, options)
	if options.Usages = usages; len(moves) == 0 {
		moves = placement.Plan(c.m, options)
	}
	for _, move := range moves {
		current := c.m.GetPlacement(move.Group)
		if move.Reason == cluster.MoveNone && !slices.Equal(slices.Sorted(slices.Values(move.Nodes)), slices.Sorted(slices.Values(current.Nodes))) {
			panic("a move without a reason changes the voters, so the map would not record it")
		}
		*current = *current.Retarget(move.Nodes, move.Reason)
	}
	return len(moves)
}

// advanceGroup lets each member fetch up to fetchBytes, and then takes one membership step or settles the placement.
func (c *moveModel) advanceGroup(group cluster.GroupID, fetchBytes int64) {
	current, target := c.memberships[group], c.m.GetPlacement(group)
	isAbsent := func(member cluster.ReplicaID) bool {
		return c.m.Nodes[member.Node()].IsDown || c.hasFullMetadata[member.Node()] && slices.Contains(current.Learners, member)
	}
	for _, member := range removeMatching(current.ListBodyTargets(), isAbsent) {
		c.storedBytes[member.Node()][group] += min(fetchBytes, c.getMissingBytes(member.Node(), group), c.getAvailableBytes(member.Node()))
	}
	step := transition{current: current, placement: target, clusterMap: c.m, caughtUp: removeMatching(current.ListMembers(), isAbsent)}
	step.areComplete = func(replicas ...cluster.ReplicaID) bool {
		return !slices.ContainsFunc(replicas, func(member cluster.ReplicaID) bool {
			return isAbsent(member) || c.getMissingBytes(member.Node(), group) > 0
		})
	}
	if next, hasStep := step.planStep(); hasStep {
		c.memberships[group] = next
		var zones []string
		for _, voter := range removeMatching(next.Voters, step.isGone) {
			if zone := c.m.Nodes[voter.Node()].Zone; group != cluster.ControlGroup {
				require.NotContains(c.t, zones, zone, "shard %d moves from %v to %v", group, listNodes(current.Voters), listNodes(next.Voters))
				zones = append(zones, zone)
			}
		}
	} else if step.isFinished() && step.areComplete(current.Voters...) {
		*target = *target.Settle()
		for node, stored := range c.storedBytes {
			if !slices.Contains(target.Nodes, node) {
				delete(stored, group)
			}
		}
	}
}

// findDefect returns "" if every group is settled on complete replicas of active nodes.
func (c *moveModel) findDefect() string {
	for group, target := range c.m.IteratePlacements {
		if !target.IsSettled() || slices.ContainsFunc(target.Nodes, func(node cluster.NodeID) bool {
			return c.m.Nodes[node].State != cluster.NodeActive || c.getMissingBytes(node, group) > 0
		}) {
			return fmt.Sprintf("group %s has placement %+v and membership %+v", group, *target, c.memberships[group])
		}
	}
	return ""
}

func TestMovesEndWithEnoughSpaceAndNeverShareAZone(t *testing.T) {
	const shardCount, maxRoundCount = 24, 500
	rapid.Check(t, func(t *rapid.T) {
		c := &moveModel{
			t: t, m: &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}}, memberships: map[cluster.GroupID]cluster.Membership{},
			shardBytes: map[cluster.GroupID]int64{}, storedBytes: map[cluster.NodeID]map[cluster.GroupID]int64{}, hasFullMetadata: map[cluster.NodeID]bool{},
		}
		zoneCount, capacities := rapid.IntRange(3, 6).Draw(t, "zoneCount"), rapid.SampledFrom([]int64{100, 400, 1000, 5000})
		for index := range rapid.IntRange(3, 9).Draw(t, "nodeCount") {
			c.addNode(index%zoneCount, capacities.Draw(t, "capacity"))
		}
		c.m.Control, c.m.Shards = placement.BuildInitial(c.m.Nodes, shardCount)
		for group, target := range c.m.IteratePlacements {
			c.memberships[group] = cluster.NewMembership(target.Nodes)
		}
		drawNode := func(t *rapid.T) *cluster.Node {
			node := c.m.Nodes[cluster.NodeID(rapid.IntRange(1, len(c.m.Nodes)).Draw(t, "node"))]
			if node.State == cluster.NodeGone {
				t.Skip("the node is gone")
			}
			return node
		}
		setState := func(node *cluster.Node, state cluster.NodeState) {
			node.State, node.IsDown, node.IsDrainRequested = state, state >= cluster.NodeLost, state == cluster.NodeDraining
		}
		var totalBytes int64
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				c.addNode(rapid.IntRange(0, zoneCount-1).Draw(t, "zone"), capacities.Draw(t, "capacity"))
			},
			"lose":          func(t *rapid.T) { setState(drawNode(t), cluster.NodeLost) },
			"return":        func(t *rapid.T) { setState(drawNode(t), cluster.NodeActive) },
			"drain":         func(t *rapid.T) { setState(drawNode(t), cluster.NodeDraining) },
			"fill metadata": func(t *rapid.T) { c.hasFullMetadata[drawNode(t).ID] = true },
			"wipe": func(t *rapid.T) {
				node := drawNode(t)
				setState(node, cluster.NodeGone)
				c.addNode(0, node.CapacityBytes)
				c.m.Nodes[cluster.NodeID(len(c.m.Nodes))].Zone = node.Zone
			},
			"write": func(t *rapid.T) {
				for group := range cluster.GroupID(shardCount) {
					byteCount := rapid.Int64Range(0, 40).Draw(t, "byteCount")
					c.shardBytes[group] += byteCount
					totalBytes += byteCount
					c.advanceGroup(group, byteCount)
				}
			},
			"": func(t *rapid.T) {
				for range rapid.IntRange(0, 4).Draw(t, "roundCount") {
					c.startMoves()
					fetchBytes := rapid.Int64Range(0, 40).Draw(t, "fetchBytes")
					for group := range c.m.IteratePlacements {
						c.advanceGroup(group, fetchBytes)
					}
				}
			},
		})
		for index := range placement.ShardVoterCount {
			c.addNode(zoneCount-1-index, 3*totalBytes/2+1)
			// The control group needs five nodes, but no space for bodies.
			c.addNode(index, 1)
		}
		for roundCount := 0; c.startMoves() > 0 || c.findDefect() != ""; roundCount++ {
			require.Less(t, roundCount, maxRoundCount, c.findDefect())
			for group := range c.m.IteratePlacements {
				c.advanceGroup(group, totalBytes)
			}
		}
	})
}
