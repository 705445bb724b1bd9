package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// recoverWithoutBucket wipes the only nodes whose map has a bucket with 80 objects, and returns an export of that map.
// Those nodes have truncated the log of the shard and sent a snapshot, so only the control group has diverged.
func (f *fixture) recoverWithoutBucket() (export *adminapi.Backup) {
	f.createTwoHistories(func(m *machine) { f.writeHistory(m, "original", 10, 0) }, func(m *machine) {
		f.writeHistory(m, "restored", 0, 80)
		export = requireAdminCall(f.t, m, adminapi.Export, adminapi.Empty{})
	})
	for _, m := range f.ListMachines()[1:] {
		m.Wipe()
	}
	f.startMachines(f.ListMachines()[1:]...)
	time.Sleep(10 * time.Second)
	requireAdminCall(f.t, f.GetMachine(0), adminapi.Recover, adminapi.RecoverRequest{})
	f.requireHealed()
	return export
}

func TestStatusCountsTheObjectsOfALostBucketSeparately(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		export := f.recoverWithoutBucket()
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

func TestObjectsOfALostBucketAreKeptUntilTheyAreImportedAndDeleted(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		export := f.recoverWithoutBucket()
		time.Sleep(20 * time.Minute)
		requireAdminCall(t, f.GetMachine(0), adminapi.Import, adminapi.ImportRequest{Backup: *export})
		for index := range 80 {
			target := "/restored/" + formatKey(index)
			require.Equal(t, "restored", f.fetchText(target))
			f.newCall(http.MethodDelete, target, "").requireAttempt(1, http.StatusNoContent)
		}
		f.newCall(http.MethodDelete, "/restored", "").requireAttempt(1, http.StatusNoContent)
		for _, m := range f.ListMachines() {
			f.waitUntil("the bodies are deleted", healTimeout, func() bool { return len(f.listBodies(m)) == 0 })
		}
	})
}

func TestRecoveredBucketAgreesWithShardsOfTheDiscardedHistory(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		requireSuccess := func(m *machine, method, target, body string) {
			response, err := m.SendS3Request(t.Context(), simcluster.Request{Method: method, Target: target, Body: []byte(body)})
			require.NoError(t, err)
			require.Less(t, response.Status, http.StatusMultipleChoices, "%s %s", method, target)
		}
		intact := f.GetMachine(0)
		f.writeHistory(intact, "deleted", 0, 0)
		f.writeHistory(intact, "versioned", 0, 0)
		f.recoverFromTwoHistories(func(m *machine) { f.writeHistory(m, "original", 14, 0) }, func(m *machine) {
			requireSuccess(m, http.MethodPut, "/versioned?versioning", enabledVersioningDocument)
			requireSuccess(m, http.MethodDelete, "/deleted", "")
			f.writeHistory(m, "restored", 0, 80)
		})
		require.Contains(t, f.GetMap().Buckets, "original")
		assert.Contains(t, f.fetchText("/versioned?versioning"), "Enabled")
		assert.NotContains(t, f.fetchText("/deleted?versioning"), "Status")
		requireSuccess(intact, http.MethodPut, "/deleted/key", "data")
	})
}
