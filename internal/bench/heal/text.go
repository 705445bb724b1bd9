package heal

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/stats"
)

const (
	// The p99 of each second is listed for this long before and after the start of the fault.
	listedSecondsBefore = 5
	listedSecondsAfter  = 30
)

// WriteText prints the latency of each phase and then the metrics as "name value". It requires ComputeMetrics.
// If shouldPrintSeries is set, one line per second comes first.
func (r *Result) WriteText(output io.Writer, shouldPrintSeries bool) error {
	var text bytes.Buffer
	if shouldPrintSeries {
		r.writeSeries(&text)
	}
	if err := r.writePhases(&text); err != nil {
		return err
	}
	for _, kind := range []load.Kind{load.KindPut, load.KindGet} {
		r.writeP99BySecond(&text, kind)
	}
	for _, warning := range r.listWarnings() {
		fmt.Fprintln(&text, "warning:", warning)
	}
	text.WriteString(r.Timeline.FormatLines("timeline: "))
	r.writeMetrics(&text)
	_, err := text.WriteTo(output)
	return err
}

func (r *Result) writePhases(text *bytes.Buffer) error {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	title := "all shards"
	if r.AffectedShardCount < r.ShardCount {
		title = fmt.Sprintf("%d of %d shards", r.AffectedShardCount, r.ShardCount)
	}
	fmt.Fprintf(table, "%s, ms\tPUTs\tp50\tp99\tp99.9\tmax\tGETs\tp50\tp99\tp99.9\tmax\n", title)
	addRow := func(label string, put, get comparison) {
		if put.phase.MaxMs+get.phase.MaxMs > 0 {
			fmt.Fprintf(table, "%s\t%s\t%s\n", label, put.formatCells(), get.formatCells())
		}
	}
	put, get := r.summarizePhases(load.KindPut), r.summarizePhases(load.KindGet)
	addRow("baseline", put.baseline, get.baseline)
	addRow("  its slowest 5 s", put.slowestControl, get.slowestControl)
	if r.FaultDurationSeconds > 0 {
		addRow("fault", put.fault, get.fault)
		addRow("from third second", put.afterDetection, get.afterDetection)
	} else {
		addRow("rebuild", put.fault, get.fault)
		addRow("  its first second", put.firstSecond, get.firstSecond)
		addRow("  from its third second", put.afterDetection, get.afterDetection)
		addRow("refill", put.refill, get.refill)
	}
	addRow("slowest 5 s", put.slowest, get.slowest)
	if r.AffectedShardCount < r.ShardCount {
		addRow("all shards", put.allShards, get.allShards)
	}
	return table.Flush()
}

func (c comparison) formatCells() string {
	formatLatency := func(milliseconds, ratio float64) string {
		if math.IsNaN(ratio) {
			return fmt.Sprintf("%.1f", milliseconds)
		}
		return fmt.Sprintf("%.1f %.2fx", milliseconds, ratio)
	}
	return fmt.Sprintf("%d\t%s\t%s\t%.0f\t%.0f", c.phase.Completed,
		formatLatency(c.phase.P50Ms, c.getP50Ratio()), formatLatency(c.phase.P99Ms, c.getP99Ratio()), c.phase.P999Ms, c.phase.MaxMs)
}

func (r *Result) writeP99BySecond(text *bytes.Buffer, kind load.Kind) {
	series := r.getAffectedSeries(kind)
	if len(series) == 0 {
		return
	}
	fmt.Fprintf(text, "%s p99 by second:", kind)
	for second := max(r.FaultSecond-listedSecondsBefore, 0); second < min(r.getFaultEndSecond(), r.FaultSecond+listedSecondsAfter); second++ {
		if second == r.FaultSecond {
			text.WriteString(" |")
		}
		fmt.Fprintf(text, " %.0f", math.Ceil(series.Summarize(second, second+1).P99Ms))
	}
	text.WriteString("\n")
}

// writeMetrics gives each headline metric its own line.
func (r *Result) writeMetrics(text *bytes.Buffer) {
	headlineIndex := slices.IndexFunc(r.Metrics, func(metric stats.Metric) bool {
		return metric.Name == "heal_seconds" || metric.Name == "writes_per_second"
	})
	text.WriteString(r.Metrics[:headlineIndex].FormatLines(""))
	for metric := range slices.Chunk(r.Metrics[headlineIndex:], 1) {
		text.WriteString(metric.FormatLines(""))
	}
}

func (r *Result) writeSeries(text *bytes.Buffer) {
	uploadRates := make([]float64, len(r.Samples))
	for _, current := range r.listIntervals() {
		uploadRates[current.sampleIndex] += current.getUploadRate()
	}
	fmt.Fprintln(text, "second   PUT/s  PUT p50  PUT p99  GET p99   backlog  upload MiB/s")
	for index, sample := range r.Samples[min(1, len(r.Samples)):] {
		second := int(sample.Seconds) // Each line describes the second that ends with its sample.
		put, get := r.getAffectedSeries(load.KindPut).Summarize(second-1, second), r.getAffectedSeries(load.KindGet).Summarize(second-1, second)
		fmt.Fprintf(text, "%6d %7.0f %8.2f %8.2f %8.2f %9d %13.1f\n", second, put.PerSecond, put.P50Ms, put.P99Ms, get.P99Ms, sample.MissingBodies, uploadRates[index+1]/mebibyte)
	}
}
