package process

import (
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestNodeStartsWithAnUnmountedDiskAndReadsItOnceItIsMountedReadOnly(t *testing.T) {
	runInMountNamespace(t, func() {
		// volume keeps the files while mountPoint, which is bound to it, is not mounted.
		volume, mountPoint := t.TempDir(), t.TempDir()
		mountVolume(t, volume)
		require.NoError(t, syscall.Mount(volume, mountPoint, "", syscall.MS_BIND, ""))
		defer func() { assert.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) }()
		config := localcluster.Config{
			Binary: binaryPath, ServerLauncher: getServerLauncher(), Directory: t.TempDir(), NodeCount: 1, ShardCount: 1, ServerFlags: []string{"--body-dir", mountPoint},
		}
		require.NoError(t, config.ChooseFreeAddresses())
		cluster, err := localcluster.New(config)
		require.NoError(t, err)
		defer cluster.Close()
		ctx, node := t.Context(), cluster.GetNode(0)
		require.NoError(t, cluster.Start(ctx))
		client, bucket, key, body := newSDKClient(cluster, node.GetEndpoint()), new("photos"), new("key"), "the only copy"
		_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
		require.NoError(t, err)
		_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader(body)})
		require.NoError(t, err)
		waitForStatus := func(description string, isMet func(adminapi.Status, adminapi.DiskStatus) bool) {
			require.NoError(t, waitUntil(description, func() (bool, error) {
				var status adminapi.Status
				err := cluster.ReadStatus(ctx, &status)
				require.NotEqual(t, adminapi.HealthLost, status.Health)
				return err == nil && isMet(status, status.Nodes[0].Disks[0]), err
			}))
		}

		require.NoError(t, node.Stop())
		require.NoError(t, syscall.Unmount(mountPoint, 0))
		require.NoError(t, node.Start(ctx))
		waitForStatus("the copy is unreadable", func(status adminapi.Status, row adminapi.DiskStatus) bool {
			return status.Repair.UnreadableChunks == 1 && strings.Contains(row.Error, "not mounted")
		})
		entries, err := os.ReadDir(mountPoint)
		require.NoError(t, err)
		require.Empty(t, entries)

		require.NoError(t, syscall.Mount("", volume, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
		require.NoError(t, syscall.Mount(volume, mountPoint, "", syscall.MS_BIND, ""))
		waitForStatus("the disk is read-only", func(_ adminapi.Status, row adminapi.DiskStatus) bool {
			return strings.Contains(row.Error, syscall.EROFS.Error())
		})
		output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
		require.NoError(t, err)
		content, err := io.ReadAll(output.Body)
		require.NoError(t, errors.Join(err, output.Body.Close()))
		require.Equal(t, body, string(content))

		require.NoError(t, syscall.Mount("", mountPoint, "", syscall.MS_REMOUNT, ""))
		require.NoError(t, cluster.WaitHealed(ctx, healTimeout))
		require.NoError(t, cluster.Verify(ctx))
	})
}
