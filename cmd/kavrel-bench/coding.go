package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/bench/coding"
)

const (
	defaultCodingNodeCount = 12
	codingZoneCount        = 6
)

type codingCommand struct {
	clusterFlags
	outputFlags
	Size          sizeRange     `default:"4MB" help:"Body size, or a range of sizes."`
	Objects       int           `default:"4000" help:"Number of objects."`
	GetRate       float64       `default:"200" help:"GETs per second while latency is measured."`
	PutRate       float64       `help:"PUTs of 4 KiB per second meanwhile."`
	Duration      time.Duration `default:"5s" help:"Duration of each measurement of latency without background work."`
	SteadyClients bool          `help:"Time the clients during the whole transition, instead of its cost without them during the first half."`
	SpaceGoal     float64       `help:"Wait up to 20 minutes for this many stored bytes per live byte, delete a third of the objects, and wait again."`
}

func (c *codingCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes = cmp.Or(c.Nodes, defaultCodingNodeCount)
	config := coding.Config{
		Testbed: c.buildConfig(terminal), MinSize: int64(c.Size.minimum), MaxSize: int64(c.Size.maximum),
		ObjectCount: c.Objects, GetRate: c.GetRate, PutRate: c.PutRate, Duration: c.Duration, SpaceGoal: c.SpaceGoal,
		HasSteadyClients: c.SteadyClients,
	}
	config.Testbed.ZoneCount = codingZoneCount
	metrics, err := coding.Run(ctx, config)
	return errors.Join(err, c.writeResult(terminal, metrics, func(output io.Writer) error {
		_, err := io.WriteString(output, metrics.FormatLines(""))
		return err
	}))
}
