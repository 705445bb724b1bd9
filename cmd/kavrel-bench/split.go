package main

import (
	"cmp"
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/bench/shardsplit"
)

const defaultSplitNodeCount = 3

type splitCommand struct {
	clusterFlags
	outputFlags
	Objects  int           `default:"2000000" help:"Objects of one chunk in the shard."`
	Rate     float64       `default:"1000" help:"PUTs per second, and as many GETs."`
	Baseline time.Duration `default:"10s" help:"Duration of the load before the split."`
}

func (c *splitCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes = cmp.Or(c.Nodes, defaultSplitNodeCount)
	result, err := shardsplit.Run(ctx, shardsplit.Config{Testbed: c.buildConfig(terminal), ObjectCount: c.Objects, Rate: c.Rate, BaselineDuration: c.Baseline})
	if err != nil {
		return err
	}
	return c.writeResult(terminal, result, result.WriteText)
}
