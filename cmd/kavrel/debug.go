package main

import (
	"cmp"
	"context"
	"os"
	"time"
)

type debugCommands struct {
	Profile profileCommand `cmd:"" help:"Save a runtime profile of the asked node."`
}

type profileCommand struct {
	adminFlags
	Kind     string   `arg:"" enum:"cpu,heap,allocs,goroutine,trace" default:"cpu" help:"One of ${enum}."`
	Duration duration `default:"10s" help:"How long to record a cpu profile or a trace."`
	Output   string   `short:"o" placeholder:"FILE" help:"File to write. Default: KIND.prof."`
}

func (*profileCommand) Help() string {
	return formatHelp("Open a trace with `go tool trace`, and the other kinds with `go tool pprof`.", "kavrel debug profile cpu --duration 30s -o cpu.prof")
}

func (c *profileCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.connect(); err != nil {
		return err
	}
	name, recordTime := c.Kind, time.Duration(0)
	if c.Kind == "cpu" || c.Kind == "trace" {
		recordTime = max(time.Duration(c.Duration), time.Second)
		t.printNotice("Recording for %s", recordTime)
	}
	if c.Kind == "cpu" {
		name = "profile"
	}
	ctx, cancel := context.WithTimeout(ctx, recordTime+requestTimeout)
	defer cancel()
	profile, err := c.client.FetchProfile(ctx, name, recordTime)
	if err != nil {
		return err
	}
	path := cmp.Or(c.Output, c.Kind+".prof")
	if err := os.WriteFile(path, profile, 0o600); err != nil {
		return err
	}
	return t.printMessage(map[string]string{"file": path}, "Wrote %s (%s).", path, formatBytes(len(profile)))
}
