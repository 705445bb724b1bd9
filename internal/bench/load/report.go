package load

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/kavrel/kavrel/internal/bench/stats"
)

// maxStartDifference bounds the series that merging reports can create.
const maxStartDifference = 24 * time.Hour

// Report is the result of a run, or of several merged runs.
type Report struct {
	Start time.Time `json:"start"`
	// Seconds is the time from Start until the last operation ended.
	Seconds float64 `json:"seconds"`
	// MaxGeneratorCPUCores is the mean CPU use of the busiest generator process.
	MaxGeneratorCPUCores float64                `json:"max_generator_cpu_cores"`
	Totals               map[Kind]stats.Summary `json:"totals"`
	// Failures holds the messages of the first errors and wrong answers.
	Failures []string              `json:"failures,omitempty"`
	Series   map[Kind]stats.Series `json:"series"`
	// AffectedSeries is the part of Series whose keys Workload.IsKeyAffected selected.
	AffectedSeries map[Kind]stats.Series `json:"affected_series,omitempty"`
	// ReadBack is the report of reading every key after the run, if that was requested.
	ReadBack *Report `json:"read_back,omitempty"`
}

func (r *Report) computeTotals() {
	r.Totals = map[Kind]stats.Summary{}
	for kind, series := range r.Series {
		total := series.Summarize(0, len(series))
		total.PerSecond, total.MiBPerSecond = float64(total.Completed)/r.Seconds, float64(total.Bytes)/r.Seconds/(1<<20)
		r.Totals[kind] = total
	}
}

// Merge combines the reports of generators that ran at the same time, aligned by their start times.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no reports to merge")
	}
	earliest := slices.MinFunc(reports, func(first, second *Report) int { return first.Start.Compare(second.Start) })
	merged := &Report{Start: earliest.Start, Series: map[Kind]stats.Series{}, AffectedSeries: map[Kind]stats.Series{}}
	var readBacks []*Report
	for _, report := range reports {
		offset := report.Start.Sub(merged.Start).Round(time.Second)
		if offset > maxStartDifference || report.Seconds <= 0 {
			return nil, fmt.Errorf("report starts %s after the first and lasts %g s, expected at most %s and a positive duration", offset, report.Seconds, maxStartDifference)
		}
		mergeSeries(merged.Series, report.Series, int(offset/time.Second))
		mergeSeries(merged.AffectedSeries, report.AffectedSeries, int(offset/time.Second))
		merged.Seconds = max(merged.Seconds, offset.Seconds()+report.Seconds)
		merged.MaxGeneratorCPUCores = max(merged.MaxGeneratorCPUCores, report.MaxGeneratorCPUCores)
		merged.Failures = append(merged.Failures, report.Failures...)
		if report.ReadBack != nil {
			readBacks = append(readBacks, report.ReadBack)
		}
	}
	merged.computeTotals()
	var err error
	if len(readBacks) > 0 {
		merged.ReadBack, err = Merge(readBacks)
	}
	return merged, err
}

func mergeSeries(target, source map[Kind]stats.Series, offsetSeconds int) {
	for kind, series := range source {
		combined := target[kind]
		combined.Merge(series, offsetSeconds)
		target[kind] = combined
	}
}

// SumCounts returns the counts of all kinds of operation, including the read-back.
func (r *Report) SumCounts() (sum stats.Counts) {
	if r.ReadBack != nil {
		sum = r.ReadBack.SumCounts()
	}
	for _, kind := range listRequestKinds() {
		sum.Add(r.Totals[kind].Counts)
	}
	return sum
}

// SelectWindow restricts the series and totals to the seconds from startSecond up to, but excluding, endSecond.
func (r *Report) SelectWindow(startSecond, endSecond int) error {
	if startSecond < 0 || endSecond <= startSecond || float64(startSecond) >= r.Seconds {
		return fmt.Errorf("window is %d to %d s, expected a range within 0 to %.0f s", startSecond, endSecond, math.Ceil(r.Seconds))
	}
	for _, seriesByKind := range []map[Kind]stats.Series{r.Series, r.AffectedSeries} {
		for kind, series := range seriesByKind {
			seriesByKind[kind] = series[min(startSecond, len(series)):min(endSecond, len(series))]
		}
	}
	r.Start = r.Start.Add(time.Duration(startSecond) * time.Second)
	r.Seconds = min(r.Seconds, float64(endSecond)) - float64(startSecond)
	r.computeTotals()
	return nil
}

// Check returns an error if the run or its read-back had an error, a wrong answer or an unsent operation.
func (r *Report) Check() error {
	var failures []error
	for _, kind := range listKinds() {
		if total := r.Totals[kind]; total.Errors+total.WrongAnswers+total.Unsent > 0 {
			failures = append(failures, fmt.Errorf("%s: %d wrong answers, %d errors, %d unsent", kind, total.WrongAnswers, total.Errors, total.Unsent))
		}
	}
	if len(r.Failures) > 0 {
		failures = append(failures, errors.New(strings.Join(r.Failures, "\n")))
	}
	if r.ReadBack != nil {
		if err := r.ReadBack.Check(); err != nil {
			failures = append(failures, fmt.Errorf("read-back: %w", err))
		}
	}
	return errors.Join(failures...)
}

// Table prints labelled summaries in aligned columns.
type Table struct{ writer *tabwriter.Writer }

// NewTable starts a table whose first column has the given title.
func NewTable(output io.Writer, title string) *Table {
	table := &Table{writer: tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)}
	fmt.Fprintf(table.writer, "%s\tcount\tops/s\tMiB/s\tp50 ms\tp90 ms\tp99 ms\tp99.9 ms\tmax ms\tstall ms\tretries\t503s\terrors\twrong\tunsent\t\n", title)
	return table
}

// AddRow adds one summary.
func (t *Table) AddRow(label string, s stats.Summary) {
	fmt.Fprintf(t.writer, "%s\t%d\t%.0f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%d\t%d\t%d\t%d\t%d\t\n", label, s.Completed, s.PerSecond, s.MiBPerSecond,
		s.P50Ms, s.P90Ms, s.P99Ms, s.P999Ms, s.MaxMs, s.LongestStallMs, s.Retries, s.SlowDowns, s.Errors, s.WrongAnswers, s.Unsent)
}

// Flush writes the table.
func (t *Table) Flush() error { return t.writer.Flush() }

// WriteTable prints the totals, preceded by one row per second and kind if shouldPrintSeries is set.
func (r *Report) WriteTable(output io.Writer, shouldPrintSeries bool) error {
	table := NewTable(output, "operation")
	for _, kind := range listKinds() {
		for second := 0; shouldPrintSeries && second < len(r.Series[kind]); second++ {
			table.AddRow(fmt.Sprintf("%s at %d s", kind, second), r.Series[kind].Summarize(second, second+1))
		}
	}
	for _, kind := range listKinds() {
		if total, exists := r.Totals[kind]; exists {
			table.AddRow(string(kind), total)
		}
	}
	if r.ReadBack != nil {
		table.AddRow("read-back", r.ReadBack.Totals[KindGet])
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "generator_cpu_cores %.2f\n", r.MaxGeneratorCPUCores)
	return err
}
