package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const splitPollInterval = 200 * time.Millisecond

type shardCommands struct {
	List  shardListCommand  `cmd:"" help:"List the shards, their share of the keys and their splits."`
	Split shardSplitCommand `cmd:"" help:"Split a shard in two while it serves."`
}

type shardListCommand struct{ adminFlags }

func (*shardListCommand) Help() string {
	return formatHelp("Shows each shard that serves keys. The last column has a split that is in progress or was abandoned.", "kavrel shard list --json")
}

func (c *shardListCommand) Run(ctx context.Context, t *terminal) error {
	shards, err := callAdmin(ctx, &c.adminFlags, adminapi.ListShards, adminapi.Empty{})
	if err != nil {
		return err
	}
	return t.printResult(shards, func() {
		printTable(t.stdout, "SHARD\tSHARE\tOBJECTS\tSIZE\tHEALTH\tNODES\tSPLIT", *shards, func(shard adminapi.Shard) []any {
			split := "-"
			if shard.Split != nil {
				split = strings.TrimSuffix(fmt.Sprintf("child %d %s: %s", shard.Split.Child, shard.Split.Phase, shard.Split.AbandonReason), ": ")
			}
			return []any{shard.ID, fmt.Sprintf("%.3g%%", 100*shard.Share), shard.ObjectCount, formatBytes(shard.Bytes), shard.Health, strings.Join(shard.Nodes, ","), split}
		})
	})
}

type shardSplitCommand struct {
	adminFlags
	Shard   uint32   `arg:"" name:"id" help:"The shard, as shard list shows it."`
	Timeout duration `default:"10m" help:"How long to wait for the split to finish. It continues after that."`
}

func (*shardSplitCommand) Help() string {
	return formatHelp("Gives half of the shard's keys to a new shard on the same nodes. No body is copied, and shards are never merged again.", "kavrel shard split 3")
}

func (c *shardSplitCommand) Run(ctx context.Context, t *terminal) error {
	split, err := callAdmin(ctx, &c.adminFlags, adminapi.SplitShard, adminapi.ShardRequest{Shard: c.Shard})
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(time.Duration(c.Timeout)); split.Phase != cluster.SplitFinished.String(); {
		switch {
		case split.Phase == cluster.SplitAbandoned.String():
			return fmt.Errorf("the split of shard %d was abandoned, which has changed nothing: %s", split.Parent, split.AbandonReason)
		case time.Now().After(deadline) || !async.Sleep(ctx, splitPollInterval):
			return fmt.Errorf("the split of shard %d continues, and child %d is %s; see `kavrel shard list`", split.Parent, split.Child, split.Phase)
		}
		// The split does not depend on the node that is asked, so a failed poll is repeated.
		if latest, err := callAdmin(ctx, &c.adminFlags, adminapi.GetSplit, adminapi.ShardRequest{Shard: split.Child}); err == nil {
			split = latest
		}
	}
	return t.printMessage(split, "Shard %d has given half of its keys to shard %d.", split.Parent, split.Child)
}
