package scenarios

import (
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/testutil/filesearch"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// erasureTimeout covers the collection of a small version.
const erasureTimeout = 10 * time.Minute

// putSecretObject returns its key, and the texts that only its rows have: the key's parts, its metadata and its chunk keys.
func (f *fixture) putSecretObject(header http.Header) (key string, secrets []string) {
	f.t.Helper()
	secrets = []string{rand.Text(), rand.Text(), rand.Text()}
	key = secrets[0] + "/" + secrets[1]
	header.Set("X-Amz-Meta-Secret", secrets[2])
	m := f.ListRunningMachines()[0]
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/" + bucketName + "/" + key, Body: makeBody(objectSize), Header: header})
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, response.Status, "%s", response.Body)
	result, err := shard.Query(f.waitForLeader(onlyShard).GetNode().Metadata, onlyShard, &object.Query{Bucket: m.GetNode().Control.GetMap().Buckets[bucketName].ID, Key: key, Get: &object.GetQuery{}})
	require.NoError(f.t, err)
	return key, append(secrets, string(result.Extents[0].Reference.Seal.Key[:]))
}

// findSecrets returns the files of the running machines that have one of secrets.
func (f *fixture) findSecrets(secrets []string) (paths []string) {
	for _, m := range f.ListRunningMachines() {
		// A scenario may have damaged a table, which is then searched as it is stored.
		found, _ := filesearch.FindFiles(m.GetDisks().Metadata, "/", secrets...)
		for _, path := range found {
			paths = append(paths, m.Name+":"+path)
		}
	}
	return paths
}

// erasure is a running `kavrel cluster erase-deleted`.
type erasure struct {
	*fixture
	progress *adminapi.Erasure
}

func (f *fixture) startErasure() *erasure {
	return &erasure{f, requireAdminCall(f.t, f.ListRunningMachines()[0], adminapi.StartErasure, adminapi.EraseRequest{IsThisSiteOnly: true})}
}

// pollFor reports whether the erasure is confirmed within timeout.
func (e *erasure) pollFor(timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); !e.progress.IsConfirmed && time.Now().Before(deadline); {
		time.Sleep(2 * time.Second)
		if progress, err := simcluster.CallAdmin(e.t.Context(), e.ListRunningMachines()[0], adminapi.PollErasure, &adminapi.Erasure{ID: e.progress.ID}); err == nil {
			e.progress = progress
		}
	}
	return e.progress.IsConfirmed
}

func (e *erasure) requireErased(timeout time.Duration, secrets []string) {
	e.t.Helper()
	require.True(e.t, e.pollFor(timeout), "%+v", e.progress)
	require.Empty(e.t, e.findSecrets(secrets))
	e.requireObjects(e.ListRunningMachines()...)
}

func (e *erasure) requireObstacle(expected string) {
	e.t.Helper()
	require.False(e.t, e.pollFor(erasureTimeout))
	require.Contains(e.t, fmt.Sprint(e.progress.Obstacles), expected)
}

func TestEraseDeletedRemovesNamesMetadataAndChunkKeysFromEveryFile(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 8192}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		f.putObjects(leader, 20)
		requireAdminCall(t, leader, adminapi.GetUsage, adminapi.UsageRequest{Bucket: bucketName})
		key, secrets := f.putSecretObject(http.Header{})
		_, keptSecrets := f.putSecretObject(http.Header{})
		follower.CutPower(0)
		f.startMachines(follower)
		f.deleteObject(leader, key)
		delete(f.objects, key)
		for _, secret := range secrets {
			require.NotEmpty(t, f.findSecrets([]string{secret}))
		}
		f.startErasure().requireErased(erasureTimeout, secrets)
		for _, secret := range keptSecrets {
			require.GreaterOrEqual(t, len(f.findSecrets([]string{secret})), 3, "the search must find what the tables have")
		}
		for _, m := range f.ListMachines() {
			m.CutPower(0)
			f.startMachines(m)
			f.requireHealed()
		}
		require.Empty(t, f.findSecrets(secrets))
		f.requireObjects(leader)
	})
}

func TestDeletedVersionsAreErasedWithoutACommand(t *testing.T) {
	const interval = 16 * time.Minute
	configureNode := func(_ *machine, config *node.Config) { config.ErasePassInterval = interval }
	runScenario(t, simcluster.Config{ConfigureNode: configureNode, RetainedEntryCount: 8192}, func(t *testing.T, f *fixture) {
		key, secrets := f.putSecretObject(http.Header{})
		f.deleteObject(f.GetMachine(0), key)
		// A restart must not postpone the pass.
		time.Sleep(interval * 2 / 3)
		for _, m := range f.ListMachines() {
			m.Stop()
			f.startMachines(m)
			f.requireHealed()
		}
		require.NotEmpty(t, f.findSecrets(secrets))
		time.Sleep(interval/3 + interval/8 + 3*time.Minute)
		require.Empty(t, f.findSecrets(secrets))
		require.NotZero(t, f.getMetric(f.GetMachine(0), "kavrel_erase_pass_timestamp_seconds"))
	})
}

func TestEraseDeletedCoversACodedVersion(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		key, secrets := f.putSecretObject(http.Header{"X-Amz-Storage-Class": {"STANDARD_IA"}})
		f.putCodedObjects(5, objectSize)
		f.requireStatus(http.StatusNoContent, f.GetMachine(0), http.MethodDelete, key, nil)
		f.startErasure().requireErased(erasureTimeout, secrets)
	})
}

func TestEraseDeletedWaitsOnlyForTheCompletionOfADeletedUpload(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m, key := f.GetMachine(0), rand.Text()
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(t, xml.Unmarshal(f.requireStatus(http.StatusOK, m, http.MethodPost, key+"?uploads", nil).Body, &upload))
		etag := f.requireStatus(http.StatusOK, m, http.MethodPut, key+"?partNumber=1&uploadId="+upload.ID, makeBody(objectSize)).Header.Get("ETag")
		f.requireStatus(http.StatusOK, m, http.MethodPost, key+"?uploadId="+upload.ID,
			fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", etag))
		require.True(t, f.startErasure().pollFor(erasureTimeout))
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, key, nil)
		f.startErasure().requireObstacle("kept for running requests")
		require.NotEmpty(t, f.findSecrets([]string{key}))
	})
}

func TestEraseDeletedWaitsForAStoppedNode(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		key, secrets := f.putSecretObject(http.Header{})
		follower.Stop()
		f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, key, nil)
		erasure := f.startErasure()
		erasure.requireObstacle(follower.Name + " no answer")
		require.Empty(t, f.findSecrets(secrets), "the running nodes do not wait")
		f.startMachines(follower)
		erasure.requireErased(erasureTimeout, secrets)
	})
}

func TestEraseDeletedWaitsForQuarantinedMetadata(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, target, _ := f.getShardMachines()
		f.putObjects(leader, 30)
		key, secrets := f.putSecretObject(http.Header{})
		f.corruptAndSalvage(target, makeObjectTablePrefix(onlyShard))
		f.requireHealed()
		f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, key, nil)
		erasure, disk := f.startErasure(), target.GetDisks().Metadata
		for _, prefix := range []string{"metadata.suspect-", "quarantine"} {
			erasure.requireObstacle(prefix)
			names, err := disk.List(simcluster.DataDirectory)
			require.NoError(t, err)
			index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
			require.NoError(t, disk.RemoveAll(disk.PathJoin(simcluster.DataDirectory, names[index])))
		}
		require.NoError(t, metastore.SyncDirectory(disk, simcluster.DataDirectory))
		erasure.requireErased(erasureTimeout, secrets)
	})
}

func TestEraseDeletedWaitsForAnUndeliveredEvent(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 8192}, func(t *testing.T, f *fixture) {
		receiver := f.AddReceiver("receiver")
		f.subscribeReceivers(receiver)
		receiver.SetStatus(refuseAll)
		key, secrets := f.putSecretObject(http.Header{})
		f.requireStatus(http.StatusNoContent, f.GetMachine(0), http.MethodDelete, key, nil)
		erasure := f.startErasure()
		erasure.requireObstacle("the webhook receiver of bucket bucket has undelivered events")
		require.NotEmpty(t, f.findSecrets(secrets))
		require.Empty(t, f.findSecrets(secrets[2:]), "only the name waits for the event")
		receiver.SetStatus(confirmAll)
		erasure.requireErased(erasureTimeout, secrets)
	})
}

func TestEraseDeletedWaitsForAHiddenVersionOfAReplica(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		key, secrets := f.putSecretObject(http.Header{})
		f.waitUntil("the replica has the version", time.Minute, func() bool { return f.sendToReplica(m, http.MethodHead, "/"+key, nil).Status == http.StatusOK })
		versionID := f.requireStatus(http.StatusOK, m, http.MethodHead, key, nil).Header.Get("X-Amz-Version-Id")
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, key+"?versionId="+versionID, nil)
		_, err := simcluster.CallAdmin(t.Context(), m, adminapi.StartErasure, &adminapi.EraseRequest{})
		require.ErrorContains(t, err, "--this-site-only")
		f.waitUntil("the replica hides the version", time.Minute, func() bool { return f.sendToReplica(m, http.MethodHead, "/"+key, nil).Status == http.StatusNotFound })
		f.startErasure().requireObstacle("hidden versions")
		require.NotEmpty(t, f.findSecrets(secrets))
		requireAdminCall(t, m, adminapi.SetUndeletePeriod, adminapi.ReplicaRequest{Bucket: replicaName, UndeleteDays: 1})
		setClockOffsets(25*time.Hour, f.ListMachines()...)
		// A new leader scans the hidden versions at once.
		for _, m := range f.ListMachines() {
			m.Stop()
		}
		f.startMachines(f.ListMachines()...)
		f.requireHealed()
		f.startErasure().requireErased(erasureTimeout, secrets)
	})
}
