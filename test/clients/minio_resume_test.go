package clients

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/replication/remote"
)

func TestInterruptedReplicationToMinIOContinuesWithItsNextPart(t *testing.T) {
	t.Parallel()
	store := startMinIO(t)
	store.createLockedBucket()
	bucket, err := remote.Open(&cluster.Remote{Endpoint: store.endpoint, AccessKeyID: store.AccessKey, Secret: store.SecretKey}, store.bucket, 1, &cluster.Bucket{ID: 1}, nil)
	require.NoError(t, err)
	defer bucket.Close()

	content, errInterrupted := generateData(20<<20), errors.New("interrupted")
	version := &destination.Version{Key: "video"}
	version.Sequence, version.Size, version.HasVersionID = 5, int64(len(content)), true
	var offsets []int64
	putVersion := func() error {
		version.Stamp++
		return bucket.PutVersion(t.Context(), version, func(_ context.Context, offset, length int64) (io.ReadCloser, error) {
			offsets = append(offsets, offset)
			return io.NopCloser(io.MultiReader(bytes.NewReader(content[offset:offset+min(length, 9<<20)]), iotest.ErrReader(errInterrupted))), nil
		})
	}
	require.ErrorIs(t, putVersion(), errInterrupted)
	version.Attributes.Tags = []object.Tag{{Key: "changed", Value: "yes"}}
	require.ErrorIs(t, putVersion(), errInterrupted)
	require.ErrorIs(t, putVersion(), errInterrupted)
	require.NoError(t, putVersion())
	require.Equal(t, []int64{0, 0, 8 << 20, 16 << 20}, offsets)

	body, info, _, err := minio.Core{Client: store.client}.GetObject(t.Context(), store.bucket, version.Key, minio.GetObjectOptions{})
	require.NoError(t, err)
	defer body.Close()
	stored, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, stored))
	require.Equal(t, 1, info.UserTagCount)
	for upload := range store.client.ListIncompleteUploads(t.Context(), store.bucket, version.Key, true) {
		require.Fail(t, "an incomplete upload remains", "%v", upload)
	}
}
