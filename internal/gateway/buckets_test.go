package gateway

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

func TestDeleteObjectsAndBucket(t *testing.T) {
	runCluster(t, 8, testChunkSize, func(t *testing.T, c *fakeCluster) {
		operation := &object.Delete{}
		for index := range 30 {
			operation.Items = append(operation.Items, object.DeleteItem{Key: fmt.Sprint(index)})
			require.NoError(t, c.putObject(fmt.Sprint(index), nil))
		}
		operation.Items[17].Conditions.IfMatch = "other"
		result, err := c.gateway.Mutate(t.Context(), c.bucket, &object.Command{Delete: operation})
		require.NoError(t, err)
		for index, deleted := range result.Deleted {
			require.Equal(t, index == 17, deleted.Error != nil)
		}
		require.ErrorIs(t, c.gateway.DeleteBucket(t.Context(), nil, c.bucket.Name), object.ErrBucketNotEmpty)

		operation.Items[17].Conditions.IfMatch = ""
		require.NoError(t, getResultError(c.gateway.Mutate(t.Context(), c.bucket, &object.Command{Delete: operation})))
		require.NoError(t, c.gateway.DeleteBucket(t.Context(), nil, c.bucket.Name))
		require.ErrorIs(t, c.putObject("late", nil), object.ErrNoSuchBucket)
		require.ErrorIs(t, c.gateway.DeleteBucket(t.Context(), nil, c.bucket.Name), object.ErrNoSuchBucket)

		require.NoError(t, c.gateway.CreateBucket(t.Context(), nil, &cluster.Bucket{ID: 8, Name: c.bucket.Name}))
		require.ErrorIs(t, c.putObject("late", nil), object.ErrServiceUnavailable)
	})
}

func TestQueriesWithTheRecordOfADeletedBucketFail(t *testing.T) {
	runCluster(t, 8, testChunkSize, func(t *testing.T, c *fakeCluster) {
		requireQueryErrors := func(expected error) {
			get := &object.Query{Bucket: c.bucket.ID, Key: "key", Get: &object.GetQuery{}}
			for _, query := range []*object.Query{
				get,
				{Bucket: c.bucket.ID, List: &object.ListQuery{Limit: 10}},
				{Bucket: c.bucket.ID, Key: "key", Parts: &object.PartsQuery{UploadID: object.UploadID{1}}},
			} {
				_, err := c.gateway.Query(t.Context(), c.bucket, query)
				require.ErrorIs(t, err, expected)
			}
			start := func(*object.QueryResult) (io.Writer, error) { return nil, nil }
			require.ErrorIs(t, c.gateway.Download(t.Context(), c.bucket, get, start), expected)
		}
		pending, err := c.gateway.control.BeginBucketDeletion(t.Context(), object.Caller{}, c.bucket, 0)
		require.NoError(t, err)
		require.NoError(t, c.gateway.broadcastCommand(t.Context(), pending, object.Command{SealBucket: &object.SealBucket{Attempt: pending.DeletionAttempt}}))
		requireQueryErrors(nil)

		require.NoError(t, c.gateway.ResumeBucketOperation(t.Context(), pending))
		requireQueryErrors(object.ErrNoSuchBucket)
		require.NoError(t, c.gateway.CreateBucket(t.Context(), nil, &cluster.Bucket{ID: 8, Name: c.bucket.Name}))
		requireQueryErrors(object.ErrServiceUnavailable)
	})
}

func TestResumedDeletionOfNonEmptyBucketIsUndone(t *testing.T) {
	runCluster(t, 8, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putObject("kept", nil))
		pending, err := c.gateway.control.BeginBucketDeletion(t.Context(), object.Caller{}, c.bucket, 0)
		require.NoError(t, err)
		for shard := range cluster.GroupID(8) {
			seal := &object.Command{Bucket: object.NewBucketState(pending), SealBucket: &object.SealBucket{Attempt: pending.DeletionAttempt}}
			_, err := c.gateway.shards.ProposeCommand(t.Context(), shardclient.SelectShard(shard), seal)
			require.NoError(t, err)
		}
		const writeCount = 20
		for _, err := range runConcurrently(writeCount+1, func(index int) error {
			if index < writeCount {
				return c.putObject(fmt.Sprint(index), nil)
			}
			time.Sleep(time.Second)
			return c.gateway.ResumeBucketOperation(t.Context(), pending)
		}) {
			require.NoError(t, err)
		}
		require.Zero(t, c.gateway.GetMap().Buckets[c.bucket.Name].DeletionAttempt)
		require.Equal(t, writeCount+1, c.getVersionCount())
	})
}

func TestVersioningChangeReachesEveryShard(t *testing.T) {
	runCluster(t, 8, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() { c.shards[5].leader = 0 })
		require.ErrorIs(t, c.gateway.UpdateBucket(t.Context(), nil, c.bucket.Name, func(bucket *cluster.Bucket) error {
			bucket.PendingVersioning = cluster.VersioningEnabled
			return nil
		}), object.ErrServiceUnavailable)
		pending := c.gateway.GetMap().Buckets[c.bucket.Name]
		require.Equal(t, cluster.VersioningOff, pending.Versioning)

		c.modify(func() { c.shards[5].leader = 1 })
		require.NoError(t, c.gateway.ResumeBucketOperation(t.Context(), pending))
		require.Equal(t, cluster.VersioningEnabled, c.gateway.GetMap().Buckets[c.bucket.Name].Versioning)
		// These writes carry the record from before the change.
		for index := range 100 {
			require.NoError(t, c.putObject(fmt.Sprint(index/2), nil))
		}
		c.bucket = c.gateway.GetMap().Buckets[c.bucket.Name]
		require.Equal(t, 100, c.getVersionCount())
	})
}

// interruptedControl runs afterBegin once a deletion has begun, and cannot cancel one.
type interruptedControl struct {
	Control
	afterBegin func()
}

func (c interruptedControl) BeginBucketDeletion(ctx context.Context, caller object.Caller, bucket *cluster.Bucket, attempt uint64) (*cluster.Bucket, error) {
	defer c.afterBegin()
	return c.Control.BeginBucketDeletion(ctx, caller, bucket, attempt)
}

func (interruptedControl) CancelBucketDeletion(context.Context, *cluster.Bucket) error {
	return context.DeadlineExceeded
}

func TestUncanceledBucketDeletionHasAnUnknownOutcome(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.gateway.control = interruptedControl{c.gateway.control, func() { require.NoError(t, c.putObject("key", nil)) }}
		require.ErrorIs(t, c.gateway.DeleteBucket(t.Context(), nil, c.bucket.Name), object.ErrServiceUnavailable)
	})
}
