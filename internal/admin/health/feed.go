package health

import (
	"cmp"
	"fmt"
	"regexp"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// A consumer is a problem from maxFeedLag on or, if its deliveries fail, from maxFailingFeedLag on.
const maxFeedLag, maxFailingFeedLag = time.Minute, 5 * time.Second

// AddFeedProblems appends the warnings about the webhooks and replications of status.
func AddFeedProblems(status *adminapi.Status) {
	list := &problemList{counts: map[string]int{}}
	for _, webhook := range status.Webhooks {
		if isBehind(webhook.FeedProgress) && webhook.BacklogCount > 0 {
			list.add(adminapi.SeverityWarning, "webhook_behind", fmt.Sprintf("Webhook %s %s", webhook.Name, describeBacklog(webhook.FeedProgress)),
				"Check its receiver at "+webhook.Origin+". Events are kept up to feed-limit; later ones become a gap.")
		}
	}
	for _, replication := range status.Replications {
		action := fmt.Sprintf("Run `kavrel replication status %s`.", replication.Bucket)
		switch {
		case replication.IsReadOnly && replication.Source == "":
			list.add(adminapi.SeverityWarning, "bucket_read_only", fmt.Sprintf("Bucket %s takes no writes, because it is demoted or its replica has been promoted.", replication.Bucket),
				"Follow the steps for a failback in docs/failover.md.")
		case replication.Source != "":
			if replication.UnknownShardCount == 0 && isBehind(replication.FeedProgress) {
				list.add(adminapi.SeverityWarning, "replica_behind", fmt.Sprintf("Replica %s may lack what its source has written in the last %s or more.",
					replication.Bucket, time.Duration(replication.LagSeconds)*time.Second), "Check the first site. If it is lost, see docs/failover.md.")
			}
		case replication.State == adminapi.ReplicationSynchronizing:
			list.add(adminapi.SeverityWarning, "replication_synchronizing", fmt.Sprintf("Remote %s may lack versions of bucket %s until its scan has ended; %s are compared.",
				replication.Remote, replication.Bucket, humanize.Comma(replication.ScannedCount)), "")
		case replication.UnknownShardCount == 0 && isBehind(replication.FeedProgress):
			list.add(adminapi.SeverityWarning, "replication_behind", fmt.Sprintf("The replica of bucket %s %s", replication.Bucket, describeBacklog(replication.FeedProgress)), action)
		}
		if replication.Gap != "" {
			list.add(adminapi.SeverityWarning, "replication_gap", fmt.Sprintf("Bucket %s and its replica may differ after a gap (%s).", replication.Bucket, replication.Gap),
				fmt.Sprintf("Run `kavrel replication verify %s`, which lists the versions that only the replica has.", replication.Bucket))
		}
	}
	status.Problems = append(status.Problems, list.finish()...)
}

func isBehind(progress adminapi.FeedProgress) bool {
	return progress.LagSeconds >= maxFeedLag.Seconds() || progress.Error != "" && progress.LagSeconds >= maxFailingFeedLag.Seconds()
}

// dialErrorPattern captures the address, if there is one, and the cause of a failed connection.
var dialErrorPattern = regexp.MustCompile(`^.*dial tcp( \S+)?: (?:connect: )?(.*)$`)

func describeBacklog(progress adminapi.FeedProgress) string {
	cause := dialErrorPattern.ReplaceAllString(progress.Error, "its destination$1 cannot be reached ($2)")
	return fmt.Sprintf("is %s behind, with %s events queued: %s.", time.Duration(progress.LagSeconds)*time.Second,
		humanize.Comma(progress.BacklogCount), cmp.Or(cause, "no delivery fails"))
}
