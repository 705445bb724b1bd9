package metastore

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
)

// A power loss drops the newest entries of the sync record, so nothing shows that the damaged record was synced.
func TestKnownIssueDamagedEndOfALogIsMissedAfterAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		store, err := Open(makeDamageConfig(fileSystem))
		require.NoError(t, err)
		defer store.Close()
		writeSyncedRows(t, store)
		image := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		rewriteFile(t, image, findNewestLog(t, image), func(content []byte) []byte { return content[:len(content)-1] })
		var violation error
		if rowCount, err := countRows(t, image); err == nil && rowCount < historyRowCount {
			violation = fmt.Errorf("the database opened with %d of %d synced rows", rowCount, historyRowCount)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
