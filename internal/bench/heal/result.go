package heal

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	mebibyte = 1 << 20
	// The status estimate is judged between these shares of the heal time.
	estimateWindowStart = 0.2
	estimateWindowEnd   = 0.8
)

// Event is something that the benchmark did or observed.
type Event struct {
	Seconds     float64 `json:"seconds"`
	Description string  `json:"description"`
}

// RatePhase is the time during which one repair rate was set.
type RatePhase struct {
	BytesPerSecond int64 `json:"bytes_per_second"`
	// RequestSeconds and StartSeconds are when the change was requested and acknowledged.
	RequestSeconds float64 `json:"request_seconds"`
	StartSeconds   float64 `json:"start_seconds"`
}

// Metric is one named figure of a Result.
type Metric struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Result is the outcome of Run. All times are seconds since the start of the load.
type Result struct {
	Scenario         Scenario `json:"scenario"`
	PreloadPerSecond float64  `json:"preload_per_second"`
	// LostBodies and LostBytes are what the wiped node stored. They are zero in a scenario without a wipe.
	LostBodies        int64   `json:"lost_bodies"`
	LostBytes         int64   `json:"lost_bytes"`
	BaselineEndSecond int     `json:"baseline_end_second"`
	HealStartSecond   int     `json:"heal_start_second"`
	HealSeconds       float64 `json:"heal_seconds"`
	// Metrics ends with the heal time, the writes per second and the latency ratio.
	Metrics    []Metric         `json:"metrics"`
	Events     []Event          `json:"events"`
	RatePhases []RatePhase      `json:"rate_phases,omitempty"`
	Samples    []testbed.Sample `json:"samples"`
	Load       *load.Report     `json:"load"`
	ReadBack   *load.Report     `json:"read_back"`
}

// summarize returns the baseline and the rebuild of one kind of operation. The rebuild's last partial second is
// left out, since load without repair would dilute it.
func (r *Result) summarize(kind load.Kind) (baseline, rebuild stats.Summary) {
	series := r.Load.Series[kind]
	return series.Summarize(warmUpSeconds, r.BaselineEndSecond), series.Summarize(r.HealStartSecond, r.HealStartSecond+max(int(r.HealSeconds), 1))
}

func (r *Result) addMetric(name string, value float64) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		r.Metrics = append(r.Metrics, Metric{Name: name, Value: value})
	}
}

// computeMetrics leaves out each metric that the scenario does not define.
func (r *Result) computeMetrics() {
	var peakBacklog int64
	for _, sample := range r.Samples {
		peakBacklog = max(peakBacklog, sample.MissingBodies)
	}
	r.addMetric("peak_backlog_bodies", float64(peakBacklog))
	r.addMetric("baseline_max_rss_mib", float64(testbed.FindMaximum(r.Samples[:min(r.BaselineEndSecond, len(r.Samples))], testbed.GetResidentBytes))/mebibyte)
	r.addMetric("max_rss_mib", float64(testbed.FindMaximum(r.Samples, testbed.GetResidentBytes))/mebibyte)
	r.addMetric("estimate_median_error_percent", 100*r.computeEstimateError())
	r.addUploadMetrics()
	if r.LostBodies > 0 {
		r.addMetric("lost_bodies", float64(r.LostBodies))
		r.addMetric("healed_bodies_per_second", float64(r.LostBodies)/r.HealSeconds)
		r.addMetric("healed_mib_per_second", float64(r.LostBytes)/mebibyte/r.HealSeconds)
	}
	baselineGet, rebuildGet := r.summarize(load.KindGet)
	baselinePut, rebuildPut := r.summarize(load.KindPut)
	r.addNoiseMetrics()
	r.addMetric("get_p50_ratio", rebuildGet.P50Ms/baselineGet.P50Ms)
	r.addMetric("get_p99_ratio", rebuildGet.P99Ms/baselineGet.P99Ms)
	r.addMetric("put_p50_ratio", rebuildPut.P50Ms/baselinePut.P50Ms)
	r.addMetric("put_p99_ratio", rebuildPut.P99Ms/baselinePut.P99Ms)
	r.addMetric("heal_seconds", r.HealSeconds)
	r.addMetric("writes_per_second", rebuildPut.PerSecond)
	r.addMetric("latency_ratio", max(rebuildPut.P50Ms/baselinePut.P50Ms, rebuildPut.P99Ms/baselinePut.P99Ms))
}

// addNoiseMetrics shows how far the machine alone moves the latency ratios.
func (r *Result) addNoiseMetrics() {
	puts, middleSecond := r.Load.Series[load.KindPut], (warmUpSeconds+r.BaselineEndSecond)/2
	r.addMetric("control_put_p99_ratio", puts.Summarize(middleSecond, r.BaselineEndSecond).P99Ms/puts.Summarize(warmUpSeconds, middleSecond).P99Ms)
	if len(r.Samples) > 0 {
		first, last := r.Samples[0], r.Samples[len(r.Samples)-1]
		r.addMetric("stolen_cores", (last.StolenSeconds-first.StolenSeconds)/(last.Seconds-first.Seconds))
	}
}

// computeEstimateError returns the median error of the status estimate relative to the true remaining time,
// or NaN if the status gave no estimate.
func (r *Result) computeEstimateError() float64 {
	var relativeErrors []float64
	for _, sample := range r.Samples {
		elapsed := sample.Seconds - float64(r.HealStartSecond)
		if sample.EstimatedSeconds != nil && elapsed >= estimateWindowStart*r.HealSeconds && elapsed <= estimateWindowEnd*r.HealSeconds {
			relativeErrors = append(relativeErrors, math.Abs(*sample.EstimatedSeconds/(r.HealSeconds-elapsed)-1))
		}
	}
	if len(relativeErrors) == 0 {
		return math.NaN()
	}
	slices.Sort(relativeErrors)
	return relativeErrors[len(relativeErrors)/2]
}

// upload is one node's repair upload between two of its samples.
type upload struct {
	sampleIndex              int
	startSeconds, endSeconds float64
	bytes                    float64
}

func (u upload) getBytesPerSecond() float64 { return u.bytes / (u.endSeconds - u.startSeconds) }

func (r *Result) listUploads() []upload {
	var uploads []upload
	previousByNode := map[int]testbed.NodeSample{}
	for sampleIndex, sample := range r.Samples {
		for nodeIndex, current := range sample.Nodes {
			if current.PID == 0 {
				continue
			}
			if previous, exists := previousByNode[nodeIndex]; exists {
				if previous.PID != current.PID {
					previous.UploadBytes = 0
				}
				uploads = append(uploads, upload{sampleIndex, previous.Seconds, current.Seconds, float64(current.UploadBytes - previous.UploadBytes)})
			}
			previousByNode[nodeIndex] = current
		}
	}
	return uploads
}

func (r *Result) addUploadMetrics() {
	uploads := r.listUploads()
	var totalBytes, maxRate float64
	for _, current := range uploads {
		if current.endSeconds > float64(r.HealStartSecond) {
			totalBytes, maxRate = totalBytes+current.bytes, max(maxRate, current.getBytesPerSecond())
		}
	}
	r.addMetric("max_node_upload_mib_per_second", maxRate/mebibyte)
	r.addMetric("uploaded_to_lost_bytes_ratio", totalBytes/float64(r.LostBytes))
	for index, phase := range r.RatePhases {
		// The first second of the rebuild goes to the restart and the membership change.
		start, end := max(phase.StartSeconds, float64(r.HealStartSecond+1)), float64(r.HealStartSecond)+r.HealSeconds
		if index+1 < len(r.RatePhases) {
			end = r.RatePhases[index+1].RequestSeconds
		}
		var ratios []float64
		for _, current := range uploads {
			if current.startSeconds >= start && current.endSeconds <= end && current.bytes > 0 {
				ratios = append(ratios, current.getBytesPerSecond()/float64(phase.BytesPerSecond))
			}
		}
		if slices.Sort(ratios); len(ratios) > 0 {
			name := fmt.Sprintf("cap_%g_mib", float64(phase.BytesPerSecond)/mebibyte)
			r.addMetric(name+"_median_use", ratios[len(ratios)/2])
			r.addMetric(name+"_max_use", ratios[len(ratios)-1])
		}
	}
}

// WriteText prints the latency table and then one "name value" line per metric.
// If shouldPrintSeries is set, one line per sample comes first.
func (r *Result) WriteText(output io.Writer, shouldPrintSeries bool) error {
	var text bytes.Buffer
	if shouldPrintSeries {
		r.writeSeries(&text)
	}
	table := load.NewTable(&text, r.Scenario.Name)
	for _, kind := range []load.Kind{load.KindPut, load.KindGet} {
		if total, exists := r.Load.Totals[kind]; exists {
			baseline, rebuild := r.summarize(kind)
			table.AddRow(string(kind)+" baseline", baseline)
			table.AddRow(string(kind)+" rebuild", rebuild)
			table.AddRow(string(kind)+" whole run", total)
		}
	}
	table.AddRow("read-back", r.ReadBack.Totals[load.KindGet])
	if err := table.Flush(); err != nil {
		return err
	}
	for _, metric := range r.Metrics {
		fmt.Fprintf(&text, "%s %.2f\n", metric.Name, metric.Value)
	}
	_, err := text.WriteTo(output)
	return err
}

func (r *Result) writeSeries(text *bytes.Buffer) {
	uploadRates := make([]float64, len(r.Samples))
	for _, current := range r.listUploads() {
		uploadRates[current.sampleIndex] += current.getBytesPerSecond()
	}
	fmt.Fprintln(text, "second   PUT/s  PUT p50  PUT p99  GET p99   backlog  upload MiB/s")
	for index, sample := range r.Samples[min(1, len(r.Samples)):] {
		second := int(sample.Seconds) // Each line describes the second that ends with its sample.
		put, get := r.Load.Series[load.KindPut].Summarize(second-1, second), r.Load.Series[load.KindGet].Summarize(second-1, second)
		fmt.Fprintf(text, "%6d %7.0f %8.2f %8.2f %8.2f %9d %13.1f\n", second, put.PerSecond, put.P50Ms, put.P99Ms, get.P99Ms, sample.MissingBodies, uploadRates[index+1]/mebibyte)
	}
}
