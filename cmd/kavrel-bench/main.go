// Command kavrel-bench generates checked S3 load, measures rebuilds and tests consistency under faults.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/kavrel/kavrel/internal/base/decimalflag"
)

// heapBallastBytes of untouched memory make garbage collections rare. With its small live heap, the generator would
// otherwise collect many times per second, and the pauses would be counted as the server's latency.
const heapBallastBytes = 128 << 20

type commands struct {
	Load       loadCommand       `cmd:"" help:"Send checked load to any S3 endpoints."`
	Merge      mergeCommand      `cmd:"" help:"Combine the JSON reports of load generators."`
	Heal       healCommand       `cmd:"" help:"Measure a rebuild under load on a temporary local cluster."`
	Plot       plotCommand       `cmd:"" help:"Write an SVG of latency and backlog from a heal report."`
	Throughput throughputCommand `cmd:"" help:"Measure PUT and GET rates and their CPU cost on temporary local clusters."`
	Media      mediaCommand      `cmd:"" help:"Measure slow clients, range reads and large bodies on temporary local clusters."`
	Failover   failoverCommand   `cmd:"" help:"Measure failed requests and stalls when one node of a temporary local cluster fails under load."`
	Feed       feedCommand       `cmd:"" help:"Measure the delay of notifications and the lag of replication on temporary local clusters."`
	Coding     codingCommand     `cmd:"" help:"Measure the transition, reads, rebuilds and space of erasure coding on a temporary local cluster."`
	LargeNode  largeNodeCommand  `cmd:"" help:"Measure start-up, memory, the reference scan and a snapshot on a node with synthetic references."`
	Split      splitCommand      `cmd:"" help:"Measure the split of one large shard under load."`
	Growth     growthCommand     `cmd:"" help:"Measure the splits and moves of a temporary local cluster that grows under load."`
	Disk       diskCommand       `cmd:"" help:"Measure the direct write and read limits of a disk."`
	History    historyCommand    `cmd:"" help:"Record concurrent operations against any S3 endpoints and check their linearizability."`
	Check      checkCommand      `cmd:"" help:"Check a recorded history."`
	Faults     faultsCommand     `cmd:"" help:"Record and check a history on a temporary local cluster under seeded faults."`
}

// console is where a command writes: results to output and progress lines to progress.
type console struct {
	output   io.Writer
	progress io.Writer
}

func main() {
	defer runtime.KeepAlive(make([]byte, heapBallastBytes))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process without cleanup.
	if err := runCommand(ctx, os.Args[1:], console{output: os.Stdout, progress: os.Stderr}); err != nil {
		fmt.Fprintln(os.Stderr, "kavrel-bench:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string, terminal console) error {
	parser, err := kong.New(&commands{}, kong.Name("kavrel-bench"),
		kong.Description("Load generator, benchmarks and consistency checker for Kavrel."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.OptionFunc(decimalflag.RegisterMappers),
		kong.Writers(terminal.output, terminal.progress),
		kong.BindTo(ctx, (*context.Context)(nil)), kong.Bind(terminal), defineDefaults())
	if err != nil {
		return err
	}
	parsed, err := parser.Parse(arguments)
	if err != nil {
		return fmt.Errorf("%w (see --help)", err)
	}
	return parsed.Run()
}

func readJSON(path string, document any) error {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, document)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, document any) error {
	content, err := json.Marshal(document)
	if err == nil {
		err = os.WriteFile(path, append(content, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
