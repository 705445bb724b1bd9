package heal

import (
	"cmp"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/stats"
)

const (
	slowestWindowSeconds = 5
	// detectionSeconds is the time that a cluster is given to route around a slow node.
	detectionSeconds = 2
)

// comparison is the latency of a phase and that of the time without a fault.
type comparison struct{ phase, baseline stats.Summary }

func (c comparison) getP50Ratio() float64 {
	return stats.DivideLatency(c.phase.P50Ms, c.baseline.P50Ms)
}
func (c comparison) getP99Ratio() float64 {
	return stats.DivideLatency(c.phase.P99Ms, c.baseline.P99Ms)
}

// phases describes one kind of operation. All but allShards cover only the shards of the fault's nodes.
type phases struct {
	baseline, fault, firstSecond, afterDetection, refill, slowest, allShards comparison
	// control compares the baseline's second half with its first, and slowestControl is its slowest window.
	control, slowestControl comparison
}

// getFaultEndSecond leaves out a rebuild's last partial second, since load without repair would dilute it.
func (r *Result) getFaultEndSecond() int {
	seconds := cmp.Or(float64(r.FaultDurationSeconds), r.HealSeconds, r.Load.Seconds-float64(r.FaultSecond))
	return r.FaultSecond + max(int(seconds), 1)
}

// listRefillSeconds returns the seconds after the rebuild in which replicas were moving.
func (r *Result) listRefillSeconds() (seconds []int) {
	for index, status := range r.Statuses {
		if r.HealSeconds == 0 || status.MovingShardCount == 0 || status.Seconds < float64(r.FaultSecond)+r.HealSeconds {
			continue
		}
		seconds = append(seconds, int(status.Seconds))
		for second := int(status.Seconds) + 1; index+1 < len(r.Statuses) && second < int(r.Statuses[index+1].Seconds); second++ {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func (r *Result) getAffectedSeries(kind load.Kind) stats.Series {
	if r.AffectedShardCount == 0 {
		return r.Load.Series[kind]
	}
	return r.Load.AffectedSeries[kind]
}

func (r *Result) summarizePhases(kind load.Kind) phases {
	series, allShards := r.getAffectedSeries(kind), r.Load.Series[kind]
	start, middle, end := r.BaselineStartSecond, (r.BaselineStartSecond+r.BaselineEndSecond)/2, r.BaselineEndSecond
	baseline, faultEnd := series.Summarize(start, end), r.getFaultEndSecond()
	var refill stats.Series
	refillEnd := faultEnd
	for _, second := range r.listRefillSeconds() {
		if second < len(series) {
			refill, refillEnd = append(refill, series[second]), second+1
		}
	}
	return phases{
		baseline:       comparison{phase: baseline},
		control:        comparison{series.Summarize(middle, end), series.Summarize(start, middle)},
		slowestControl: comparison{findSlowestWindow(series, start, end), baseline},
		fault:          comparison{series.Summarize(r.FaultSecond, faultEnd), baseline},
		firstSecond:    comparison{series.Summarize(r.FaultSecond, r.FaultSecond+1), baseline},
		afterDetection: comparison{series.Summarize(r.FaultSecond+detectionSeconds, faultEnd), baseline},
		refill:         comparison{refill.Summarize(0, len(refill)), baseline},
		slowest:        comparison{findSlowestWindow(series, r.FaultSecond, refillEnd), baseline},
		allShards:      comparison{allShards.Summarize(r.FaultSecond, faultEnd), allShards.Summarize(start, end)},
	}
}

// findSlowestWindow returns the consecutive slowestWindowSeconds with the highest p99, or the whole of a shorter range.
func findSlowestWindow(series stats.Series, startSecond, endSecond int) (slowest stats.Summary) {
	for second := startSecond; second <= max(startSecond, endSecond-slowestWindowSeconds); second++ {
		if window := series.Summarize(second, min(second+slowestWindowSeconds, endSecond)); window.P99Ms > slowest.P99Ms {
			slowest = window
		}
	}
	return slowest
}
