package scenarios

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var modelReplication = adminapi.ReplicationRequest{Bucket: bucketName, Remote: simcluster.ModelRemoteName}

func formatVersioning(status string) []byte {
	return []byte("<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>")
}

func (f *fixture) replicateToModel() {
	f.t.Helper()
	f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPut, "?versioning", formatVersioning("Enabled"))
	requireAdminCall(f.t, f.GetMachine(0), adminapi.AddReplication, modelReplication)
}

// waitForModel is `kavrel replication wait`, and also waits for scans.
func (f *fixture) waitForModel(m *machine) *adminapi.Replication {
	f.t.Helper()
	return f.waitForReplication(m, bucketName)
}

func (f *fixture) waitForReplication(m *machine, bucket string) *adminapi.Replication {
	f.t.Helper()
	wait := &adminapi.ReplicationWait{Bucket: bucket, IncludesScans: true}
	f.waitUntil("the destination has every change", time.Minute, func() bool {
		wait = requireAdminCall(f.t, m, adminapi.WaitReplication, *wait)
		return wait.IsDone
	})
	return wait.Status
}

// requireModelVersions takes the body of the only version of each key that the destination has and has not deleted.
func (f *fixture) requireModelVersions(bodies map[string][]byte) {
	f.t.Helper()
	expected, actual := map[string][sha256.Size]byte{}, map[string][sha256.Size]byte{}
	for key, body := range bodies {
		if body != nil {
			expected[key] = sha256.Sum256(body)
		}
	}
	for name, version := range f.Destination.GetState().Versions {
		if !version.IsDeleted {
			require.NotContains(f.t, actual, name.Key)
			actual[name.Key] = version.BodyDigest
		}
	}
	require.Equal(f.t, expected, actual)
}

func (f *fixture) getReplicationStatus(m *machine, key string) string {
	return f.requireStatus(http.StatusOK, m, http.MethodHead, key, nil).Header.Get("X-Amz-Replication-Status")
}

// deleteOnlyVersion deletes the current version of key permanently.
func (f *fixture) deleteOnlyVersion(m *machine, key string) {
	f.t.Helper()
	id := f.requireStatus(http.StatusOK, m, http.MethodHead, key, nil).Header.Get("X-Amz-Version-Id")
	f.requireStatus(http.StatusNoContent, m, http.MethodDelete, key+"?versionId="+id, nil)
	f.objects[key] = nil
}

func TestReplicationCatchesUpAfterAnOutageWithATruthfulLag(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 3}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObjects(m, 30)
		f.putObject(m, "large", 5*objectSize)
		f.putObject(m, "empty", 0)
		_, err := simcluster.CallAdmin(t.Context(), m, adminapi.AddReplication, &modelReplication)
		require.ErrorContains(t, err, "needs versioning")
		f.replicateToModel()
		f.requireStatus(http.StatusConflict, m, http.MethodPut, "?versioning", formatVersioning("Suspended"))
		f.waitForModel(m)
		f.requireModelVersions(f.objects)
		require.Equal(t, "COMPLETED", f.getReplicationStatus(m, "large"))

		f.Destination.SetError(func(string) error { return destination.ErrFull })
		outageTime, bodyCount := time.Now(), f.Destination.GetState().BodyCount
		f.putObject(m, "new", objectSize)
		f.deleteOnlyVersion(m, formatKey(0))
		f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?tagging", []byte("<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"))
		for _, wiped := range f.ListMachines() {
			f.wipeAndHeal(wiped, excludeMachines(f.ListMachines(), wiped)[0])
		}
		time.Sleep(time.Hour)
		status := requireAdminCall(t, m, adminapi.GetReplication, modelReplication)
		require.Equal(t, adminapi.ReplicationFailing, status.State)
		require.Contains(t, status.Error, destination.ErrFull.Error())
		require.InDelta(t, time.Since(outageTime).Seconds(), status.LagSeconds, 1)
		require.Equal(t, "PENDING", f.getReplicationStatus(m, "new"))
		require.NoError(t, f.WaitForStatus(time.Second, hasProblem("replication_behind")))

		f.Destination.SetError(nil)
		time.Sleep(15 * time.Second)
		f.requireModelVersions(f.objects)
		state := f.Destination.GetState()
		require.Equal(t, bodyCount+1, state.BodyCount)
		require.Len(t, state.Settings.Tags, 1)
		require.WithinDuration(t, time.Now(), state.CompleteTime, 3*time.Second)
		require.Equal(t, adminapi.ReplicationActive, requireAdminCall(t, m, adminapi.GetReplication, modelReplication).State)
	})
}

func TestCompleteTimeStaysWhileAShardIsUnavailable(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7}, func(t *testing.T, f *fixture) {
		leader, follower, survivor := f.getShardMachines()
		f.replicateToModel()
		f.waitForModel(leader)
		leader.Kill()
		follower.Kill()
		killTime := time.Now()
		time.Sleep(time.Minute)
		require.WithinRange(t, f.Destination.GetState().CompleteTime, killTime.Add(-5*time.Second), killTime)
		status := requireAdminCall(t, survivor, adminapi.GetReplication, modelReplication)
		require.Equal(t, adminapi.ReplicationUnknown, status.State)
		require.GreaterOrEqual(t, status.LagSeconds, 60.0)
	})
}

func TestLostVersionBlocksNoOtherAndItsWriteOffDeletesNothing(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m, receiver := f.GetMachine(0), f.AddReceiver("receiver")
		f.replicateToModel()
		f.putObject(m, "sent", objectSize)
		f.waitForModel(m)
		f.subscribeReceivers(receiver)
		f.Destination.SetError(func(string) error { return destination.ErrAccessDenied })
		f.putObject(m, "unsent", objectSize)
		f.requireHealed()
		for _, holder := range f.ListMachines() {
			f.rotBody(holder, f.objects["sent"])
			f.rotBody(holder, f.objects["unsent"])
		}
		// A restart empties the caches.
		for _, holder := range f.ListMachines() {
			holder.Stop()
		}
		f.Destination.SetError(nil)
		f.startMachines(f.ListMachines()...)
		time.Sleep(time.Minute)
		f.putObject(m, "later", objectSize)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"COMPLETED", "FAILED"}, []string{f.getReplicationStatus(m, "later"), f.getReplicationStatus(m, "unsent")})
		require.Greater(t, requireAdminCall(t, m, adminapi.GetReplication, modelReplication).LagSeconds, 120.0)

		// The event of this change finds its version written off.
		f.Destination.SetError(func(string) error { return destination.ErrAccessDenied })
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "sent?tagging", nil)
		for _, key := range []string{"sent", "unsent"} {
			f.requireStatus(http.StatusServiceUnavailable, m, http.MethodGet, key, nil)
			time.Sleep(time.Minute)
			requireAdminCall(t, m, adminapi.WriteOff, adminapi.WriteOffRequest{Bucket: bucketName, Key: key})
		}
		f.Destination.SetError(nil)
		require.Equal(t, "write-off", f.waitForModel(m).Gap)
		delete(f.objects, "unsent")
		f.requireModelVersions(f.objects)
		require.Subset(t, f.waitForNotifications(receiver, 4, time.Second), []string{"write-off sent", "write-off unsent"})
		extra := requireAdminCall(t, m, adminapi.ListExtraVersions, modelReplication).Versions
		require.Len(t, extra, 1)
		require.Equal(t, "sent", extra[0].Key)
	})
}

func TestRecoveryDeletesNothingAtTheDestinationAndRestoresWhatItBringsBack(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, survivor := f.getShardMachines()
		receiver := f.AddReceiver("receiver")
		f.subscribeReceivers(receiver)
		f.replicateToModel()
		f.putObject(leader, "restored", objectSize)
		f.waitForModel(leader)
		f.requireHealed()
		restored := f.objects["restored"]
		f.Network.Partition([]string{survivor.Name}, []string{leader.Name, follower.Name})
		time.Sleep(5 * time.Second)
		f.deleteOnlyVersion(leader, "restored")
		f.putObject(leader, "lost", objectSize)
		f.waitForModel(leader)
		f.requireModelVersions(f.objects)
		leader.Kill()
		follower.Kill()
		f.recoverLostMajority(survivor)
		time.Sleep(10 * time.Second)
		require.Equal(t, "recovery", f.waitForModel(survivor).Gap)
		f.objects["restored"] = restored
		f.requireModelVersions(f.objects)
		require.Equal(t, "recovery ", f.waitForNotifications(receiver, 4, time.Second)[3])
	})
}

func TestLostShardDeletesNothingAtTheDestinationAndSubscribesAgain(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7}, func(t *testing.T, f *fixture) {
		leader, follower, last := f.getShardMachines()
		receiver, m := f.AddReceiver("receiver"), excludeMachines(f.ListMachines(), leader, follower, last)[0]
		f.subscribeReceivers(receiver)
		f.replicateToModel()
		f.putObjects(m, 3)
		f.waitForModel(m)
		for _, lost := range []*machine{leader, follower, last} {
			lost.Kill()
		}
		f.recoverLostMajority(m)
		// No write waits for the subscription, so the gap must follow any that it misses.
		f.putObject(m, "early", objectSize)
		time.Sleep(10 * time.Second)
		f.putObject(m, "after", objectSize)
		require.Equal(t, "lost-shard", f.waitForModel(m).Gap)
		f.requireModelVersions(f.objects)
		require.Subset(t, f.waitForNotifications(receiver, 5, time.Second), []string{"lost-shard ", "ObjectCreated:Put after"})
	})
}

func TestFullQueueRefusesNoWriteAndSendsOnlyTheChanges(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 4096}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObjects(m, 50)
		f.replicateToModel()
		requireAdminCall(t, m, adminapi.UpdateSettings, adminapi.Settings{MaxFeedBytes: new(int64(1 << 20))})
		f.waitForModel(m)
		time.Sleep(5 * time.Second)
		f.Destination.SetError(func(string) error { return destination.ErrFull })
		const changeCount = 700
		for index := range changeCount {
			f.putObject(m, fmt.Sprintf("%01000d", index), 1)
		}
		require.Less(t, requireAdminCall(t, m, adminapi.GetReplication, modelReplication).BacklogBytes, int64(1<<20))
		require.Equal(t, "PENDING", f.getReplicationStatus(m, fmt.Sprintf("%01000d", changeCount-1)))
		f.Destination.SetError(nil)
		status := f.waitForModel(m)
		f.requireModelVersions(f.objects)
		require.Positive(t, status.DifferentCount)
		require.Equal(t, 50+changeCount, f.Destination.GetState().BodyCount)

		f.Destination.LoseVersions(formatKey(7))
		requireAdminCall(t, m, adminapi.ResyncReplication, modelReplication)
		require.EqualValues(t, 1, f.waitForModel(m).DifferentCount)
		f.requireModelVersions(f.objects)
	})
}

func TestReplicationIsConfiguredOverS3(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.requireStatus(http.StatusNotFound, m, http.MethodGet, "?replication", nil)
		f.replicateToModel()
		document := f.requireStatus(http.StatusOK, m, http.MethodGet, "?replication", nil).Body
		id := f.GetMap().Buckets[bucketName].Replication.ID
		f.requireStatus(http.StatusOK, m, http.MethodPut, "?replication", document)
		require.Equal(t, id, f.GetMap().Buckets[bucketName].Replication.ID)
		f.requireStatus(http.StatusConflict, m, http.MethodPut, "?replication", bytes.Replace(document, []byte(":::bucket"), []byte(":::other"), 1))
		f.requireStatus(http.StatusConflict, m, http.MethodDelete, "", nil)

		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "?replication", nil)
		f.putObject(m, "key", objectSize)
		require.Empty(t, f.getReplicationStatus(m, "key"))
		f.Destination.SetError(func(string) error { return destination.ErrForeign })
		require.Contains(t, string(f.requireStatus(http.StatusBadRequest, m, http.MethodPut, "?replication", document).Body), "not approved")
		f.Destination.SetError(nil)
		f.requireModelVersions(nil)
		f.requireStatus(http.StatusOK, m, http.MethodPut, "?replication", document)
		f.waitForModel(m)
		f.requireModelVersions(f.objects)
	})
}

func TestHungDestinationIsReportedAndRetried(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToModel()
		f.waitForModel(m)
		f.Destination.Delay.Store(int64(24 * time.Hour))
		f.putObject(m, "key", objectSize)
		require.NoError(t, f.WaitForStatus(time.Minute, func(status *adminapi.Status) bool {
			return strings.Contains(status.Replications[0].Error, "nor answered for 30s")
		}))
		f.Destination.Delay.Store(0)
		f.waitForModel(m)
		f.requireModelVersions(f.objects)
	})
}
