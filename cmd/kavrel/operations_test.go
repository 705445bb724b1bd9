package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	// runMainVariable makes the test binary act as the kavrel command.
	runMainVariable = "KAVREL_TEST_RUN_MAIN"
	objectCount     = 20
	testTimeout     = time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// testCluster is a cluster of processes with objectCount objects in the bucket "photos". Requests go to askedNode.
type testCluster struct {
	*localcluster.Cluster
	t         *testing.T
	askedNode *localcluster.Node
}

func startTestCluster(t *testing.T, nodeCount int) testCluster {
	t.Parallel()
	binary, err := os.Executable()
	require.NoError(t, err)
	config := localcluster.Config{
		Binary: binary, Directory: t.TempDir(), NodeCount: nodeCount, ShardCount: 4,
		ServerFlags: []string{"--memory", "256MiB"}, Environment: []string{runMainVariable + "=1", localcluster.SmallReserveVariable},
	}
	require.NoError(t, config.ChooseFreeAddresses())
	local, err := localcluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, local.Destroy()) })
	require.NoError(t, local.Start(t.Context()))
	c := testCluster{local, t, local.GetNode(0)}
	c.runCommand("bucket create photos")
	for index := range objectCount {
		code, _ := c.sendS3(http.MethodPut, index, c.getRootKey())
		require.Equal(t, http.StatusOK, code)
	}
	c.waitHealed()
	return c
}

func makeObjectBody(index int) []byte { return fmt.Appendf(nil, "body of object %04d", index) }

func (c testCluster) getRootKey() adminapi.Key {
	credentials := c.GetConfig().Credentials
	return adminapi.Key{AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey}
}

func (c testCluster) sendS3(method string, index int, key adminapi.Key) (statusCode int, body []byte) {
	if method == http.MethodPut {
		body = makeObjectBody(index)
	}
	request, err := http.NewRequest(method, fmt.Sprintf("%s/photos/key%d", c.askedNode.GetEndpoint(), index), bytes.NewReader(body))
	require.NoError(c.t, err)
	signer := sigv4.Signer{AccessKeyID: key.AccessKey, Secret: key.SecretKey}
	require.NoError(c.t, signer.Sign(request, sigv4.HashPayload(body), time.Now()))
	return c.readResponse(http.DefaultClient.Do(request))
}

func (c testCluster) readResponse(response *http.Response, err error) (statusCode int, body []byte) {
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, body
}

func (c testCluster) tryCommand(command string) ([]byte, error) {
	return c.askedNode.RunAdminCommand(c.t.Context(), strings.Fields(command)...)
}

func (c testCluster) runCommand(command string) string {
	output, err := c.tryCommand(command)
	require.NoError(c.t, err)
	return string(output)
}

func (c testCluster) requireFailure(command, expectedMessage string) {
	_, err := c.tryCommand(command)
	require.ErrorContains(c.t, err, expectedMessage)
}

// readDocument returns the JSON output of a command, whatever its exit status.
func readDocument[Document any](c testCluster, command string) (document Document) {
	output, err := c.tryCommand(command + " --json")
	require.NoError(c.t, json.Unmarshal(output, &document), err)
	return document
}

func (c testCluster) waitHealed() { c.runCommand("wait-healed --timeout " + testTimeout.String()) }

func (c testCluster) waitForOutput(command, expected string) {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(50 * time.Millisecond) {
		if output := c.runCommand(command); strings.Contains(output, expected) || time.Now().After(deadline) {
			require.Contains(c.t, output, expected)
			return
		}
	}
}

func (c testCluster) requireAllObjects() {
	c.waitHealed()
	verification := readDocument[adminapi.Verification](c, "verify")
	require.True(c.t, verification.IsClean(), verification)
	require.EqualValues(c.t, 3*objectCount, verification.CopyCount)
	for index := range objectCount {
		_, body := c.sendS3(http.MethodGet, index, c.getRootKey())
		require.Equal(c.t, makeObjectBody(index), body)
	}
}

func (c testCluster) corruptChunk(node *localcluster.Node, chunkIDText string) {
	chunkID, err := hex.DecodeString(chunkIDText)
	require.NoError(c.t, err)
	require.NoError(c.t, filepath.WalkDir(filepath.Join(node.DataDirectory, "bodies"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if _, headerEntry, isFound := bytes.Cut(content, chunkID); isFound {
			// In a record header, the ID is followed by the size and the block number of the body.
			offset := binary.BigEndian.Uint32(headerEntry[4:]) * buffer.Alignment
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(c.t, err)
			defer file.Close()
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			require.NoError(c.t, err)
			return file.Sync()
		}
		return err
	}))
}

func TestReplaceAndDrainANode(t *testing.T) {
	c := startTestCluster(t, 4)
	c.runCommand("node ok-to-stop node3")
	c.requireFailure("node ok-to-stop node1 node2 node3", "would lack a majority")

	require.NoError(t, c.GetNode(3).Wipe())
	require.False(t, readDocument[adminapi.Status](c, "status").IsHealed)
	c.requireFailure("wait-healed --timeout 1s", "node3")
	statePath := filepath.Join(t.TempDir(), "verify.json")
	c.requireFailure("verify --state-file "+statePath, "could not be read")
	require.FileExists(t, statePath)

	require.NoError(t, c.GetNode(3).Start(t.Context()))
	_, err := c.GetNode(3).RunAdminCommand(t.Context(), "wait-healed", "--timeout", testTimeout.String())
	require.NoError(t, err)
	c.requireAllObjects()

	c.requireFailure("node remove node2 --yes", "drain it first")
	require.NotEmpty(t, readDocument[adminapi.DrainPreview](c, "node drain node2 --dry-run").Moves)
	c.runCommand("node drain node2")
	c.runCommand("node remove node2")
	require.Equal(t, 3, readDocument[adminapi.Status](c, "status").NodeCount)
	c.requireAllObjects()
}

func TestVerifyResumesAndLostObjectIsWrittenOff(t *testing.T) {
	c := startTestCluster(t, 3)
	command := "verify --state-file " + filepath.Join(t.TempDir(), "verify.json")
	require.NoError(t, c.GetNode(2).Stop())
	require.EqualValues(t, 2*objectCount, readDocument[adminapi.Verification](c, command).CopyCount)
	require.NoError(t, c.GetNode(2).Start(t.Context()))
	c.waitHealed()
	require.Contains(t, c.runCommand(command), fmt.Sprintf("Verified %d copies", 3*objectCount))

	chunkID := readDocument[adminapi.Location](c, "object locate photos key7").Chunks[0].ChunkID
	for _, node := range c.ListNodes() {
		c.corruptChunk(node, chunkID)
	}
	verification := readDocument[adminapi.Verification](c, "verify --bucket photos")
	require.Len(t, verification.BadCopies, 3)
	require.Equal(t, "key7", verification.BadCopies[0].Key)
	c.waitForOutput("status", "LOST")
	lost := readDocument[adminapi.DamageList](c, "object damaged --lost").Chunks
	require.Equal(t, []adminapi.DamagedChunk{{ChunkName: verification.BadCopies[0].ChunkName}}, lost)
	location := readDocument[adminapi.Location](c, "object locate photos key7")
	require.NotContains(t, location.Chunks[0].Copies, adminapi.CopyGood)
	require.NotContains(t, location.Shard.Reason, "cluster map")

	c.requireFailure("object write-off photos key8 --yes", "no version or upload")
	c.requireFailure("object write-off photos key7", "not confirmed")
	c.runCommand("object write-off photos key7 --yes")
	code, _ := c.sendS3(http.MethodGet, 7, c.getRootKey())
	require.Equal(t, http.StatusNotFound, code)
	c.waitHealed()
	c.runCommand("verify")
}

func TestSkipAnAbsentNodeAndRecoverALostMajority(t *testing.T) {
	c := startTestCluster(t, 3)
	for _, node := range c.ListNodes() {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.RuntimeDirectory))
	}
	require.NoError(t, c.GetNode(0).Start(t.Context()))
	require.NoError(t, c.GetNode(1).Start(t.Context()))
	c.waitForOutput("status", "The start-up check of 10 replicas waits for node2")
	require.Empty(t, readDocument[adminapi.RecoveryPlan](c, "cluster recover --dry-run").Groups)
	c.requireFailure("node skip node1 --yes", "node1 answers")
	c.runCommand("node skip node2 --yes")
	c.waitForOutput("status", "HEALING")

	require.NoError(t, c.GetNode(1).Wipe())
	require.NoError(t, c.GetNode(2).Wipe())
	require.NoError(t, c.GetNode(1).Start(t.Context()))
	c.waitForOutput("cluster recover --dry-run", "run: kavrel cluster recover node2\n")
	c.requireFailure("cluster recover --yes", "absent voters")
	c.requireFailure("cluster recover node2", "not confirmed")
	c.runCommand("cluster recover node2 --yes")
	c.waitForOutput("status", "HEALING")
	c.waitForOutput("status --json", "it has 2 of 3 voters")
	c.requireFailure("wait-healed --timeout 2s", "0 of 4 shards healed")
	require.NoError(t, c.GetNode(2).Start(t.Context()))
	c.waitForOutput("status", "3 of 3 answer")
	c.requireAllObjects()
}

func TestSoleSurvivorIsNotHealed(t *testing.T) {
	c := startTestCluster(t, 3)
	c.GetNode(1).Kill()
	c.GetNode(2).Kill()
	c.waitForOutput("cluster recover --dry-run", "run: kavrel cluster recover node1 node2\n")
	c.runCommand("cluster recover node1 node2 --yes")
	c.waitForOutput("status --json", "it has 1 of 3 voters")
	c.requireFailure("wait-healed --timeout 2s", "0 of 4 shards healed")
}

func TestRecreateGroupsWithoutASurvivor(t *testing.T) {
	c := startTestCluster(t, 5)
	key := readDocument[adminapi.Key](c, "key create")
	status := readDocument[adminapi.Status](c, "status")
	// Every voter of the control group is lost, and every voter of the shard that shares the most nodes with it.
	var isLost map[string]bool
	for _, shard := range status.Shards {
		nodes := map[string]bool{}
		for _, replica := range slices.Concat(status.Control.Replicas, shard.Replicas) {
			nodes[replica.Node] = true
		}
		if isLost == nil || len(nodes) < len(isLost) {
			isLost = nodes
		}
	}
	c.runCommand("config set pause-rebalance true")
	emptyNode, err := c.AddNode(t.Context())
	require.NoError(t, errors.Join(err, emptyNode.WaitReady(t.Context())))
	c.waitHealed()
	c.askedNode = emptyNode
	// The reads make the gateway cache the routes of the old groups.
	var shards [objectCount]string
	for index := range objectCount {
		shards[index] = readDocument[adminapi.Location](c, fmt.Sprint("object locate photos key", index)).Shard.Group
		_, body := c.sendS3(http.MethodGet, index, key)
		require.Equal(t, makeObjectBody(index), body)
	}
	var lostNodes []*localcluster.Node
	for _, node := range c.ListNodes() {
		if isLost[node.Name] {
			require.NoError(t, node.Wipe())
			lostNodes = append(lostNodes, node)
		}
	}

	plan := readDocument[adminapi.RecoveryPlan](c, "cluster recover --dry-run")
	var recreated []string
	for _, group := range plan.Groups {
		if group.RecreatedOn != "" {
			recreated = append(recreated, group.Group)
		}
	}
	require.Greater(t, len(recreated), 1)
	require.Equal(t, "control", recreated[0])
	c.requireFailure("cluster recover --yes "+strings.Join(plan.LostNodes, " "), "--recreate")
	c.runCommand(strings.TrimPrefix(plan.FormatCommand(), "kavrel ") + " --yes")
	for _, node := range lostNodes {
		node.ExtraFlags = []string{"--join", emptyNode.PeerAddress}
		require.NoError(t, node.Start(t.Context()))
	}
	c.waitForOutput("status", "6 of 6 answer")
	c.waitHealed()

	for index := range objectCount {
		if code, body := c.sendS3(http.MethodGet, index, key); slices.Contains(recreated, shards[index]) {
			require.Equal(t, http.StatusNotFound, code)
			code, _ = c.sendS3(http.MethodPut, index, key)
			require.Equal(t, http.StatusOK, code)
		} else {
			require.Equal(t, makeObjectBody(index), body)
		}
	}
	c.requireAllObjects()
}

func TestKeysSettingsAndExport(t *testing.T) {
	c := startTestCluster(t, 1)
	key := readDocument[adminapi.Key](c, "key create reader --bucket photos --read-only --expires-in 1d")
	requireCode := func(method string, expectedCode int) {
		code, _ := c.sendS3(method, 0, key)
		require.Equal(t, expectedCode, code)
	}
	requireCode(http.MethodGet, http.StatusOK)
	requireCode(http.MethodPut, http.StatusForbidden)
	require.NotContains(t, c.runCommand("key list --json"), key.SecretKey)
	c.requireFailure("key create --bucket=", "--bucket")

	c.runCommand("config set repair-rate 200 MB/s")
	exportPath := filepath.Join(t.TempDir(), "export.json")
	c.runCommand("cluster export " + exportPath)
	info, err := os.Stat(exportPath)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())

	c.runCommand("config set repair-rate 1GiB")
	c.runCommand("key revoke --yes " + key.AccessKey)
	requireCode(http.MethodGet, http.StatusForbidden)
	c.runCommand("cluster import --yes " + exportPath)
	requireCode(http.MethodGet, http.StatusForbidden)
	require.Contains(t, c.runCommand("cluster import --dry-run --restore-keys all "+exportPath), key.AccessKey)
	c.requireFailure("cluster import --yes --restore-keys KVOTHER "+exportPath, "has no access key")
	requireCode(http.MethodGet, http.StatusForbidden)
	c.runCommand("cluster import --yes --restore-keys " + key.AccessKey + " " + exportPath)
	requireCode(http.MethodGet, http.StatusOK)
	require.Equal(t, "200 MB/s\n", c.runCommand("config get repair-rate"))

	browser, origin := &http.Client{}, "http://"+c.GetNode(0).AdminAddress
	browser.Jar, err = cookiejar.New(nil)
	require.NoError(t, err)
	c.readResponse(browser.PostForm(origin+"/console/session", url.Values{"access_key": {c.getRootKey().AccessKey}, "secret_key": {c.getRootKey().SecretKey}}))
	_, overview := c.readResponse(browser.Get(origin + "/console/overview"))
	require.Contains(t, string(overview), key.AccessKey)
	require.NotContains(t, string(overview), key.SecretKey)
	require.Regexp(t, `"commits":[1-9]`, string(overview))
}

// replicateToOwnBucket replicates a new bucket to another one of the same cluster.
func (c testCluster) replicateToOwnBucket() {
	node, key := c.GetNode(0), c.getRootKey()
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut, node.GetEndpoint()+"/replicated", nil)
	require.NoError(c.t, err)
	request.Header.Set("X-Amz-Bucket-Object-Lock-Enabled", "true")
	require.NoError(c.t, (&sigv4.Signer{AccessKeyID: key.AccessKey, Secret: key.SecretKey}).Sign(request, sigv4.UnsignedPayload, time.Now()))
	c.readResponse(http.DefaultClient.Do(request))
	client, err := adminapi.NewClient(node.AdminAddress, key.AccessKey, key.SecretKey, nil)
	require.NoError(c.t, err)
	_, err = adminapi.AddRemote.Call(c.t.Context(), client, &adminapi.Remote{Name: "own", Endpoint: node.GetEndpoint(), AccessKey: key.AccessKey, SecretKey: key.SecretKey})
	require.NoError(c.t, err)
	c.runCommand("replication add replicated --remote own --remote-bucket replica")
}

func TestAlertsAndDashboardUseExportedMetrics(t *testing.T) {
	c := startTestCluster(t, 1)
	// No bucket names the webhook, so it gets no request.
	c.runCommand("webhook add unused --url http://" + c.GetNode(0).AdminAddress)
	c.replicateToOwnBucket()
	c.runCommand("bucket quota replicated --bytes 1GiB")
	var metrics []byte
	require.Eventually(t, func() bool {
		_, metrics = c.readResponse(http.Get("http://" + c.GetNode(0).AdminAddress + "/metrics"))
		return bytes.Contains(metrics, []byte("kavrel_replication_lag_seconds"))
	}, testTimeout, 100*time.Millisecond)
	for _, path := range []string{"../../deploy/prometheus-alerts.yaml", "../../deploy/grafana-dashboard.json"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`kavrel_\w+`).FindAllString(string(content), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, regexp.MustCompile(`(?m)^`+name+`[ {]`).Match(metrics), "%s uses %s", path, name)
		}
	}
}
