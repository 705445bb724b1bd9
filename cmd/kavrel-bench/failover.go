package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/bench/failover"
	"github.com/kavrel/kavrel/internal/bench/faults"
)

type failoverCommand struct {
	Faults []faults.Kind `default:"kill,pause" enum:"kill,pause" help:"Faults, each on a new cluster: ${enum}."`
	clusterFlags
	outputFlags
	Size         sizeRange     `default:"64KiB-256KiB" help:"Body size, or a range of sizes."`
	Share        float64       `default:"0.7" help:"Offered load as a fraction of the measured peak."`
	PeakDuration time.Duration `default:"3s" help:"Duration of the closed loop that measures the peak."`
	Duration     time.Duration `default:"5s" help:"Duration of the load after the fault."`
}

func (c *failoverCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes = cmp.Or(c.Nodes, defaultThroughputNodeCount)
	var results []*failover.Result
	var runErr error
	for _, fault := range c.Faults {
		result, err := failover.Run(ctx, failover.Config{
			Testbed: c.buildConfig(terminal), Fault: fault, MinSize: int64(c.Size.minimum), MaxSize: int64(c.Size.maximum),
			PeakShare: c.Share, PeakDuration: c.PeakDuration, FaultDuration: c.Duration,
		})
		if result != nil {
			results = append(results, result)
		}
		if err != nil {
			runErr = errors.Join(runErr, fmt.Errorf("fault %s: %w", fault, err))
		}
	}
	return errors.Join(runErr, c.writeResult(terminal, results, func(output io.Writer) error { return failover.WriteText(output, results) }))
}
