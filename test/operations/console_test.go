package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/console"
	"github.com/kavrel/kavrel/internal/localcluster"
)

// markupText is a valid node name and object key.
const markupText = `<img/src=x/class=markup><b>&amp;"'</td>`

const hasNoHorizontalScroll = "document.documentElement.scrollWidth <= innerWidth"

func TestConsoleFollowsACluster(t *testing.T) {
	t.Parallel()
	b, ctx := startBrowser(t), t.Context()
	cluster := newCluster(t, localcluster.Config{NodeCount: 3, ShardCount: 6})
	cluster.GetNode(2).Name = markupText
	require.NoError(t, cluster.Start(ctx))
	requireResult(cluster.RunAdminCommand(ctx, "bucket", "create", bucketName))(t)
	requireResult(cluster.RunAdminCommand(ctx, "key", "create", markupText, "--prefix", markupText+".jpg"))(t)
	url, root := "http://"+cluster.GetNode(0).AdminAddress, cluster.GetConfig().Credentials

	b.logIn(url, root.AccessKey, "wrong")
	b.waitForText("#error", "not the root key")
	b.saveScreenshot("login")
	b.logIn(url, root.AccessKey, root.SecretKey)
	b.waitForText("#health", "healed")
	b.waitForText("#buckets", bucketName)
	b.waitForText("#nodes", markupText)
	b.waitForText("#keys", markupText+".jpg")

	cluster.GetNode(2).Kill()
	b.waitForText("#problems", markupText+" does not answer")
	b.waitFor("!document.querySelector('main img, main b')")
	b.resize(1280, 1300)
	b.saveScreenshot("node-down")
}

func TestConsoleTakesALinkAndNoSecretKeyOverPlainHTTP(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	handler, url := serveConsole(t, makeLargeStatus(3, 6))
	url = strings.Replace(url, "127.0.0.1", insecureHostName, 1)

	b.openURL(url + "/#expired")
	b.waitForText("#error", "The link has expired")
	b.waitForText("#login", "kavrel console")
	b.waitFor("!document.querySelector('#login input')")
	b.openURL(url + "/" + handler.IssueLinkFragment("root"))
	b.waitForText("#nodes", "node2")
	b.waitFor("location.hash === ''")
}

// serveConsole returns a console that shows status and 109 buckets, and its URL.
func serveConsole(t *testing.T, status *adminapi.Status) (*console.Console, string) {
	var buckets []adminapi.Bucket
	for index := range 109 {
		buckets = append(buckets, adminapi.Bucket{Name: fmt.Sprint("bucket", index), Usage: &adminapi.BucketUsage{}})
	}
	overview := requireResult(json.Marshal(map[string]any{
		"unix_milli": 1, "status": status, "buckets": buckets, "keys": []any{}, "traffic": struct{}{}, "commit_bounds": []any{},
	}))(t)
	handler := console.New("node0", []console.Credential{{AccessKey: "root", SecretKey: "secret"}}, map[string]http.HandlerFunc{
		"GET /console/overview": func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(overview) },
	})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return handler, server.URL
}

func openLargeConsole(t *testing.T, nodeCount, shardCount int) *browser {
	b := startBrowser(t)
	_, url := serveConsole(t, makeLargeStatus(nodeCount, shardCount))
	b.logIn(url, "root", "secret")
	b.waitForText("#health", "healing")
	return b
}

func makeLargeStatus(nodeCount, shardCount int) *adminapi.Status {
	status := &adminapi.Status{Summary: adminapi.Summary{
		Health: adminapi.HealthHealing, AskedNode: "node0", ClusterID: "0123456789abcdef", NodeCount: nodeCount, ShardCount: shardCount,
		ShardCounts: map[adminapi.Health]int{}, ObjectCount: 1_500_000_000, LogicalBytes: 6e15, Usage: &adminapi.UsageSummary{},
		Repair:   adminapi.RepairSummary{MissingBodies: 300_000, MinimumSeconds: 420},
		Problems: []adminapi.Problem{{Severity: adminapi.SeverityWarning, Message: strings.Repeat("x", 253) + " does not answer."}},
	}}
	for index := range nodeCount {
		name := fmt.Sprint("node", index)
		node := adminapi.NodeStatus{ID: name, Name: name, Zone: fmt.Sprint("rack", index%10), State: "active", IsAnswering: index%97 != 96, ReplicaCount: 24}
		if status.Nodes = append(status.Nodes, node); node.IsAnswering {
			status.AnsweringNodeCount++
		}
	}
	for index := range shardCount {
		shard := adminapi.GroupStatus{Group: fmt.Sprint(index), Health: adminapi.HealthHealed}
		for voter := range 3 {
			node := status.Nodes[(index+voter*(1+index/nodeCount))%nodeCount]
			if shard.Replicas = append(shard.Replicas, adminapi.ReplicaStatus{Node: node.Name, NodeID: node.ID, Role: adminapi.RoleVoter}); !node.IsAnswering {
				shard.Health = adminapi.HealthHealing
			}
		}
		status.Shards = append(status.Shards, shard)
		status.ShardCounts[shard.Health]++
	}
	return status
}

func TestConsoleShowsDisklessAndWaitingShardsAndTheShareOfDF(t *testing.T) {
	t.Parallel()
	b, status := startBrowser(t), makeLargeStatus(3, 1)
	status.Space = adminapi.SpaceSummary{CapacityBytes: 1000, UsedBytes: 100, FreeBytes: 300, DisklessShardCount: 1}
	status.Nodes[0].Disks = []adminapi.DiskStatus{{IsInService: true, CapacityBytes: 1000, UsedBytes: 100, FreeBytes: 300}}
	status.Shards[0].Health, status.Shards[0].IsWaiting, status.Shards[0].IsDiskless = adminapi.HealthHealing, true, true
	_, url := serveConsole(t, status)
	b.logIn(url, "root", "secret")
	b.waitForText("#health .unavailable", "uploads refused")
	for _, selector := range []string{"#figures", "#nodes", "#disks"} {
		b.waitForText(selector, "25%")
	}
	b.tapElement("#shard-map", 5, 5)
	b.waitForText("#shard-selection", "Shard 0 is waiting. It refuses uploads for lack of body disks.")
}

func TestConsoleShows1000Nodes(t *testing.T) {
	t.Parallel()
	b := openLargeConsole(t, 1000, 8000)
	b.waitForText("#figures", "990 / 1,000")
	b.waitForText("#nodes tr:nth-of-type(2)", "not answering")
	b.waitFor("document.querySelector('#shard-map').clientHeight < innerHeight / 2 && " + hasNoHorizontalScroll)
	b.resize(1280, 1300)
	b.saveScreenshot("1000-nodes")
	b.waitFor("document.querySelector('#node-map').onpointermove({pointerType: 'mouse', offsetX: 66, offsetY: 2}), true")
	b.waitForText("#node-selection", "Node node0 in zone rack0")
	b.typeText("#nodes-filter", "node999")
	b.waitForText("#nodes tr:nth-of-type(2)", "node999")
	b.resize(400, 1600)
	b.waitFor(hasNoHorizontalScroll)
	b.saveScreenshot("narrow")
}

func TestConsoleFiltersBuckets(t *testing.T) {
	t.Parallel()
	b := openLargeConsole(t, 3, 6)
	b.waitForText("#buckets caption", "First 100 of 109")
	b.typeText("#buckets-filter", " Bucket108 ")
	b.waitForText("#buckets tr:nth-of-type(2)", "bucket108")
	b.waitFor("document.querySelector('#buckets').childElementCount === 2")
}

func TestConsoleWorksByTouchAt390Pixels(t *testing.T) {
	t.Parallel()
	b := openLargeConsole(t, 90, 720)
	b.resize(390, 844)
	b.waitFor("document.querySelector('#node-map').width < 390 && " + hasNoHorizontalScroll)
	b.saveScreenshot("phone-top")
	b.tapElement("#node-map", 70, 6)
	b.waitForRefresh()
	b.waitForText("#node-selection", "Node node0 in zone rack0")
	b.waitFor("['#node-selection', '#age'].map(s => document.querySelector(s).getBoundingClientRect()).every(r => r.top >= 0 && r.bottom <= innerHeight)")
	b.saveScreenshot("phone-map")
	b.waitFor("[...document.querySelectorAll('td:not(:has(button)), td button, th')].every(e => (r => (r.selectNodeContents(e), r.getClientRects().length <= 1))(new Range()))")
	b.waitFor("document.querySelector('#lookup').scrollIntoView(), true")
	b.saveScreenshot("phone-tables")
}

func TestConsoleWorksByKeyboardAndKeepsSelections(t *testing.T) {
	t.Parallel()
	b := openLargeConsole(t, 90, 720)
	waitUntil(t, func() error {
		b.pressKey("Tab")
		return b.checkExpression("document.activeElement.id === 'node-map'")
	})
	for _, key := range []string{"ArrowRight", "ArrowRight", "ArrowDown"} {
		b.pressKey(key)
	}
	b.waitForText("#node-selection", "Node node11 in zone rack1")
	b.pressKey("Tab")
	b.pressKey("End")
	b.waitForRefresh()
	b.waitForText("#shard-selection", "Shard 719 is healed")
	b.pressKey("Escape")
	b.waitForText("#shard-selection", "Select a shard")

	b.waitFor("getSelection().selectAllChildren(document.querySelector('#nodes td')), true")
	b.waitForRefresh()
	b.waitFor("getSelection().toString() === 'node0'")
}

func TestConsoleRanksDisksAndShowsBlockingProblems(t *testing.T) {
	t.Parallel()
	b, status := startBrowser(t), makeLargeStatus(300, 2400)
	for index := range status.Nodes {
		for diskIndex := range 12 {
			status.Nodes[index].Disks = append(status.Nodes[index].Disks, adminapi.DiskStatus{
				Directory: fmt.Sprint("/srv/disk", diskIndex), State: "active", IsInService: true, CapacityBytes: 100 << 30, UsedBytes: 9 << 30, FreeBytes: 91 << 30,
			})
		}
	}
	status.Nodes[250].Disks[7].UsedBytes, status.Nodes[250].Disks[7].FreeBytes = 75<<30, 25<<30
	status.Nodes[280].Disks[1] = adminapi.DiskStatus{Directory: markupText, State: "failed", Error: markupText}
	status.Health, status.IsHealed, status.Space = adminapi.HealthHealed, true, adminapi.SpaceSummary{CapacityBytes: 126 << 30, UsedBytes: 11 << 30, FreeBytes: 115 << 30}
	for _, code := range []string{"upgrade_pending", "excluded", "unproven_writes"} {
		status.Problems = append(status.Problems, adminapi.Problem{Code: code, Action: "Run `kavrel " + markupText + "`."})
	}
	_, url := serveConsole(t, status)
	b.logIn(url, "root", "secret")
	b.waitForText("#figures", "Healthy disks3,598 / 3,600node280: out of service")
	b.waitForText("#figures", "9% of 126 GiB used")
	b.waitForText("#disks tr:nth-of-type(2).critical", "out of service"+markupText)
	b.waitForText("#disks tr:nth-of-type(3).warning", "node250 /srv/disk775%fuller than most")
	b.waitForText("#problems code", "kavrel "+markupText)
	b.waitFor("document.querySelector('#health').textContent === 'upgrade pendingnodes excludedunproven writes' && !document.querySelector('main img, main b')")

	b.resize(390, 844)
	b.waitFor(`(table => {
		table.parentElement.scrollLeft = table.scrollWidth;
		const { firstChild, lastChild } = table.rows[2];
		const [name, size] = [firstChild, lastChild].map((cell) => cell.getBoundingClientRect());
		return table.parentElement.scrollLeft > 0 && name.left >= 0 && name.right <= size.left && size.right <= innerWidth;
	})(document.querySelector('#disks'))`)
	b.waitFor("document.querySelector('#disks').scrollIntoView(), " + hasNoHorizontalScroll)
	b.saveScreenshot("phone-disks")
}
