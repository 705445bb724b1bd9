package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/bench/faults"
	"github.com/kavrel/kavrel/internal/bench/history"
)

const defaultFaultNodeCount = 5

// checkFlags configure the linearizability check.
type checkFlags struct {
	CheckTimeout time.Duration `default:"1m" help:"Timeout of the linearizability check of one key."`
}

// clientFlags configure the clients that record a history.
type clientFlags struct {
	checkFlags
	Seed     uint64        `default:"${seed}" help:"Seed of the operations and of the fault schedule. Default: the time."`
	Duration time.Duration `default:"1m" help:"Duration of the recording."`
	Clients  int           `default:"16" help:"Concurrent clients."`
	HotKeys  int           `default:"4" help:"Keys that the clients contend for at one time."`
	MaxSize  byteSize      `default:"16KiB" help:"Largest body."`
	Interval time.Duration `default:"10ms" help:"Mean idle time of a client between operations."`
	Output   string        `short:"o" placeholder:"FILE" help:"Write the history to this file as JSON."`
}

func (f *clientFlags) buildHistoryConfig() history.Config {
	return history.Config{
		Prefix: fmt.Sprintf("history-%x", time.Now().UnixNano()), Seed: f.Seed,
		ClientCount: f.Clients, HotKeyCount: f.HotKeys, MaxSize: int64(f.MaxSize), Interval: f.Interval,
	}
}

// historyDocument is the file of the history command, and a subset of that of the faults command.
type historyDocument struct {
	History history.History `json:"history"`
}

type historyCommand struct {
	endpointFlags
	clientFlags
}

func (c *historyCommand) Run(ctx context.Context, terminal console) error {
	client, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	recorder, err := history.NewRecorder(client, c.buildHistoryConfig())
	if err != nil {
		return err
	}
	fmt.Fprintf(terminal.progress, "recording for %s with seed %d\n", c.Duration, c.Seed)
	recordingContext, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	recorder.Run(recordingContext)
	readBackErr := recorder.ReadBack(ctx)

	recorded := recorder.GetHistory()
	output := outputFlags{Output: c.Output}
	writeErr := output.writeResult(terminal, historyDocument{History: recorded}, func(output io.Writer) error {
		_, err := io.WriteString(output, recorded.FormatCounts())
		return err
	})
	return writeVerdict(terminal, errors.Join(readBackErr, writeErr, history.Check(recorded, c.CheckTimeout)))
}

type checkCommand struct {
	checkFlags
	History string `arg:"" type:"existingfile" help:"JSON file of the history or faults command."`
}

func (c *checkCommand) Run(terminal console) error {
	var document historyDocument
	if err := readJSON(c.History, &document); err != nil {
		return err
	}
	fmt.Fprint(terminal.output, document.History.FormatCounts())
	return writeVerdict(terminal, history.Check(document.History, c.CheckTimeout))
}

type faultsCommand struct {
	clusterFlags
	clientFlags
	Kinds []faults.Kind `default:"kill,kill-all,pause,wipe,restore,rot" enum:"kill,kill-all,pause,wipe,restore,rot,none" help:"Faults to inject: ${enum}."`
	Delay time.Duration `default:"2s" help:"Mean time between two faults."`
	Soak  time.Duration `placeholder:"INTERVAL" help:"Sample memory, goroutines, descriptors and disk use at this interval."`
}

func (c *faultsCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes = cmp.Or(c.Nodes, defaultFaultNodeCount)
	config := faults.Config{
		Testbed: c.buildConfig(terminal), History: c.buildHistoryConfig(),
		Duration: c.Duration, MeanDelay: c.Delay, SampleInterval: c.Soak, CheckTimeout: c.CheckTimeout,
	}
	for _, kind := range c.Kinds {
		if kind != "none" {
			config.Kinds = append(config.Kinds, kind)
		}
	}
	result, err := faults.Run(ctx, config)
	output := outputFlags{Output: c.Output}
	return writeVerdict(terminal, errors.Join(err, output.writeResult(terminal, result, result.WriteText)))
}

// writeVerdict prints the last line of a consistency command and returns err.
func writeVerdict(terminal console, err error) error {
	verdict := "pass"
	if err != nil {
		verdict = "fail"
	}
	fmt.Fprintln(terminal.output, "verdict", verdict)
	return err
}
