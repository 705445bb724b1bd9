package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// nodeLoad is a storage node and its share of the shards, including the moves planned so far.
type nodeLoad struct {
	*cluster.Node
	index, zoneIndex int
	// groups are the shards that named the node when planning began.
	groups                    []cluster.GroupID
	replicaCount, leaderCount int
	// shardWeight is the sum of cluster.Map.GetShardWeight over the replicas.
	shardWeight float64
	// moveCount counts unsettled moves from or to the node.
	moveCount int
	// receiveWeight and sendWeight are the weights of the shards that the node rebuilds, and that it sends for rebuilds.
	// One of two sources sends half a shard.
	receiveWeight, sendWeight float64
	// slownessClass is that of rebuildCost.
	slownessClass         float64
	isLate, isUnreachable bool
	// weight is the capacity. Similar nodes have one roundedWeight, so that other costs decide between them.
	weight, roundedWeight float64
	receiveRate           float64
	// usage may be nil. assignedBytes is the size of the node's shards, and backlogBytes what its rebuilds lack.
	usage                       *Usage
	assignedBytes, backlogBytes int64
	// leavingBytes are stored bodies of no assigned shard. They occupy space until their moves have ended.
	leavingBytes int64
	// missingBytes is what the node lacks of its shards.
	missingBytes int64
	// isSuccessor means that the node has the name of a gone node whose shards have no new target yet.
	isSuccessor bool
}

func (n *nodeLoad) isLost() bool { return n.State == cluster.NodeLost || n.State == cluster.NodeGone }

func (n *nodeLoad) isUp() bool { return !n.IsDown && !n.isLost() }

func (n *nodeLoad) isEligible() bool {
	return n.State == cluster.NodeActive && !n.IsDown && !n.IsInMaintenance
}

// planner holds the working state of one planning run.
type planner struct {
	m         *cluster.Map
	options   Options
	moveLimit int
	nodes     map[cluster.NodeID]*nodeLoad
	// eligible lists the nodes that may receive a replica, ordered by ID.
	eligible []*nodeLoad
	// draining lists the nodes that would be eligible without their drain.
	draining []*nodeLoad
	// zoneCount counts the zones with a node that is not gone. A zone that is down still counts.
	zoneCount int
	// lostSurpluses has, for each zone, the number of its lost nodes minus that of its other nodes that are not gone.
	lostSurpluses map[string]int
	// downCounts has, for each zone, the number of its nodes that are down and not gone.
	downCounts map[string]int
	// meanLoad is the nodeLoad.shardWeight per byte of capacity, over the nodes that are not gone.
	meanLoad float64
	// isAwaitingUsages postpones each choice that needs Options.Usages to the next run.
	isAwaitingUsages bool
	// stayingCount counts the nodes that are neither gone nor being drained.
	stayingCount   int
	unsettledCount int
	// isCapacityMissing means that only some of the eligible nodes have a recorded capacity.
	isCapacityMissing bool
	// hasFailedLinks means that some report has Usage.UnreachableNodes.
	hasFailedLinks    bool
	medianReceiveRate float64
	// typicalWriteRatio is the median of receiverProgress.getWriteRatio.
	typicalWriteRatio float64
	typicalUsage      *Usage
	shardBytes        map[cluster.GroupID]int64
	// sharedCounts is the matrix of how many shards two nodes share. It is built on first use.
	sharedCounts []uint16
	moves        []Move
	movedGroups  map[cluster.GroupID]bool
}

func newPlanner(m *cluster.Map, options Options, moveLimit int) *planner {
	p := &planner{
		m: m, options: options, moveLimit: moveLimit,
		nodes:         make(map[cluster.NodeID]*nodeLoad, len(m.Nodes)),
		movedGroups:   map[cluster.GroupID]bool{},
		lostSurpluses: map[string]int{},
		downCounts:    map[string]int{},
		shardBytes:    collectShardBytes(options.Usages),

		typicalWriteRatio: options.Progress.getTypical((*receiverProgress).getWriteRatio),
	}
	zoneIndexes := map[string]int{}
	for id, node := range m.Nodes {
		if node.IsGatewayOnly {
			continue
		}
		load := &nodeLoad{Node: node, index: len(p.nodes), zoneIndex: -1, usage: options.Usages[id]}
		p.nodes[id] = load
		if load.usage != nil {
			load.leavingBytes = load.usage.StoredBytes
			p.hasFailedLinks = p.hasFailedLinks || len(load.usage.UnreachableNodes) > 0
		}
		if node.State == cluster.NodeGone {
			continue
		}
		if _, isKnown := zoneIndexes[node.Zone]; !isKnown {
			zoneIndexes[node.Zone] = len(zoneIndexes)
		}
		load.zoneIndex = zoneIndexes[node.Zone]
		if node.State == cluster.NodeLost {
			p.lostSurpluses[node.Zone]++
		} else {
			p.lostSurpluses[node.Zone]--
		}
		if node.IsDown {
			p.downCounts[node.Zone]++
		}
		if !node.IsDrainRequested {
			p.stayingCount++
		}
		if load.isEligible() {
			p.eligible = append(p.eligible, load)
		} else if node.State == cluster.NodeDraining && !node.IsDown && !node.IsInMaintenance {
			p.draining = append(p.draining, load)
		}
	}
	p.zoneCount = len(zoneIndexes)
	slices.SortFunc(p.eligible, func(a, b *nodeLoad) int { return cmp.Compare(a.ID, b.ID) })
	for group, placement := range m.IteratePlacements {
		p.addPlacement(group, placement)
	}
	p.assignWeights()
	p.meanLoad, p.typicalUsage = p.computeMeanLoad(), p.findTypicalUsage()
	p.markSuccessors()
	p.assignRates()
	p.assignSlownesses()
	return p
}

func (p *planner) markSuccessors() {
	wipedNames := map[string]bool{}
	for _, node := range p.nodes {
		if node.State == cluster.NodeGone && (node.replicaCount > 0 || slices.Contains(p.m.Control.Nodes, node.ID)) {
			wipedNames[node.Name] = true
		}
	}
	for _, node := range p.eligible {
		node.isSuccessor = wipedNames[node.Name]
	}
}

func (p *planner) addPlacement(group cluster.GroupID, placement *cluster.Placement) {
	if !placement.IsSettled() {
		p.unsettledCount++
		p.countMove(group, placement.SourceNodes, placement.Nodes, placement.Reason)
	}
	if group == cluster.ControlGroup {
		return
	}
	if p.m.IsSplitting(group) {
		// A change of the leader would restart the copy.
		p.unsettledCount++
	}
	p.addSendWeights(group, placement.GetSettledNodes())
	for slot, id := range placement.Nodes {
		node := p.nodes[id]
		node.groups = append(node.groups, group)
		node.replicaCount++
		node.shardWeight += p.getShardWeight(group)
		node.assignedBytes += p.getReplicaBytes(node, group)
		node.missingBytes += p.getMissingBytes(node, group)
		node.leavingBytes -= p.getReplicaBytes(node, group) - p.getMissingBytes(node, group)
		if slot == 0 {
			node.leaderCount++
		}
	}
}

func (p *planner) countMove(group cluster.GroupID, from, to []cluster.NodeID, reason cluster.MoveReason) {
	for _, id := range subtract(from, to) {
		p.nodes[id].moveCount++
	}
	for _, id := range subtract(to, from) {
		p.nodes[id].moveCount++
		if reason == cluster.MoveRebuild && group != cluster.ControlGroup {
			p.nodes[id].receiveWeight += p.getShardWeight(group)
		}
	}
}

func (p *planner) addMove(group cluster.GroupID, voters []cluster.NodeID, reason cluster.MoveReason) {
	placement := p.m.GetPlacement(group)
	p.countMove(group, placement.Nodes, voters, reason)
	if group != cluster.ControlGroup {
		p.buildSharedCounts()
		for _, id := range placement.Nodes {
			p.nodes[id].replicaCount--
			p.nodes[id].shardWeight -= p.getShardWeight(group)
			p.nodes[id].assignedBytes -= p.getReplicaBytes(p.nodes[id], group)
			p.nodes[id].missingBytes -= p.getMissingBytes(p.nodes[id], group)
		}
		for _, id := range voters {
			p.nodes[id].replicaCount++
			p.nodes[id].shardWeight += p.getShardWeight(group)
			p.nodes[id].assignedBytes += p.getReplicaBytes(p.nodes[id], group)
			p.nodes[id].missingBytes += p.getMissingBytes(p.nodes[id], group)
		}
		for _, id := range subtract(placement.Nodes, voters) {
			p.nodes[id].leavingBytes += p.getReplicaBytes(p.nodes[id], group)
		}
		p.addSharedCounts(placement.Nodes, -1)
		p.addSharedCounts(voters, 1)
	}
	p.movedGroups[group] = true
	p.moves = append(p.moves, Move{Group: group, Version: placement.Version, Nodes: voters, Reason: reason})
}

func (p *planner) buildSharedCounts() {
	if p.sharedCounts != nil {
		return
	}
	p.sharedCounts = make([]uint16, len(p.nodes)*len(p.nodes))
	for _, placement := range p.m.IterateShards {
		p.addSharedCounts(placement.Nodes, 1)
	}
}

func (p *planner) addSharedCounts(voters []cluster.NodeID, difference int) {
	for _, first := range voters {
		row := p.sharedCounts[p.nodes[first].index*len(p.nodes):]
		for _, second := range voters {
			row[p.nodes[second].index] += uint16(difference)
		}
	}
}

func (p *planner) getVoterCount(group cluster.GroupID) int {
	if group == cluster.ControlGroup && p.stayingCount >= largeControlNodeCount {
		return largeControlVoterCount
	}
	return min(ShardVoterCount, p.stayingCount)
}

// countZonePeers returns how many other voters are in the zone of node. Gone nodes are in no zone.
func (p *planner) countZonePeers(node *nodeLoad, voters []cluster.NodeID) int {
	count := 0
	for _, id := range voters {
		if id != node.ID && node.zoneIndex >= 0 && p.nodes[id].zoneIndex == node.zoneIndex {
			count++
		}
	}
	return count
}

// isZoneRuleStrict reports whether group waits instead of placing two voters in one zone.
// The control group never waits, because all other repairs depend on it.
func (p *planner) isZoneRuleStrict(group cluster.GroupID) bool {
	return group != cluster.ControlGroup && p.zoneCount >= ShardVoterCount
}

func (p *planner) canJoin(group cluster.GroupID, node *nodeLoad, peers []cluster.NodeID) bool {
	return !slices.Contains(peers, node.ID) && (!p.isZoneRuleStrict(group) || p.countZonePeers(node, peers) == 0)
}

// chooseTarget returns the best of candidates to join peers in group, or nil. In order, it prefers fewer peers
// in the same zone, enough space, the other criteria of rebuildCost up to the slowness, no shortage of space, the wiped node itself,
// a higher rate, a lower load, and fewer shards shared with the peers.
func (p *planner) chooseTarget(group cluster.GroupID, peers []cluster.NodeID, candidates []*nodeLoad, reason cluster.MoveReason) *nodeLoad {
	p.buildSharedCounts()
	peerLoads := make([]*nodeLoad, len(peers))
	for index, id := range peers {
		peerLoads[index] = p.nodes[id]
	}
	isStrict, size, shardWeight := p.isZoneRuleStrict(group), p.shardBytes[group], p.getShardWeight(group)
	var best *nodeLoad
	var bestCost [13]float64
	for _, candidate := range candidates {
		zonePeerCount, sharedCount := 0, 0
		for _, peer := range peerLoads {
			if peer.zoneIndex == candidate.zoneIndex {
				zonePeerCount++
			}
			sharedCount += int(p.sharedCounts[peer.index*len(p.nodes)+candidate.index])
		}
		// PlanRepairs leaves the decision about an unusable node to Plan, which replaces it if another can take the replica.
		isUnusable := candidate.hasFullMetadata() || p.isIsolated(candidate, peers)
		if zonePeerCount > 0 && (isStrict || slices.Contains(peerLoads, candidate)) || isUnusable && !p.isAwaitingUsages {
			continue
		}
		var rebuild rebuildCost
		if reason == cluster.MoveRebuild && group != cluster.ControlGroup {
			rebuild = p.computeRebuildCost(candidate, group)
		}
		if isUnusable {
			rebuild.spaceShortage = math.Inf(1)
		}
		refillCount := 1.0
		if candidate.isSuccessor {
			refillCount = 0
		}
		level := candidate.getSpaceLevel(size)
		cost := [...]float64{
			float64(zonePeerCount), rebuild.spaceShortage, float64(max(level, spaceLow)), rebuild.excessLoad, float64(rebuild.availability), rebuild.duration,
			rebuild.slownessClass, float64(level), refillCount, rebuild.negatedRate,
			(candidate.shardWeight + shardWeight) / candidate.roundedWeight, float64(sharedCount), float64(hashPair(group, candidate.ID)),
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// hashPair breaks ties differently for each group.
func hashPair(group cluster.GroupID, node cluster.NodeID) int {
	const multiplier = 0x9e3779b97f4a7c15
	value := (uint64(node)*multiplier ^ uint64(group)) * multiplier
	return int((value ^ value>>32) * multiplier >> 33)
}

// subtract returns the elements of nodes that are not in excluded.
func subtract(nodes, excluded []cluster.NodeID) []cluster.NodeID {
	return filter(nodes, func(id cluster.NodeID) bool { return !slices.Contains(excluded, id) })
}

func filter[Element any](elements []Element, isKept func(Element) bool) []Element {
	var kept []Element
	for _, element := range elements {
		if isKept(element) {
			kept = append(kept, element)
		}
	}
	return kept
}

// keepSlots orders voters so that those in previous keep their index, and with it their leader preference.
func keepSlots(previous, voters []cluster.NodeID) []cluster.NodeID {
	added := subtract(voters, previous)
	ordered := make([]cluster.NodeID, 0, len(voters))
	for _, id := range previous {
		if slices.Contains(voters, id) {
			ordered = append(ordered, id)
		} else if len(added) > 0 {
			ordered, added = append(ordered, added[0]), added[1:]
		}
	}
	return append(ordered, added...)
}
