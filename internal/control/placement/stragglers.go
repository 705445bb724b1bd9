package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A straggler is a target whose mean rate is far below that of the others. journal/rebuild-tail.md has the measurements.
const (
	// An idle node takes over if the target's remaining time is this many times its own. A late target is the likely cause
	// of its low rate. With a timely one, the sources may be.
	lateStragglerFactor, timelyStragglerFactor = 1.5, 2
	// A target is judged after minStragglerAge, and after minStragglerAgeShare of the shard's typical time.
	minStragglerAge      = time.Second
	minStragglerAgeShare = 0.25
	// maxTargetChangeCount bounds the changes of one shard's target for speed. Only the first replaces a timely target.
	maxTargetChangeCount = 3
)

func countTargetChanges(placement *cluster.Placement) int {
	return len(placement.PreviousNodes) - len(placement.SourceNodes)
}

// areSourcesLate reports whether no target could receive the shard quickly.
func (p *planner) areSourcesLate(placement *cluster.Placement) bool {
	return !slices.ContainsFunc(placement.SourceNodes, func(id cluster.NodeID) bool { return p.nodes[id].isUp() && !p.options.LateNodes[id] })
}

// replaceStragglers gives the shards of stragglers to nodes that rebuild none.
func (p *planner) replaceStragglers() {
	typicalRate := p.options.Progress.getTypicalRate()
	if typicalRate == 0 {
		return
	}
	// A target that is down counts too. One that restarts keeps its shard if its mean rate allows for that.
	for _, id := range slices.Sorted(maps.Keys(p.options.Progress)) {
		node, receiver := p.nodes[id], p.options.Progress[id]
		if node == nil || node.isLost() {
			continue
		}
		groups := filter(p.listRebuilds(node), func(group cluster.GroupID) bool { return receiver.shards[group] != nil && !p.movedGroups[group] })
		getMissingBytes := func(group cluster.GroupID) int64 {
			return max(p.shardBytes[group]-receiver.shards[group].receivedBytes, 0)
		}
		var backlogBytes int64
		for _, group := range groups {
			backlogBytes += getMissingBytes(group)
		}
		slices.SortStableFunc(groups, func(a, b cluster.GroupID) int { return cmp.Compare(getMissingBytes(b), getMissingBytes(a)) })
		for _, group := range groups {
			// The remaining time is infinite at a rate of zero.
			if getMissingBytes(group) > 0 && p.replaceStraggler(group, node, float64(backlogBytes)/receiver.getRateSince(receiver.fetchStartTime), typicalRate) {
				backlogBytes -= getMissingBytes(group)
			}
		}
	}
}

// replaceStraggler reports whether it has given group another target than node, whose rebuilds need remainingSeconds.
func (p *planner) replaceStraggler(group cluster.GroupID, node *nodeLoad, remainingSeconds, typicalRate float64) bool {
	placement, size, receiver := p.m.Shards[group], p.shardBytes[group], p.options.Progress[node.ID]
	shard, factor := receiver.shards[group], lateStragglerFactor
	if isLate := p.options.LateNodes == nil || p.options.LateNodes[node.ID] || receiver.isSilent; !isLate {
		if factor = timelyStragglerFactor; countTargetChanges(placement) > 0 {
			return false
		}
	}
	// A target that answers is not judged by its wait for the snapshot, which the shard's leader may cause.
	// An inherited one that has never answered may be nearly complete.
	if shard.fetchStartTime.IsZero() && (!receiver.isSilent || shard.isInherited) {
		return false
	}
	isFaster := func(rate float64) bool { return factor*float64(size)/rate+minStragglerAge.Seconds() < remainingSeconds }
	age := receiver.sampleTime.Sub(cmp.Or(shard.fetchStartTime, shard.startTime))
	if !isFaster(typicalRate) || age < minStragglerAge || age.Seconds() < minStragglerAgeShare*float64(size)/typicalRate ||
		shard.isStalled || countTargetChanges(placement) >= maxTargetChangeCount || p.areSourcesLate(placement) {
		return false
	}
	return p.replaceTarget(group, node, filter(p.eligible, func(candidate *nodeLoad) bool {
		measured := p.options.Progress[candidate.ID]
		return candidate.receiveWeight == 0 && p.canTakeOver(group, candidate) && (measured == nil || isFaster(measured.getMeanRate()))
	})) != nil
}
