package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/kavrel/kavrel/internal/bench/heal"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

type loadCommand struct {
	endpointFlags
	outputFlags
	faultFlags
	Series bool `help:"Print one row per second."`

	Duration      time.Duration `default:"10s" group:"Load" help:"Duration of the run. With --fault-at, its limit."`
	StartAt       int64         `group:"Load" placeholder:"UNIX_SECONDS" help:"Start of the run, after the preload. Give every generator the same value."`
	PutRate       float64       `group:"Load" help:"Writes per second, open loop."`
	PutWorkers    int           `group:"Load" help:"Closed-loop writers; with a rate, the concurrency limit (default 1024)."`
	GetRate       float64       `group:"Load" help:"GETs per second, open loop."`
	GetWorkers    int           `group:"Load" help:"Closed-loop readers; with a rate, the concurrency limit (default 1024)."`
	ListRate      float64       `group:"Load" help:"Listings of one prefix per second, open loop."`
	ListWorkers   int           `group:"Load" help:"Closed-loop listers; with a rate, the concurrency limit (default 1024)."`
	BurstRate     float64       `group:"Load" help:"Writes per second during a burst."`
	BurstStart    time.Duration `group:"Load" help:"Start of the first burst."`
	BurstDuration time.Duration `default:"30s" group:"Load" help:"Duration of a burst."`
	BurstPeriod   time.Duration `group:"Load" help:"Time between the starts of two bursts. Default: a single burst."`
	Attempts      int           `default:"${attempts}" group:"Load" help:"Attempts per operation, each on another endpoint."`
	LeastBusy     bool          `group:"Load" help:"Send each request to the endpoint with the fewest in flight, as deploy/nginx.conf does, instead of in rotation."`
	ClientRate    *sizeRange    `group:"Load" placeholder:"SIZE" help:"Bytes per second of each connection, or a range such as 50KB-200KB."`
	Range         byteSize      `group:"Load" placeholder:"SIZE" help:"Make each GET read this many bytes at a random offset."`
	FirstByte     bool          `group:"Load" help:"Also report the time until the first byte of a GET's body."`

	Seed              uint64    `default:"${seed}" group:"Data" help:"Seed of keys and bodies. Give each generator its own. Default: the time."`
	Size              sizeRange `default:"64KiB-256KiB" group:"Data" help:"Body size, or a range with uniform distribution."`
	MediaSizes        bool      `group:"Data" help:"Replace --size with a mix of thumbnails, photos and videos."`
	Preload           int       `group:"Data" help:"Objects to write before the run. Reads and updates then choose among them only."`
	AssumePreloaded   bool      `group:"Data" help:"Skip the preload, because a run with the same seed, size and prefixes and without updates has done it."`
	Prefixes          int       `default:"1000" group:"Data" help:"Number of first path segments over which the keys are distributed."`
	Zipf              float64   `default:"${zipf}" group:"Data" help:"Zipf exponent for choosing existing keys; 0 is uniform."`
	OverwriteFraction float64   `group:"Data" help:"Share of writes that overwrite an existing key."`
	DeleteFraction    float64   `group:"Data" help:"Share of writes that delete an existing key."`
	CheckETag         bool      `name:"check-etag" group:"Data" help:"Compare each ETag with the body's MD5."`
	ReadBack          bool      `group:"Data" help:"After the run, read every key and check its last acknowledged version."`
}

func (c *loadCommand) buildWorkload() load.Workload {
	workload := load.Workload{
		Duration:       c.Duration,
		Write:          load.Stream{Rate: c.PutRate, Workers: c.PutWorkers},
		Get:            load.Stream{Rate: c.GetRate, Workers: c.GetWorkers},
		List:           load.Stream{Rate: c.ListRate, Workers: c.ListWorkers},
		Burst:          load.Burst{Rate: c.BurstRate, Start: c.BurstStart, Duration: c.BurstDuration, Period: c.BurstPeriod},
		UpdateFraction: c.OverwriteFraction + c.DeleteFraction,
		ZipfExponent:   c.Zipf,
		RangeSize:      int64(c.Range),
		HasSlowClients: c.ClientRate != nil,
	}
	if c.StartAt != 0 {
		workload.Start = time.Unix(c.StartAt, 0)
	}
	return workload
}

func (c *loadCommand) Run(ctx context.Context, terminal console) error {
	workload := c.buildWorkload()
	if c.OverwriteFraction < 0 || c.DeleteFraction < 0 || workload.UpdateFraction > 1 {
		return fmt.Errorf("--overwrite-fraction %g and --delete-fraction %g must not be negative or add up to more than 1", c.OverwriteFraction, c.DeleteFraction)
	}
	if !workload.IsEnabled() && c.Preload == 0 {
		return errors.New("no load is selected: set --preload, a rate such as --put-rate, or workers such as --put-workers")
	}
	if err := c.checkFaultFlags(&workload); err != nil {
		return err
	}
	dataset := load.DatasetConfig{Seed: c.Seed, MinSize: int64(c.Size.minimum), MaxSize: int64(c.Size.maximum), PrefixCount: c.Prefixes}
	if c.MediaSizes {
		dataset.SelectMediaSizes()
	}
	// The preload and the read-back are never throttled.
	client, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	if c.DeleteFraction > 0 {
		dataset.DeleteFraction = c.DeleteFraction / workload.UpdateFraction
	}
	generator, err := load.NewGenerator(client, load.Config{DatasetConfig: dataset, MaxAttempts: c.Attempts, PrefersLeastBusy: c.LeastBusy, ShouldCheckETags: c.CheckETag, ShouldTimeFirstByte: c.FirstByte})
	if err != nil {
		return err
	}
	fmt.Fprintf(terminal.progress, "seed %d\n", c.Seed)

	preloadCount := c.Preload
	if c.AssumePreloaded {
		generator.AssumePreloaded(c.Preload)
		preloadCount = 0
	}
	report := generator.Preload(ctx, preloadCount, testbed.BatchWorkerCount)
	if err := report.Check(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	if c.ClientRate != nil {
		throttle := &s3client.Throttle{MinBytesPerSecond: int64(c.ClientRate.minimum), MaxBytesPerSecond: int64(c.ClientRate.maximum)}
		slowClient, err := s3client.New(c.buildClientConfig().WithThrottle(throttle, dataset.MaxSize))
		if err != nil {
			return err
		}
		defer slowClient.Close()
		defer func() {
			fmt.Fprintf(terminal.progress, "slow clients transferred %d MiB, including unfinished bodies\n", throttle.GetByteCount()>>20)
		}()
		generator.SetClient(slowClient)
	}
	var faultResult *heal.Result
	if c.FaultAt != 0 {
		if faultResult, err = c.observeFault(ctx, &c.endpointFlags, generator, workload); err != nil {
			return err
		}
		report = faultResult.Load
	} else if workload.IsEnabled() {
		if report, err = generator.Run(ctx, workload); err != nil {
			return err
		}
	}
	if c.ReadBack {
		generator.SetClient(client)
		report.ReadBack = generator.ReadBack(ctx, testbed.BatchWorkerCount)
	}
	if faultResult != nil {
		return writeFaultResult(terminal, &c.outputFlags, faultResult, c.Series)
	}
	return writeReport(terminal, &c.outputFlags, report, c.Series)
}

// writeReport prints report and returns an error if it holds a failure.
func writeReport(terminal console, flags *outputFlags, report *load.Report, shouldPrintSeries bool) error {
	writeText := func(output io.Writer) error { return report.WriteTable(output, shouldPrintSeries) }
	return errors.Join(flags.writeResult(terminal, report, writeText), report.Check())
}

type mergeCommand struct {
	outputFlags
	Reports []string `arg:"" type:"existingfile" help:"JSON reports of the load command."`
	Series  bool     `help:"Print one row per second."`
	From    int      `help:"First second to include."`
	To      int      `help:"First second to exclude. Default: the end."`
}

func (c *mergeCommand) Run(terminal console) error {
	var reports []*load.Report
	var faultResults []*heal.Result
	for _, path := range c.Reports {
		report, faultResult := &load.Report{}, &heal.Result{}
		if err := cmp.Or(readJSON(path, report), readJSON(path, faultResult)); err != nil {
			return err
		}
		if faultResult.Load != nil {
			faultResults = append(faultResults, faultResult)
		} else {
			reports = append(reports, report)
		}
	}
	if len(faultResults) > 0 {
		if len(reports) > 0 || c.From != 0 || c.To != 0 {
			return errors.New("reports of a run with --fault-at cannot be combined with other reports, --from or --to")
		}
		merged, err := heal.Merge(faultResults)
		if err != nil {
			return err
		}
		return writeFaultResult(terminal, &c.outputFlags, merged, c.Series)
	}
	merged, err := load.Merge(reports)
	if err != nil {
		return err
	}
	if c.To == 0 {
		c.To = math.MaxInt32
	}
	if err := merged.SelectWindow(c.From, c.To); err != nil {
		return err
	}
	return writeReport(terminal, &c.outputFlags, merged, c.Series)
}
