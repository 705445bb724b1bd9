package main

import (
	"cmp"
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/bench/largenode"
)

const defaultLargeNodeShardCount = 25

type largeNodeCommand struct {
	clusterFlags
	outputFlags
	References int           `default:"2000000" help:"Synthetic references in each shard. There are 25 shards by default."`
	PutRate    float64       `default:"500" help:"PUTs of 64 KiB per second beside the scan and the snapshot."`
	Baseline   time.Duration `default:"10s" help:"Duration of the load without background work."`
}

func (c *largeNodeCommand) Run(ctx context.Context, terminal console) error {
	c.Shards = cmp.Or(c.Shards, defaultLargeNodeShardCount)
	result, err := largenode.Run(ctx, largenode.Config{
		Testbed: c.buildConfig(terminal), ReferencesPerShard: c.References, PutRate: c.PutRate, BaselineDuration: c.Baseline,
	})
	if err != nil {
		return err
	}
	return c.writeResult(terminal, result, result.WriteText)
}
