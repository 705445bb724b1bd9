package gateway

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

// listExpectedKeys is the reference listing: a key once per version, and a common prefix once.
func listExpectedKeys(versionCounts map[string]int, query object.ListQuery) (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(versionCounts)) {
		remainder, hasPrefix := strings.CutPrefix(key, query.Prefix)
		index := strings.Index(remainder, query.Delimiter)
		switch {
		case !hasPrefix:
		case query.Delimiter != "" && index >= 0:
			if prefix := query.Prefix + remainder[:index+1]; !slices.Contains(keys, prefix) {
				keys = append(keys, prefix)
			}
		case query.Kind == object.ListVersions:
			keys = append(keys, slices.Repeat([]string{key}, versionCounts[key])...)
		default:
			keys = append(keys, key)
		}
	}
	return keys
}

func TestListingMatchesReference(t *testing.T) {
	for _, prefixDepth := range []int{0, 1} {
		runCluster(t, 20, testChunkSize, func(t *testing.T, c *fakeCluster) {
			c.bucket = &cluster.Bucket{ID: 8, PrefixDepth: prefixDepth, Versioning: cluster.VersioningEnabled}
			random, versionCounts := rand.New(rand.NewPCG(1, 2)), map[string]int{}
			generateKey := func(length int) string {
				key := make([]byte, length)
				for index := range key {
					key[index] = "abc/"[random.IntN(4)]
				}
				return string(key)
			}
			for range 400 {
				key := generateKey(1 + random.IntN(6))
				require.NoError(t, c.putObject(key, nil))
				versionCounts[key]++
			}
			for range 30 {
				query := object.ListQuery{
					Kind: object.ListKind(random.IntN(2)), Prefix: generateKey(random.IntN(3)),
					Delimiter: "/"[:random.IntN(2)], Limit: []int{7, 30, 100, 1000}[random.IntN(4)],
				}
				expected := listExpectedKeys(versionCounts, query)
				var actual []string
				for {
					page, err := c.listPage(query)
					require.NoError(t, err)
					for _, entry := range page.Entries {
						actual, query.After = append(actual, entry.Key), entry.GetMarker()
					}
					require.Equal(t, len(actual) < len(expected), page.IsTruncated, "%+v", query)
					if !page.IsTruncated {
						break
					}
					require.Len(t, page.Entries, query.Limit)
				}
				require.Equal(t, expected, actual, "%+v", query)
			}
		})
	}
}

func TestListingOfManyShards(t *testing.T) {
	runCluster(t, 720, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			for index := range 10_000 {
				key := fmt.Sprintf("%05d", index)
				c.apply(c.Maps.GetMap().LocateKey(c.bucket, key), &object.Command{Bucket: object.NewBucketState(c.bucket), Key: key, Put: &object.Put{}})
			}
		})
		require.Equal(t, object.MaxPageSize, c.getVersionCount())
		require.LessOrEqual(t, c.getCallCount(shardrpc.QueryMany.Name), 2*3)
		require.Zero(t, c.getCallCount(shardrpc.GetRoute.Name))

		c.modify(func() { c.shards[3].leader = 2 })
		require.Equal(t, object.MaxPageSize, c.getVersionCount())

		c.modify(func() { c.shards[3].leader = 0 })
		_, err := c.listPage(object.ListQuery{Limit: 1})
		require.ErrorIs(t, err, object.ErrServiceUnavailable)
	})
}

func TestListingReservesMemoryForItsKeys(t *testing.T) {
	runCluster(t, 2, testChunkSize, func(t *testing.T, c *fakeCluster) {
		const keyCount, keyBytes = 100, 1000
		for index := range keyCount {
			require.NoError(t, c.putObject(fmt.Sprintf("%0*d", keyBytes, index), nil))
		}
		require.NoError(t, c.putObject("short", nil))
		c.setDelay(shardrpc.QueryMany.Name, 2*time.Millisecond, 1, 2, 3)
		measureReservation := func(prefix string) int64 {
			usedBytes := make(chan int64, 1)
			time.AfterFunc(time.Millisecond, func() { usedBytes <- c.gateway.reads.Memory.GetUsedBytes() })
			_, err := c.listPage(object.ListQuery{Prefix: prefix, Limit: keyCount})
			require.NoError(t, err)
			return <-usedBytes
		}
		initialBytes := measureReservation("0")
		require.GreaterOrEqual(t, measureReservation("0"), initialBytes+keyCount*keyBytes)
		for range 50 {
			measureReservation("short")
		}
		require.InEpsilon(t, initialBytes, measureReservation("short"), 0.05)
	})
}
