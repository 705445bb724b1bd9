package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A straggler is a target whose rate is far below that of the others. journal/rebuild-tail.md has the measurements.
const (
	// An idle node takes over if the target's remaining time is this many times its own, plus its start. A late target is the likely
	// cause of its low rate. With a timely one, the sources may be, above all if one is late or sends another shard too.
	lateStragglerFactor, timelyStragglerFactor, slowSourceStragglerFactor = 1.25, 1.5, 2.5
	// minTargetStartTime is the least that a new target is assumed to need for its membership changes and its snapshot.
	minTargetStartTime = 500 * time.Millisecond
	// A target is judged after minStragglerAge, once a typical one would have received minSampleShare of the shard.
	// Bodies arrive in batches, so that must also be minSampleBytes or, if that is less, maxSampleShare.
	minStragglerAge                = 500 * time.Millisecond
	minSampleShare, maxSampleShare = 0.125, 0.25
	minSampleBytes                 = 32 << 20
	// maxTargetChangeCount bounds the changes of one shard's target for speed. Only the first replaces a timely target.
	maxTargetChangeCount = 3
	// Without a typical rate, a late target is judged after minOverdueAge. It is overdue if its remaining time exceeds
	// minOverdueTime and overdueFactor times its age. That bounds the time that is lost if the next target is as slow.
	minOverdueAge  = 30 * time.Second
	minOverdueTime = 5 * time.Minute
	overdueFactor  = 4
)

func countTargetChanges(placement *cluster.Placement) int {
	return len(placement.PreviousNodes) - len(placement.SourceNodes)
}

// areSourcesLate reports whether no target could receive the shard quickly.
func (p *planner) areSourcesLate(placement *cluster.Placement) bool {
	return !slices.ContainsFunc(placement.SourceNodes, func(id cluster.NodeID) bool { return p.nodes[id].isUp() && !p.options.LateNodes[id] })
}

// maySourcesBeSlow reports whether a source of group is late, or also sends for the rebuild of another shard.
func (p *planner) maySourcesBeSlow(group cluster.GroupID) bool {
	sources := filter(p.m.Shards[group].SourceNodes, func(id cluster.NodeID) bool { return p.nodes[id].isUp() })
	return slices.ContainsFunc(sources, func(id cluster.NodeID) bool {
		return p.nodes[id].isLate || p.nodes[id].sendWeight > p.getShardWeight(group)/(ShardVoterCount-1)
	})
}

// replaceStragglers gives the shards of stragglers to nodes that rebuild none.
func (p *planner) replaceStragglers() {
	typicalRate := p.options.Progress.getTypical((*receiverProgress).getFetchRate)
	replace := p.replaceOverdueTarget
	if typicalRate > 0 {
		replace = func(group cluster.GroupID, node *nodeLoad, remainingSeconds float64) bool {
			return p.replaceStraggler(group, node, remainingSeconds, typicalRate)
		}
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
		rate := receiver.limitByRecentRate(receiver.getRateSince(receiver.fetchStartTime))
		for _, group := range groups {
			// The remaining time is infinite at a rate of zero.
			if getMissingBytes(group) > 0 && replace(group, node, float64(backlogBytes)/rate) {
				backlogBytes -= getMissingBytes(group)
			}
		}
	}
}

// mayTargetBeLate is true without a measurement, which the resulting move then causes.
func (p *planner) mayTargetBeLate(node *nodeLoad) bool {
	return p.options.LateNodes == nil || p.options.LateNodes[node.ID] || p.options.Progress[node.ID].isSilent
}

// getJudgedAge returns for how long the rate of shard has been observed.
func (r *receiverProgress) getJudgedAge(shard *shardProgress) time.Duration {
	// A target that answers is not judged by its wait for the snapshot, which the shard's leader may cause.
	// An inherited one that has never answered may be nearly complete.
	if shard.fetchStartTime.IsZero() && (!r.isSilent || shard.isInherited) {
		return 0
	}
	return r.sampleTime.Sub(cmp.Or(shard.fetchStartTime, shard.startTime))
}

// replaceOverdueTarget is replaceStraggler without a typical rate. It replaces only the first target of group.
func (p *planner) replaceOverdueTarget(group cluster.GroupID, node *nodeLoad, remainingSeconds float64) bool {
	placement, receiver := p.m.Shards[group], p.options.Progress[node.ID]
	shard := receiver.shards[group]
	age := receiver.getJudgedAge(shard)
	isOverdue := age >= minOverdueAge && remainingSeconds > max(minOverdueTime, overdueFactor*age).Seconds()
	if !isOverdue || !p.mayTargetBeLate(node) || shard.isStalled || countTargetChanges(placement) > 0 || p.areSourcesLate(placement) {
		return false
	}
	return p.replaceTarget(group, node, filter(p.eligible, func(candidate *nodeLoad) bool {
		return candidate.receiveWeight == 0 && p.canTakeOver(group, candidate)
	})) != nil
}

// replaceStraggler reports whether it has given group another target than node, whose rebuilds need remainingSeconds.
func (p *planner) replaceStraggler(group cluster.GroupID, node *nodeLoad, remainingSeconds, typicalRate float64) bool {
	placement, size, receiver := p.m.Shards[group], p.shardBytes[group], p.options.Progress[node.ID]
	shard, factor := receiver.shards[group], lateStragglerFactor
	if !p.mayTargetBeLate(node) {
		if factor = timelyStragglerFactor; countTargetChanges(placement) > 0 {
			return false
		}
		if p.maySourcesBeSlow(group) {
			factor = slowSourceStragglerFactor
		}
	}
	// The next target needs about as long for its snapshot.
	startSeconds := max(minTargetStartTime, shard.fetchStartTime.Sub(shard.startTime)).Seconds()
	isFaster := func(rate float64) bool { return factor*float64(size)/rate+startSeconds < remainingSeconds }
	sampleBytes := min(max(minSampleShare*float64(size), minSampleBytes), maxSampleShare*float64(size))
	age := receiver.getJudgedAge(shard)
	if !isFaster(typicalRate) || age < minStragglerAge || age.Seconds() < sampleBytes/typicalRate ||
		shard.isStalled || countTargetChanges(placement) >= maxTargetChangeCount || p.areSourcesLate(placement) {
		return false
	}
	return p.replaceTarget(group, node, filter(p.eligible, func(candidate *nodeLoad) bool {
		measured := p.options.Progress[candidate.ID]
		return candidate.receiveWeight == 0 && p.canTakeOver(group, candidate) && (measured == nil || isFaster(measured.getFetchRate()))
	})) != nil
}
