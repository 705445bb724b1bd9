package scenarios

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const replicaName = "replica"

// replicateToSelf replicates the bucket to another one of the same cluster, through the S3 API of any node.
func (f *fixture) replicateToSelf(m *machine) {
	f.t.Helper()
	f.requireStatus(http.StatusOK, m, http.MethodPut, "?versioning", formatVersioning("Enabled"))
	requireAdminCall(f.t, m, adminapi.AddRemote, simcluster.SelfRemote)
	requireAdminCall(f.t, m, adminapi.AddReplication, adminapi.ReplicationRequest{Bucket: bucketName, Remote: simcluster.SelfRemote.Name, RemoteBucket: replicaName})
}

func (f *fixture) sendToReplica(m *machine, method, key string, body []byte) *simcluster.Response {
	f.t.Helper()
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: method, Target: "/" + replicaName + key, Body: body})
	require.NoError(f.t, err)
	return response
}

func (f *fixture) getReplicaStatus(m *machine) *adminapi.Replication {
	return requireAdminCall(f.t, m, adminapi.GetReplication, adminapi.ReplicationRequest{Bucket: replicaName})
}

func TestPromotionFencesTheSourceAndTurnsItReadOnly(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 3}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.waitForModel(m)
		for _, method := range []string{http.MethodPut, http.MethodDelete} {
			require.Equal(t, http.StatusForbidden, f.sendToReplica(m, method, "/key", nil).Status)
		}
		require.Equal(t, http.StatusForbidden, f.sendToReplica(m, http.MethodDelete, "", nil).Status)
		f.putObject(m, "key", 3*objectSize)
		f.waitForModel(m)
		require.WithinDuration(t, time.Now(), time.UnixMilli(f.getReplicaStatus(m).CompleteUnixMilli), 2*time.Second)

		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		send(m, http.MethodPut, "key", []byte("late"))
		time.Sleep(10 * time.Second)
		require.Equal(t, f.objects["key"], f.sendToReplica(m, http.MethodGet, "/key", nil).Body)
		require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPut, "/key", []byte("new")).Status)
		for _, m := range f.ListMachines() {
			f.requireStatus(http.StatusForbidden, m, http.MethodPut, "key", nil)
		}
		require.NoError(t, f.WaitForStatus(time.Second, hasProblem("bucket_read_only")))
		_, err := simcluster.CallAdmin(t.Context(), m, adminapi.PromoteBucket, &adminapi.ReplicaRequest{Bucket: bucketName})
		require.ErrorContains(t, err, "replication remove")
	})
}

func TestRecoveryOfTheDestinationVoidsItsCompleteTimeAndRefillsIt(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 4}, func(t *testing.T, f *fixture) {
		lost := f.listVoters(0)
		m := excludeMachines(f.ListMachines(), lost...)[0]
		f.replicateToSelf(m)
		f.putObjects(m, 60)
		f.waitForModel(m)
		for _, machine := range lost {
			machine.Kill()
		}
		f.recoverLostMajority(m)
		f.waitUntil("the replica is complete again", time.Minute, func() bool { return f.getReplicaStatus(m).CompleteUnixMilli != 0 })
		var keptCount int
		for key, body := range f.objects {
			if send(m, http.MethodGet, key, nil).Status == http.StatusOK {
				require.Equal(t, body, f.sendToReplica(m, http.MethodGet, "/"+key, nil).Body, key)
				keptCount++
			}
		}
		require.Positive(t, keptCount)
	})
}

func TestSourceWithAnUnavailableShardLearnsOfThePromotion(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7}, func(t *testing.T, f *fixture) {
		leader, follower, survivor := f.getShardMachines()
		f.replicateToModel()
		f.waitForModel(leader)
		leader.Kill()
		follower.Kill()
		time.Sleep(time.Minute)
		f.Destination.SetError(func(string) error { return destination.ErrPromoted })
		time.Sleep(10 * time.Second)
		f.requireStatus(http.StatusForbidden, survivor, http.MethodPut, "key", nil)
	})
}

// promoteAndApprove lets change modify the replica, and then makes that a replica again, before its source has noticed.
func (f *fixture) promoteAndApprove(m *machine, change func()) {
	f.t.Helper()
	request := adminapi.ReplicaRequest{Bucket: replicaName, Source: f.getReplicaStatus(m).Source}
	requireAdminCall(f.t, m, adminapi.PromoteBucket, request)
	change()
	requireAdminCall(f.t, m, adminapi.ApproveSource, request)
	require.Nil(f.t, f.GetMap().Buckets[bucketName].Replica, "the source has noticed the promotion")
}

func TestNewApprovalRefillsTheReplicaAndOutranksItsOwnWrites(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.putObject(m, "deleted", objectSize)
		f.waitForModel(m)
		// With a key that the replica refuses, the source does not learn of the promotion.
		key := requireAdminCall(t, m, adminapi.CreateKey, adminapi.Key{IsReadOnly: true})
		remote := simcluster.SelfRemote
		remote.IsReplacement, remote.AccessKey, remote.SecretKey = true, key.AccessKey, key.SecretKey
		requireAdminCall(t, m, adminapi.AddRemote, remote)
		f.promoteAndApprove(m, func() {
			id := f.sendToReplica(m, http.MethodHead, "/deleted", nil).Header.Get("X-Amz-Version-Id")
			require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodDelete, "/deleted?versionId="+id, nil).Status)
			require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPut, "/overwritten", []byte("test")).Status)
		})
		remote.AccessKey, remote.SecretKey = simcluster.AccessKey, simcluster.SecretKey
		requireAdminCall(t, m, adminapi.AddRemote, remote)
		f.waitUntil("the replica is complete again", time.Minute, func() bool { return f.getReplicaStatus(m).CompleteUnixMilli != 0 })
		f.putObject(m, "overwritten", objectSize)
		f.waitForModel(m)
		for key, body := range f.objects {
			require.True(t, bytes.Equal(body, f.sendToReplica(m, http.MethodGet, "/"+key, nil).Body), key)
		}
	})
}

func TestPromotionRemovesTheSourcesGrantOfAnonymousDeletion(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.putObject(m, "key", objectSize)
		const statement = `{"Effect":"Allow","Principal":"*","Action":"%s","Resource":"arn:aws:s3:::%s/*"}`
		f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?policy",
			fmt.Appendf(nil, `{"Statement":[`+statement+","+statement+"]}", "s3:GetObject", bucketName, "s3:Delete*", bucketName))
		f.waitForModel(m)
		promotion := requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName, KeepsLifecycle: true})
		require.Equal(t, []string{fmt.Sprintf(statement, "s3:Delete*", replicaName)}, promotion.RemovedStatements)
		sendAnonymously := func(method, target string) *simcluster.Response {
			response, err := m.SendS3Request(t.Context(), simcluster.Request{Method: method, Target: "/" + replicaName + target, IsAnonymous: true})
			require.NoError(t, err)
			return response
		}
		id := f.sendToReplica(m, http.MethodHead, "/key", nil).Header.Get("X-Amz-Version-Id")
		require.Equal(t, http.StatusForbidden, sendAnonymously(http.MethodDelete, "/key?versionId="+id).Status)
		require.Equal(t, f.objects["key"], sendAnonymously(http.MethodGet, "/key").Body)
	})
}

func TestReplicaAnnouncesEachChangeToItsOwnWebhook(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m, receiver := f.GetMachine(0), f.AddReceiver("receiver")
		f.replicateToSelf(m)
		configuration := bytes.Replace(simcluster.FormatNotificationConfiguration(receiver), []byte("LifecycleExpiration"), []byte("ObjectTagging"), 1)
		require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPut, "?notification", configuration).Status)
		f.putObject(m, "key", objectSize)
		f.waitForModel(m)
		f.requireStatus(http.StatusOK, m, http.MethodPut, "key?tagging", []byte("<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"))
		f.waitForModel(m)
		f.deleteOnlyVersion(m, "key")
		require.Equal(t, []string{"ObjectCreated:Put key", "ObjectTagging:Put key", "ObjectRemoved:Delete key"}, f.waitForNotifications(receiver, 3, time.Minute))
	})
}

func TestFirstWriteToALostShardSortsAboveTheVersionsOfItsTerm(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7}, func(t *testing.T, f *fixture) {
		leader, follower, last := f.getShardMachines()
		m := excludeMachines(f.ListMachines(), leader, follower, last)[0]
		f.replicateToSelf(m)
		putVersion := func() string {
			return f.requireStatus(http.StatusOK, m, http.MethodPut, "key", nil).Header.Get("X-Amz-Version-Id")
		}
		lostID := putVersion()
		// Without a subscription, no leader repairs the shard's row of the bucket.
		requireAdminCall(t, m, adminapi.RemoveReplication, adminapi.ReplicationRequest{Bucket: bucketName})
		for _, lost := range []*machine{leader, follower, last} {
			lost.Kill()
		}
		f.recoverLostMajority(m)
		require.Greater(t, putVersion(), lostID)
	})
}

func TestAbsentDestinationHasNoCompleteTime(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToModel()
		f.putObject(m, "key", objectSize)
		time.Sleep(time.Minute)
		f.Destination.SetError(func(string) error { return destination.ErrNoSuchBucket })
		status := requireAdminCall(t, m, adminapi.GetReplication, modelReplication)
		require.Zero(t, status.CompleteUnixMilli)
		require.GreaterOrEqual(t, status.LagSeconds, 60.0)
	})
}
