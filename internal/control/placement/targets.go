package placement

import (
	"math"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// journal/rebuild-target-ranking.md has the reasons for these values.
const (
	// lateSlowdown is how many times longer a late node is assumed to need for a shard.
	lateSlowdown = 2
	// sendCost is the time that sending a shard takes from a node's receiving, relative to that of receiving one.
	sendCost = 0.25
	// slownessStep is the ratio up to which two values of Options.Slownesses count as equal, so that the load decides between similar nodes.
	slownessStep = 1.25
)

// availability orders the targets of a rebuild before their speed does.
type availability int

const (
	availabilityIdle availability = iota
	availabilityIdleAndLate
	availabilityRebuilding
	// A node that has just stopped is not marked down yet.
	availabilityUnreachable
)

// rebuildCost has the criteria of chooseTarget that apply only to the rebuild of a shard. Lower values are better.
type rebuildCost struct {
	spaceShortage, excessLoad float64
	availability              availability
	// duration is the time until the node has received all its shards, in that which a median node needs for a weight of 1.
	duration float64
	// slownessClass is the logarithm of Options.Slownesses to the base slownessStep. It is infinite for an unmeasured node.
	slownessClass, negatedRate float64
}

func (p *planner) computeRebuildCost(node *nodeLoad, group cluster.GroupID) rebuildCost {
	cost := rebuildCost{
		spaceShortage: p.estimateSpaceShortage(node, group), excessLoad: p.computeExcessLoad(node, group),
		slownessClass: node.slownessClass, negatedRate: -node.receiveRate,
	}
	// Rates are noisy and change within minutes. So only one below half of the median counts, and none raises a node's share.
	slowdown := max(math.Floor(p.medianReceiveRate/node.receiveRate), 1)
	// A wiped node is busy with its start, and this node's transport may not know its address yet.
	if node.isLate && !node.isSuccessor {
		slowdown = max(slowdown, lateSlowdown)
	}
	cost.duration = slowdown * (node.receiveWeight + p.getShardWeight(group) + sendCost*node.sendWeight)
	switch {
	case node.isUnreachable && !node.isSuccessor:
		// It ranks like a node that the shard would fill completely.
		cost.availability, cost.spaceShortage = availabilityUnreachable, max(cost.spaceShortage, headroomRatio)
	case node.receiveWeight > 0:
		cost.availability = availabilityRebuilding
	case node.isLate:
		cost.availability = availabilityIdleAndLate
	}
	return cost
}

func (p *planner) assignSlownesses() {
	for id, node := range p.nodes {
		slowness, isMeasured := p.options.Slownesses[id]
		node.isLate, node.isUnreachable, node.slownessClass = p.options.LateNodes[id], math.IsInf(slowness, 1), math.Inf(1)
		if isMeasured {
			node.slownessClass = math.Round(math.Log(slowness) / math.Log(slownessStep))
		}
	}
}

// addSendWeights divides the transfers that replace the lost ones of the voters of group among the others.
func (p *planner) addSendWeights(group cluster.GroupID, voters []cluster.NodeID) {
	lostCount := len(filter(voters, func(id cluster.NodeID) bool { return p.nodes[id].isLost() }))
	for _, id := range voters {
		if node := p.nodes[id]; lostCount > 0 && !node.isLost() {
			node.sendWeight += p.getShardWeight(group) * float64(lostCount) / float64(len(voters)-lostCount)
		}
	}
}
