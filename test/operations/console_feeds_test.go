package operations

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func TestQuotaIsShownInStatusMetricsAndConsole(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 4, nil)
	f.runCommand("bucket", "quota", bucketName, "--bytes", "8MiB", "--prefix-bytes", "1MiB")
	f.waitForText("#buckets", "50% of 8.0 MiB, 1.0 MiB per prefix")
	require.NotContains(t, f.runCommand("status", "--json"), "quota_nearly_used")
	waitUntil(t, func() error {
		var ratio float64
		for _, node := range f.ListNodes() {
			ratio += requireResult(node.ScrapeMetrics(t.Context()))(t).GetSum("kavrel_usage_quota_ratio")
		}
		if math.Abs(ratio-0.5) > 1e-9 {
			return fmt.Errorf("kavrel_usage_quota_ratio sums to %v, expected 0.5", ratio)
		}
		return nil
	})

	f.runCommand("bucket", "quota", bucketName, "--bytes", "4400KiB")
	f.waitForText("#problems", "Bucket photos uses 4.0 MiB of its quota of 4.3 MiB")
	require.Contains(t, f.runCommand("status", "--json"), "quota_nearly_used")
}

func TestConsoleShowsTheBacklogOfAnUnreachableWebhook(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 1, 1, nil)
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	f.runCommand("webhook", "add", "thumbnails", "--url", receiver.URL)
	requireResult(f.client.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: new(bucketName), NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{
			{QueueArn: new("arn:kavrel:sqs::thumbnails:webhook"), Events: []types.Event{"s3:ObjectCreated:*"}},
		}},
	}))(t)
	f.waitForText("#figures", "Event backlog0")
	receiver.Close()
	require.NoError(t, f.putObject("new"))
	f.waitForText("#figures .warning", "Event backlog1")
	f.waitForText("#feeds .warning", "photos → webhook thumbnails1")
	f.waitForText("#problems", "its destination "+receiver.Listener.Addr().String()+" cannot be reached (connection refused)")
	require.NoError(t, f.checkExpression("!document.body.textContent.includes('dial tcp')"))
}

func TestConsoleShowsCodingAndTheLagAndGapsOfReplications(t *testing.T) {
	t.Parallel()
	b, status := startBrowser(t), makeLargeStatus(300, 2400)
	status.Coding = &adminapi.CodingSummary{Code: "8+4", LogicalBytes: 2 << 40, StoredBytes: 3 << 40, SpareHolderCount: new(4)}
	status.Replications = []adminapi.Replication{
		{Bucket: "photos", Remote: "second", RemoteBucket: "photos", State: adminapi.ReplicationActive, FeedProgress: adminapi.FeedProgress{LagSeconds: 0.2}},
		{
			Bucket: "videos", Remote: "second", RemoteBucket: "videos", State: adminapi.ReplicationActive, Gap: "recovery", FailedCount: 2,
			FeedProgress: adminapi.FeedProgress{LagSeconds: 601, BacklogCount: 1234, DroppedCount: 3},
		},
	}
	_, url := serveConsole(t, status)
	b.logIn(url, "root", "secret")
	b.waitForText("#figures", "Coded data2.0 TiB8+4, 1.50 per byte, 4 spare holders")
	b.waitFor("[...document.querySelectorAll('#figures .warning')].some((e) => e.textContent === 'Replication lag11 min')")
	b.waitForText("#feeds tr:nth-of-type(2).warning", "videos → second/videos1,23411 minactive, gap (recovery), 3 events dropped, 2 versions failed")
	b.waitForText("#feeds tr:nth-of-type(3)", "photos → second/photos01 sactive")
	b.resize(1280, 2400)
	b.saveScreenshot("300-nodes")
	b.resize(390, 844)
	b.clickAction("scroll-to", "buckets")
	b.waitFor("(r => r.top >= 0 && r.top < innerHeight / 2)(document.querySelector('#buckets').getBoundingClientRect()) && " + hasNoHorizontalScroll)
	b.saveScreenshot("phone-feeds")
}
