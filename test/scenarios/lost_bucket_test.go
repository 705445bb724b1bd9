package scenarios

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// recoverWithoutBucket wipes the only nodes whose map has a bucket with 80 objects, and returns an export of that map.
// changes run before the export. The shard has no majority during the original history, so only the control group diverges.
func (f *fixture) recoverWithoutBucket(changes ...func()) (export *adminapi.Backup) {
	survivor, restored, absent := f.GetMachine(0), f.GetMachine(1), f.GetMachine(2)
	absent.Kill()
	restoreImage := restored.CaptureMemoryImage()
	f.Network.Isolate(restored.Name)
	f.startMachines(restored)
	require.NoError(f.t, restored.GetNode().Host.QuarantineReplica(onlyShard, errors.New("the shard must have no majority")))
	f.Network.Reconnect(restored.Name)
	time.Sleep(10 * time.Second)
	f.writeHistory(survivor, "original", 10, 0)
	survivor.Kill()
	restoreImage()
	f.startMachines(restored, absent)
	time.Sleep(10 * time.Second)
	f.writeHistory(restored, "restored", 0, 80)
	for _, change := range changes {
		change()
	}
	export = requireAdminCall(f.t, restored, adminapi.Export, adminapi.Empty{})
	f.startMachines(survivor)
	time.Sleep(10 * time.Second)
	restored.Wipe()
	absent.Wipe()
	f.startMachines(restored)
	time.Sleep(10 * time.Second)
	for _, group := range requireAdminCall(f.t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{absent.Name}}).Groups {
		require.Equal(f.t, group.Group == "control", group.IsDiverged, "group %s", group.Group)
	}
	f.startMachines(absent)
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

func TestPurgeFreesTheSpaceOfALostBucket(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		asked := f.GetMachine(0)
		export := f.recoverWithoutBucket(func() {
			f.newCall(http.MethodPut, "/restored?versioning", enabledVersioningDocument).requireAttempt(1, http.StatusOK)
			// These versions and markers fill more than one page.
			for index := range 80 {
				f.newCall(http.MethodPut, "/restored/"+formatKey(index), "second").requireAttempt(1, http.StatusOK)
				f.newCall(http.MethodDelete, "/restored/"+formatKey(index), "").requireAttempt(1, http.StatusNoContent)
			}
			f.newCall(http.MethodPut, "/restored?object-lock", defaultRetentionDocument).requireAttempt(1, http.StatusOK)
			f.newCall(http.MethodPut, "/restored/locked", "locked").requireAttempt(1, http.StatusOK)
		})
		f.putObject(asked, "kept", objectSize)
		_, err := simcluster.CallAdmin(t.Context(), asked, adminapi.PurgeBucket, &adminapi.PurgeRequest{ID: fmt.Sprintf("%x", uint64(f.GetMap().Buckets[bucketName].ID))})
		require.ErrorContains(t, err, "is not orphaned")

		orphaned := *requireAdminCall(t, asked, adminapi.ListOrphanedBuckets, adminapi.Empty{})
		require.Len(t, orphaned, 1)
		require.EqualValues(t, 161, orphaned[0].Usage.ObjectCount)
		request := adminapi.PurgeRequest{ID: orphaned[0].ID}
		require.Equal(t, &adminapi.PurgeResult{DeletedCount: 240, LockedCount: 1}, requireAdminCall(t, asked, adminapi.PurgeBucket, request))
		require.Equal(t, &adminapi.PurgeResult{LockedCount: 1}, requireAdminCall(t, asked, adminapi.PurgeBucket, request))
		for _, m := range f.ListMachines() {
			f.waitUntil("only two bodies remain", healTimeout, func() bool { return len(f.listBodies(m)) == 2 })
		}
		f.requireObjects(asked)
		requireAdminCall(t, asked, adminapi.Import, adminapi.ImportRequest{Backup: *export})
		require.Equal(t, "locked", f.fetchText("/restored/locked"))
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
			// The shard continues this history, and the map the other, which has every bucket.
			f.putObjects(m, 80)
		})
		require.Contains(t, f.GetMap().Buckets, "original")
		assert.Contains(t, f.fetchText("/versioned?versioning"), "Enabled")
		assert.NotContains(t, f.fetchText("/deleted?versioning"), "Status")
		requireSuccess(intact, http.MethodPut, "/deleted/key", "data")
	})
}
