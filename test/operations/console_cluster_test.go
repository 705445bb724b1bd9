package operations

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/history"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/testutil/testcert"
)

const consoleObjectCount = 32

// consoleFixture is a cluster with consoleObjectCount objects of 128 KiB, and a browser on its first node over HTTPS.
type consoleFixture struct {
	*browser
	*localcluster.Cluster
	client *s3.Client
	link   string
}

func startConsoleFixture(t *testing.T, nodeCount, shardCount int, prepareNode func(*localcluster.Node)) *consoleFixture {
	certificatePath, keyPath := writeTemporaryFile(t, ""), writeTemporaryFile(t, "")
	f := &consoleFixture{Cluster: newCluster(t, localcluster.Config{
		NodeCount: nodeCount, ShardCount: shardCount, ServerFlags: []string{"--tls-cert", certificatePath, "--tls-key", keyPath},
	})}
	pair := requireResult(testcert.Issue(f.GetConfig().Host, 1))(t)
	certificate := requireResult(tls.X509KeyPair(pair.Certificate, pair.Key))(t).Leaf
	keyHash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	f.browser = startBrowser(t, "--ignore-certificate-errors-spki-list="+base64.StdEncoding.EncodeToString(keyHash[:]))
	for _, node := range f.ListNodes() {
		if prepareNode != nil {
			prepareNode(node)
		}
	}
	require.NoError(t, errors.Join(os.WriteFile(certificatePath, pair.Certificate, 0o600), os.WriteFile(keyPath, pair.Key, 0o600), f.Start(t.Context())))

	trusted, root := &tls.Config{RootCAs: x509.NewCertPool()}, f.GetConfig().Credentials
	trusted.RootCAs.AddCert(certificate)
	f.client = newS3Client("https://"+f.GetNode(0).S3Address, root.AccessKey, root.SecretKey, &http.Client{Transport: &http.Transport{TLSClientConfig: trusted}})
	f.runCommand("bucket", "create", bucketName)
	for index := range consoleObjectCount {
		require.NoError(t, f.putObject(fmt.Sprint("key", index)))
	}
	f.link = strings.Replace(strings.TrimSpace(f.runCommand("console")), "http:", "https:", 1)
	f.openURL(f.link)
	f.waitForText("#health", "healed")
	f.waitFor("location.protocol === 'https:'")
	return f
}

func (f *consoleFixture) runCommand(arguments ...string) string {
	f.t.Helper()
	return string(requireResult(f.GetNode(0).RunAdminCommand(f.t.Context(), arguments...))(f.t))
}

func (f *consoleFixture) putObject(key string) error {
	_, err := f.client.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: &key, Body: bytes.NewReader(make([]byte, 128<<10))})
	return err
}

func TestUsageIsShownInCommandsMetricsAndConsole(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 4, 8, nil)
	f.runCommand("bucket", "create", "empty")
	requireResult(f.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucketName), Key: new("key0")}))(t)
	require.Regexp(t, `empty +0 +0 B +0 .*\nphotos +31 +3.9 MiB +0 `, f.runCommand("bucket", "list"))
	require.Regexp(t, `Buckets  photos 3.9 MiB, empty 0 B\nDeleted  128 KiB of .*\nSpace    \d+% of .* every copy\n`, f.runCommand("status"))
	f.waitForText("#buckets", "photos313.9 MiBnone0")
	f.waitForText("#figures", "128 KiB deleted or unfinished")
	waitUntil(t, func() error {
		var totals [4]float64
		for _, node := range f.ListNodes() {
			metrics := requireResult(node.ScrapeMetrics(t.Context()))(t)
			for index, name := range []string{"objects", "bytes", "unreleased_bytes", "exact_shards"} {
				totals[index] += metrics.GetSum("kavrel_usage_" + name)
			}
		}
		if expected := [4]float64{31, 31 << 17, 1 << 17, 8}; totals != expected {
			return fmt.Errorf("the usage metrics sum to %v, expected %v", totals, expected)
		}
		return nil
	})
}

func TestConsolePlotsNothingAcrossATimeWithoutData(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 1, nil)
	// The expression counts the pixels that a line adds to the middle of a plot of one minute.
	const countPixels = `(async (intervalMillis) => {
		const [{ drawPlot }, { computeSample }] = await Promise.all([import("./assets/plot.js"), import("./assets/traffic.js")]);
		const status = { repair: { missing_bodies: 0 }, redundancy: { absent_bodies: 0 } };
		const [first, last] = [0, 60000].map((time) => ({ unix_milli: time, status, commit_bounds: [], traffic: {} }));
		const canvas = document.querySelector("#backlog-plot");
		const [empty, drawn] = ["absent", "missing"].map((property) => {
			const samples = [computeSample(undefined, first), computeSample(first, last, intervalMillis)];
			drawPlot(canvas, { samples, endTime: 60000, spanMillis: 60000 }, { label: property }, String);
			return canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2, 1, canvas.height / 2).data;
		});
		return drawn.filter((value, index) => value !== empty[index]).length;
	})`
	f.waitFor("(" + countPixels + "(6000).then((count) => window.gapCount = count), window.gapCount === 0)")
	f.waitFor("(" + countPixels + "(60000).then((count) => window.lineCount = count), window.lineCount > 0)")
}

func TestConsoleShowsRefusedUploadsInRed(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 6, nil)
	for _, node := range f.ListNodes()[1:] {
		node.ExtraFlags = []string{"--reserve", "1PiB"}
		require.NoError(t, errors.Join(node.Stop(), node.Start(t.Context()), f.WaitHealed(t.Context(), waitTimeout)))
	}
	f.waitForText("#health .unavailable", "uploads refused")
	f.waitForText("#problems .critical", "in 6 shards (0, 1, 2, 3, 4 and 1 more), for lack of space on node1, node2")
	f.waitFor("!document.querySelector('#health .healed')")
	f.tapElement("#shard-map", 5, 5)
	f.waitForText("#shard-selection", "It refuses uploads")
	require.Contains(t, f.runCommand("status"), ", UPLOADS REFUSED\n")
	waitUntil(t, func() error {
		require.ErrorContains(t, f.putObject("refused"), "InsufficientStorage")
		return f.checkExpression("/5xx [1-9]/.test(document.querySelector('#requests-plot').ariaLabel)")
	})
	f.saveScreenshot("full")
}

func TestConsoleShowsTwoCopiesAndNamesSilentNodes(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 4, 8, nil)
	f.GetNode(3).Kill()
	f.waitForText("#figures", "6 with two copies")
	f.waitForText("#figures", "on absent nodes")
	f.waitFor("/two copies of 6 shards .*, since .* The rebuild starts at .* from now/.test(document.querySelector('#problems').textContent)")
	f.waitForText("#nodes", "node3zone3active, not answering6")
	f.waitForText("#health .at_risk", "degraded, not rebuilding")
	f.waitForText("#problems code", "kavrel node remove node3")
	require.Regexp(t, `(?s)HEALING WAITS FOR ABSENT NODES\n.*Shards   2 healed, 6 waiting\n.* waiting .* node3 does not answer`, f.runCommand("status"))
	f.waitFor("!/`|dial tcp/.test(document.querySelector('#problems').textContent)")
	f.saveScreenshot("two-copies")

	f.GetNode(2).Pause()
	f.waitForText("#problems .critical", "node2, node3 do not answer")
	for _, text := range []string{"Objects (partial)", "Free for uploads (partial)", "Lost chunks0"} {
		f.waitForText("#figures", text)
	}
	f.waitForText("#buckets", "(partial)")
	f.saveScreenshot("no-quorum")
	status := f.runCommand("status")
	require.Regexp(t, `unavailable .* node2, node3 do not answer\n`, status)
	require.Contains(t, status, "chunks (partial)")
}

func TestConsoleShowsMovesAndACommandWaitsForThem(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 4, nil)
	f.runCommand("config", "set", "repair-rate", "10kB")
	added := requireResult(f.AddNode(t.Context()))(t)
	require.NoError(t, added.WaitReady(t.Context()))
	f.waitForText("#health", "moving")
	f.waitFor(`/Moves\d running.* of .*iB left/.test(document.querySelector('#figures').textContent)`)
	f.saveScreenshot("moving")
	_, err := f.RunAdminCommand(t.Context(), "wait-healed", "--moves", "--timeout", "2s")
	require.ErrorContains(t, err, "timed out")

	f.runCommand("config", "set", "repair-rate", "100MB")
	waitForMoves := func() (status adminapi.Status) {
		f.runCommand("wait-healed", "--moves", "--timeout", waitTimeout.String())
		require.NoError(t, f.ReadStatus(t.Context(), &status))
		require.Zero(t, status.Moves)
		return status
	}
	require.Equal(t, 3, waitForMoves().Nodes[added.Index].ReplicaCount)
	f.runCommand("node", "drain", added.Name, "--no-wait")
	waitForMoves()
	f.waitForText("#nodes", "drained, safe to stop and remove")
	f.waitFor("document.querySelector('#nodes').textContent.split('safe to stop').length === 2")
	f.runCommand("node", "remove", added.Name)
}

func TestConsoleFindsAnObject(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 6, nil)
	key := " fotó+" + markupText
	require.NoError(t, errors.Join(f.putObject(key), f.WaitHealed(t.Context(), waitTimeout)))
	for _, lookup := range []struct{ bucket, key, expected string }{
		{markupText, key, "<img/src=x"}, {bucketName, "absent", "The key does not exist. Shard"}, {"Photos ", key, "128 KiB, version null. Shard"},
	} {
		f.typeText("#lookup [name=bucket]", lookup.bucket)
		f.typeText("#lookup [name=key]", lookup.key)
		f.pressKey("Enter")
		f.waitForText("#location", lookup.expected)
	}
	for _, node := range f.ListNodes() {
		f.waitForText("#copies", node.Name+"1")
	}
	f.saveScreenshot("lookup")
}

func TestConsoleLookupShowsCorruptionAndEndsWhenTheShardFails(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 1, nil)
	f.runCommand("config", "set", "scrub-rate", "0")
	require.NoError(t, f.WaitHealed(t.Context(), waitTimeout))
	f.typeText("#lookup [name=bucket]", bucketName)
	f.typeText("#lookup [name=key]", "key0")
	f.pressKey("Enter")
	f.waitForText("#location", "Shard 0 is healed")

	for _, node := range f.ListNodes() {
		requireResult(node.CorruptBodies(rand.New(rand.NewPCG(1, 1)), 30*consoleObjectCount))(t)
	}
	require.Regexp(t, `\n0 +lost `, f.runCommand("object", "locate", bucketName, "key0"))
	f.waitForText("#location", "Find the object again")
	f.waitFor("document.querySelector('#copies').childElementCount === 0")
	waitUntil(t, func() error {
		f.pressKey("Enter")
		f.waitFor("!document.querySelector('#location').textContent.startsWith('Checking')")
		return f.checkExpression("document.querySelector('#location').textContent.includes('Shard 0 is lost')")
	})
}

func TestConsoleKeepsALookupThatHasFoundTheFault(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 1, nil)
	f.runCommand("config", "set", "scrub-rate", "0")
	require.NoError(t, f.WaitHealed(t.Context(), waitTimeout))
	for _, node := range f.ListNodes() {
		requireResult(node.CorruptBodies(rand.New(rand.NewPCG(1, 1)), 30*consoleObjectCount))(t)
	}
	f.typeText("#lookup [name=bucket]", bucketName)
	f.typeText("#lookup [name=key]", "key0")
	f.pressKey("Enter")
	f.waitForText("#health", "lost")
	f.waitForText("#location", "Shard 0 is lost")
	f.waitForText("#copies", "node2")
}

func TestConsoleShowsUploadsThatSucceedWithTwoCopies(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 1, nil)
	node := f.GetNode(2)
	node.ExtraFlags = []string{"--reserve", "1PiB"}
	require.NoError(t, errors.Join(f.WaitHealed(t.Context(), waitTimeout), node.Stop(), node.Start(t.Context())))
	f.waitForText("#figures", "with only two copies")
	require.NoError(t, f.putObject("accepted"))
	require.Contains(t, f.runCommand("status"), "0 B of uploads fit with every copy; uploads succeed with two copies")
}

func TestConsoleHistoryShowsAnAbsenceAndAnOutageOfTheControlGroup(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 2, nil)
	const fetchHistory = `fetch("console/history?range=1h").then((r) => r.json()).then((d) => window.recorded = d), `
	f.waitFor(fetchHistory + "window.recorded?.points.some((p) => p.requests > 0 && p.nodeCount === 3)")
	f.GetNode(2).Pause()
	// A shorter pause can be no gap in the node's samples.
	earliestResumeTime := time.Now().Add(2 * history.TickInterval)
	f.waitFor(fetchHistory + fmt.Sprintf("window.recorded.points.some((p) => p.missing >= %d)", consoleObjectCount))
	f.waitForText("#events", "node2 counts as down")
	f.GetNode(1).Pause()
	f.waitForText("#events", "The control group has no leader that node0 can reach")
	time.Sleep(time.Until(earliestResumeTime))
	f.GetNode(1).Resume()
	f.GetNode(2).Resume()
	f.waitForText("#events", "node0 has a leader of the control group again")
	f.waitForText("#events", "node2 recorded nothing for")
	f.resize(1280, 1500)
	f.saveScreenshot("outage")
}

func TestConsoleDoesNotDenyTheLossOfAWipedShard(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 8, 8, nil)
	f.runCommand("wait-healed", "--moves", "--timeout", waitTimeout.String())
	var status adminapi.Status
	require.NoError(t, f.ReadStatus(t.Context(), &status))
	// The nodes share one file system.
	require.InEpsilon(t, status.Nodes[0].Disks[0].CapacityBytes, status.Space.CapacityBytes, 0.001)
	require.InEpsilon(t, status.Space.AvailableBytes/3, status.Space.UploadBytes, 0.001)

	selectHosts := func(group adminapi.GroupStatus, nodes []*localcluster.Node) []*localcluster.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(node *localcluster.Node) bool {
			return !slices.ContainsFunc(group.Replicas, func(replica adminapi.ReplicaStatus) bool { return replica.Node == node.Name })
		})
	}
	// The console's node and a majority of the control group survive.
	index := slices.IndexFunc(status.Shards, func(shard adminapi.GroupStatus) bool {
		hosts := selectHosts(shard, f.ListNodes())
		return hosts[0].Index != 0 && 2*len(selectHosts(*status.Control, hosts)) < len(status.Control.Replicas)
	})
	require.GreaterOrEqual(t, index, 0)
	hosts := selectHosts(status.Shards[index], f.ListNodes())
	for _, node := range hosts {
		node.Kill()
	}
	for _, node := range hosts {
		require.NoError(t, errors.Join(node.Wipe(), node.Start(t.Context()), node.WaitReady(t.Context())))
	}
	f.waitForText("#problems", "which no absent node can restore")
	f.waitForText("#figures", "Nodes answering8 / 8")
	f.waitForText("#figures", "Lost chunksunknown")
	f.waitForText("#nodes", "former "+hosts[0].Name)
	f.waitFor("!document.querySelector('#problems').textContent.includes('Start ')")
	f.saveScreenshot("wiped-shard")
	require.Contains(t, f.runCommand("status"), "an unknown number lost")
}

func TestConsoleShowsAFailedLogoutAndNoErrorAfterARestart(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 1, 1, nil)
	f.GetNode(0).Kill()
	f.waitForText("#error", "does not answer")
	f.waitFor("document.querySelector('#keys').scrollIntoView(), document.querySelector('#logout').click(), scrollY > 0")
	f.waitForText("#error", "The logout failed")
	f.waitForRefresh()
	require.NoError(t, f.checkExpression("(e => e.textContent.includes('The logout failed') && e.getBoundingClientRect().top >= 0)(document.querySelector('#error'))"))
	f.saveScreenshot("failed-logout")

	require.NoError(t, f.GetNode(0).Start(t.Context()))
	f.waitForText("#login", "Log in")
	f.waitFor("document.querySelector('#error').hidden")
}

func TestConsoleShowsTheAgeOfItsData(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 1, 1, nil)
	f.waitForText("#age", "updated")
	f.GetNode(0).Pause()
	f.waitForText("#age", "out of date")
	f.waitForText("#unknown-health", "health unknown")
	f.waitFor("!document.querySelector('header').innerText.includes('healed') && getComputedStyle(document.querySelector('main')).filter === 'grayscale(1)'")
	f.saveScreenshot("stale")
	f.GetNode(0).Resume()
	f.waitForText("#age", "updated")
}

func TestLogoutEndsTheCookieAndTheLink(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 1, 1, nil)
	var saved struct{ Cookies []map[string]any }
	f.call("Storage.getCookies", nil, &saved)
	require.Len(t, saved.Cookies, 1)
	require.Equal(t, true, saved.Cookies[0]["secure"])
	f.waitFor("document.querySelector('#logout').click(), true")
	f.waitForText("#login", "Log in")

	f.call("Storage.setCookies", map[string]any{"cookies": saved.Cookies}, new(any))
	f.openURL("about:blank")
	f.openURL(f.link)
	f.waitForText("#error", "was used already")
	f.waitForText("#login", "Log in")
}

func TestConsoleWarnsOfAZoneWithAMajority(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 6, func(node *localcluster.Node) { node.Zone = fmt.Sprint("rack", node.Index%2) })
	const expected = "Zone rack0 holds a majority of the voters of 6 shards"
	f.waitForText("#problems", expected)
	require.Contains(t, f.runCommand("status"), expected)
}

func TestInitNamesTheNodesSeenSoFarOnce(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, localcluster.Config{NodeCount: 3})
	require.NoError(t, errors.Join(cluster.GetNode(0).Start(t.Context()), cluster.GetNode(2).Start(t.Context())))
	_, err := cluster.RunAdminCommand(t.Context(), "cluster", "init", "--nodes", "3", "--shards", "3", "--timeout", "10s")
	require.ErrorContains(t, err, "2 storage nodes are waiting, expected 3")
	require.Equal(t, 1, strings.Count(err.Error(), "2 of 3 storage nodes seen: node0, node2\n"), err)
}

func TestConsoleShowsACorruptDiskAndAPausedScrub(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 1, nil)
	f.runCommand("config", "set", "scrub-rate", "0")
	f.waitForText("#figures", "Scrubpaused")
	require.NoError(t, f.WaitHealed(t.Context(), waitTimeout))
	f.waitFor("!document.querySelector('#disks').textContent.includes('bad cop')")

	requireResult(f.GetNode(2).CorruptBodies(rand.New(rand.NewPCG(1, 1)), 30*consoleObjectCount))(t)
	f.runCommand("config", "set", "scrub-rate", "100MB")
	_ = f.Verify(t.Context()) // It fails unless the scrub and repair have already replaced every copy.
	require.NoError(t, f.WaitHealed(t.Context(), waitTimeout))
	f.waitFor("/^node2 .*has errors32 bad copies\\d/.test(document.querySelector('#disks tr:nth-of-type(2).warning').textContent)")
	f.waitFor("/Healthy disks.*node2: .*has errors/.test(document.querySelector('#figures').textContent)")
	f.resize(1280, 1700)
	f.saveScreenshot("corrupt-disk")

	f.GetNode(0).Kill()
	f.waitForText("#error", "the node does not answer. Open the console of another node, such as node1 (")
}

func TestConsoleShowsARebuildAfterAReload(t *testing.T) {
	t.Parallel()
	f := startConsoleFixture(t, 3, 6, nil)
	// A node's first events of the map follow its first tick as a member.
	f.waitFor(`fetch("console/history?range=5m").then((r) => r.json()).then((d) => window.points = d.points), window.points?.some((p) => p.requests > 0 && p.nodeCount === 3)`)
	f.openURL("about:blank")
	wiped := f.GetNode(2)
	require.NoError(t, errors.Join(wiped.Wipe(), wiped.Start(t.Context()), f.WaitHealed(t.Context(), waitTimeout)))

	f.openURL("https://" + f.GetNode(0).AdminAddress)
	for _, text := range []string{"node2 lost its data", "node2 joined the cluster", "node2 fetched"} {
		f.waitForText("#events", text)
	}
	f.waitForText("#coverage", " of 3 nodes")
	f.waitFor(`import("./assets/history.js").then((m) => window.partial = m.selectSamples([], Date.now(), 3).samples.filter((sample) => sample.nodeCount < 3)),
		window.partial?.length > 0 && window.partial.every((sample) => sample.isPartial && !Object.values(sample).includes(0))`)
	f.openURL("https://" + f.GetNode(0).AdminAddress)
	f.waitForText("#events", "node2 fetched")
	f.resize(1280, 1300)
	f.saveScreenshot("history")
	for _, period := range []string{"5m", "1h", "1d"} {
		f.waitFor(fmt.Sprintf("(e => (e.value = %q, e.onchange(), true))(document.querySelector('#range'))", period))
		f.waitFor(fmt.Sprintf(`import("./assets/history.js").then((m) => window["range%[1]s"] = m.selectSamples([], Date.now()).samples),
			["repairBytes", "received", "p50", "requestP99"].every((name) => window["range%[1]s"]?.some((sample) => sample[name] > 0))`, period))
	}
}
