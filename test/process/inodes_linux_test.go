package process

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestVolumesWithoutInodesAreReportedAsFullUntilFilesAreDeleted(t *testing.T) {
	runInMountNamespace(t, func() {
		config := localcluster.Config{Binary: binaryPath, ServerLauncher: getServerLauncher(), Directory: t.TempDir(), NodeCount: 3, ShardCount: 2}
		require.NoError(t, config.ChooseFreeAddresses())
		cluster, err := localcluster.New(config)
		require.NoError(t, err)
		defer cluster.Close()
		for _, node := range cluster.ListNodes() {
			mountVolume(t, node.DataDirectory)
			require.NoError(t, syscall.Mount("", node.DataDirectory, "", syscall.MS_REMOUNT, "nr_inodes=500"))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*healTimeout)
		defer cancel()
		require.NoError(t, cluster.Start(ctx))
		client, bucket := newSDKClient(cluster, cluster.GetNode(0).GetEndpoint()), new("photos")
		_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
		require.NoError(t, err)
		putBody := func() error {
			_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("key"), Body: bytes.NewReader(make([]byte, 1<<20))})
			return err
		}
		for _, node := range cluster.ListNodes() {
			require.NoError(t, os.Mkdir(filepath.Join(node.DataDirectory, "foreign"), 0o700))
		}
		fileCount := 0
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			// The nodes free an inode now and then.
			for _, node := range cluster.ListNodes() {
				for err := error(nil); err == nil; fileCount++ {
					err = os.WriteFile(filepath.Join(node.DataDirectory, "foreign", fmt.Sprint(fileCount)), nil, 0o600)
				}
			}
			var status adminapi.Status
			require.NoError(collector, cluster.ReadStatus(ctx, &status))
			require.Zero(collector, status.Space.UploadBytes)
			require.Contains(collector, fmt.Sprint(status.Problems), "has no free inode")
			require.ErrorContains(collector, putBody(), "InsufficientStorage")
		}, healTimeout, 100*time.Millisecond)
		for _, node := range cluster.ListNodes() {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "foreign")))
		}
		require.EventuallyWithT(t, func(collector *assert.CollectT) { require.NoError(collector, putBody()) }, healTimeout, 100*time.Millisecond)
	})
}
