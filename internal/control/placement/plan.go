// Package placement decides which nodes host which groups. Its functions are pure and deterministic.
//
// Shards own ranges of a hash, so a sum of ranges in proportion to its capacity usually fills each node equally.
package placement

import (
	"math"
	"math/bits"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// ShardVoterCount is the number of voters of a shard in a cluster with at least that many storage nodes.
	ShardVoterCount = 3
	// MaxMovesPerNode bounds the planned moves that have one node as their source or target.
	MaxMovesPerNode = 8

	largeControlVoterCount = 5
	largeControlNodeCount  = 7
)

// Move gives a group new target voters.
type Move struct {
	Group cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// Version is the Placement.Version that the move replaces.
	Version uint64           `cbor:"2,keyasint,omitempty"`
	Nodes   []cluster.NodeID `cbor:"3,keyasint,omitempty"`
	// Reason is MoveNone for a change of the preferred leader.
	Reason cluster.MoveReason `cbor:"4,keyasint,omitempty"`
}

// Options are the inputs of Plan that the map does not hold.
type Options struct {
	// Successors maps a wiped node to an incarnation that has its bodies, and so rebuilds all of its replicas.
	// The replicas of other lost nodes are spread over the cluster.
	Successors map[cluster.NodeID]cluster.NodeID
	// StalledNodes have been down for so long that moves to them get another target.
	StalledNodes map[cluster.NodeID]bool
	// LateNodes answer much later or get much less processor time than the others, so they probably receive slowly too. Nil means that no node has been probed,
	// and a straggler then counts as late.
	LateNodes map[cluster.NodeID]bool
	// Slownesses ranks the measured nodes. It is 1 for a typical node, positive, and infinite for an unreachable one.
	Slownesses map[cluster.NodeID]float64
	// IsRebalanceDeferred starts no move whose only purpose is balance.
	IsRebalanceDeferred bool
	// ReceiveRates has the bytes per second at which some nodes rebuild. Each is positive.
	ReceiveRates map[cluster.NodeID]float64
	// Progress may be nil.
	Progress RebuildProgress
	// Usages has the reports of some nodes. Unless it is empty, the others are the target of no planned move of a replica.
	Usages map[cluster.NodeID]*Usage
	// ReplicaLimits may be nil.
	ReplicaLimits ReplicaLimits
}

// Plan returns the moves to start now, at most one per group, that of the control group first.
// It replaces all lost replicas in one step. Planned moves start only while no rebuild runs.
func Plan(m *cluster.Map, options Options) []Move {
	p := newPlanner(m, options, MaxMovesPerNode)
	p.plan()
	return p.moves
}

// PlanRepairs returns what Plan does if a voter has failed or a move is obsolete, and otherwise nothing.
// It omits the rebuilds that depend on a report of every node. Any Options.Usages only rank the targets.
func PlanRepairs(m *cluster.Map, options Options) []Move {
	p := newPlanner(m, options, MaxMovesPerNode)
	p.isAwaitingUsages = true
	p.repairGroups()
	return p.moves
}

func (p *planner) repairGroups() {
	for group, placement := range p.m.IteratePlacements {
		p.repairGroup(group, placement)
	}
}

func (p *planner) plan() {
	if p.repairGroups(); len(p.moves) > 0 {
		return
	}
	if p.replaceBlockingVoters(); len(p.moves) > 0 {
		return
	}
	// No shard of an overfull node can settle, so the moves that relieve it do not wait for a rebuild.
	hasOverfullNode := slices.ContainsFunc(p.eligible, func(node *nodeLoad) bool { return node.getSpaceLevel(0) == spaceExceeded })
	if p.isRebuildRunning() {
		p.growShortGroups()
		if p.retargetRebuilds(); len(p.moves) > 0 || !hasOverfullNode {
			return
		}
	}
	for group, placement := range p.m.IteratePlacements {
		p.adjustGroup(group, placement)
	}
	if p.m.Settings.IsRebalancePaused {
		p.relieveOverfullNodes()
		return
	}
	if p.options.IsRebalanceDeferred && !hasOverfullNode || p.isCapacityMissing {
		return
	}
	p.revertNeedlessMoves()
	p.relieveFullNodes()
	p.balanceReplicas()
	if len(p.moves) == 0 && p.unsettledCount == 0 {
		p.balanceLeaders()
	}
}

// BuildInitial returns the balanced first placements of a cluster. nodes must include an active storage node.
func BuildInitial(nodes map[cluster.NodeID]*cluster.Node, shardCount int) (*cluster.Placement, []*cluster.Placement) {
	m := &cluster.Map{Nodes: nodes, Control: &cluster.Placement{}, Shards: make([]*cluster.Placement, shardCount)}
	for index := range m.Shards {
		startPosition, _ := bits.Div64(uint64(index), 0, uint64(shardCount))
		m.Shards[index] = &cluster.Placement{StartPosition: startPosition}
	}
	p := newPlanner(m, Options{}, math.MaxInt)
	for group, placement := range m.IteratePlacements {
		var voters []cluster.NodeID
		for range p.getVoterCount(group) {
			voters = append(voters, p.chooseTarget(group, voters, p.eligible, cluster.MoveNone).ID)
		}
		p.addMove(group, voters, cluster.MoveNone)
		placement.Nodes = voters
	}
	for len(p.moves) > 0 {
		p = newPlanner(m, Options{}, math.MaxInt)
		p.plan()
		for _, move := range p.moves {
			m.GetPlacement(move.Group).Nodes = move.Nodes
		}
	}
	return m.Control, m.Shards
}
