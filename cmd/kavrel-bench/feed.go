package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/bench/feedlag"
)

type feedCommand struct {
	Workloads []string `default:"events,replication" enum:"events,events-faults,replication,rebuilds,catch-up,import,minio" help:"Workloads, each on new clusters: ${enum}."`
	clusterFlags
	outputFlags
	Size       sizeRange     `default:"16KiB" help:"Body size, or a range of sizes."`
	PutRate    float64       `help:"PUTs per second. Default: 5,000 for events, 500 for events-faults, and otherwise 1,500."`
	Duration   time.Duration `default:"10s" help:"Duration of each phase with load."`
	Outage     time.Duration `default:"10m" help:"Outage of the consumer in events-faults and catch-up."`
	RoundTrip  time.Duration `default:"80ms" help:"Round trip to the second cluster."`
	Objects    int           `default:"50000" help:"Objects that exist before rebuilds, catch-up, import and minio."`
	SiteCores  int           `help:"Run the first site on that many cores from core 0, and the second on the next ones. It needs taskset. Default: all share all cores."`
	ProfileDir string        `type:"path" help:"Save a CPU profile of one node of the first site, for the last phase with load, in this directory."`
}

func (c *feedCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes = cmp.Or(c.Nodes, defaultThroughputNodeCount)
	var results []*feedlag.Result
	var runErr error
	for _, workload := range c.Workloads {
		result, err := feedlag.Run(ctx, feedlag.Config{
			Testbed: c.buildConfig(terminal), Workload: workload, MinSize: int64(c.Size.minimum), MaxSize: int64(c.Size.maximum),
			PutRate: c.PutRate, Duration: c.Duration, Outage: c.Outage, RoundTrip: c.RoundTrip, ObjectCount: c.Objects,
			SiteCoreCount: c.SiteCores, ProfileDirectory: c.ProfileDir,
		})
		if result != nil {
			results = append(results, result)
		}
		if err != nil {
			runErr = errors.Join(runErr, fmt.Errorf("workload %s: %w", workload, err))
		}
	}
	return errors.Join(runErr, c.writeResult(terminal, results, func(output io.Writer) error { return feedlag.WriteText(output, results) }))
}
