package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func printReplica(t *terminal, status *adminapi.Replication) {
	if status.Source != "" {
		t.printLine("Bucket   %s, a replica of %s", status.Bucket, status.Source)
	} else {
		t.printLine("Bucket   %s, which accepts no source; see `kavrel replication promote --help`", status.Bucket)
	}
	t.printLine("State    %s", status.State)
	t.printLine("Complete %s", describeCompleteness(status))
	t.printLine("Undelete for %d days", status.UndeleteDays)
	if status.Error != "" {
		t.printLine("Error    %s", escapeText(status.Error))
	}
}

func describeCompleteness(status *adminapi.Replication) string {
	if status.CompleteUnixMilli == 0 {
		return "up to no known time, so it may lack versions of any age"
	}
	return fmt.Sprintf("up to %s, lag at most %s", formatUnixMilli(status.CompleteUnixMilli), formatLag(status.LagSeconds))
}

type replicationApproveCommand struct {
	replicationFlags
	confirmFlags
	Source string `required:"" placeholder:"ID" help:"The source bucket, as the refusal of replication add at its site names it."`
}

func (*replicationApproveCommand) Help() string {
	return formatHelp("Run it at the second site. The bucket needs versioning, and keeps its versions. The source needs a key created with --replicate.",
		"kavrel replication approve photos --source 0f1e2d3c4b5a6978/0123456789abcdef")
}

func (c *replicationApproveCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "This makes %s read-only, ends its own replication, and lets %s write to it and replace its settings.", c.Bucket, c.Source); err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.ApproveSource, adminapi.ReplicaRequest{Bucket: c.Bucket, Source: c.Source})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Bucket %s is a replica of %s.", c.Bucket, c.Source)
}

type replicationPromoteCommand struct {
	replicationFlags
	confirmFlags
	KeepLifecycle bool `help:"Leave the source's lifecycle rules that delete versions enabled."`
}

func (*replicationPromoteCommand) Help() string {
	return formatHelp("Run it at the second site. It needs no contact with the source, which turns read-only when it next reaches this site.", "kavrel replication promote photos")
}

func (c *replicationPromoteCommand) Run(ctx context.Context, t *terminal) error {
	status, err := callAdmin(ctx, &c.adminFlags, adminapi.GetReplication, adminapi.ReplicationRequest{Bucket: c.Bucket})
	switch {
	case err != nil:
	case !status.IsReadOnly:
		err = fmt.Errorf("bucket %q is writable, and is the source of a replication; run this command at the second site", c.Bucket)
	case status.Source == "":
		err = c.confirm(ctx, t, "This makes %s writable again. If another site has been promoted, both will take writes.", c.Bucket)
	default:
		err = c.confirm(ctx, t, "This makes %s writable and refuses its source from now on. It is complete %s.", c.Bucket, describeCompleteness(status))
	}
	if err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: c.Bucket, KeepsLifecycle: c.KeepLifecycle})
	if err != nil {
		return err
	}
	for _, id := range result.DisabledRules {
		t.printNotice("Lifecycle rule %q of the source deletes versions, and is disabled. Review it, and enable it with an S3 client.", id)
	}
	for _, statement := range result.RemovedStatements {
		t.printNotice("A statement of the source's bucket policy lets everyone delete versions, and is removed: %s", escapeText(statement))
	}
	if result.LacksGrants {
		t.printNotice("The source's latest policy, ACL or public access block allows more than this bucket, which lacks earlier changes. Review those settings, and set them with an S3 client.")
	}
	if result.DeliveryError != "" {
		t.printNotice("The keys of an unavailable shard get 503 until it returns, and it needs no further command; see `kavrel status`: %s", escapeText(result.DeliveryError))
	}
	if status.Source == "" {
		return t.printMessage(result, "Bucket %s is writable.", c.Bucket)
	}
	return t.printMessage(result, "Bucket %s is writable. It is complete %s.", c.Bucket, describeCompleteness(status))
}

type replicationDemoteCommand struct {
	replicationFlags
	confirmFlags
}

func (*replicationDemoteCommand) Help() string {
	return formatHelp("The replication continues. After `replication wait`, a promotion of the other site loses no write. `replication promote` here undoes it.",
		"kavrel replication demote photos")
}

func (c *replicationDemoteCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "This refuses every client write to %s.", c.Bucket); err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.DemoteBucket, adminapi.ReplicaRequest{Bucket: c.Bucket})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Bucket %s is read-only.", c.Bucket)
}

type replicationRetainCommand struct {
	replicationFlags
	confirmFlags
	Days int `required:"" help:"Days from a deletion to the destruction of its version."`
}

func (*replicationRetainCommand) Help() string {
	return formatHelp("Run it at the second site. A bucket starts with 30 days.", "kavrel replication retain photos --days 90")
}

func (c *replicationRetainCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "This destroys the versions of %s that its source deleted more than %d days ago, from now on.", c.Bucket, c.Days); err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.SetUndeletePeriod, adminapi.ReplicaRequest{Bucket: c.Bucket, UndeleteDays: c.Days})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Bucket %s keeps deleted versions for %d days.", c.Bucket, c.Days)
}

type replicationUndeleteCommand struct {
	replicationFlags
	Prefix string    `help:"Restore only the keys with this prefix."`
	Within *duration `help:"Restore only what was deleted within this time, such as 12h or 3d. Default: all."`
}

func (*replicationUndeleteCommand) Help() string {
	return formatHelp("Run it at the second site, before or after a promotion. `kavrel bucket import` brings the versions back to the source.",
		"kavrel replication undelete photos --prefix 2024/ --within 2d")
}

func (c *replicationUndeleteCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.ReplicaRequest{Bucket: c.Bucket, Prefix: c.Prefix}
	if c.Within != nil {
		if *c.Within == 0 {
			return errors.New("--within is 0; leave it out to restore every hidden version")
		}
		request.SinceUnixMilli = time.Now().Add(-time.Duration(*c.Within)).UnixMilli()
	}
	result, err := callWithTimeout(ctx, &c.adminFlags, unlimitedTimeout, adminapi.UndeleteVersions, request)
	if err != nil {
		return err
	}
	return t.printMessage(result, "Restored %s versions and delete markers of %s.", formatCount(result.RestoredCount), c.Bucket)
}
