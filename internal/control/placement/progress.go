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
	// fetchStartTime is that of the first sample with a backlog, or zero. fetchStartBytes had been received by then.
	fetchStartTime  time.Time
	fetchStartBytes int64
	// isSilent means that the latest sample had no answer.
	isSilent bool
	// usage is the latest answer. writtenBytes is the growth of the node's shards since the first one with a backlog.
	usage        *Usage
	writtenBytes int64
	// samples span the period of the recent rate, and begin with the last one before it.
	samples []progressSample
	// shards includes those that have settled or have another target now.
	shards map[cluster.GroupID]*shardProgress
}

type progressSample struct {
	time          time.Time
	receivedBytes int64
}

// The recent rate of a target is that of the last recentAgeShare of its time, and of at least minRecentTime.
const (
	recentAgeShare = 1.0 / 3
	minRecentTime  = time.Second
	// collapseFactor is how many times lower than the mean it must be to count. Short dips are common, and a new target starts from zero.
	collapseFactor = 2
	// It does not count either for a shard of which less than minMissingShare is missing, whose last bodies may wait for a source.
	minMissingShare = 1.0 / 16
)

type shardProgress struct {
	// fetchStartTime is zero until the replica has reported which bodies it lacks, and so is past its snapshot.
	startTime, fetchStartTime time.Time
	receivedBytes             int64
	// initialBytes is the part of receivedBytes that precedes startTime. It is unknown while isInherited and fetchStartTime is zero.
	initialBytes        int64
	isStalled, hasEnded bool
	// lacksManyBodies means that at least minMissingShare is missing.
	lacksManyBodies bool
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

// getFetchRate returns the bytes per second since the node's first sample with a backlog, or in its whole time as a target if that is more.
// The latter includes the wait for the snapshot, which in the first second would halve the rate.
func (r *receiverProgress) getFetchRate() float64 {
	rate, duration := r.getRateSince(r.startTime), r.sampleTime.Sub(r.fetchStartTime)
	if !r.fetchStartTime.IsZero() && duration >= minStragglerAge/2 {
		rate = max(rate, float64(r.countReceivedBytes()-r.fetchStartBytes)/duration.Seconds())
	}
	return r.limitByRecentRate(rate)
}

// limitByRecentRate returns meanRate, unless the node's rate has collapsed since.
func (r *receiverProgress) limitByRecentRate(meanRate float64) float64 {
	isFetching := false
	for _, shard := range r.shards {
		isFetching = isFetching || shard.lacksManyBodies && !shard.hasEnded
	}
	if !isFetching || len(r.samples) == 0 || r.sampleTime.Sub(r.samples[0].time) < minRecentTime {
		return meanRate
	}
	recentRate := float64(max(r.countReceivedBytes()-r.samples[0].receivedBytes, 0)) / r.sampleTime.Sub(r.samples[0].time).Seconds()
	return min(meanRate, collapseFactor*recentRate)
}

// recordSample keeps about maxSampleCount samples.
func (r *receiverProgress) recordSample() {
	const maxSampleCount = 8
	period := max(minRecentTime, time.Duration(recentAgeShare*float64(r.sampleTime.Sub(r.fetchStartTime))))
	if len(r.samples) == 0 || r.sampleTime.Sub(r.samples[len(r.samples)-1].time) >= period/maxSampleCount {
		r.samples = append(r.samples, progressSample{r.sampleTime, r.countReceivedBytes()})
	}
	for len(r.samples) > 1 && r.sampleTime.Sub(r.samples[1].time) >= period {
		r.samples = r.samples[1:]
	}
}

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
				shard.isStalled, shard.lacksManyBodies = replica.IsStalled, float64(replica.MissingBytes) > minMissingShare*float64(replica.ByteCount)
				shard.fetchStartTime, receiver.fetchStartTime = cmp.Or(shard.fetchStartTime, requestTime), cmp.Or(receiver.fetchStartTime, requestTime)
			}
		}
		if receiver.fetchStartTime.Equal(requestTime) {
			receiver.fetchStartBytes = receiver.countReceivedBytes()
		}
		if !receiver.fetchStartTime.IsZero() {
			receiver.recordSample()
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

// getWriteRatio returns by how much the node's other shards have grown for each byte that it has received.
// It returns zero until that has been measured for minWriteSampleTime.
func (r *receiverProgress) getWriteRatio() float64 {
	const minWriteSampleTime = 2 * time.Second
	if r.writtenBytes <= 0 || r.sampleTime.Sub(r.fetchStartTime) < minWriteSampleTime {
		return 0
	}
	return float64(r.writtenBytes) / float64(max(r.countReceivedBytes(), 1))
}

// predictWriteBytes returns by how much the other shards of node grow until its rebuilds end, up to its free space.
func (p RebuildProgress) predictWriteBytes(node cluster.NodeID) int64 {
	receiver := p[node]
	if receiver == nil || receiver.usage == nil {
		return 0
	}
	var missingBytes int64
	for group, shard := range receiver.shards {
		if !shard.hasEnded && !shard.isStalled {
			missingBytes += receiver.usage.Replicas[group].MissingBytes
		}
	}
	return int64(min(receiver.getWriteRatio()*float64(missingBytes), float64(receiver.usage.AvailableBytes)))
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

// getTypical returns the upper median of getValue, or zero with fewer than minReceiverCount.
func (p RebuildProgress) getTypical(getValue func(*receiverProgress) float64) float64 {
	const minReceiverCount = 3
	if len(p) < minReceiverCount {
		return 0
	}
	var values []float64
	for _, receiver := range p {
		values = append(values, getValue(receiver))
	}
	slices.Sort(values)
	return values[len(values)/2]
}
