package main

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

const countingHelp = "The first such command on a bucket starts to count it, and waits until the existing objects are included."

// countingTimeout covers the first count of a bucket, which takes about 30 CPU-µs per version and replica.
const countingTimeout = 24 * time.Hour

type bucketQuotaCommand struct {
	adminFlags
	Bucket      string    `arg:"" help:"Name of the bucket."`
	Bytes       *byteSize `placeholder:"SIZE" help:"Limit of the whole bucket. 0 removes it."`
	PrefixBytes *byteSize `placeholder:"SIZE" help:"Limit of each top-level prefix, such as user123/. 0 removes it."`
}

func (*bucketQuotaCommand) Help() string {
	return formatHelp("A quota refuses uploads and copies, and never a delete. A limit that is not named stays. "+countingHelp,
		"kavrel bucket quota photos --prefix-bytes 5GiB")
}

func (c *bucketQuotaCommand) Run(ctx context.Context, t *terminal) error {
	if c.Bytes == nil && c.PrefixBytes == nil {
		return (&bucketUsageCommand{adminFlags: c.adminFlags, Bucket: c.Bucket}).Run(ctx, t)
	}
	usage, err := callCounting(ctx, t, &c.adminFlags, adminapi.SetQuota,
		adminapi.QuotaRequest{Bucket: c.Bucket, BucketBytes: (*int64)(c.Bytes), PrefixBytes: (*int64)(c.PrefixBytes)})
	if err != nil {
		return err
	}
	return printBucketUsage(t, usage)
}

type bucketUsageCommand struct {
	adminFlags
	Bucket string  `arg:"" help:"Name of the bucket."`
	Prefix *string `help:"Top-level prefix, such as user123/. Default: the whole bucket."`
}

func (*bucketUsageCommand) Help() string {
	return formatHelp("Counts all versions and the parts of unfinished uploads, without a listing. "+countingHelp, "kavrel bucket usage photos --prefix user123/")
}

func (c *bucketUsageCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.UsageRequest{Bucket: c.Bucket}
	if c.Prefix != nil {
		// An unset shell variable must not bill one user for the whole bucket.
		if request.Prefix = *c.Prefix; request.Prefix == "" {
			return errors.New("--prefix is empty; leave it out for the whole bucket")
		}
	}
	usage, err := callCounting(ctx, t, &c.adminFlags, adminapi.GetUsage, request)
	if err != nil {
		return err
	}
	return printBucketUsage(t, usage)
}

// callCounting runs an operation that may wait for the first count of a bucket.
func callCounting[Request any](
	ctx context.Context, t *terminal, f *adminFlags, operation adminapi.Operation[Request, adminapi.Usage], request Request,
) (usage *adminapi.Usage, err error) {
	describe := func(context.Context) string {
		return "Waiting for the shards to count the bucket. They continue if this command is interrupted."
	}
	err = runWithProgress(ctx, t, describe, func() (err error) {
		usage, err = callWithTimeout(ctx, f, countingTimeout, operation, request)
		return err
	})
	return usage, err
}

func describeQuota(bucketBytes, prefixBytes int64) string {
	var limits []string
	if bucketBytes != 0 {
		limits = append(limits, formatBytes(bucketBytes))
	}
	if prefixBytes != 0 {
		limits = append(limits, formatBytes(prefixBytes)+" per prefix")
	}
	return cmp.Or(strings.Join(limits, ", "), "none")
}

func printBucketUsage(t *terminal, usage *adminapi.Usage) error {
	return t.printResult(usage, func() {
		t.printLine("Used      %s (%d bytes)", formatBytes(usage.Bytes), usage.Bytes)
		t.printLine("Versions  %s, %s", formatCount(usage.VersionCount), formatBytes(usage.VersionBytes))
		t.printLine("Parts     %s, %s", formatCount(usage.PartCount), formatBytes(usage.PartBytes))
		t.printLine("Quota     %s", describeQuota(usage.QuotaBytes, usage.PrefixQuotaBytes))
	})
}
