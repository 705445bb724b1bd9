package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/bench/media"
)

type mediaCommand struct {
	Workloads []string `default:"${media_workloads}" enum:"${media_workloads}" help:"Workloads, each on a new cluster: ${enum}."`
	clusterFlags
	outputFlags
	Clients        int           `default:"5000" help:"Concurrent slow clients."`
	Duration       time.Duration `default:"30s" help:"Duration of a workload with slow clients. Other timed phases are fractions of it."`
	Dataset        byteSize      `default:"2GB" help:"Total size of the objects that a workload reads."`
	Rebuild        bool          `help:"Wipe and rebuild one node after another during each measurement."`
	RebuildObjects int           `default:"10000" help:"Further objects to store with --rebuild."`
}

func (c *mediaCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes = cmp.Or(c.Nodes, defaultThroughputNodeCount)
	config := media.Config{Testbed: c.buildConfig(terminal), Duration: c.Duration, SlowClientCount: c.Clients, DatasetBytes: int64(c.Dataset)}
	if c.Rebuild {
		config.RebuildObjectCount = max(c.RebuildObjects, 1)
	}
	var results []*media.Result
	var failures []error
	var text strings.Builder
	for _, config.Workload = range c.Workloads {
		result, err := media.Run(ctx, config)
		if err != nil {
			failures = append(failures, fmt.Errorf("workload %s: %w", config.Workload, err))
		}
		if result == nil {
			break
		}
		results = append(results, result)
		text.WriteString(result.Metrics.FormatLines(fmt.Sprintf("%-14s", result.Workload)))
	}
	return errors.Join(errors.Join(failures...), c.writeResult(terminal, results, func(output io.Writer) error {
		_, err := io.WriteString(output, text.String())
		return err
	}))
}
