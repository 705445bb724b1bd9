package heal

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
)

const mebibyte = 1 << 20

// addMedianAndMaximum adds two metrics, whose names are nameFormat with "median" and "max".
func (r *Result) addMedianAndMaximum(nameFormat string, values []float64) {
	if slices.Sort(values); len(values) > 0 {
		r.Metrics.Add(fmt.Sprintf(nameFormat, "median"), values[len(values)/2])
		r.Metrics.Add(fmt.Sprintf(nameFormat, "max"), values[len(values)-1])
	}
}

// ComputeMetrics sets Metrics and PeakUploadMiBPerSecond. It leaves out each metric that the run does not define.
func (r *Result) ComputeMetrics() {
	r.Metrics = nil
	r.addClientMetrics()
	r.addNodeMetrics()
	r.addMedianAndMaximum("minimum_time_%s_ratio", r.listTimeRatios(func(status StatusSample) float64 { return status.MinimumSeconds }))
	estimateErrors := r.listTimeRatios(func(status StatusSample) float64 { return status.EstimatedSeconds })
	for index, ratio := range estimateErrors {
		estimateErrors[index] = math.Abs(ratio - 1)
	}
	r.addMedianAndMaximum("estimate_%s_error", estimateErrors)
	if r.LostBodies > 0 {
		r.Metrics.Add("lost_bodies", float64(r.LostBodies))
		r.Metrics.Add("healed_bodies_per_second", float64(r.LostBodies)/r.HealSeconds)
		r.Metrics.Add("healed_mib_per_second", float64(r.LostBytes)/mebibyte/r.HealSeconds)
	}
	put := r.summarizePhases(load.KindPut)
	r.addRatioMetrics("get", r.summarizePhases(load.KindGet))
	r.addRatioMetrics("put", put)
	if seconds := r.listRefillSeconds(); len(seconds) > 0 {
		r.Metrics.Add("refill_seconds", float64(len(seconds)))
	}
	if r.HealSeconds > 0 && !r.IsSecondary {
		r.Metrics.Add("heal_seconds", r.HealSeconds)
	}
	r.Metrics.Add("writes_per_second", put.allShards.phase.PerSecond)
	r.Metrics.Add("latency_ratio", max(put.fault.getP50Ratio(), put.fault.getP99Ratio()))
}

func (r *Result) addRatioMetrics(kind string, latency phases) {
	r.Metrics.Add("control_"+kind+"_p99_ratio", latency.control.getP99Ratio())
	r.Metrics.Add(kind+"_p50_ratio", latency.fault.getP50Ratio())
	r.Metrics.Add(kind+"_p99_ratio", latency.fault.getP99Ratio())
	r.Metrics.Add("first_second_"+kind+"_p99_ratio", latency.firstSecond.getP99Ratio())
	r.Metrics.Add("refill_"+kind+"_p99_ratio", latency.refill.getP99Ratio())
	r.Metrics.Add("slowest_"+kind+"_p99_ratio", latency.slowest.getP99Ratio())
}

func (r *Result) addClientMetrics() {
	counts := r.Load.SumCounts()
	r.Metrics.Add("errors", float64(counts.Errors+counts.Unsent))
	r.Metrics.Add("wrong_answers", float64(counts.WrongAnswers))
	r.Metrics.Add("retries", float64(counts.Retries))
	r.Metrics.Add("generator_cpu_cores", r.Load.MaxGeneratorCPUCores)
	if len(r.Samples) > 0 && r.Samples[0].StolenSeconds > 0 {
		first, last := r.Samples[0], r.Samples[len(r.Samples)-1]
		r.Metrics.Add("stolen_cores", (last.StolenSeconds-first.StolenSeconds)/(last.Seconds-first.Seconds))
	}
}

// listTimeRatios returns each positive time that a status gave, over the true remaining time.
func (r *Result) listTimeRatios(getSeconds func(StatusSample) float64) (ratios []float64) {
	for _, status := range r.Statuses {
		if remaining := float64(r.FaultSecond) + r.HealSeconds - status.Seconds; remaining > 0 && getSeconds(status) > 0 {
			ratios = append(ratios, getSeconds(status)/remaining)
		}
	}
	return ratios
}

// nodeInterval is one node's activity between two of its samples.
type nodeInterval struct {
	address                  string
	sampleIndex              int
	startSeconds, endSeconds float64
	uploadBytes, cpuSeconds  float64
}

func (i nodeInterval) getUploadRate() float64 { return i.uploadBytes / (i.endSeconds - i.startSeconds) }

func (r *Result) listIntervals() (intervals []nodeInterval) {
	previousByAddress := map[string]monitor.NodeSample{}
	for sampleIndex, sample := range r.Samples {
		for _, current := range sample.Nodes {
			if previous, exists := previousByAddress[current.Address]; exists {
				if current.IsRestartOf(previous) {
					previous = monitor.NodeSample{Seconds: previous.Seconds}
				}
				intervals = append(intervals, nodeInterval{
					address: current.Address, sampleIndex: sampleIndex, startSeconds: previous.Seconds, endSeconds: current.Seconds,
					uploadBytes: float64(current.UploadBytes - previous.UploadBytes), cpuSeconds: current.CPUSeconds - previous.CPUSeconds,
				})
			}
			previousByAddress[current.Address] = current
		}
	}
	return intervals
}

func (r *Result) addNodeMetrics() {
	intervals := r.listIntervals()
	if len(intervals) == 0 {
		return
	}
	var peakBacklog int64
	for _, sample := range r.Samples {
		peakBacklog = max(peakBacklog, sample.MissingBodies)
	}
	var rebuildBytes, rebuildCPUSeconds, totalCPUSeconds, maxCores float64
	// usualCPUSeconds is the CPU time of each node in the baseline, and usualSeconds the duration of those intervals.
	usualCPUSeconds, usualSeconds := map[string]float64{}, map[string]float64{}
	r.PeakUploadMiBPerSecond = map[string]float64{}
	for _, current := range intervals {
		seconds := current.endSeconds - current.startSeconds
		if current.startSeconds >= float64(r.BaselineStartSecond) && current.startSeconds < float64(r.BaselineEndSecond) {
			usualCPUSeconds[current.address] += current.cpuSeconds
			usualSeconds[current.address] += seconds
		}
		if current.endSeconds > float64(r.FaultSecond) {
			r.PeakUploadMiBPerSecond[current.address] = max(r.PeakUploadMiBPerSecond[current.address], current.getUploadRate()/mebibyte)
			maxCores = max(maxCores, current.cpuSeconds/seconds)
			if int(current.startSeconds) <= r.getFaultEndSecond() {
				rebuildBytes += current.uploadBytes
				totalCPUSeconds += current.cpuSeconds
				rebuildCPUSeconds += current.cpuSeconds - seconds*usualCPUSeconds[current.address]/usualSeconds[current.address]
			}
		}
	}
	r.Metrics.Add("peak_backlog_bodies", float64(peakBacklog))
	r.Metrics.Add("baseline_max_rss_mib", float64(monitor.FindMaximum(r.Samples[:min(r.BaselineEndSecond, len(r.Samples))], monitor.GetResidentBytes))/mebibyte)
	r.Metrics.Add("max_rss_mib", float64(monitor.FindMaximum(r.Samples, monitor.GetResidentBytes))/mebibyte)
	r.Metrics.Add("max_node_cpu_cores", maxCores)
	r.addMedianAndMaximum("%s_node_upload_mib_per_second", slices.Collect(maps.Values(r.PeakUploadMiBPerSecond)))
	r.Metrics.Add("uploaded_to_lost_bytes_ratio", rebuildBytes/float64(r.LostBytes))
	r.Metrics.Add("cpu_seconds", totalCPUSeconds)
	r.Metrics.Add("cpu_seconds_per_gib", rebuildCPUSeconds/(float64(r.LostBytes)/(1<<30)))
	r.addCapMetrics(intervals)
}

func (r *Result) addCapMetrics(intervals []nodeInterval) {
	for index, phase := range r.RatePhases {
		// The first second of the rebuild goes to the restart and the membership change.
		start, end := max(phase.StartSeconds, float64(r.FaultSecond+1)), float64(r.FaultSecond)+r.HealSeconds
		if index+1 < len(r.RatePhases) {
			end = r.RatePhases[index+1].RequestSeconds
		}
		var ratios []float64
		for _, current := range intervals {
			if current.startSeconds >= start && current.endSeconds <= end && current.uploadBytes > 0 {
				ratios = append(ratios, current.getUploadRate()/float64(phase.BytesPerSecond))
			}
		}
		r.addMedianAndMaximum(fmt.Sprintf("cap_%g_mib_%%s_use", float64(phase.BytesPerSecond)/mebibyte), ratios)
	}
}
