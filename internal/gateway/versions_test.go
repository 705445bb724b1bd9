package gateway

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

func TestPageOfVersionsShowsOneStateOfEachKey(t *testing.T) {
	const queryDelay, versionCount = 10 * time.Millisecond, 400
	for queryCount := range 4 {
		runCluster(t, 48, testChunkSize, func(t *testing.T, c *fakeCluster) {
			c.bucket = &cluster.Bucket{ID: 8, Versioning: cluster.VersioningEnabled}
			apply := func(command object.Command) (result *object.Result) {
				command.Bucket, command.Key = object.NewBucketState(c.bucket), "key"
				c.modify(func() { result = c.apply(c.Maps.GetMap().LocateKey(c.bucket, "key"), &command) })
				return result
			}
			var items []object.DeleteItem
			for range versionCount {
				items = append(items, object.DeleteItem{Key: "key", VersionID: apply(object.Command{Put: &object.Put{}}).VersionID})
			}
			c.setDelay(shardrpc.QueryMany.Name, queryDelay, 1, 2, 3)
			deletion := time.AfterFunc(time.Duration(queryCount)*queryDelay+queryDelay/2, func() {
				apply(object.Command{Delete: &object.Delete{Items: items[2:]}})
			})
			defer deletion.Stop()
			page, err := c.listPage(object.ListQuery{Kind: object.ListVersions, Limit: object.MaxPageSize})
			require.NoError(t, err)
			require.False(t, page.IsTruncated)
			require.Contains(t, []int{2, versionCount}, len(page.Entries))
			for index, entry := range page.Entries {
				require.Equal(t, index > 0, entry.Version.IsNoncurrent, "entry %d", index)
			}
		})
	}
}

func TestKeyWithMoreVersionsThanAPageIsListedWhole(t *testing.T) {
	runCluster(t, 720, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.bucket = &cluster.Bucket{ID: 8, Versioning: cluster.VersioningEnabled}
		versionCounts := map[string]int{"a": 1000, "b": 1, "c": 2100, "d": 30, "e": 869}
		c.modify(func() {
			for key, count := range versionCounts {
				for range count {
					c.apply(c.Maps.GetMap().LocateKey(c.bucket, key), &object.Command{Bucket: object.NewBucketState(c.bucket), Key: key, Put: &object.Put{}})
				}
			}
		})
		query := object.ListQuery{Kind: object.ListVersions, Limit: object.MaxPageSize}
		var actual []string
		for pageIndex := range 4 {
			page, err := c.listPage(query)
			require.NoError(t, err)
			require.Equal(t, pageIndex < 3, page.IsTruncated)
			for _, entry := range page.Entries {
				actual, query.After = append(actual, entry.Key), entry.GetMarker()
			}
		}
		require.Equal(t, listExpectedKeys(versionCounts, query), actual)
	})
}

func TestPageOfVersionsStaysOrderedWhileKeysAreCreated(t *testing.T) {
	const queryDelay = 10 * time.Millisecond
	for queryCount := range 3 {
		runCluster(t, 48, testChunkSize, func(t *testing.T, c *fakeCluster) {
			c.bucket = &cluster.Bucket{ID: 8, Versioning: cluster.VersioningEnabled}
			putKeys := func(prefix string, keyCount int) {
				c.modify(func() {
					for index := range 300 {
						key := prefix + strconv.Itoa(index%keyCount)
						c.apply(c.Maps.GetMap().LocateKey(c.bucket, key), &object.Command{Bucket: object.NewBucketState(c.bucket), Key: key, Put: &object.Put{}})
					}
				})
			}
			putKeys("m", 20)
			putKeys("z", 2)
			c.setDelay(shardrpc.QueryMany.Name, queryDelay, 1, 2, 3)
			defer time.AfterFunc(time.Duration(queryCount)*queryDelay+queryDelay/2, func() { putKeys("a", 300) }).Stop()
			page, err := c.listPage(object.ListQuery{Kind: object.ListVersions, Limit: object.MaxPageSize})
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(page.Entries), 600)
			require.True(t, slices.IsSortedFunc(page.Entries, func(a, b object.ListEntry) int { return strings.Compare(a.Key, b.Key) }))
		})
	}
}
