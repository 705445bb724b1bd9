package chunkstore

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnAbsentSegmentWithBodiesIsLoggedAsLost(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runWithOneDisk(t, func(f *fixture) {
			body := f.putSealedSegments(1)[0]
			path, entry := f.locate(body)
			if isDeleted {
				// The transaction omits the garbage row, so that maintenance leaves the unlink to the test.
				require.NoError(t, f.catalog.update(func(change *transaction) {
					change.removeRow(tableIndex, indexRow{bodyKey{body.Space, body.Reference.ID}, entry})
				}))
			}
			require.NoError(t, f.config.Metadata.Sync())
			// These are the disks of a crash between the unlink and the durable deletion of the segment's row.
			bodyFiles, metadataFiles := f.bodyFiles.Clone(), f.cloneSyncedMetadata()
			require.NoError(t, bodyFiles.Remove(path))
			var output bytes.Buffer
			f.config.Logger = slog.New(slog.NewTextHandler(&output, nil))
			f.restartFrom(bodyFiles, metadataFiles)
			waitForMaintenance()
			require.Nil(t, f.catalog.getSegment(entry.segment))
			require.Equal(t, !isDeleted, strings.Contains(output.String(), "dropped the bodies of lost segments"), output.String())
		})
	}
}
