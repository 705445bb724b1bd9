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
	for version := cluster.Version1; version <= cluster.Version3; version++ {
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
