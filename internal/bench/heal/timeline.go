package heal

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const timelineInterval = 50 * time.Millisecond

// timelineSample has sums over the nodes that answered.
type timelineSample struct {
	// seconds is the time since the fault.
	seconds                                   float64
	isReceiverUp                              bool
	uploadBytes, missingBodies, fetchedBodies float64
	// stageSeconds has the counters of CPU time and of the stages of uploads and batches.
	stageSeconds map[string]float64
}

func (s *timelineSample) addNode(metrics localcluster.Metrics, isReceiver bool) {
	s.isReceiverUp = s.isReceiverUp || isReceiver
	s.uploadBytes += metrics.GetSum("kavrel_repair_upload_bytes_total")
	s.missingBodies += metrics.GetSum("kavrel_repair_missing_bodies")
	s.fetchedBodies += metrics.GetSum("kavrel_repair_fetched_bodies_total")
	s.stageSeconds["cores"] += metrics.GetSum("process_cpu_seconds_total")
	if isReceiver {
		s.stageSeconds["receiver_cores"] = metrics.GetSum("process_cpu_seconds_total")
	}
	for _, kind := range []string{"upload", "batch"} {
		for _, metric := range metrics["kavrel_repair_"+kind+"_seconds_total"].GetMetric() {
			s.stageSeconds[kind+"_"+metric.GetLabel()[0].GetValue()] += metric.GetCounter().GetValue()
		}
	}
}

// startTimeline takes its first sample one interval after faultTime. The caller must call Stop.
func (r *runner) startTimeline(ctx context.Context, faultTime time.Time) *monitor.Monitor[timelineSample] {
	return monitor.Start(ctx, faultTime.Add(timelineInterval), timelineInterval, func(ctx context.Context) (timelineSample, error) {
		ctx, cancel := context.WithTimeout(ctx, timelineInterval)
		defer cancel()
		sample := timelineSample{seconds: time.Since(faultTime).Seconds(), stageSeconds: map[string]float64{}}
		var scrapes sync.WaitGroup
		scraped, errs := make([]localcluster.Metrics, r.Scenario.NodeCount), make([]error, r.Scenario.NodeCount)
		for index, node := range r.bed.ListNodes() {
			scrapes.Go(func() { scraped[index], errs[index] = node.ScrapeMetrics(ctx) })
		}
		scrapes.Wait()
		for index, metrics := range scraped {
			if errs[index] == nil {
				sample.addNode(metrics, index == r.receiver.Index)
			} else if index != r.receiver.Index {
				return sample, errs[index]
			}
		}
		return sample, nil
	})
}

// summarizeTimeline returns the time of each milestone. For each stage it adds the mean number of cores, connections or
// batches that were in it between the first fetched body and 90% of them.
func summarizeTimeline(samples []timelineSample) (timeline stats.Metrics) {
	if len(samples) == 0 {
		return nil
	}
	initial := samples[0]
	samples = slices.DeleteFunc(slices.Clone(samples), func(s timelineSample) bool { return !s.isReceiverUp })
	addMilestone := func(name string, isReached func(timelineSample) bool) timelineSample {
		index := slices.IndexFunc(samples, isReached)
		if index < 0 {
			return timelineSample{}
		}
		timeline.Add(name+"_seconds", samples[index].seconds)
		return samples[index]
	}
	// A share ignores the few bodies that are fetched because their copies were late.
	hasFetchedShare := func(share float64) func(timelineSample) bool {
		return func(s timelineSample) bool {
			fetchedBodies := s.fetchedBodies - initial.fetchedBodies
			return fetchedBodies > 0 && fetchedBodies >= share*(samples[len(samples)-1].fetchedBodies-initial.fetchedBodies)
		}
	}
	addMilestone("started", func(timelineSample) bool { return true })
	addMilestone("first_upload", func(s timelineSample) bool { return s.uploadBytes > initial.uploadBytes })
	addMilestone("first_backlog", func(s timelineSample) bool { return s.missingBodies > 0 })
	first := addMilestone("first_body", hasFetchedShare(0))
	addMilestone("half", hasFetchedShare(0.5))
	last := addMilestone("ninety_percent", hasFetchedShare(0.9))
	addMilestone("last_body", hasFetchedShare(0.999))
	for _, name := range slices.Sorted(maps.Keys(last.stageSeconds)) {
		timeline.Add(name, (last.stageSeconds[name]-first.stageSeconds[name])/(last.seconds-first.seconds))
	}
	return timeline
}
