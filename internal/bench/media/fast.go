package media

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	smallSize        = 64 << 10
	photoSize        = 4e6
	refusedSize      = 200e6
	largeBodyWorkers = 16
	// gigabitRate is the link of the client whose PUT latency is measured, in bytes per second.
	gigabitRate    = 125e6
	latencyPutRate = 5
	mixPutRate     = 20
	mixGetRate     = 100
)

// preloadUncached stores the dataset's number of photos once for each size, and clears the caches.
func (r *runner) preloadUncached(ctx context.Context, sizes ...int64) (generators []*load.Generator, err error) {
	for _, size := range sizes {
		config := testbed.NewLoadConfig(size, size)
		config.ShouldTimeFirstByte = true
		generator, err := r.preloadObjects(ctx, config, r.countObjects(photoSize))
		if err != nil {
			return nil, err
		}
		generators = append(generators, generator)
	}
	return generators, r.clearCaches(ctx)
}

// measureBatch returns the totals and the cost of runBatch.
func (r *runner) measureBatch(ctx context.Context, runBatch func() *load.Report) (totals map[load.Kind]stats.Summary, spent cost, err error) {
	spent, err = r.measureCost(ctx, func() error {
		totals = r.addReport(runBatch())
		return nil
	})
	return totals, spent, err
}

// measureWorkload returns the totals and the cost of workload.
func (r *runner) measureWorkload(ctx context.Context, generator *load.Generator, workload load.Workload) (totals map[load.Kind]stats.Summary, spent cost, err error) {
	spent, err = r.measureCost(ctx, func() error {
		report, err := generator.Run(ctx, workload)
		if err == nil {
			totals = r.addReport(report)
		}
		return err
	})
	return totals, spent, err
}

func (r *runner) runRanges(ctx context.Context) error {
	generators, err := r.preloadUncached(ctx, photoSize)
	if err != nil {
		return err
	}
	totals, spent, err := r.measureBatch(ctx, func() *load.Report { return generators[0].ReadRanges(ctx, smallSize) })
	r.metrics.Add("disk_bytes_per_byte", spent.diskReadBytes/float64(totals[load.KindGet].Bytes))
	r.metrics.Add("p50_ms", totals[load.KindGet].P50Ms)
	r.metrics.Add("p99_ms", totals[load.KindGet].P99Ms)
	r.addCPUMetric("get", spent, totals[load.KindGet].Completed)
	return err
}

func (r *runner) addCPUMetric(operation string, spent cost, operationCount int64) {
	r.metrics.Add("cpu_ms_per_"+operation, stats.ToMilliseconds(spent.cpuTime)/float64(operationCount))
}

func (r *runner) runFirstByte(ctx context.Context) error {
	generators, err := r.preloadUncached(ctx, smallSize, photoSize)
	if err != nil {
		return err
	}
	var medians [2]float64
	for index, name := range []string{"small", "large"} {
		totals, _, err := r.measureBatch(ctx, func() *load.Report { return generators[index].ReadBack(ctx, 1) })
		if err != nil {
			return err
		}
		medians[index] = totals[load.KindFirstByte].P50Ms
		r.metrics.Add(name+"_p50_ms", medians[index])
	}
	r.metrics.Add("ratio", stats.DivideLatency(medians[1], medians[0]))
	return nil
}

func (r *runner) runPutLatency(ctx context.Context) error {
	throttle := &s3client.Throttle{MinBytesPerSecond: gigabitRate, MaxBytesPerSecond: gigabitRate}
	var medians [2]float64
	for index, size := range []int64{smallSize, photoSize} {
		generator, err := r.newGenerator(testbed.NewLoadConfig(size, size), throttle)
		if err != nil {
			return err
		}
		totals, _, err := r.measureWorkload(ctx, generator, load.Workload{Duration: r.Duration / 4, Write: load.Stream{Rate: latencyPutRate}})
		if err != nil {
			return err
		}
		medians[index] = totals[load.KindPut].P50Ms
	}
	transferMs := stats.ToMilliseconds(throttle.GetMaxTransferTime(photoSize))
	r.metrics.Add("small_p50_ms", medians[0])
	r.metrics.Add("large_p50_ms", medians[1])
	r.metrics.Add("transfer_ms", transferMs)
	r.metrics.Add("ratio", stats.DivideLatency(medians[1], transferMs+medians[0]))
	return nil
}

func (r *runner) runCPU(ctx context.Context) error {
	generator, err := r.newGenerator(testbed.NewLoadConfig(photoSize, photoSize), nil)
	if err != nil {
		return err
	}
	measureKind := func(kind load.Kind, runBatch func() *load.Report) error {
		totals, spent, err := r.measureBatch(ctx, runBatch)
		r.addCPUMetric(string(kind), spent, totals[kind].Completed)
		r.metrics.Add(string(kind)+"_mib_per_second", totals[kind].MiBPerSecond)
		return err
	}
	if err := measureKind(load.KindPut, func() *load.Report { return generator.Preload(ctx, r.countObjects(photoSize), largeBodyWorkers) }); err != nil {
		return err
	}
	if err := r.clearCaches(ctx); err != nil {
		return err
	}
	return measureKind(load.KindGet, func() *load.Report { return generator.ReadBack(ctx, largeBodyWorkers) })
}

func (r *runner) runRefusals(ctx context.Context) error {
	const key = "existing"
	client, err := r.newClient(nil, 0)
	if err != nil {
		return err
	}
	bodies := payload.NewGenerator(0)
	if _, err := client.Put(ctx, 0, key, bodies.NewBody(key, 1, smallSize), s3client.Condition{}); err != nil {
		return err
	}
	_, err = r.measureCost(ctx, func() error {
		body := bodies.NewBody(key, 2, min(refusedSize, max(r.DatasetBytes, smallSize)))
		conditionalBytes, conditionalErr := client.PutExistingKey(ctx, 0, key, body)
		partBytes, partErr := client.PutAbortedPart(ctx, 0, key, body)
		r.metrics.Add("existing_key_sent_bytes", float64(conditionalBytes))
		r.metrics.Add("aborted_part_sent_bytes", float64(partBytes))
		return errors.Join(conditionalErr, partErr)
	})
	return err
}

func (r *runner) runMix(ctx context.Context) error {
	config := testbed.NewLoadConfig(0, 0)
	config.SelectMediaSizes()
	// The seed decides whether a popular key is a video, so runs are comparable only with a fixed one.
	config.Seed, config.ShouldTimeFirstByte = 1, true
	generator, err := r.preloadObjects(ctx, config, r.countObjects(load.MeanMediaSize))
	if err != nil {
		return err
	}
	totals, spent, err := r.measureWorkload(ctx, generator, load.Workload{
		Duration: r.Duration / 2, Write: load.Stream{Rate: mixPutRate}, Get: load.Stream{Rate: mixGetRate}, ZipfExponent: load.DefaultZipfExponent,
	})
	for _, kind := range []load.Kind{load.KindPut, load.KindGet, load.KindFirstByte} {
		r.metrics.Add(string(kind)+"_p50_ms", totals[kind].P50Ms)
		r.metrics.Add(string(kind)+"_p99_ms", totals[kind].P99Ms)
	}
	r.metrics.Add("disk_bytes_per_byte", spent.diskReadBytes/float64(totals[load.KindGet].Bytes))
	r.addCPUMetric("operation", spent, totals[load.KindPut].Completed+totals[load.KindGet].Completed)
	return err
}
