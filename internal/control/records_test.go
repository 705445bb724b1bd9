package control

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func createBucket(t *testing.T, node *testNode, name string) *cluster.Bucket {
	bucket, err := node.CreateBucket(t.Context(), nil, cluster.Bucket{Name: name})
	require.NoError(t, err)
	return bucket
}

func TestConcurrentBucketUpdatesAreAllKept(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
		createBucket(t, c.nodes[0], "photos")
		_, err := c.nodes[1].CreateBucket(t.Context(), nil, cluster.Bucket{Name: "photos"})
		require.ErrorIs(t, err, ErrBucketExists)
		var updates sync.WaitGroup
		for _, node := range c.nodes {
			updates.Go(func() {
				_, err := node.UpdateBucket(t.Context(), nil, "photos", func(bucket *cluster.Bucket) error {
					bucket.Tags = append(bucket.Tags, cluster.Tag{Key: node.config.Name})
					return nil
				})
				assert.NoError(t, err)
			})
		}
		updates.Wait()
		for _, node := range c.nodes {
			require.Len(t, node.GetMap().Buckets["photos"].Tags, len(c.nodes))
		}
	})
}

func TestBucketDeletionEitherFinishesOrIsCanceled(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		node, ctx := c.nodes[0], t.Context()
		bucket := createBucket(t, node, "photos")
		first, err := node.BeginBucketDeletion(ctx, object.Caller{}, bucket, 0)
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(slices.Clone(c.nodes), (*testNode).IsLeader), len(c.nodes)-1, "one node would resume the deletion")
		require.NoError(t, node.CancelBucketDeletion(ctx, first))
		require.ErrorIs(t, node.FinishBucketDeletion(ctx, object.Caller{}, first), ErrConflict)

		second, err := node.BeginBucketDeletion(ctx, object.Caller{}, bucket, 0)
		require.NoError(t, err)
		require.Greater(t, second.DeletionAttempt, first.DeletionAttempt)
		require.NoError(t, node.FinishBucketUnseal(ctx, first))
		require.ErrorIs(t, node.FinishBucketDeletion(ctx, object.Caller{}, first), ErrConflict)
		require.NoError(t, node.FinishBucketDeletion(ctx, object.Caller{}, second))

		recreated := createBucket(t, node, "photos")
		require.NoError(t, node.FinishBucketDeletion(ctx, object.Caller{}, second))
		require.ErrorIs(t, node.CancelBucketDeletion(ctx, second), ErrNoSuchBucket)
		require.Equal(t, recreated, c.nodes[2].GetMap().Buckets["photos"])
	})
}

func TestSupersededVersioningChangeCannotFinish(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		node, ctx := c.nodes[0], t.Context()
		bucket := createBucket(t, node, "photos")
		var steps []*cluster.Bucket
		for _, mode := range []cluster.Versioning{cluster.VersioningEnabled, cluster.VersioningSuspended, cluster.VersioningEnabled} {
			step, err := node.UpdateBucket(ctx, nil, bucket.Name, func(current *cluster.Bucket) error {
				current.PendingVersioning = mode
				return nil
			})
			require.NoError(t, err)
			steps = append(steps, step)
		}
		require.ErrorIs(t, node.FinishBucketDelivery(ctx, steps[0]), ErrConflict)
		require.NoError(t, node.FinishBucketDelivery(ctx, steps[2]))
		require.Equal(t, cluster.VersioningEnabled, node.GetMap().Buckets["photos"].Versioning)
		require.False(t, node.GetMap().Buckets["photos"].NeedsDelivery())
	})
}

func TestRevocationNamesTheNodesThatDidNotConfirm(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
		voters, others := c.splitByControlRole()
		key, err := voters[0].CreateAccessKey(t.Context(), cluster.AccessKey{Name: "backup"})
		require.NoError(t, err)
		require.Equal(t, key, others[0].GetMap().AccessKeys[key.ID])
		require.Equal(t, &cluster.AccessKey{ID: key.ID, Secret: key.Secret, Name: "backup", CreatedUnixMilli: key.CreatedUnixMilli}, key)

		c.network.Isolate(others[0].hostName)
		unconfirmed, err := voters[0].RevokeAccessKey(t.Context(), key.ID)
		require.NoError(t, err)
		require.Equal(t, []string{others[0].config.Name}, unconfirmed)
		require.Empty(t, others[1].GetMap().AccessKeys)
		c.network.Heal()
		c.waitForMaps(c.nodes, func(m *cluster.Map) bool { return len(m.AccessKeys) == 0 })
	})
}

func TestPersistedMapServesWhileControlIsDown(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		voters, others := c.splitByControlRole()
		node := others[0]
		bucket := createBucket(t, voters[0], "photos")
		for _, stopped := range c.nodes {
			stopped.stop()
		}
		c.start(node)
		require.Equal(t, bucket, node.GetMap().Buckets["photos"])
		_, err := node.SyncMap(t.Context())
		require.ErrorIs(t, err, ErrUnavailable)
		for _, voter := range voters {
			c.start(voter)
		}
		_, err = node.CreateBucket(t.Context(), nil, cluster.Bucket{Name: "photos"})
		require.ErrorIs(t, err, ErrBucketExists)
	})
}

func TestChangesAreExactlyOnceAcrossBrokenConnections(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		_, others := c.splitByControlRole()
		node := others[0]
		for step := range 12 {
			time.Sleep(time.Second)
			time.AfterFunc(time.Duration(step+1)*time.Millisecond/2, func() { c.network.ResetConnections(node.hostName) })
			createBucket(t, node, fmt.Sprint("bucket", step))
		}
	})
}

// With 75 nodes, the forest has two levels below the three control voters.
func TestMapRoutesAroundFailedParents(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		for range 72 {
			gateway := c.addNode(1)
			gateway.config.IsGatewayOnly = true
			c.start(gateway)
		}
		c.waitForMaps(c.nodes, func(m *cluster.Map) bool { return len(m.Nodes) == len(c.nodes) })
		stopped, partitioned := c.nodes[3], c.nodes[4]
		require.Equal(t, partitioned.config.Node, listUpstreams(stopped.GetMap(), c.nodes[74].config.Node)[0])
		stopped.stop()
		c.network.Partition([]string{partitioned.hostName}, []string{"node0", "node1", "node2"})
		live := c.listNodesExcept(stopped, partitioned)
		require.NoError(t, c.nodes[0].SetMaintenance(t.Context(), "node0", true))
		c.waitForMaps(live, func(m *cluster.Map) bool { return m.FindNode("node0").IsInMaintenance })

		createBucket(t, c.nodes[40], "photos")
		for _, node := range live {
			require.Contains(t, node.GetMap().Buckets, "photos", node.config.Name)
		}
	})
}
