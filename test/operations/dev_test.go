package operations

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestDevStopsStartsAndWipesANode(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
	directory, addresses := t.TempDir(), localcluster.Config{NodeCount: 3}
	require.NoError(t, addresses.ChooseFreeAddresses())
	userFilePath := filepath.Join(directory, "trash", "photo.jpg")
	require.NoError(t, errors.Join(os.Mkdir(filepath.Dir(userFilePath), 0o700), os.WriteFile(userFilePath, nil, 0o600)))
	command := exec.CommandContext(ctx, binaryPath, "dev", "--json", "--nodes", "3", "--shards", "3", "--data-dir", directory, "--base-port", strconv.Itoa(addresses.BasePort))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	input, output := requireResult(command.StdinPipe())(t), requireResult(command.StdoutPipe())(t)
	notices := bufio.NewScanner(requireResult(command.StderrPipe())(t))
	require.NoError(t, command.Start())
	defer func() {
		cancel()
		require.ErrorIs(t, command.Wait(), context.Canceled)
		require.FileExists(t, userFilePath)
	}()
	var connection struct {
		Endpoints []string
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	require.NoError(t, json.NewDecoder(output).Decode(&connection))
	require.True(t, notices.Scan(), "expected the notice of the start")
	sendCommand := func(line string) string {
		requireResult(fmt.Fprintln(input, line))(t)
		require.True(t, notices.Scan())
		return notices.Text()
	}
	client := newS3Client(connection.Endpoints[0], connection.AccessKey, connection.SecretKey, nil)
	requireResult(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucketName)}))(t)
	requireResult(client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucketName), Key: new("key"), Body: bytes.NewReader(make([]byte, 1<<20))}))(t)
	markerPath := filepath.Join(directory, "node2", "marker")
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))

	require.Contains(t, sendCommand("erase node2"), "unknown command")
	require.Contains(t, sendCommand("stop node3"), `unknown node "node3", expected node0 to node2`)
	require.Equal(t, "node1 is stopped", sendCommand("stop node1"))
	require.Contains(t, sendCommand("wipe node2"), "the cluster is not healed")
	require.FileExists(t, markerPath)
	require.Equal(t, "node1 is running", sendCommand("start node1"))
	waitUntil(t, func() error {
		if notice := sendCommand("wipe node2"); !strings.HasPrefix(notice, "node2 is wiped") {
			return fmt.Errorf("the notice is %q, expected a wipe", notice)
		}
		return nil
	})
	require.NoFileExists(t, markerPath)
	waitUntil(t, func() error {
		wipedClient := newS3Client(connection.Endpoints[2], connection.AccessKey, connection.SecretKey, nil)
		_, err := wipedClient.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucketName), Key: new("key")})
		return err
	})
}

func TestDevRefusesANodeDirectoryThatItDidNotCreate(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	directory, addresses := t.TempDir(), localcluster.Config{NodeCount: 2}
	require.NoError(t, errors.Join(addresses.ChooseFreeAddresses(), os.Mkdir(filepath.Join(directory, "node1"), 0o700)))
	output, err := exec.CommandContext(ctx, binaryPath, "dev", "--nodes", "2", "--data-dir", directory, "--base-port", strconv.Itoa(addresses.BasePort)).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "node1 exists, but is not a node of a local cluster")
	require.Len(t, requireResult(os.ReadDir(directory))(t), 1)
}
