package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/testutil/releasedlog"
)

func TestReleasedEntriesGiveTheRowsOfTheirRelease(t *testing.T) {
	for version := cluster.Version3; version < cluster.SupportedVersion; version++ {
		for logIndex, entries := range releasedlog.ReadLogs(t, fmt.Sprintf("testdata/version%d-logs.cbor.gz", version)) {
			t.Run(fmt.Sprintf("version %d/log %d", version, logIndex), func(t *testing.T) {
				s := newEmptyTestMachine(t)
				for _, entry := range entries {
					// The rows include any refusal.
					_ = s.applyEntry(entry.Index, entry.Data)
					require.Equal(t, entry.RowHash, releasedlog.HashRows(t, s.store, cluster.ControlGroup), "rows after entry %d: %x", entry.Index, entry.Data)
				}
			})
		}
	}
}
