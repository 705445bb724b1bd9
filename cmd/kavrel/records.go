package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

type bucketCommands struct {
	Create            bucketCreateCommand      `cmd:"" help:"Create a bucket."`
	Delete            bucketDeleteCommand      `cmd:"" help:"Delete an empty bucket."`
	List              bucketListCommand        `cmd:"" help:"List the buckets with their usage and public access."`
	Usage             bucketUsageCommand       `cmd:"" help:"Show what a bucket or one of its top-level prefixes stores."`
	Quota             bucketQuotaCommand       `cmd:"" help:"Limit the size of a bucket and of each of its top-level prefixes."`
	Import            bucketImportCommand      `cmd:"" help:"Copy every version of a remote's bucket, to restore or migrate it."`
	ListOrphaned      listOrphanedCommand      `cmd:"" help:"List the buckets that a recovery lost, whose objects still use space."`
	PurgeOrphaned     purgeOrphanedCommand     `cmd:"" help:"Delete the objects of such a bucket."`
	SaveAttributes    saveAttributesCommand    `cmd:"" help:"Write a bucket's ACLs, policy, object tags and locks to a file."`
	ListSavedKeys     listSavedKeysCommand     `cmd:"" help:"Write the keys in such a file for rclone, which then restores only those."`
	RestoreAttributes restoreAttributesCommand `cmd:"" help:"Apply such a file to a restored bucket."`
}

type bucketCreateCommand struct {
	adminFlags
	Name        string `arg:"" help:"Name of the bucket."`
	PrefixDepth int    `help:"Number of leading path segments that select a key's shards. It cannot change."`
}

func (*bucketCreateCommand) Help() string {
	return formatHelp("Any S3 client can create a bucket too. With a prefix depth of 1, a listing inside user123/ reads 8 shards instead of all.",
		"kavrel bucket create photos --prefix-depth 1")
}

func (c *bucketCreateCommand) Run(ctx context.Context, t *terminal) error {
	bucket, err := callAdmin(ctx, &c.adminFlags, adminapi.CreateBucket, adminapi.Bucket{Name: c.Name, PrefixDepth: c.PrefixDepth})
	if err != nil {
		return err
	}
	return t.printMessage(bucket, "Created bucket %s.", bucket.Name)
}

type bucketDeleteCommand struct {
	adminFlags
	confirmFlags
	Name string `arg:"" help:"Name of the bucket."`
}

func (*bucketDeleteCommand) Help() string {
	return formatHelp("Like DeleteBucket of S3, it is refused while the bucket has any version of an object.", "kavrel bucket delete photos")
}

func (c *bucketDeleteCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "This deletes bucket %s and its settings.", c.Name); err != nil {
		return err
	}
	request := adminapi.DeleteBucketRequest{Name: c.Name}
	if _, err := callAdmin(ctx, &c.adminFlags, adminapi.DeleteBucket, request); err != nil {
		return err
	}
	return t.printMessage(request, "Deleted bucket %s.", c.Name)
}

type bucketListCommand struct{ adminFlags }

func (*bucketListCommand) Help() string {
	return formatHelp("OBJECTS and SIZE include noncurrent versions. Use an S3 client to configure a bucket.", "kavrel bucket list")
}

func (c *bucketListCommand) Run(ctx context.Context, t *terminal) error {
	buckets, err := callAdmin(ctx, &c.adminFlags, adminapi.ListBuckets, adminapi.Empty{})
	if err != nil {
		return err
	}
	return t.printResult(buckets, func() {
		printTable(t.stdout, "NAME\tOBJECTS\tSIZE\tPREFIX DEPTH\tCREATED\tPUBLIC ACCESS\tQUOTA", *buckets, func(bucket adminapi.Bucket) []any {
			usage := cmp.Or(bucket.Usage, &adminapi.BucketUsage{IsPartial: true})
			return []any{
				bucket.Name, markPartial(formatCount(usage.ObjectCount), usage.IsPartial), markPartial(formatBytes(usage.Bytes), usage.IsPartial),
				bucket.PrefixDepth, formatUnixMilli(bucket.CreatedUnixMilli), cmp.Or(strings.Join(bucket.PublicAccess, ", "), "none"),
				describeQuota(bucket.QuotaBytes, bucket.PrefixQuotaBytes),
			}
		})
	})
}

type keyCommands struct {
	Create keyCreateCommand `cmd:"" help:"Create an access key for S3."`
	List   keyListCommand   `cmd:"" help:"List the access keys, without their secrets."`
	Revoke keyRevokeCommand `cmd:"" help:"Delete an access key."`
}

type keyCreateCommand struct {
	adminFlags
	Name           string    `arg:"" optional:"" help:"Label that says who uses the key."`
	Bucket         nameList  `help:"Limit the key to these buckets."`
	Prefix         []string  `sep:"none" help:"Limit the key to object keys with this prefix. Repeat it for more."`
	ReadOnly       bool      `help:"Allow only reads and listings."`
	NoDelete       bool      `help:"Forbid deletes, and overwrites that versioning would not keep."`
	Publish        bool      `help:"Allow the object ACL public-read."`
	Configure      bool      `help:"Allow deleting a bucket and changing its settings, including public access and expiry. Implies --publish."`
	Replicate      bool      `help:"Allow an approved source to write to its replica. The key is read-only otherwise."`
	AmbiguousSigV2 bool      `name:"ambiguous-sigv2" env:"KAVREL_AMBIGUOUS_SIGV2" help:"Accept SigV2 URLs that their holder could use for another request: with metadata or tags, or for a bucket with object lock."`
	Policy         *string   `placeholder:"FILE" help:"File with a policy in JSON that narrows the key's rights. In a session, $${aws:username} is its user."`
	OIDCIssuer     string    `name:"oidc-issuer" env:"KAVREL_OIDC_ISSUER" placeholder:"URL" help:"Let the users of this OpenID Connect provider get sessions of the key. Needs --oidc-audience and --policy."`
	OIDCAudience   string    `name:"oidc-audience" env:"KAVREL_OIDC_AUDIENCE" placeholder:"CLIENT-ID" help:"Client ID for which their ID tokens are issued."`
	ExpiresIn      *duration `help:"Lifetime, such as 12h or 90d. Default: unlimited."`
}

func (*keyCreateCommand) Help() string {
	return formatHelp("The secret is shown only once. The command waits up to 5 s for every running node to have the key, which never works for admin commands.",
		"kavrel key create backup --bucket photos --read-only --expires-in 90d", "kavrel key create camera --bucket photos --prefix camera1/ --no-delete")
}

func (c *keyCreateCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.Key{
		Name: c.Name, Buckets: c.Bucket, Prefixes: c.Prefix,
		IsReadOnly: c.ReadOnly, IsDeleteDenied: c.NoDelete, CanPublish: c.Publish, CanConfigure: c.Configure, AllowsAmbiguousSigV2: c.AmbiguousSigV2,
	}
	request.OIDCIssuer, request.OIDCAudience = c.OIDCIssuer, c.OIDCAudience
	request.CanReplicate, request.IsReadOnly = c.Replicate, c.ReadOnly || c.Replicate
	if c.Policy != nil {
		text, err := os.ReadFile(*c.Policy)
		if err == nil {
			request.Policy, err = policy.CompactIdentityPolicy(strings.TrimPrefix(string(text), "\uFEFF"))
		}
		if err != nil {
			return fmt.Errorf("--policy: %w", err)
		}
	}
	// An unset shell variable must not turn a scoped key into one for all buckets.
	if c.Bucket != nil && len(c.Bucket) == 0 {
		return errors.New("--bucket is empty; leave it out for a key that covers every bucket")
	}
	if c.ExpiresIn != nil {
		if *c.ExpiresIn == 0 {
			return errors.New("--expires-in is 0; leave it out for a key that does not expire")
		}
		request.ExpiresUnixMilli = time.Now().Add(time.Duration(*c.ExpiresIn)).UnixMilli()
	}
	key, err := callAdmin(ctx, &c.adminFlags, adminapi.CreateKey, request)
	if err != nil {
		return err
	}
	if expected, actual := describeAccess(request), describeAccess(*key); actual != expected {
		return fmt.Errorf("the node's release created key %s as %s, expected %s; revoke it and finish the upgrade", key.AccessKey, actual, expected)
	}
	for _, notice := range key.Notices {
		t.printNotice("%s", notice)
	}
	return t.printMessage(key, "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", key.AccessKey, key.SecretKey)
}

func describeAccess(key adminapi.Key) string {
	access := "read-write"
	switch {
	case key.IsReadOnly:
		access = "read-only"
	case key.IsDeleteDenied:
		access = "no-delete"
	}
	if key.CanReplicate {
		access += ",replicate"
	}
	if key.CanPublish {
		access += ",publish"
	}
	if key.CanConfigure {
		access += ",configure"
	}
	if key.AllowsAmbiguousSigV2 {
		access += ",ambiguous-sigv2"
	}
	if key.Policy != "" {
		access += ",policy"
	}
	if key.OIDCIssuer != "" {
		access += ",oidc"
	}
	return access
}

type keyListCommand struct{ adminFlags }

func (*keyListCommand) Help() string {
	return formatHelp("The root key is not listed: it comes from each node's environment.", "kavrel key list")
}

func (c *keyListCommand) Run(ctx context.Context, t *terminal) error {
	keys, err := callAdmin(ctx, &c.adminFlags, adminapi.ListKeys, adminapi.Empty{})
	if err != nil {
		return err
	}
	return t.printResult(keys, func() {
		printTable(t.stdout, "ACCESS KEY\tNAME\tACCESS\tBUCKETS\tPREFIXES\tEXPIRES", *keys, func(key adminapi.Key) []any {
			return []any{
				key.AccessKey, key.Name, describeAccess(key), cmp.Or(strings.Join(key.Buckets, ","), "(all)"),
				cmp.Or(strings.Join(key.Prefixes, ","), "(all)"), formatUnixMilli(key.ExpiresUnixMilli),
			}
		})
	})
}

type keyRevokeCommand struct {
	adminFlags
	confirmFlags
	AccessKey string `arg:"" help:"Access key, as key list shows it."`
}

func (*keyRevokeCommand) Help() string {
	return formatHelp("Waits until every node refuses the key, and fails with the names of the nodes that did not confirm.",
		"kavrel key revoke KVEXAMPLEEXAMPLE2345 --yes")
}

func (c *keyRevokeCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "This deletes access key %s. Its clients and presigned URLs stop working.", c.AccessKey); err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: c.AccessKey})
	if err != nil {
		return err
	}
	if err := t.printMessage(result, "Revoked %s.", c.AccessKey); err != nil || len(result.UnconfirmedNodes) == 0 {
		return err
	}
	return fmt.Errorf("%s did not confirm, and may accept the key until they receive the current map; stop them if they run but are cut off",
		strings.Join(result.UnconfirmedNodes, ", "))
}
