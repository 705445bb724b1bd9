package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/replication/importer"
)

// unlimitedTimeout is for a call whose duration depends on the amount of data, and whose server bounds each stall.
const unlimitedTimeout = 365 * 24 * time.Hour

type bucketImportCommand struct {
	adminFlags
	Bucket       string `arg:"" help:"Name of the bucket in this cluster. It is created if it is absent."`
	Remote       string `required:"" help:"Remote, as remote list shows it."`
	RemoteBucket string `help:"Bucket at the remote. Default: the same name."`
	Prefix       string `help:"Import only the keys with this prefix."`
	StartAfter   string `placeholder:"KEY" help:"Start to copy after this key, to skip the listing of what an interrupted import has copied."`
	Update       bool   `help:"Also replace the tags, locks and ACLs of the versions that are present."`
}

func (*bucketImportCommand) Help() string {
	return formatHelp("It copies every version that the bucket lacks, on all nodes, and then compares the remote's listing again. It deletes no version with an ID. Run it again to resume.",
		"kavrel bucket import photos --remote old-store")
}

func (c *bucketImportCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.BucketImport{
		Bucket: c.Bucket, Remote: c.Remote, RemoteBucket: cmp.Or(c.RemoteBucket, c.Bucket), Prefix: c.Prefix, StartAfter: c.StartAfter, UpdatesState: c.Update,
	}
	if _, err := callAdmin(ctx, &c.adminFlags, adminapi.PrepareImport, request); err != nil {
		return err
	}
	copied, err := c.runPass(ctx, t, "Copying", request)
	if err != nil {
		return err
	}
	request.StartAfter, request.UpdatesState = "", c.Update && (copied.FailedCount > 0 || c.StartAfter != "")
	compared, err := c.runPass(ctx, t, "Comparing", request)
	if err != nil {
		return err
	}
	result := adminapi.ImportCounts(*compared)
	result.CopiedCount, result.CopiedBytes = copied.CopiedCount+compared.CopiedCount, copied.CopiedBytes+compared.CopiedBytes
	result.PresentCount += compared.CopiedCount
	for _, failure := range result.Failures {
		t.printNotice("Failed: %s", failure)
	}
	err = t.printMessage(result, "Copied %s versions (%s). The comparison finds %s of the remote's %s versions in %s.",
		formatCount(result.CopiedCount), formatBytes(result.CopiedBytes), formatCount(result.PresentCount), formatCount(result.PresentCount+result.FailedCount), c.Bucket)
	if err == nil && result.FailedCount > 0 {
		return fmt.Errorf("%s versions are not imported; run the command again once the cause is gone", formatCount(result.FailedCount))
	}
	return err
}

func (c *bucketImportCommand) runPass(ctx context.Context, t *terminal, activity string, request adminapi.BucketImport) (*importer.Outcome, error) {
	total := &importer.Outcome{}
	for {
		var page *adminapi.ImportedPage
		err := c.pollUntil(ctx, t, time.Second, func() (isDone bool, _ string, err error) {
			page, err = callWithTimeout(ctx, &c.adminFlags, unlimitedTimeout, adminapi.ImportPage, request)
			return true, "", err
		})
		if err != nil {
			return nil, fmt.Errorf("%w; the same command resumes, faster with --start-after %q", err, request.StartAfter)
		} else if page.LastKey == "" {
			return total, nil
		}
		total.Add((*importer.Outcome)(&page.ImportCounts))
		request.StartAfter = page.LastKey
		t.printProgress("%s: %s versions copied (%s), %s present, %s failed, up to key %q", activity,
			formatCount(total.CopiedCount), formatBytes(total.CopiedBytes), formatCount(total.PresentCount), formatCount(total.FailedCount), page.LastKey)
	}
}
