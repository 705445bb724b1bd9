package operations

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const objectCount = 40

// installation is a set of machines, each with its own loopback address, the default ports and two body disks.
// They are configured through the environment, as deploy/kavrel.service does it.
type installation struct {
	t                            *testing.T
	directory, subnet, secretKey string
	environment                  []string
	servers                      map[int]*server
}

type server struct {
	*exec.Cmd
	log    bytes.Buffer
	exited chan struct{}
}

func newInstallation(t *testing.T) *installation {
	var random [2]byte
	rand.Read(random[:])
	i := &installation{
		t: t, directory: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+random[0]%254, random[1]), secretKey: rand.Text(), servers: map[int]*server{},
	}
	i.environment = []string{
		"KAVREL_CLUSTER_SECRET_FILE=" + writeTemporaryFile(t, rand.Text()+rand.Text()+"\n"),
		"KAVREL_ACCESS_KEY_FILE=" + writeTemporaryFile(t, "root\n"), "KAVREL_SECRET_KEY_FILE=" + writeTemporaryFile(t, i.secretKey+"\n"),
		fmt.Sprintf("KAVREL_JOIN=%[1]s1:11000,%[1]s2:11000,%[1]s3:11000", i.subnet), "KAVREL_MEMORY=256MiB",
	}
	t.Cleanup(func() {
		for machine := range i.servers {
			i.killServer(machine)
		}
	})
	return i
}

func (i *installation) getPath(machine int, name string) string {
	return filepath.Join(i.directory, fmt.Sprint("machine", machine), name)
}

func (i *installation) listAddressVariables(machine int) []string {
	host := fmt.Sprint(i.subnet, machine)
	return []string{"KAVREL_PEER_ADDR=" + host + ":11000", "KAVREL_S3_ADDR=" + host + ":9000", "KAVREL_ADMIN_ADDR=" + host + ":13000"}
}

func (i *installation) startServer(machine int, name string) {
	command := exec.Command(binaryPath, "server")
	command.Env = slices.Concat(i.environment, i.listAddressVariables(machine), []string{
		"KAVREL_NAME=" + name, "KAVREL_ZONE=" + name,
		"KAVREL_DATA_DIR=" + i.getPath(machine, "data"), "KAVREL_RUNTIME_DIR=" + i.getPath(machine, "run"),
		"KAVREL_BODY_DIR=" + i.getPath(machine, "disk1") + "," + i.getPath(machine, "disk2"),
	})
	i.startCommand(machine, command)
}

func (i *installation) startCommand(machine int, command *exec.Cmd) {
	started := &server{Cmd: command, exited: make(chan struct{})}
	started.Stderr = &started.log
	require.NoError(i.t, started.Start())
	go func() {
		defer close(started.exited)
		_ = started.Wait() // ProcessState has the outcome.
	}()
	i.servers[machine] = started
}

func (i *installation) killServer(machine int) {
	killed := i.servers[machine]
	_ = killed.Process.Signal(syscall.SIGKILL) // It may have exited.
	<-killed.exited
	delete(i.servers, machine)
	if i.t.Failed() {
		i.t.Logf("log of machine %d:\n%s", machine, &killed.log)
	}
}

func (i *installation) destroyMachine(machine int) {
	i.killServer(machine)
	require.NoError(i.t, os.RemoveAll(i.getPath(machine, "")))
}

func (i *installation) requireExit(machine, expectedStatus int, expectedMessage string) {
	exiting := i.servers[machine]
	select {
	case <-exiting.exited:
	case <-time.After(waitTimeout):
		require.FailNow(i.t, "the server did not exit", "machine %d", machine)
	}
	require.Contains(i.t, exiting.log.String(), expectedMessage)
	require.Equal(i.t, expectedStatus, exiting.ProcessState.ExitCode())
}

func (i *installation) runCommand(arguments string) string {
	i.t.Helper()
	return requireResult(i.tryCommand(arguments))(i.t)
}

// tryCommand runs a command on machine 1.
func (i *installation) tryCommand(arguments string) (string, error) {
	return i.tryCommandOn(1, arguments)
}

func (i *installation) tryCommandOn(machine int, arguments string) (string, error) {
	command := exec.Command(binaryPath, strings.Fields(arguments)...)
	var stderr bytes.Buffer
	command.Env, command.Stderr = slices.Concat(i.environment, []string{fmt.Sprintf("KAVREL_ADMIN_ADDR=%s%d:13000", i.subnet, machine)}), &stderr
	output, err := command.Output()
	i.t.Logf("$ kavrel %s\n%s%s", arguments, &stderr, output[:min(len(output), 1000)])
	return string(output), err
}

func (i *installation) waitForStatus(description string, isReached func(adminapi.Status) bool) {
	i.t.Helper()
	client := requireResult(adminapi.NewClient(i.subnet+"1:13000", "root", i.secretKey, nil))(i.t)
	defer client.Close()
	waitUntil(i.t, func() error {
		status, err := adminapi.GetStatus.Call(i.t.Context(), client, &adminapi.Empty{})
		if err == nil && !isReached(*status) {
			document, _ := json.Marshal(status)
			err = errors.New("expected " + description + " in " + string(document))
		}
		return err
	})
}

func (i *installation) waitForSettledNodes(nodeCount int) {
	i.t.Helper()
	i.waitForStatus(fmt.Sprint(nodeCount, " nodes with replicas"), func(status adminapi.Status) bool {
		return status.IsHealed && status.MovingShardCount == 0 && status.AnsweringNodeCount == nodeCount &&
			!slices.ContainsFunc(status.Nodes, func(node adminapi.NodeStatus) bool { return node.ReplicaCount == 0 })
	})
}

// sendUnsignedRequest returns the status of a bucket listing as a proxy passes it on after the recovery with recoveryID.
func (i *installation) sendUnsignedRequest(machine int, recoveryID string) int {
	request := requireResult(http.NewRequestWithContext(i.t.Context(), http.MethodGet, fmt.Sprintf("http://%s%d:9000/", i.subnet, machine), nil))(i.t)
	request.Header.Set(cluster.RecoveryHeader, recoveryID)
	response := requireResult(http.DefaultClient.Do(request))(i.t)
	defer response.Body.Close()
	return response.StatusCode
}

func makeKey(index int) string { return fmt.Sprint("key", index) }

func (i *installation) requireAllObjects(client *s3.Client) {
	i.t.Helper()
	i.runCommand("wait-healed --timeout " + waitTimeout.String())
	i.runCommand("verify")
	for index := range objectCount {
		require.Equal(i.t, makeKey(index), string(requireResult(readObject(i.t.Context(), client, makeKey(index), nil))(i.t)))
	}
}

func TestProceduresOfTheManual(t *testing.T) {
	t.Parallel()
	i := newInstallation(t)

	t.Log("Install")
	for machine := 1; machine <= 3; machine++ {
		i.startServer(machine, fmt.Sprint("node", machine))
	}
	i.runCommand("cluster init --nodes 3 --shards 8")
	i.runCommand("bucket create " + bucketName)
	var key adminapi.Key
	require.NoError(t, json.Unmarshal([]byte(i.runCommand("key create app --json --bucket "+bucketName)), &key))
	client := newS3Client("http://"+i.subnet+"1:9000", key.AccessKey, key.SecretKey, nil)
	for index := range objectCount {
		requireResult(client.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: aws.String(bucketName), Key: aws.String(makeKey(index)), Body: strings.NewReader(makeKey(index)),
		}))(t)
	}
	i.requireAllObjects(client)

	t.Log("Add nodes")
	i.startServer(4, "node4")
	i.waitForSettledNodes(4)
	i.requireAllObjects(client)

	t.Log("Retire a disk, and cancel that")
	i.runCommand("disk drain node2 " + i.getPath(2, "disk2"))
	require.Contains(t, i.runCommand("disk list node2"), "draining")
	i.runCommand("disk drain --cancel node2 " + i.getPath(2, "disk2"))
	require.NotContains(t, i.runCommand("disk list node2"), "draining")

	t.Log("Replace the disk that has all bodies of the running node2")
	require.NoError(t, os.Rename(i.getPath(2, "disk1"), i.getPath(2, "failed")))
	waitUntil(t, func() error {
		_, err := os.Stat(i.getPath(2, "disk1/kavrel-disk.json"))
		return err
	})
	i.requireAllObjects(client)

	t.Log("Cancel the drain of a node")
	i.runCommand("node drain node4 --no-wait")
	i.runCommand("node drain node4 --cancel")
	require.NotContains(t, i.runCommand("node list"), "draining")
	i.waitForSettledNodes(4)

	t.Log("Remove a node")
	i.runCommand("node drain node4")
	i.runCommand("node remove node4")
	i.requireExit(4, 3, "node was removed")
	i.startServer(4, "node4")
	i.requireExit(4, 3, "node was removed")
	i.destroyMachine(4)

	t.Log("Replace a node at the same address")
	i.destroyMachine(3)
	i.startServer(3, "node3")
	i.requireAllObjects(client)

	t.Log("Replace a node at another address")
	i.destroyMachine(3)
	i.startServer(5, "node3")
	i.requireExit(5, 1, "kavrel node remove node3")
	// The removal is refused until the other two nodes have a control leader that knows node3 to be down.
	waitUntil(t, func() error {
		_, err := i.tryCommand("node remove node3 --yes")
		return err
	})
	i.startServer(5, "node3")
	i.waitForSettledNodes(3)
	i.requireAllObjects(client)

	t.Log("Recover a lost majority")
	i.killServer(2)
	i.destroyMachine(5)
	exportPath := filepath.Join(i.directory, "cluster.json")
	i.runCommand("cluster export " + exportPath)
	require.Contains(t, i.runCommand("cluster recover --dry-run"), "kavrel cluster recover node2 node3\n")
	_, recoveryID, _ := strings.Cut(strings.TrimSpace(i.runCommand("cluster recover node2 node3 --yes")), cluster.RecoveryHeader+": ")
	require.Contains(t, i.runCommand("status"), "Recovery "+recoveryID+"\n")
	require.Equal(t, http.StatusForbidden, i.sendUnsignedRequest(1, recoveryID))
	require.Equal(t, http.StatusServiceUnavailable, i.sendUnsignedRequest(1, "1234"))
	i.runCommand("cluster import --yes " + exportPath)

	t.Log("Add an excluded node again")
	i.startServer(2, "node2")
	waitUntil(t, func() error {
		if status, _ := i.tryCommandOn(2, "status"); !strings.Contains(status, "has removed this node") {
			return errors.New("node2 is not excluded")
		}
		return nil
	})
	require.Equal(t, http.StatusServiceUnavailable, i.sendUnsignedRequest(2, ""))
	excludedPath := filepath.Join(i.directory, "excluded.json")
	requireResult(i.tryCommandOn(2, "cluster export "+excludedPath))(t)
	i.runCommand("cluster import --dry-run " + excludedPath)
	i.killServer(2)
	require.NoError(t, os.Rename(i.getPath(2, "data/metadata"), i.getPath(2, "data/metadata.excluded")))
	i.startServer(2, "node2")
	i.startServer(3, "node3")
	i.waitForSettledNodes(3)
	i.requireAllObjects(client)
}
