package health

import (
	"math"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair"
)

const (
	// sentBacklogBytes is the part of a backlog that each source may have sent already: two bodies of the largest size.
	sentBacklogBytes = 32 << 20
	// After reliableSampleDuration, a node's own rate has 63% of the weight in its estimate.
	reliableSampleDuration = 5 * time.Second
	// maxSpeedup is the most that the estimate expects the slowest node to gain from the end of the others.
	maxSpeedup = 1.25
	// maxRepairTime keeps the result for a tiny repair rate within a time.Duration.
	maxRepairTime = 10_000 * 24 * time.Hour
)

// nodeBacklog sums the incomplete voters of one node.
type nodeBacklog struct {
	byteCount int64
	isStalled bool
	// sources are the other nodes of their shards.
	sources map[cluster.NodeID]bool
}

func sumBacklogs(groups []*Group) map[cluster.NodeID]*nodeBacklog {
	backlogs := map[cluster.NodeID]*nodeBacklog{}
	for _, group := range groups {
		for _, voter := range group.Membership.Voters {
			report := group.GetReport(voter)
			if report == nil || report.IsComplete || report.Backlog.ByteCount <= 0 {
				continue
			}
			if backlogs[voter.Node()] == nil {
				backlogs[voter.Node()] = &nodeBacklog{sources: map[cluster.NodeID]bool{}}
			}
			backlog := backlogs[voter.Node()]
			backlog.byteCount += report.Backlog.ByteCount
			backlog.isStalled = backlog.isStalled || report.Backlog.StallReason != ""
			for _, node := range group.ListNodes() {
				backlog.sources[node] = true
			}
			delete(backlog.sources, voter.Node())
		}
	}
	return backlogs
}

// computeMinimumRepairTime returns the longest time that a node's sources need for its backlog at their upload caps.
// The rate that repair will really get depends on future client load, so no upper bound is known.
func (o *Observation) computeMinimumRepairTime(groups []*Group) time.Duration {
	// The highest cap stands for that of each source, because one that does not answer may return.
	var limitBytesPerSecond, seconds float64
	for _, report := range o.Reports {
		limitBytesPerSecond = max(limitBytesPerSecond, float64(report.Repair.UploadLimitBytesPerSecond))
	}
	for _, backlog := range sumBacklogs(groups) {
		if limitBytesPerSecond > 0 && len(backlog.sources) > 0 {
			seconds = max(seconds, float64(backlog.byteCount/int64(len(backlog.sources))-sentBacklogBytes)/limitBytesPerSecond)
		}
	}
	duration := time.Duration(min(seconds, maxRepairTime.Seconds())) * time.Second
	// Clients round to the nearest of these units, which must not raise the bound.
	for _, unit := range []time.Duration{24 * time.Hour, time.Hour, time.Minute} {
		if duration >= 2*unit {
			return duration.Truncate(unit)
		}
	}
	return duration
}

// extrapolateRepairSeconds returns the time that the slowest node would need at its recent rate.
// A node that is stalled or receives nothing has no rate, and contributes only to the lower bound.
func (o *Observation) extrapolateRepairSeconds(groups []*Group) float64 {
	seconds := o.computeMinimumRepairTime(groups).Seconds()
	for node, backlog := range sumBacklogs(groups) {
		if bytesPerSecond := o.Reports[node].Repair.BytesPerSecond; !backlog.isStalled && bytesPerSecond >= 1 {
			seconds = max(seconds, float64(backlog.byteCount)/bytesPerSecond)
		}
	}
	return seconds
}

// estimateRepairSeconds returns the expected duration of all backfill, or zero if no node has a rate, or one is stalled or has long had none.
// journal/repair-estimate.md has the measurements.
func (o *Observation) estimateRepairSeconds(groups []*Group) float64 {
	backlogs := sumBacklogs(groups)
	var totalBytes, totalRate, slowestSeconds float64
	for node, backlog := range backlogs {
		// A node counts a batch only at its end, so the wait for its first one says nothing about its rate.
		status := &o.Reports[node].Repair
		if backlog.isStalled || status.BytesPerSecond < 1 && status.SampleDuration > reliableSampleDuration {
			return 0
		}
		totalBytes, totalRate = totalBytes+float64(backlog.byteCount), totalRate+status.BytesPerSecond
	}
	if totalRate < 1 {
		return 0
	}
	for node, backlog := range backlogs {
		rate := smoothRate(&o.Reports[node].Repair, totalRate/float64(len(backlogs)))
		slowestSeconds = max(slowestSeconds, float64(backlog.byteCount)/rate)
	}
	// The slowest node keeps its rate if it is the bottleneck, and takes over that of the others if their sources are.
	seconds := max(math.Sqrt(slowestSeconds*totalBytes/totalRate), slowestSeconds/maxSpeedup)
	return max(min(seconds, maxRepairTime.Seconds()), o.computeMinimumRepairTime(groups).Seconds())
}

// smoothRate moves the rate of a short sample towards meanRate, because nodes take turns at shared sources.
func smoothRate(status *repair.Status, meanRate float64) float64 {
	// Before cluster version 5, a rate has no SampleDuration.
	if status.SampleDuration == 0 && status.BytesPerSecond > 0 {
		return status.BytesPerSecond
	}
	meanWeight := math.Exp(-float64(status.SampleDuration) / float64(reliableSampleDuration))
	return meanWeight*meanRate + (1-meanWeight)*status.BytesPerSecond
}
