package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// RebuildProgress has what each target of the running rebuilds has received, and in what time. Unlike the rates that nodes
// report, it includes their snapshots, and covers targets that do not answer, have no body yet or have finished within a second.
type RebuildProgress map[cluster.NodeID]*receiverProgress

type receiverProgress struct {
	// The node has been a target from startTime until at least sampleTime.
	startTime, sampleTime time.Time
	// fetchStartTime is that of the first sample with a backlog, or zero.
	fetchStartTime time.Time
	// isSilent means that the latest sample had no answer.
	isSilent bool
	// usage is the latest answer. writtenBytes is the growth of the node's shards since the first one with a backlog.
	usage        *Usage
	writtenBytes int64
	// shards includes those that have settled or have another target now.
	shards map[cluster.GroupID]*shardProgress
}

type shardProgress struct {
	// fetchStartTime is zero until the replica has reported which bodies it lacks, and so is past its snapshot.
	startTime, fetchStartTime time.Time
	receivedBytes             int64
	// initialBytes is the part of receivedBytes that precedes startTime. It is unknown while isInherited and fetchStartTime is zero.
	initialBytes        int64
	isStalled, hasEnded bool
	// isInherited means that an earlier control leader has chosen the target.
	isInherited bool
}

// InheritProgress returns the progress of a new control leader, which cannot know when the rebuilds of m started. m may be nil.
func InheritProgress(m *cluster.Map, now time.Time) RebuildProgress {
	p := RebuildProgress{}
	if m != nil {
		p.RecordTargets(m, nil, now)
	}
	for _, receiver := range p {
		for _, shard := range receiver.shards {
			shard.isInherited = true
		}
	}
	return p
}

// setReceivedBytes precedes the assignment of s.fetchStartTime.
func (s *shardProgress) setReceivedBytes(byteCount int64) {
	if s.receivedBytes = byteCount; s.isInherited && s.fetchStartTime.IsZero() {
		s.initialBytes = byteCount
	}
}

func (r *receiverProgress) hasEnded() bool {
	for _, shard := range r.shards {
		if !shard.hasEnded {
			return false
		}
	}
	return true
}

// getMeanRate returns the bytes per second of the node's whole time as a target.
func (r *receiverProgress) getMeanRate() float64 { return r.getRateSince(r.startTime) }

func (r *receiverProgress) getRateSince(startTime time.Time) float64 {
	return float64(r.countReceivedBytes()) / max(r.sampleTime.Sub(startTime), time.Millisecond).Seconds()
}

func (r *receiverProgress) countReceivedBytes() (byteCount int64) {
	for _, shard := range r.shards {
		byteCount += max(shard.receivedBytes-shard.initialBytes, 0)
	}
	return byteCount
}

// RecordTargets starts the time of the new targets of m, and ends that of the former ones. usages gives the size of a settled shard.
func (p RebuildProgress) RecordTargets(m *cluster.Map, usages map[cluster.NodeID]*Usage, now time.Time) {
	for id, receiver := range p {
		for group, shard := range receiver.shards {
			placement := m.GetPlacement(group)
			if shard.hasEnded || isRebuildTarget(placement, id) {
				continue
			}
			if shard.hasEnded, receiver.sampleTime = true, now; placement != nil && placement.IsSettled() && slices.Contains(placement.Nodes, id) {
				for _, voter := range placement.Nodes {
					if usage := usages[voter]; usage != nil {
						shard.setReceivedBytes(max(shard.receivedBytes, usage.Replicas[group].ByteCount))
					}
				}
			}
		}
	}
	isRunning := false
	for group, placement := range m.IterateShards {
		for _, id := range placement.Nodes {
			if !isRebuildTarget(placement, id) {
				continue
			}
			if isRunning = true; p[id] == nil || p[id].shards[group] == nil || p[id].shards[group].hasEnded {
				p.addTarget(group, id, now)
			}
		}
	}
	if !isRunning {
		clear(p)
	}
}

func (p RebuildProgress) addTarget(group cluster.GroupID, id cluster.NodeID, now time.Time) {
	if p[id] == nil || p[id].hasEnded() {
		p[id] = &receiverProgress{startTime: now, sampleTime: now, shards: map[cluster.GroupID]*shardProgress{}}
	}
	p[id].shards[group] = &shardProgress{startTime: now}
}

// RecordUsages takes the answers to requests that were sent at requestTime. A target without one has received nothing more.
func (p RebuildProgress) RecordUsages(usages map[cluster.NodeID]*Usage, requestTime time.Time) {
	for id, receiver := range p {
		if usages[id] != nil {
			receiver.recordWrites(usages[id])
		}
		for group, shard := range receiver.shards {
			if shard.hasEnded {
				continue
			}
			if receiver.sampleTime, receiver.isSilent = requestTime, usages[id] == nil; receiver.isSilent {
				continue
			}
			if replica, isKnown := usages[id].Replicas[group]; isKnown {
				shard.setReceivedBytes(max(replica.ByteCount-replica.MissingBytes, 0))
				shard.isStalled = replica.IsStalled
				shard.fetchStartTime, receiver.fetchStartTime = cmp.Or(shard.fetchStartTime, requestTime), cmp.Or(receiver.fetchStartTime, requestTime)
			}
		}
	}
}

func (r *receiverProgress) recordWrites(usage *Usage) {
	if r.usage != nil && !r.fetchStartTime.IsZero() {
		for group, replica := range usage.Replicas {
			// A replica that is being rebuilt also grows by the log entries that follow its snapshot.
			if previous, isKnown := r.usage.Replicas[group]; isKnown && r.shards[group] == nil {
				r.writtenBytes += replica.ByteCount - previous.ByteCount
			}
		}
	}
	r.usage = usage
}

// predictWriteBytes returns by how much the other shards of node grow until its rebuilds end, if both continue at their mean rates.
// It returns zero until those rates have been measured for minPredictionAge.
func (p RebuildProgress) predictWriteBytes(node cluster.NodeID) int64 {
	const minPredictionAge = 2 * time.Second
	receiver := p[node]
	if receiver == nil || receiver.writtenBytes <= 0 || receiver.sampleTime.Sub(receiver.fetchStartTime) < minPredictionAge {
		return 0
	}
	var missingBytes int64
	for group, shard := range receiver.shards {
		if !shard.hasEnded && !shard.isStalled {
			missingBytes += receiver.usage.Replicas[group].MissingBytes
		}
	}
	writeRatio := float64(receiver.writtenBytes) / float64(max(receiver.countReceivedBytes(), 1))
	return int64(min(writeRatio*float64(missingBytes), float64(receiver.usage.AvailableBytes)))
}

// ListTargets returns the nodes that still rebuild a shard, and when the latest of those became a target.
func (p RebuildProgress) ListTargets() (nodes []cluster.NodeID, startTime time.Time) {
	for id, receiver := range p {
		if !receiver.hasEnded() {
			if nodes = append(nodes, id); receiver.startTime.After(startTime) {
				startTime = receiver.startTime
			}
		}
	}
	return nodes, startTime
}

// getTypicalRate returns the upper median of the mean rates, or zero with fewer than minReceiverCount.
func (p RebuildProgress) getTypicalRate() float64 {
	const minReceiverCount = 3
	if len(p) < minReceiverCount {
		return 0
	}
	var rates []float64
	for _, receiver := range p {
		rates = append(rates, receiver.getMeanRate())
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}
