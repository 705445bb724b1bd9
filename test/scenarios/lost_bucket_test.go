package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The restored machines truncate the log of the shard and send a snapshot, so only the control group diverges.
func TestStatusCountsTheObjectsOfALostBucketSeparately(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		var export *adminapi.Backup
		f.recoverFromTwoHistories(func(m *machine) { f.writeHistory(m, "original", 10, 0) }, func(m *machine) {
			f.writeHistory(m, "restored", 0, 80)
			export = requireAdminCall(t, m, adminapi.Export, adminapi.Empty{})
		})
		status := requireAdminCall(t, f.GetMachine(0), adminapi.GetStatus, adminapi.Empty{})
		require.Zero(t, status.ObjectCount)
		require.EqualValues(t, 80, status.Usage.OrphanedObjectCount)
		require.EqualValues(t, 80*len("restored"), status.Usage.OrphanedBytes)

		requireAdminCall(t, f.GetMachine(0), adminapi.Import, adminapi.ImportRequest{Backup: *export})
		status = requireAdminCall(t, f.GetMachine(0), adminapi.GetStatus, adminapi.Empty{})
		require.EqualValues(t, 80, status.ObjectCount)
		require.Zero(t, status.Usage.OrphanedObjectCount)
	})
}
