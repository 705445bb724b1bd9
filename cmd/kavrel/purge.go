package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

const purgeTimeout = 24 * time.Hour

type listOrphanedCommand struct{ adminFlags }

func (*listOrphanedCommand) Help() string {
	return formatHelp("Such a bucket has no name. The import of an export that has it restores its objects, and purge-orphaned deletes them.", "kavrel bucket list-orphaned")
}

func (c *listOrphanedCommand) Run(ctx context.Context, t *terminal) error {
	buckets, err := callAdmin(ctx, &c.adminFlags, adminapi.ListOrphanedBuckets, adminapi.Empty{})
	if err != nil {
		return err
	}
	return t.printResult(buckets, func() {
		printTable(t.stdout, "ID\tOBJECTS\tSIZE\tHIDDEN VERSIONS", *buckets, func(bucket adminapi.OrphanedBucket) []any {
			usage := bucket.Usage
			return []any{bucket.ID, markPartial(formatCount(usage.ObjectCount), usage.IsPartial), markPartial(formatBytes(usage.Bytes), usage.IsPartial), bucket.HasHiddenVersions}
		})
	})
}

type purgeOrphanedCommand struct {
	adminFlags
	confirmFlags
	ID string `arg:"" help:"ID of the bucket, as list-orphaned prints it."`
}

func (*purgeOrphanedCommand) Help() string {
	return formatHelp("Versions under object lock remain. After an interruption, repeat the command.", "kavrel bucket purge-orphaned 5f0c9a1e77b3d204")
}

func (c *purgeOrphanedCommand) Run(ctx context.Context, t *terminal) error {
	buckets, err := callAdmin(ctx, &c.adminFlags, adminapi.ListOrphanedBuckets, adminapi.Empty{})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(*buckets, func(bucket adminapi.OrphanedBucket) bool { return bucket.ID == c.ID })
	if index < 0 {
		return fmt.Errorf("no orphaned bucket has the ID %q; see `kavrel bucket list-orphaned`", c.ID)
	}
	usage := (*buckets)[index].Usage
	if err := c.confirm(ctx, t, "This deletes %s objects of %s and any hidden versions, which no import can restore afterwards.",
		markPartial(formatCount(usage.ObjectCount), usage.IsPartial), formatBytes(usage.Bytes)); err != nil {
		return err
	}
	var result *adminapi.PurgeResult
	if err := runWithProgress(ctx, t, describeElapsed("Deleting"), func() (err error) {
		result, err = callWithTimeout(ctx, &c.adminFlags, purgeTimeout, adminapi.PurgeBucket, adminapi.PurgeRequest{ID: c.ID})
		return err
	}); err != nil {
		return err
	}
	return t.printMessage(result, "Deleted %s versions and delete markers. Object lock protects %s.", formatCount(result.DeletedCount), formatCount(result.LockedCount))
}
