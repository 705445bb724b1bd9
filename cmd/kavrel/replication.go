package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	replicationPollInterval = 250 * time.Millisecond
	// maxCandidateCount bounds the listed versions that verify keeps in memory until it confirms them.
	maxCandidateCount = 100000
)

type replicationCommands struct {
	Add    replicationAddCommand    `cmd:"" help:"Start to send every version of a bucket to a remote."`
	Status replicationStatusCommand `cmd:"" help:"Show the lag, the backlog and any error."`
	Wait   replicationWaitCommand   `cmd:"" help:"Wait until the remote has every change that preceded the call."`
	Verify replicationVerifyCommand `cmd:"" help:"Compare both sides, send what is missing, and list what still differs."`
	Resync replicationResyncCommand `cmd:"" help:"Start that comparison in the background."`
	Remove replicationRemoveCommand `cmd:"" help:"End a replication. The remote keeps what it has."`

	Approve  replicationApproveCommand  `cmd:"" help:"Make a bucket the replica of one at another site."`
	Promote  replicationPromoteCommand  `cmd:"" help:"Make a replica writable, and refuse its source."`
	Demote   replicationDemoteCommand   `cmd:"" help:"Make a source read-only, before a planned promotion."`
	Undelete replicationUndeleteCommand `cmd:"" help:"Restore the versions that a replica's source has deleted."`
	Retain   replicationRetainCommand   `cmd:"" help:"Set how long a replica can restore them."`
}

// replicationFlags belong to every command on one replication.
type replicationFlags struct {
	adminFlags
	Bucket string `arg:"" help:"Name of the bucket in this cluster."`
}

type replicationAddCommand struct {
	replicationFlags
	Remote       string `required:"" help:"Remote, as remote list shows it."`
	RemoteBucket string `help:"Bucket at the remote. Default: the same name."`
}

func (*replicationAddCommand) Help() string {
	return formatHelp("The bucket needs versioning. Existing versions are sent too. If the remote has the root key of a Kavrel cluster, its bucket is created.",
		"kavrel replication add photos --remote second-site")
}

func (c *replicationAddCommand) Run(ctx context.Context, t *terminal) error {
	status, err := callAdmin(ctx, &c.adminFlags, adminapi.AddReplication, adminapi.ReplicationRequest{Bucket: c.Bucket, Remote: c.Remote, RemoteBucket: c.RemoteBucket})
	if err != nil {
		return err
	}
	return t.printMessage(status, "Replicating %s to %s/%s. `kavrel replication wait %[1]s` waits for the existing versions.", c.Bucket, status.Remote, status.RemoteBucket)
}

type replicationStatusCommand struct{ replicationFlags }

func (*replicationStatusCommand) Help() string {
	return formatHelp("It asks every shard and the remote. The lag is never too low.", "kavrel replication status photos")
}

func (c *replicationStatusCommand) Run(ctx context.Context, t *terminal) error {
	status, err := callAdmin(ctx, &c.adminFlags, adminapi.GetReplication, adminapi.ReplicationRequest{Bucket: c.Bucket})
	if err != nil {
		return err
	}
	return t.printResult(status, func() { printReplication(t, status) })
}

func printReplication(t *terminal, status *adminapi.Replication) {
	if status.Remote == "" {
		printReplica(t, status)
		return
	}
	t.printLine("Bucket   %s, replicated to %s/%s", status.Bucket, status.Remote, status.RemoteBucket)
	t.printLine("State    %s", status.State)
	if status.IsReadOnly {
		t.printLine("Writes   refused, because the bucket is demoted or its destination is promoted")
	}
	t.printLine("Backlog  %s", describeBacklog(status.FeedProgress))
	if status.CompleteUnixMilli != 0 {
		t.printLine("Complete up to %s", formatUnixMilli(status.CompleteUnixMilli))
	}
	if status.UnknownShardCount > 0 {
		t.printLine("Shards   %s did not answer; see `kavrel status`", formatCount(status.UnknownShardCount))
	}
	if status.ScanningShardCount > 0 {
		t.printLine("Scan     %s", describeScan(status))
	}
	if status.FailedCount > 0 {
		t.printLine("Failed   %s versions, which are retried", formatCount(status.FailedCount))
	}
	if status.Gap == string(object.GapDestinationRecovery) {
		t.printLine("Gap      %s, which may have undone deletions; run `kavrel replication verify %s`", status.Gap, status.Bucket)
	} else if status.Gap != "" {
		t.printLine("Gap      %s; run `kavrel replication verify %s`", status.Gap, status.Bucket)
	}
	if status.Error != "" {
		t.printLine("Error    %s", escapeText(status.Error))
	}
}

func describeScan(status *adminapi.Replication) string {
	return fmt.Sprintf("%s versions compared, %s different, %s shards left", formatCount(status.ScannedCount), formatCount(status.DifferentCount), formatCount(status.ScanningShardCount))
}

// waitForDelivery returns the status once the remote has every change that preceded the call.
func (f *replicationFlags) waitForDelivery(ctx context.Context, t *terminal, includesScans bool) (*adminapi.Replication, error) {
	wait := &adminapi.ReplicationWait{Bucket: f.Bucket, IncludesScans: includesScans}
	err := f.pollUntil(ctx, t, replicationPollInterval, func() (isDone bool, progress string, err error) {
		next, err := callAdmin(ctx, &f.adminFlags, adminapi.WaitReplication, *wait)
		if err != nil {
			return false, "", err
		}
		if wait, progress = next, describeBacklog(next.Status.FeedProgress); next.Status.ScanningShardCount > 0 {
			progress += "; " + describeScan(next.Status)
		}
		return next.IsDone, progress + "; " + cmp.Or(escapeText(next.Status.Error), string(next.Status.State)), nil
	})
	return wait.Status, err
}

type replicationWaitCommand struct {
	replicationFlags
	Timeout duration `default:"10m" help:"Fail after this time."`
}

func (*replicationWaitCommand) Help() string {
	return formatHelp("Later changes do not prolong the wait.", "kavrel replication wait photos --timeout 1h")
}

func (c *replicationWaitCommand) Run(ctx context.Context, t *terminal) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(c.Timeout))
	defer cancel()
	status, err := c.waitForDelivery(ctx, t, false)
	if err != nil {
		return err
	}
	if status.Gap == string(object.GapDestinationRecovery) {
		return fmt.Errorf("the remote has every version, but its recovery may have undone deletions; `kavrel replication verify %s` lists their versions", c.Bucket)
	}
	return t.printMessage(status, "%s/%s has every change of %s that preceded this call.", status.Remote, status.RemoteBucket, c.Bucket)
}

type replicationResyncCommand struct{ replicationFlags }

func (*replicationResyncCommand) Help() string {
	return formatHelp("Use it after the remote has lost data. It deletes nothing, and `kavrel replication status` shows its progress.", "kavrel replication resync photos")
}

func (c *replicationResyncCommand) Run(ctx context.Context, t *terminal) error {
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.ResyncReplication, adminapi.ReplicationRequest{Bucket: c.Bucket})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Every shard is comparing its versions of %s with the remote.", c.Bucket)
}

type replicationVerifyCommand struct{ replicationFlags }

func (*replicationVerifyCommand) Help() string {
	return formatHelp("It deletes nothing, and exits with 0 once the remote has every version. After an interruption, the shards finish their comparison.",
		"kavrel replication verify photos")
}

func (c *replicationVerifyCommand) Run(ctx context.Context, t *terminal) error {
	if _, err := callAdmin(ctx, &c.adminFlags, adminapi.ResyncReplication, adminapi.ReplicationRequest{Bucket: c.Bucket}); err != nil {
		return err
	}
	status, err := c.waitForDelivery(ctx, t, true)
	if err != nil {
		return err
	}
	result := struct {
		ComparedCount int64                   `json:"compared_versions"`
		SentCount     int64                   `json:"sent_versions"`
		ExtraCount    int                     `json:"extra_versions"`
		KeptCount     int                     `json:"kept_changes"`
		Extra         []adminapi.ExtraVersion `json:"extra"`
		Kept          []adminapi.ExtraVersion `json:"kept"`
		KeptSettings  []string                `json:"kept_settings,omitempty"`
	}{ComparedCount: status.ScannedCount, SentCount: status.DifferentCount, Kept: []adminapi.ExtraVersion{}}
	extra, err := c.listDifferences(ctx, t, adminapi.ReplicationRequest{Bucket: c.Bucket}, &result.ExtraCount)
	if err != nil {
		return err
	}
	result.Extra, result.KeptSettings = extra.Versions, extra.KeptSettings
	for index := 0; index < len(result.KeptSettings) && !t.isJSON; index++ {
		t.printLine("setting %s", escapeText(result.KeptSettings[index]))
	}
	summary := formatCount(result.ExtraCount) + " versions are only at the remote, and stay there"
	if extra.IsUnsupported {
		summary = "The remote keeps deleted versions, which are not listed"
	} else if status.DifferentCount > 0 {
		// Each comparison finds a kept change different again.
		kept, err := c.listDifferences(ctx, t, adminapi.ReplicationRequest{Bucket: c.Bucket, ListsKeptChanges: true}, &result.KeptCount)
		if err != nil {
			return err
		}
		result.Kept = kept.Versions
	}
	if result.KeptCount > 0 {
		summary += ". The remote keeps its own deletion or change of " + formatCount(result.KeptCount) + " versions"
	}
	if len(result.KeptSettings) > 0 {
		summary += ". The remote keeps its own stricter settings"
	}
	return t.printMessage(result, "Compared %s versions, and sent %s that were missing or different. %s.", formatCount(result.ComparedCount), formatCount(result.SentCount), summary)
}

// listDifferences prints and counts the versions of all pages of request, and returns the first maxListedCount.
func (c *replicationVerifyCommand) listDifferences(ctx context.Context, t *terminal, request adminapi.ReplicationRequest, versionCount *int) (*adminapi.ExtraVersions, error) {
	const maxListedCount = 10000
	listed := &adminapi.ExtraVersions{Versions: []adminapi.ExtraVersion{}}
	// A deletion or change may be under way. Many pages share the wait for those, because it takes the replication's lag.
	var candidates []candidatePage
	for isFirst, candidateCount := true, 0; isFirst || request.Marker != ""; isFirst = false {
		page, err := c.listPage(ctx, t, request)
		if err != nil {
			return nil, err
		} else if len(page.Versions) > 0 {
			candidates, candidateCount = append(candidates, candidatePage{request, page}), candidateCount+len(page.Versions)
		}
		request.Marker, listed.IsUnsupported, listed.KeptSettings = page.NextMarker, page.IsUnsupported, page.KeptSettings
		if candidateCount == 0 || candidateCount < maxCandidateCount && request.Marker != "" {
			continue
		}
		versions, err := c.confirmCandidates(ctx, t, candidates)
		if err != nil {
			return nil, err
		}
		candidates, candidateCount, *versionCount = nil, 0, *versionCount+len(versions)
		listed.Versions = append(listed.Versions, versions[:min(len(versions), maxListedCount-len(listed.Versions))]...)
		for index := 0; index < len(versions) && !t.isJSON; index++ {
			version := versions[index]
			t.printLine("%s %s %s", cmp.Or(version.Change, "extra"), version.VersionID, escapeText(version.Key))
		}
	}
	return listed, nil
}

// candidatePage is the first answer to request.
type candidatePage struct {
	request adminapi.ReplicationRequest
	page    *adminapi.ExtraVersions
}

// confirmCandidates waits for the changes that were under way, and returns the versions of candidates that are still listed.
func (c *replicationVerifyCommand) confirmCandidates(ctx context.Context, t *terminal, candidates []candidatePage) (versions []adminapi.ExtraVersion, err error) {
	if _, err := c.waitForDelivery(ctx, t, false); err != nil {
		return nil, err
	}
	for _, candidate := range candidates {
		confirmed, err := c.listPageAgain(ctx, t, candidate.request, candidate.page)
		if err != nil {
			return nil, err
		}
		versions = append(versions, confirmed...)
	}
	return versions, nil
}

// listPageAgain returns the versions of page that its range still has. It ignores new ones, so that continual deletions do not prolong it.
func (c *replicationVerifyCommand) listPageAgain(ctx context.Context, t *terminal, request adminapi.ReplicationRequest, page *adminapi.ExtraVersions) ([]adminapi.ExtraVersion, error) {
	isListedAgain := map[adminapi.ExtraVersion]bool{}
	// New versions can move the end of the page, so its range may now take several.
	for isCovered := false; !isCovered; {
		repeated, err := c.listPage(ctx, t, request)
		if err != nil {
			return nil, err
		}
		for _, version := range repeated.Versions {
			isListedAgain[version] = true
		}
		if isCovered, err = hasReachedMarker(repeated.NextMarker, page.NextMarker); err != nil {
			return nil, err
		}
		request.Marker = repeated.NextMarker
	}
	return slices.DeleteFunc(page.Versions, func(version adminapi.ExtraVersion) bool { return !isListedAgain[version] }), nil
}

func (c *replicationVerifyCommand) listPage(ctx context.Context, t *terminal, request adminapi.ReplicationRequest) (page *adminapi.ExtraVersions, err error) {
	pollErr := c.pollUntil(ctx, t, time.Second, func() (bool, string, error) {
		page, err = callAdmin(ctx, &c.adminFlags, adminapi.ListExtraVersions, request)
		return true, "", err
	})
	return page, pollErr
}

// hasReachedMarker reports whether a listing of versions that continues at nextMarker has passed all that precedes
// endMarker. An empty marker is the end of the bucket.
func hasReachedMarker(nextMarker, endMarker string) (bool, error) {
	if nextMarker == "" || endMarker == "" {
		return nextMarker == "", nil
	}
	next, nextErr := object.ParseMarker(nextMarker)
	end, endErr := object.ParseMarker(endMarker)
	// The versions of a key are listed newest first.
	return next.Key > end.Key || next.Key == end.Key && next.VersionID <= end.VersionID, errors.Join(nextErr, endErr)
}

type replicationRemoveCommand struct {
	replicationFlags
	confirmFlags
	Failback bool `help:"For a promoted bucket: discard the deletions that it records for a failback."`
}

func (*replicationRemoveCommand) Help() string {
	return formatHelp("It asks for confirmation if the remote may lack changes. A later `replication add` sends only what differs.", "kavrel replication remove photos")
}

func (c *replicationRemoveCommand) Run(ctx context.Context, t *terminal) error {
	if c.Failback {
		return c.discardFailback(ctx, t)
	}
	request := adminapi.ReplicationRequest{Bucket: c.Bucket}
	status, err := callAdmin(ctx, &c.adminFlags, adminapi.GetReplication, request)
	if err == nil && (status.BacklogCount > 0 || status.CompleteUnixMilli == 0 || status.ScanningShardCount > 0) {
		err = c.confirm(ctx, t, "The remote lacks changes (%s), which this leaves unsent.", describeBacklog(status.FeedProgress))
	}
	if err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.RemoveReplication, request)
	if err != nil {
		return err
	}
	return t.printMessage(result, "Bucket %s is no longer replicated. %s/%s keeps what it has.", c.Bucket, status.Remote, status.RemoteBucket)
}

func (c *replicationRemoveCommand) discardFailback(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "After this, a failback of %s leaves the versions that were deleted here readable at the other site.", c.Bucket); err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.RemoveReplication, adminapi.ReplicationRequest{Bucket: c.Bucket, DiscardsFailback: true})
	if err != nil {
		return err
	}
	return t.printMessage(result, "Bucket %s keeps no deletions for a failback.", c.Bucket)
}
