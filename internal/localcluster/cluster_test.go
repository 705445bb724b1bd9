package localcluster

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// roleVariable makes the test binary act as a mock kavrel command, or as the parent of a cluster.
const roleVariable = "LOCALCLUSTER_TEST_ROLE"

func TestMain(m *testing.M) {
	var err error
	switch os.Getenv(roleVariable) {
	case "kavrel":
		err = runMockCommand(os.Args[1:])
	case "parent":
		err = runParent(os.Args[1])
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runMockCommand(arguments []string) error {
	getFlag := func(name string) string { return arguments[slices.Index(arguments, name)+1] }
	if arguments[0] == "cluster" {
		return os.Mkdir(os.Getenv("INIT_MARKER"), 0o700) // A second init fails.
	}
	if slices.Contains(arguments, "--unknown") {
		return fmt.Errorf("unknown flag")
	}
	if err := os.MkdirAll(filepath.Join(getFlag("--data-dir"), "bodies"), 0o700); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	server := &http.Server{Addr: getFlag("--admin-addr"), Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "# TYPE bodies gauge\nbodies{disk=\"a\"} 2\nbodies{disk=\"b\"} 3\n")
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

func runParent(directory string) error {
	cluster, err := newMockCluster(directory, 1)
	if err == nil {
		err = cluster.Start(context.Background())
	}
	if err != nil {
		return err
	}
	fmt.Println(cluster.GetNode(0).AdminAddress)
	time.Sleep(time.Minute)
	return nil
}

func newMockCluster(directory string, nodeCount int) (*Cluster, error) {
	config := Config{
		Binary: os.Args[0], Directory: directory, NodeCount: nodeCount,
		Environment: []string{roleVariable + "=kavrel", "INIT_MARKER=" + filepath.Join(directory, "init-marker"), "GORACE=atexit_sleep_ms=0"},
	}
	if err := config.ChooseFreeAddresses(); err != nil {
		return nil, err
	}
	return New(config)
}

func startMockCluster(t *testing.T, directory string, nodeCount int) *Cluster {
	cluster, err := newMockCluster(directory, nodeCount)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	require.NoError(t, cluster.Start(t.Context()))
	return cluster
}

func TestRestartKeepsCredentialsAndAddedNodesAndSkipsInit(t *testing.T) {
	directory := t.TempDir()
	first := startMockCluster(t, directory, 2)
	_, err := first.AddNode(t.Context())
	require.NoError(t, err)
	require.NoError(t, first.Close())
	require.False(t, first.GetNode(2).IsRunning())

	second := startMockCluster(t, directory, 2)
	require.Equal(t, first.GetConfig().Credentials, second.GetConfig().Credentials)
	require.True(t, second.GetNode(2).IsRunning())
	metrics, err := second.GetNode(2).ScrapeMetrics(t.Context())
	require.NoError(t, err)
	require.Equal(t, 5.0, metrics.GetSum("bodies"))
	usage, err := second.GetNode(2).ReadUsage()
	require.NoError(t, err)
	require.Positive(t, usage.ResidentBytes)
}

func TestDirectoryFaults(t *testing.T) {
	node := startMockCluster(t, t.TempDir(), 1).GetNode(0)
	path := filepath.Join(node.DataDirectory, "bodies", "segment")
	original := append(bytes.Repeat([]byte{1}, minSegmentBytes), make([]byte, minSegmentBytes)...)
	require.NoError(t, os.WriteFile(path, original, 0o600))
	require.ErrorContains(t, node.SaveSnapshot(t.Context(), "image"), "stopped or paused")
	node.Pause()
	require.NoError(t, node.SaveSnapshot(t.Context(), "image"))
	node.Resume()

	flippedCount, err := node.CorruptBodies(rand.New(rand.NewPCG(1, 1)), 10)
	require.NoError(t, err)
	require.Equal(t, 10, flippedCount)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 10, bytes.Count(content, []byte{0xfe}))

	require.NoError(t, node.Wipe())
	require.NoDirExists(t, node.DataDirectory)
	require.DirExists(t, node.RuntimeDirectory)
	require.NoError(t, node.RestoreSnapshot(t.Context(), "image"))
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, original, content)
}

func TestFailedStartReportsTheLog(t *testing.T) {
	cluster := startMockCluster(t, t.TempDir(), 1)
	node, err := cluster.AddNode(t.Context(), "--unknown")
	require.ErrorContains(t, err, "unknown flag")
	require.ErrorContains(t, cluster.CheckCrashes(), "node1 exited unexpectedly")
	node.Kill()
}

func TestSettingsOfAnotherClusterAreNotInherited(t *testing.T) {
	t.Setenv("KAVREL_SECRET_KEY_FILE", "other-key")
	t.Setenv("KAVREL_LOG_LEVEL", "debug")
	cluster, err := newMockCluster(t.TempDir(), 1)
	require.NoError(t, err)
	require.NotContains(t, cluster.buildEnvironment(), "KAVREL_SECRET_KEY_FILE=other-key")
	require.Contains(t, cluster.buildEnvironment(), "KAVREL_LOG_LEVEL=debug")
}

func TestNodesEndWithTheirParent(t *testing.T) {
	parent := exec.Command(os.Args[0], t.TempDir())
	parent.Env = append(os.Environ(), roleVariable+"=parent")
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	address, readErr := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	require.NoError(t, readErr)
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", strings.TrimSpace(address))
		if err == nil {
			connection.Close()
		}
		return err != nil
	}, 10*time.Second, 10*time.Millisecond)
}

func TestPortRangesMustFit(t *testing.T) {
	_, err := New(Config{Binary: "kavrel", Directory: t.TempDir(), NodeCount: 1000, BasePort: 61000})
	require.ErrorContains(t, err, "expected 1 to 60536")
}
