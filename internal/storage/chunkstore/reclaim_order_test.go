package chunkstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// The test runs the steps of catalog.update, and a round of reclamation between its commit and its change of the rows in memory.
func TestSegmentIsRemovedIfItsLastGarbageIsListedBeforeItsRowIsEmpty(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.makeBody(1000)
		require.NoError(f.t, f.Put(f.t.Context(), ClassClient, body))
		f.restart()
		waitForMaintenance()

		f.catalog.transactionLock <- struct{}{}
		deletion := transaction{catalog: f.catalog, batch: f.config.Metadata.NewIndexedBatch(), rows: map[*segment]*segmentRow{}}
		defer deletion.batch.Close()
		deletion.freeBody(bodyKey{body.Space, body.Reference.ID})
		require.NoError(f.t, deletion.batch.Commit(pebble.NoSync))
		owner := f.catalog.getOwner(deletion.garbageDisks[0])
		owner.reportGarbage()
		waitForMaintenance()
		for segment, row := range deletion.rows {
			f.catalog.setSegmentRow(segment, row)
		}
		owner.reportGarbage()
		<-f.catalog.transactionLock

		waitForMaintenance()
		require.Empty(f.t, f.bodyFiles.ListFiles(segmentSuffix))
	})
}
