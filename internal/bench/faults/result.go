package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/monitor"
)

const (
	// resourceRowCount is the number of equal parts of the run that the resource table shows.
	resourceRowCount = 10
	// maxGrowthRatio is the limit of CheckGrowth. A steady leak gives 1.67.
	maxGrowthRatio = 1.25
)

// InjectedFault is a fault and its time span in seconds since the clients started.
type InjectedFault struct {
	Fault
	Site         string  `json:"site"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
}

// Samples are those of one site, oldest first.
type Samples []monitor.Sample

// Result is the outcome of Run.
type Result struct {
	Seed   uint64          `json:"seed"`
	Faults []InjectedFault `json:"faults"`
	// Counts cover all rounds.
	Counts  map[string]int `json:"counts"`
	Samples []Samples      `json:"site_samples,omitempty"`
	// Record is the one that was checked last.
	history.Record
}

// resources are the columns of the resource table. tolerance is the growth that noise alone can cause.
var resources = []struct {
	name      string
	tolerance int64
	getValue  func(monitor.Sample) int64
}{
	{"max RSS MiB", 16, func(sample monitor.Sample) int64 {
		return monitor.FindMaximum(Samples{sample}, monitor.GetResidentBytes) >> 20
	}},
	{"max goroutines", 50, func(sample monitor.Sample) int64 {
		return monitor.FindMaximum(Samples{sample}, func(node monitor.NodeSample) int64 { return node.GoroutineCount })
	}},
	{"max descriptors", 20, func(sample monitor.Sample) int64 {
		return monitor.FindMaximum(Samples{sample}, func(node monitor.NodeSample) int64 { return node.DescriptorCount })
	}},
	{"total disk MiB", 64, func(sample monitor.Sample) int64 { return sample.DiskUsedBytes >> 20 }},
}

func (s Samples) listSortedValues(getValue func(monitor.Sample) int64) (values []int64) {
	for _, sample := range s {
		values = append(values, getValue(sample))
	}
	slices.Sort(values)
	return values
}

// CheckGrowth compares the median of each resource in the last third of the run with that in the middle third,
// both above the first sample. It omits the disk of a second site, which keeps deleted versions for days.
func (r *Result) CheckGrowth() (err error) {
	for siteIndex, samples := range r.Samples {
		third := len(samples) / 3
		if third == 0 {
			return fmt.Errorf("%w: the run has %d samples, expected at least 3", history.ErrInconclusive, len(samples))
		}
		for _, resource := range resources[:len(resources)-siteIndex] {
			initial := resource.getValue(samples[0])
			middle, last := samples[third : 2*third].listSortedValues(resource.getValue)[third/2], samples[len(samples)-third:].listSortedValues(resource.getValue)[third/2]
			if last-middle > resource.tolerance && float64(last-initial) > maxGrowthRatio*float64(middle-initial) {
				err = errors.Join(err, fmt.Errorf("%s of site %d grows: %d at the start, %d in the middle third, %d in the last", resource.name, siteIndex+1, initial, middle, last))
			}
		}
	}
	return err
}

// WriteText prints the resource use over time, if it was sampled, and the counts of faults and operations.
func (r *Result) WriteText(output io.Writer) error {
	var text bytes.Buffer
	for siteIndex, samples := range r.Samples {
		fmt.Fprintf(&text, "site %d until second", siteIndex+1)
		for _, resource := range resources {
			fmt.Fprintf(&text, "%17s", resource.name)
		}
		for row := range slices.Chunk(samples, max(1, (len(samples)+resourceRowCount-1)/resourceRowCount)) {
			fmt.Fprintf(&text, "\n%19.0f", row[len(row)-1].Seconds)
			for _, resource := range resources {
				fmt.Fprintf(&text, "%17d", slices.Max(row.listSortedValues(resource.getValue)))
			}
		}
		fmt.Fprintln(&text)
	}
	fmt.Fprintf(&text, "seed %d\nfaults %d\n%s", r.Seed, len(r.Faults), history.FormatCounts(r.Counts))
	_, err := text.WriteTo(output)
	return err
}
