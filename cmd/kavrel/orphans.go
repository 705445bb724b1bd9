package main

import (
	"context"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type resumeOrphanDeletionCommand struct {
	adminFlags
	confirmFlags
	Shards []uint32 `arg:"" name:"shard" help:"The shard numbers, as status lists them."`
}

func (*resumeOrphanDeletionCommand) Help() string {
	return formatHelp("After a recovery from quarantined metadata, a shard keeps the bodies that it has no reference to, "+
		"because their rows may have been unreadable. This command lets it delete them.", "kavrel cluster resume-orphan-deletion 3 17")
}

func (c *resumeOrphanDeletionCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "The bodies without a reference will be deleted. This cannot be undone."); err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.ResumeOrphanDeletion, adminapi.ShardsRequest{Shards: c.Shards})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Orphan deletion runs in %s.", english.Plural(len(c.Shards), "shard", ""))
}
