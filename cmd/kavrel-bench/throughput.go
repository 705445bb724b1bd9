package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/bench/disklimit"
	"github.com/kavrel/kavrel/internal/bench/throughput"
)

const defaultThroughputNodeCount = 6

type throughputCommand struct {
	Workloads []string `default:"put,put-latency,put-4k,put-4m,get-zipf,get-uniform" enum:"put,put-latency,put-4k,put-4m,get-zipf,get-uniform,get-4m,overload" help:"Workloads, each on a new cluster: ${enum}."`
	clusterFlags
	outputFlags
	Duration   time.Duration `default:"10s" help:"Duration of each workload."`
	Workers    int           `help:"Closed-loop concurrency. Default: 128, or 32 for put-4m and get-4m."`
	Objects    int           `default:"40000" help:"Objects that a GET workload reads from. get-4m reads from a 25th as many."`
	Settle     time.Duration `default:"5s" help:"Idle time before each workload."`
	ProfileDir string        `type:"path" help:"Save the CPU and allocation profiles of one node per workload in this directory."`
}

func (c *throughputCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes = cmp.Or(c.Nodes, defaultThroughputNodeCount)
	var results []*throughput.Result
	var runErr error
	for _, workload := range c.Workloads {
		result, err := throughput.Run(ctx, throughput.Config{
			Testbed: c.buildConfig(terminal), Workload: workload,
			Duration: c.Duration, WorkerCount: c.Workers, ObjectCount: c.Objects, SettleTime: c.Settle, ProfileDirectory: c.ProfileDir,
		})
		if result != nil {
			results = append(results, result)
		}
		if err != nil {
			runErr = fmt.Errorf("workload %s: %w", workload, err)
			break
		}
	}
	return errors.Join(runErr, c.writeResult(terminal, results, func(output io.Writer) error { return throughput.WriteTables(output, results) }))
}

type diskCommand struct {
	outputFlags
	Dir       string        `type:"existingdir" help:"Directory on the disk to measure. Default: the system's temporary directory."`
	Duration  time.Duration `default:"5s" help:"Duration of the write phase, and of the read phase."`
	MaxBytes  byteSize      `default:"8GiB" help:"Limit of the bytes written."`
	Writers   int           `default:"6" help:"Concurrent writers, each with its own file."`
	WriteSize byteSize      `default:"2MiB" help:"Bytes per write and sync."`
	Readers   int           `default:"64" help:"Concurrent random readers."`
	ReadSize  byteSize      `default:"160KiB" help:"Bytes per read."`
}

func (c *diskCommand) Run(ctx context.Context, terminal console) error {
	result, err := disklimit.Measure(ctx, disklimit.Config{
		ParentDirectory: c.Dir, Duration: c.Duration, MaxBytes: int64(c.MaxBytes),
		WriterCount: c.Writers, WriteSize: int(c.WriteSize), ReaderCount: c.Readers, ReadSize: int(c.ReadSize),
	})
	if err != nil {
		return err
	}
	return c.writeResult(terminal, result, result.WriteText)
}
