package main

import (
	"cmp"
	"context"

	"github.com/kavrel/kavrel/internal/bench/growth"
)

const defaultGrowthNodeCount, defaultGrowthShardCount = 3, 8

type growthCommand struct {
	clusterFlags
	outputFlags
	GrowTo  []int   `default:"12,90" placeholder:"NODES" help:"Node count after each step, separated by commas."`
	Objects int     `default:"60000" help:"Objects of 8 KiB in the cluster before it grows."`
	Rate    float64 `default:"200" help:"PUTs per second, and as many GETs."`
}

func (c *growthCommand) Run(ctx context.Context, terminal console) error {
	c.Nodes, c.Shards = cmp.Or(c.Nodes, defaultGrowthNodeCount), cmp.Or(c.Shards, defaultGrowthShardCount)
	result, err := growth.Run(ctx, growth.Config{Testbed: c.buildConfig(terminal), NodeCounts: c.GrowTo, ObjectCount: c.Objects, Rate: c.Rate})
	if err != nil {
		return err
	}
	return c.writeResult(terminal, result, result.WriteText)
}
