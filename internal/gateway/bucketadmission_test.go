package gateway

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestConcurrentBucketChangesAreBoundedByMemory(t *testing.T) {
	runCluster(t, 2, testChunkSize, func(t *testing.T, c *fakeCluster) {
		var requests sync.WaitGroup
		resumed := make(chan struct{})
		startChanges := func(count int) {
			for range count {
				requests.Go(func() {
					// One that waits too long is refused.
					_ = c.gateway.runBucketChange(t.Context(), c.bucket.Name, bucketBroadcastBytes, func() error { <-resumed; return nil })
				})
			}
			synctest.Wait()
		}
		memory := c.gateway.bucketChanges.Memory
		startChanges(admission.MaxActiveRequestCount / 2)
		require.LessOrEqual(t, memory.GetUsedBytes(), memory.GetCapacity()+bucketBroadcastBytes)
		require.True(t, memory.HasWaiters())
		require.NoError(t, c.gateway.CreateBucket(t.Context(), nil, &cluster.Bucket{ID: 8, Name: "other"}), "a creation needs no shard")

		// Each of these would succeed or fail otherwise if it were admitted.
		update := func(*cluster.Bucket) error { return nil }
		require.ErrorIs(t, c.gateway.UpdateBucket(t.Context(), nil, "other", update), object.ErrSlowDown)
		require.ErrorIs(t, c.gateway.DeleteBucket(t.Context(), nil, "other"), object.ErrSlowDown)
		close(resumed)
		requests.Wait()
		require.Zero(t, memory.GetUsedBytes())
		require.NoError(t, c.gateway.UpdateBucket(t.Context(), nil, "other", update))
	})
}
