package process

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/test/prerequisite"
)

// namespaceVariable is set in a test process that has a mount namespace of its own.
const namespaceVariable = "TEST_HAS_MOUNT_NAMESPACE"

// runInMountNamespace repeats the calling test in a process that may mount file systems, and there calls test.
func runInMountNamespace(t *testing.T, test func()) {
	if os.Getenv(namespaceVariable) != "" {
		test()
		return
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), namespaceVariable+"=1"), t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	prerequisite.Require(t, "user namespaces", command.Start())
	require.NoError(t, command.Wait())
}

func mountVolume(t *testing.T, directory string) { mountVolumeWithSize(t, directory, "256m") }

func mountVolumeWithSize(t *testing.T, directory, size string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	prerequisite.Require(t, "a tmpfs mount", syscall.Mount("tmpfs", directory, "tmpfs", 0, "size="+size))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

// fillVolume takes all the free space of the node's volume, as another program would.
func fillVolume(t *testing.T, node *localcluster.Node) {
	file, err := os.OpenFile(filepath.Join(node.DataDirectory, "foreign"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer file.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

// repeatUntilRefused calls request concurrently with increasing indexes until it gets 507, and returns their count.
func repeatUntilRefused(t *testing.T, request func(index int) error) int {
	var count atomic.Int64
	var workers errgroup.Group
	for range readBackWorkers {
		workers.Go(func() (err error) {
			for err == nil {
				err = request(int(count.Add(1) - 1))
			}
			if strings.Contains(err.Error(), "InsufficientStorage") {
				return nil
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	return int(count.Load())
}

func TestFullVolumesRefuseNewDataAndServeReadsAndDeletesAfterRestarts(t *testing.T) {
	runInMountNamespace(t, func() {
		config := localcluster.Config{Binary: binaryPath, ServerLauncher: getServerLauncher(), Directory: t.TempDir(), NodeCount: 3, ShardCount: 4}
		require.NoError(t, config.ChooseFreeAddresses())
		cluster, err := localcluster.New(config)
		require.NoError(t, err)
		defer cluster.Close()
		for _, node := range cluster.ListNodes() {
			mountVolume(t, node.DataDirectory)
		}
		cluster.GetNode(0).ExtraFlags = []string{"--body-dir", filepath.Join(cluster.GetNode(0).DataDirectory, "disk")}
		ctx, cancel := context.WithTimeout(t.Context(), 3*healTimeout)
		defer cancel()
		require.NoError(t, cluster.Start(ctx))
		client, bucket, body := newSDKClient(cluster, cluster.GetNode(0).GetEndpoint()), new("full"), make([]byte, 256<<10)
		rand.Read(body)
		_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
		require.NoError(t, err)
		putBody := func(index int) error {
			_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new(fmt.Sprint("body", index)), Body: bytes.NewReader(body)})
			return err
		}
		bodyCount := repeatUntilRefused(t, putBody)
		emptyCount := repeatUntilRefused(t, func(index int) error {
			text := make([]byte, 950)
			rand.Read(text)
			_, err := client.PutObject(ctx, &s3.PutObjectInput{
				Bucket: bucket, Key: new(fmt.Sprint("empty", index)), Metadata: map[string]string{"text": hex.EncodeToString(text)},
			})
			return err
		})
		t.Logf("507 after %d bodies, and after %d empty objects", bodyCount, emptyCount)

		for round, endProcess := range []func(*localcluster.Node){
			func(node *localcluster.Node) { require.NoError(t, node.Stop()) }, (*localcluster.Node).Kill,
		} {
			for _, node := range cluster.ListNodes() {
				fillVolume(t, node)
				endProcess(node)
				fillVolume(t, node)
			}
			require.NoError(t, cluster.Start(ctx))
			for index := round; index < bodyCount/2; index += 2 {
				key := new(fmt.Sprint("body", index))
				output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
				require.NoError(t, err)
				content, err := io.ReadAll(output.Body)
				require.NoError(t, errors.Join(err, output.Body.Close()))
				require.True(t, bytes.Equal(body, content), *key)
				_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
				require.NoError(t, err)
			}
		}

		for _, node := range cluster.ListNodes() {
			require.NoError(t, syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "size=512m"))
		}
		require.NoError(t, waitUntil("uploads resume", func() (bool, error) { return putBody(0) == nil, cluster.CheckCrashes() }))
		require.NoError(t, errors.Join(cluster.WaitHealed(ctx, healTimeout), cluster.Verify(ctx)))
	})
}

// Twelve times the keys of this request exceed the ballast of 8 MiB.
func TestDeleteOfManyLongKeysSucceedsOnSmallFullVolumes(t *testing.T) {
	runInMountNamespace(t, func() {
		config := localcluster.Config{Binary: binaryPath, ServerLauncher: getServerLauncher(), Directory: t.TempDir(), NodeCount: 3, ShardCount: 1}
		require.NoError(t, config.ChooseFreeAddresses())
		cluster, err := localcluster.New(config)
		require.NoError(t, err)
		defer cluster.Close()
		for _, node := range cluster.ListNodes() {
			mountVolumeWithSize(t, node.DataDirectory, "64m")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*healTimeout)
		defer cancel()
		require.NoError(t, cluster.Start(ctx))
		client, bucket := newSDKClient(cluster, cluster.GetNode(0).GetEndpoint()), new("full")
		_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
		require.NoError(t, err)
		putObject := func(key *string) error {
			_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key})
			return err
		}
		deletion := &types.Delete{}
		for range 1000 {
			text := make([]byte, 450)
			rand.Read(text)
			key := new("long/" + hex.EncodeToString(text))
			require.NoError(t, putObject(key))
			deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: key})
		}
		for _, node := range cluster.ListNodes() {
			fillVolume(t, node)
		}
		repeatUntilRefused(t, func(int) error { return putObject(new("short")) })

		require.NoError(t, waitUntil("the delete succeeds", func() (bool, error) {
			output, err := client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: deletion})
			return err == nil && len(output.Deleted) == len(deletion.Objects), cluster.CheckCrashes()
		}))
		listing, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("long/")})
		require.NoError(t, err)
		require.Empty(t, listing.Contents)
	})
}
