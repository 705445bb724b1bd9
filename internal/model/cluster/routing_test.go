package cluster

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRoutingMap(shardCount int) *Map {
	clusterMap := &Map{}
	for index := range uint64(shardCount) {
		clusterMap.Shards = append(clusterMap.Shards, &Placement{StartPosition: index * (math.MaxUint64 / uint64(shardCount))})
	}
	return clusterMap
}

// A change of these positions would make stored objects unreachable.
func TestPositionsAreFixed(t *testing.T) {
	for _, test := range []struct {
		bucket   Bucket
		key      string
		expected uint64
	}{
		{Bucket{ID: 1}, "photos/2027/a.jpg", 0xceb90043b6809f57},
		{Bucket{ID: 1, Name: "photos", IsRoutedByName: true}, "photos/2027/a.jpg", 0xb94a18dd6c801124},
		{Bucket{ID: 2}, "photos/2027/a.jpg", 0x32288c41d3488d34},
		{Bucket{ID: 1}, fmt.Sprintf("%01000d", 7), 0x7365050dc1e32e78},
		{Bucket{ID: 1, PrefixDepth: 2}, "photos/2027/a.jpg", 0x565839750a547b1b},
		{Bucket{ID: 1, PrefixDepth: 3}, "photos/2027/a.jpg", 0xceb90043b6809f57},
	} {
		require.Equal(t, test.expected, test.bucket.ComputePosition(test.key))
	}
}

func TestShardOwnsItsStartPosition(t *testing.T) {
	clusterMap := newRoutingMap(3)
	start := clusterMap.Shards[1].StartPosition
	for position, expected := range map[uint64]GroupID{0: 0, start - 1: 0, start: 1, math.MaxUint64: 2} {
		require.Equal(t, expected, clusterMap.LocatePosition(position))
	}
}

func TestShardsForPrefixCoverEveryKeyWithThatPrefix(t *testing.T) {
	for _, shardCount := range []int{1, 5, 48} {
		clusterMap := newRoutingMap(shardCount)
		for depth := range 4 {
			bucket := &Bucket{ID: 9, PrefixDepth: depth}
			for index := range 50 {
				key := fmt.Sprintf("user%d//%d", index%3, index)
				for length := range len(key) + 1 {
					require.Contains(t, clusterMap.ListShardsForPrefix(bucket, key[:length]), clusterMap.LocateKey(bucket, key))
				}
			}
		}
	}
}

func TestRoutingPrefixUsesEightShards(t *testing.T) {
	clusterMap, bucket := newRoutingMap(720), &Bucket{ID: 9, PrefixDepth: 1}
	used := map[GroupID]bool{}
	for index := range 200 {
		used[clusterMap.LocateKey(bucket, fmt.Sprint("user/", index))] = true
	}
	require.Len(t, used, 8)
	require.Len(t, clusterMap.ListShardsForPrefix(bucket, "user/"), 8)
	require.Len(t, clusterMap.ListShardsForPrefix(bucket, "user"), 720)
}
