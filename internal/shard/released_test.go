package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/testutil/releasedlog"
)

func TestReleasedEntriesGiveTheRowsOfTheirRelease(t *testing.T) {
	for version := cluster.Version1; version < cluster.SupportedVersion; version++ {
		for logIndex, entries := range releasedlog.ReadLogs(t, fmt.Sprintf("testdata/version%d-logs.cbor.gz", version)) {
			t.Run(fmt.Sprintf("version %d/log %d", version, logIndex), func(t *testing.T) {
				f := newFixture(t)
				for _, entry := range entries {
					command, err := object.DecodeEntry(entry.Data)
					require.NoError(t, err)
					f.index, f.membership, f.version = entry.Index-1, entry.Membership, command.Version
					f.applyWithChanges(command)
					require.Equal(t, entry.RowHash, releasedlog.HashRows(t, f.store, testShard), "rows after entry %d: %+v", entry.Index, command)
				}
			})
		}
	}
}

// No recorded log has these rows, because only a recovery that accepts lost rows gives them.
func TestUnversionedDeleteOfVersion4FindsTheHistoryOfAForgottenMode(t *testing.T) {
	f := newFixture(t)
	f.version = cluster.Version4
	f.setVersioning(cluster.VersioningEnabled)
	olderIDs := map[string]object.VersionID{"overwritten": f.put("overwritten", 10).VersionID, "deleted": f.put("deleted", 10).VersionID}
	f.put("overwritten", 20)
	f.delete("deleted", 0)

	batch := f.beginBatch()
	require.NoError(t, batch.Delete(tableBucket.makeKey(testShard, uint64(f.bucket.ID)), nil))
	f.commitBatch(batch)
	require.NoError(t, f.machine.Load(f.store))
	f.setVersioning(cluster.VersioningOff)

	for key, expected := range olderIDs {
		require.Nil(t, f.delete(key, 0).Error)
		result := f.get(key, 0)
		require.Nil(t, result.Error, key)
		require.Equal(t, expected, result.Version.GetVersionID())
	}
}
