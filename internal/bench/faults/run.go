package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	minNodeCount = 3
	// requestTimeout is shorter than the longest pause, so that some abandoned requests run after their client left.
	requestTimeout = 3 * time.Second
	// resourceRowCount is the number of equal parts of the run that the resource table shows.
	resourceRowCount = 10
)

// Config configures Run.
type Config struct {
	Testbed testbed.Config
	// History configures the clients. Its seed also determines the schedule.
	History history.Config
	// Kinds are the faults to draw from. If it is empty, the run has no fault.
	Kinds []Kind
	// Duration is the time after which no further fault begins.
	Duration time.Duration
	// MeanDelay is the mean time between the end of one fault and the start of the next.
	MeanDelay time.Duration
	// SampleInterval, if positive, is the period of the resource samples of a soak test.
	SampleInterval time.Duration
	CheckTimeout   time.Duration
}

// InjectedFault is a fault and its time span in seconds since the clients started.
type InjectedFault struct {
	Fault
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
}

// Result is the outcome of Run.
type Result struct {
	Seed    uint64           `json:"seed"`
	Faults  []InjectedFault  `json:"faults"`
	Samples []monitor.Sample `json:"samples,omitempty"`
	History history.History  `json:"history"`
}

// Run records a history under faults. It then waits for healing, verifies every copy, reads every key back and
// checks the history. The result is valid even if there is an error.
func Run(ctx context.Context, config Config) (*Result, error) {
	result := &Result{Seed: config.History.Seed}
	if config.Testbed.NodeCount < minNodeCount {
		return result, fmt.Errorf("node count is %d, expected at least %d", config.Testbed.NodeCount, minNodeCount)
	}
	err := testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) error {
		client, err := bed.NewClient(bed.ListEndpoints(), requestTimeout)
		if err != nil {
			return err
		}
		recorder, err := history.NewRecorder(client, config.History)
		if err != nil {
			return err
		}
		bed.Logf("seed %d", result.Seed)
		if err = result.recordUnderFaults(ctx, config, bed, recorder); err == nil {
			err = errors.Join(bed.VerifyHealed(ctx), recorder.ReadBack(ctx))
		}
		result.History = recorder.GetHistory()
		bed.Logf("checking %d operations", len(result.History))
		return errors.Join(err, history.Check(result.History, config.CheckTimeout))
	})
	if err != nil {
		err = fmt.Errorf("seed %d: %w", result.Seed, err)
	}
	return result, err
}

func (r *Result) recordUnderFaults(ctx context.Context, config Config, bed *testbed.Testbed, recorder *history.Recorder) error {
	start := time.Now()
	if config.SampleInterval > 0 {
		nodeMonitor := bed.StartMonitor(ctx, start, config.SampleInterval)
		defer func() { r.Samples = nodeMonitor.Stop() }()
	}
	clientContext, stopClients := context.WithCancel(ctx)
	clientsStopped := make(chan struct{})
	go func() {
		defer close(clientsStopped)
		recorder.Run(clientContext)
	}()
	defer func() {
		stopClients()
		<-clientsStopped
	}()

	if len(config.Kinds) == 0 {
		return s3client.Sleep(ctx, config.Duration)
	}
	faults := &schedule{random: rand.New(rand.NewPCG(r.Seed, 0)), kinds: config.Kinds, nodeCount: config.Testbed.NodeCount, meanDelay: config.MeanDelay}
	for {
		fault := faults.drawFault()
		if err := s3client.Sleep(ctx, fault.Delay); err != nil || time.Since(start) > config.Duration {
			return err
		}
		bed.Logf("fault %d: %s", len(r.Faults)+1, fault)
		startSeconds := time.Since(start).Seconds()
		err := injectFault(ctx, bed, fault, config.Testbed.HealTimeout)
		r.Faults = append(r.Faults, InjectedFault{Fault: fault, StartSeconds: startSeconds, EndSeconds: time.Since(start).Seconds()})
		if err != nil {
			return fmt.Errorf("fault %d (%s): %w", len(r.Faults), fault, err)
		}
	}
}

// WriteText prints the resource use over time, if it was sampled, and the counts of faults and operations.
func (r *Result) WriteText(output io.Writer) error {
	var text bytes.Buffer
	if len(r.Samples) > 0 {
		fmt.Fprintln(&text, "until second  max RSS MiB  max goroutines  max descriptors  total disk MiB")
	}
	rowLength := (len(r.Samples) + resourceRowCount - 1) / resourceRowCount
	for start := 0; start < len(r.Samples); start += rowLength {
		samples := r.Samples[start:min(start+rowLength, len(r.Samples))]
		var diskBytes int64
		for _, sample := range samples {
			diskBytes = max(diskBytes, sample.DiskUsedBytes)
		}
		fmt.Fprintf(&text, "%12.0f %12d %15d %16d %15d\n", samples[len(samples)-1].Seconds,
			monitor.FindMaximum(samples, monitor.GetResidentBytes)>>20,
			monitor.FindMaximum(samples, func(node monitor.NodeSample) int64 { return node.GoroutineCount }),
			monitor.FindMaximum(samples, func(node monitor.NodeSample) int64 { return node.DescriptorCount }),
			diskBytes>>20)
	}
	fmt.Fprintf(&text, "seed %d\nfaults %d\n%s", r.Seed, len(r.Faults), r.History.FormatCounts())
	_, err := text.WriteTo(output)
	return err
}
