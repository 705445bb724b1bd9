package control

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestMapGrowsOnlyUpToItsLimit(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		ctx, client, megabyte := t.Context(), c.nodes[0].client, strings.Repeat("p", 1<<20)
		createBucket := func(index int) error {
			_, err := client.CreateBucket(ctx, nil, cluster.Bucket{Name: fmt.Sprint("bucket-", index), Policy: megabyte})
			return err
		}
		for index := range 15 {
			require.NoError(t, createBucket(index))
		}
		require.ErrorContains(t, createBucket(15), "would exceed 16 MiB")
		setPolicy := func(policy string) error {
			_, err := client.UpdateBucket(ctx, nil, "bucket-0", func(bucket *cluster.Bucket) error { bucket.Policy = policy; return nil })
			return err
		}
		_, err := client.UpdateBucket(ctx, nil, "bucket-0", func(bucket *cluster.Bucket) error {
			bucket.LifecycleRules = []cluster.LifecycleRule{{Prefix: megabyte}}
			return nil
		})
		require.ErrorContains(t, err, "would exceed 16 MiB")
		require.NoError(t, setPolicy(megabyte+megabyte), "a longer policy may withdraw access")
		require.ErrorContains(t, setPolicy(megabyte+megabyte+megabyte), "would exceed 17 MiB")

		var key *cluster.AccessKey
		for range 15 {
			key, err = client.CreateAccessKey(ctx, cluster.AccessKey{Prefixes: []string{megabyte}})
			require.NoError(t, err, "the buckets take none of the keys' space")
		}
		_, err = client.CreateAccessKey(ctx, cluster.AccessKey{Prefixes: []string{megabyte}})
		require.ErrorContains(t, err, "the access keys would exceed 16 MiB")
		_, err = client.RevokeAccessKey(ctx, key.ID)
		require.NoError(t, err)

		require.NoError(t, setPolicy(""))
		require.NoError(t, createBucket(15))
	})
}

func TestHistoryIsBoundedInBytes(t *testing.T) {
	h := newHistory()
	h.publish(Branch{Map: &cluster.Map{Version: 1}}, nil)
	for version := uint64(1); version <= 200; version++ {
		change := newDelta(version, header{Version: version + 1})
		change.Buckets["photos"] = &cluster.Bucket{Policy: strings.Repeat("p", 256<<10)}
		h.publish(h.getBranch().applyDelta(change), change)
	}
	require.Len(t, h.deltas, 15)
	require.Equal(t, newFullDelta(h.getMap()).getRecordSizes(), h.recordSizes)
}

func TestDecodedSettingsAreBoundedByTheLeadersMemory(t *testing.T) {
	const maxSettingsBytes = 1 << 20
	h := newHistory()
	h.publish(Branch{Map: &cluster.Map{Version: 1}}, nil)
	createBucket := func(index int) *command {
		return &command{CreateBucket: &cluster.Bucket{Name: fmt.Sprint("bucket-", index), LifecycleRules: make([]cluster.LifecycleRule, 1000)}}
	}
	for index := range 5 {
		created, change := createBucket(index), newDelta(h.getMap().Version, header{Version: h.getMap().Version + 1})
		// The last bucket stands for an import.
		require.Equal(t, index == 4, h.checkSizeLimit(created, maxSettingsBytes) != nil)
		require.Nil(t, h.checkSizeLimit(created, 2*maxSettingsBytes))
		change.Buckets[created.CreateBucket.Name] = created.CreateBucket
		h.publish(h.getBranch().applyDelta(change), change)
	}
	changed := *h.getMap().Buckets["bucket-0"]
	changed.Versioning = cluster.VersioningEnabled
	require.Nil(t, h.checkSizeLimit(&command{UpdateBucket: &changed}, maxSettingsBytes))
	changed.Policy = "policy"
	require.Nil(t, h.checkSizeLimit(&command{UpdateBucket: &changed}, maxSettingsBytes))
	require.Nil(t, h.checkSizeLimit(&command{CreateBucket: &cluster.Bucket{Name: "plain"}}, maxSettingsBytes))
}
