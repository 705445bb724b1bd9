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
	b.waitFor("document.querySelector('#logout').click(), true")
	b.waitForText("#login", "Log in")

	link := requireResult(cluster.RunAdminCommand(ctx, "console"))(t)
	b.call("Page.navigate", map[string]any{"url": strings.TrimSpace(string(link))}, new(any))
	b.waitForText("#buckets", bucketName)
}

func TestConsoleTakesALinkAndNoSecretKeyOverPlainHTTP(t *testing.T) {
	t.Parallel()
	b, root := startBrowser(t), console.Credential{AccessKey: "root", SecretKey: "secret"}
	url := strings.Replace(serveConsole(t, root, makeLargeStatus(3, 6)), "127.0.0.1", insecureHostName, 1)

	b.call("Page.navigate", map[string]any{"url": url + "/#1.expired"}, new(any))
	b.waitForText("#error", "The link has expired")
	b.waitForText("#login", "kavrel console")
	b.waitFor("!document.querySelector('#login input')")
	b.call("Page.navigate", map[string]any{"url": url + "/" + console.MakeLinkFragment(root)}, new(any))
	b.waitForText("#nodes", "node2")
	b.waitFor("location.hash === ''")
}

// serveConsole returns the URL of a console that shows status.
func serveConsole(t *testing.T, root console.Credential, status *adminapi.Status) string {
	overview := requireResult(json.Marshal(map[string]any{
		"unix_milli": 1, "status": status, "buckets": []any{}, "keys": []any{}, "traffic": struct{}{}, "commit_bounds": []any{},
	}))(t)
	server := httptest.NewServer(console.NewHandler([]console.Credential{root},
		http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(overview) })))
	t.Cleanup(server.Close)
	return server.URL
}

func makeLargeStatus(nodeCount, shardCount int) *adminapi.Status {
	status := &adminapi.Status{Summary: adminapi.Summary{
		Health: adminapi.HealthHealing, AskedNode: "node0", ClusterID: "0123456789abcdef", NodeCount: nodeCount, ShardCount: shardCount,
		ShardCounts: map[adminapi.Health]int{}, ObjectCount: 1_500_000_000, LogicalBytes: 6e15,
		Repair:   adminapi.RepairSummary{MissingBodies: 300_000, EstimatedSeconds: new(400.0)},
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

func TestConsoleShows1000Nodes(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.logIn(serveConsole(t, console.Credential{AccessKey: "root", SecretKey: "secret"}, makeLargeStatus(1000, 8000)), "root", "secret")
	b.waitForText("#figures", "990 / 1,000")
	b.waitForText("#nodes tr:nth-of-type(2)", "not answering")
	b.waitFor("document.querySelector('#shard-map').clientHeight < innerHeight / 2 && " + hasNoHorizontalScroll)
	b.resize(1280, 1300)
	b.saveScreenshot("1000-nodes")
	b.waitFor("document.querySelector('#node-map').onpointermove({offsetX: 66, offsetY: 2}), true")
	b.waitForText("#selection", "Node node0 in zone rack0")
	b.waitFor("(e => (e.value = 'node999', e.oninput(), true))(document.querySelector('#node-filter'))")
	b.waitForText("#nodes tr:nth-of-type(2)", "node999")
	b.resize(400, 1600)
	b.waitFor(hasNoHorizontalScroll)
	b.saveScreenshot("narrow")
}
