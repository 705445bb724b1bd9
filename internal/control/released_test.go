package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/testutil/releasedlog"
)

func TestReleasedEntriesGiveTheRowsOfTheirRelease(t *testing.T) {
	for logIndex, entries := range releasedlog.ReadLogs(t, "testdata/version3-logs.cbor.gz") {
		t.Run(fmt.Sprint("log ", logIndex), func(t *testing.T) {
			s := newEmptyTestMachine(t)
			for _, entry := range entries {
				// The rows include any refusal.
				_ = s.applyEntry(entry.Index, entry.Data)
				require.Equal(t, entry.RowHash, releasedlog.HashRows(t, s.store, cluster.ControlGroup), "rows after entry %d: %x", entry.Index, entry.Data)
			}
		})
	}
}
