package media

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	videoSize = 64e6
	// videoRangeSize is what a player requests after a seek. Random offsets keep streams from sharing cached chunks.
	videoRangeSize  = 8e6
	largeUploadSize = 50e6
	largeUploadRate = 0.2
	fastObjectCount = 1000
	fastRate        = 100
)

func (r *runner) runSlowUploads(ctx context.Context) error {
	throttle := &s3client.Throttle{MinBytesPerSecond: 50e3, MaxBytesPerSecond: 200e3}
	slowConfig, largeConfig := testbed.NewLoadConfig(photoSize/2, photoSize), testbed.NewLoadConfig(largeUploadSize, largeUploadSize)
	slowConfig.MaxAttempts, largeConfig.MaxAttempts = 1, 1
	slow, slowErr := r.newGenerator(slowConfig, throttle)
	large, largeErr := r.newGenerator(largeConfig, nil)
	fastClient, err := r.newClient(nil, 0)
	if err := errors.Join(slowErr, largeErr, err); err != nil {
		return err
	}
	_, err = r.runBesideFastClients(ctx, throttle,
		clientGroup{"slow", slow, load.Workload{Write: load.Stream{Workers: r.SlowClientCount}, HasSlowClients: true}},
		clientGroup{"large", large, load.Workload{Write: load.Stream{Rate: largeUploadRate}}})
	if err == nil {
		slow.SetClient(fastClient)
		r.addReport(slow.ReadBack(ctx, largeBodyWorkers))
		r.addReport(large.ReadBack(ctx, 1))
	}
	return err
}

func (r *runner) runVideo(ctx context.Context) error {
	throttle, config := &s3client.Throttle{MinBytesPerSecond: 500e3, MaxBytesPerSecond: 500e3}, testbed.NewLoadConfig(videoSize, videoSize)
	if _, err := r.preloadObjects(ctx, config, r.countObjects(videoSize)); err != nil {
		return err
	}
	config.MaxAttempts = 1
	slow, err := r.newGenerator(config, throttle)
	if err := errors.Join(err, r.clearCaches(ctx)); err != nil {
		return err
	}
	slow.AssumePreloaded(r.countObjects(videoSize))
	spent, err := r.runBesideFastClients(ctx, throttle,
		clientGroup{"slow", slow, load.Workload{Get: load.Stream{Workers: r.SlowClientCount}, RangeSize: videoRangeSize, HasSlowClients: true}})
	r.metrics.Add("disk_bytes_per_byte", spent.diskReadBytes/float64(throttle.GetByteCount()+spent.fastGetBytes))
	return err
}

// clientGroup is a load that runs beside the fast clients.
type clientGroup struct {
	name      string
	generator *load.Generator
	workload  load.Workload
}

type sharedCost struct {
	cost
	// fastGetBytes were sent to the fast clients.
	fastGetBytes int64
}

// runBesideFastClients measures fast clients alone, and then together with groups, whose slow clients use throttle.
func (r *runner) runBesideFastClients(ctx context.Context, throttle *s3client.Throttle, groups ...clientGroup) (sharedCost, error) {
	fast, err := r.preloadObjects(ctx, testbed.NewLoadConfig(minFastSize, maxFastSize), min(fastObjectCount, r.countObjects(maxFastSize)))
	if err != nil {
		return sharedCost{}, err
	}
	fastWorkload := load.Workload{Duration: r.Duration / 3, Write: load.Stream{Rate: fastRate}, Get: load.Stream{Rate: fastRate}, ZipfExponent: load.DefaultZipfExponent}
	baselineReport, err := fast.Run(ctx, fastWorkload)
	if err != nil {
		return sharedCost{}, err
	}
	groups = append(groups, clientGroup{"fast", fast, fastWorkload})
	reports := make([]*load.Report, len(groups))
	spent, err := r.measureCost(ctx, func() error {
		var runs errgroup.Group
		for index, group := range groups {
			group.workload.Duration = r.Duration
			runs.Go(func() (err error) {
				reports[index], err = group.generator.Run(ctx, group.workload)
				return err
			})
		}
		return runs.Wait()
	})
	if err != nil {
		return sharedCost{}, err
	}
	for index, group := range groups {
		r.addReport(reports[index])
		counts := reports[index].SumCounts()
		r.metrics.Add(group.name+"_completed", float64(counts.Completed))
		r.metrics.Add(group.name+"_failed", float64(counts.Errors+counts.Unsent))
	}
	clientSeconds := float64(r.SlowClientCount) * r.Duration.Seconds() * (1 - load.RampUpShare/2)
	r.metrics.Add("slow_mib_per_second", float64(throttle.GetByteCount())/mebibyte/r.Duration.Seconds())
	r.metrics.Add("slow_share_of_offered", float64(throttle.GetByteCount())/(clientSeconds*float64(throttle.MinBytesPerSecond+throttle.MaxBytesPerSecond)/2))
	r.metrics.Add("node_cores", spent.cpuTime.Seconds()/r.Duration.Seconds())
	alone, together := r.addReport(baselineReport), reports[len(reports)-1].Totals
	for _, kind := range []load.Kind{load.KindPut, load.KindGet} {
		r.metrics.Add("fast_"+string(kind)+"_p50_ms", together[kind].P50Ms)
		r.metrics.Add("fast_"+string(kind)+"_p99_ms", together[kind].P99Ms)
		r.metrics.Add("fast_"+string(kind)+"_p99_ratio", stats.DivideLatency(together[kind].P99Ms, alone[kind].P99Ms))
	}
	return sharedCost{spent, together[load.KindGet].Bytes}, nil
}
