package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// putVersions returns the IDs of versionCount new versions of key, oldest first.
func (f *fixture) putVersions(key string, versionCount int) (ids []object.VersionID) {
	for range versionCount {
		ids = append(ids, f.put(key, 1).VersionID)
	}
	return ids
}

func (f *fixture) applyCommands(commands []*object.Command) {
	for _, command := range commands {
		f.requireSuccess(command)
	}
}

func TestExpireChecksNewerNoncurrentVersionsAtApply(t *testing.T) {
	f := newFixture(t)
	f.clusterMap.ClusterVersion = cluster.Version3
	f.setVersioning(cluster.VersioningEnabled)
	f.setRule(cluster.LifecycleRule{NoncurrentDays: 1, NewerNoncurrentVersions: 2})
	ids := f.putVersions("key", 6)
	f.now = f.now.Add(3 * day)
	commands, _ := f.plan()
	f.delete("key", ids[3])
	f.applyCommands(commands)
	for index, isKept := range []bool{false, false, true, false, true, true} {
		require.Equal(t, isKept, f.get("key", ids[index]).Error == nil, "version %d", index)
	}
}

func TestResumedScanCountsNoncurrentVersionsAgain(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	f.setRule(cluster.LifecycleRule{NoncurrentDays: 1, NewerNoncurrentVersions: 3})
	for index := range planRowBudget - 4 {
		f.put(fmt.Sprint("other", index), 1)
	}
	ids := f.putVersions("key", 5)
	commands, hasMore := f.plan()
	f.applyCommands(commands)
	require.True(t, hasMore)
	for _, id := range ids[1:4] {
		f.delete("key", id)
	}
	f.now = f.now.Add(3 * day)
	commands, _ = f.plan()
	f.applyCommands(commands)
	require.Nil(t, f.get("key", ids[0]).Error)
}

func TestRuleWithAnUnconfirmedEmptyFilterExpiresNothing(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	f.putVersions("key", 2)
	f.createUpload("key")
	rule := cluster.LifecycleRule{IsEnabled: true, ExpirationDays: 1, NoncurrentDays: 1, AbortUploadDays: 1}
	f.bucket.LifecycleRules = []cluster.LifecycleRule{rule}
	f.runMaintenanceAfter(3 * day)
	require.Len(t, f.listKeys(object.ListObjects), 1)
	require.Len(t, f.listKeys(object.ListVersions), 2)
	require.Len(t, f.listKeys(object.ListUploads), 1)

	f.setRule(rule)
	f.runMaintenance()
	require.Empty(t, f.listKeys(object.ListObjects))
	require.Empty(t, f.listKeys(object.ListUploads))
}
