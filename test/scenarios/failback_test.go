package scenarios

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var failbackReplication = adminapi.ReplicationRequest{Bucket: replicaName, Remote: simcluster.SelfRemote.Name, RemoteBucket: bucketName}

func formatTagging(value string) []byte {
	return []byte("<Tagging><TagSet><Tag><Key>site</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>")
}

// failBack replicates the promoted replica to its former source, and returns once that is complete.
func (f *fixture) failBack(m *machine) {
	f.t.Helper()
	requireAdminCall(f.t, m, adminapi.AddReplication, failbackReplication)
	f.waitForReplication(m, replicaName)
}

func TestFailbackKeepsAndListsUnreplicatedChanges(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		for _, key := range []string{"deleted", "deleted-and-tagged", "equal", "tagged", "tagged-twice"} {
			f.putObject(m, key, objectSize)
		}
		f.waitForModel(m)
		f.RemoteLink.MaxConnectionBytes.Store(1)
		f.deleteOnlyVersion(m, "deleted")
		f.deleteOnlyVersion(m, "deleted-and-tagged")
		for _, key := range []string{"tagged", "tagged-twice"} {
			f.requireStatus(http.StatusOK, m, http.MethodPut, key+"?tagging", formatTagging("first"))
		}
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		for _, key := range []string{"deleted-and-tagged", "tagged-twice"} {
			require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPut, "/"+key+"?tagging", formatTagging("second")).Status)
		}
		f.RemoteLink.MaxConnectionBytes.Store(0)
		time.Sleep(10 * time.Second)

		f.failBack(m)
		f.requireStatus(http.StatusNotFound, m, http.MethodGet, "deleted", nil)
		for key, value := range map[string]string{"deleted-and-tagged": "second", "tagged": "first", "tagged-twice": "second"} {
			require.Contains(t, string(f.requireStatus(http.StatusOK, m, http.MethodGet, key+"?tagging", nil).Body), value, key)
		}
		var kept []string
		for _, version := range requireAdminCall(t, m, adminapi.ListExtraVersions, adminapi.ReplicationRequest{Bucket: replicaName, ListsKeptChanges: true}).Versions {
			kept = append(kept, version.Change+" "+version.Key)
		}
		require.Equal(t, []string{"deleted deleted", "changed tagged"}, kept)

		requireAdminCall(t, m, adminapi.DemoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: bucketName})
		f.requireStatus(http.StatusOK, m, http.MethodPut, "tagged-twice?tagging", formatTagging("first"))
		requireAdminCall(t, m, adminapi.AddReplication, adminapi.ReplicationRequest{Bucket: bucketName, Remote: simcluster.SelfRemote.Name, RemoteBucket: replicaName})
		f.waitForModel(m)
		for _, key := range []string{"tagged", "tagged-twice"} {
			require.Contains(t, string(f.sendToReplica(m, http.MethodGet, "/"+key+"?tagging", nil).Body), "first", key)
		}
		extra := requireAdminCall(t, m, adminapi.ListExtraVersions, modelReplication).Versions
		require.Len(t, extra, 1)
		require.Equal(t, "deleted", extra[0].Key)
	})
}

func TestFailbackSendsTheDeletionsSinceThePromotion(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 3}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		target := f.putVersion(m, "deleted")
		f.putVersion(m, "kept")
		f.waitForModel(m)
		f.RemoteLink.MaxConnectionBytes.Store(1)
		unreplicated := f.putVersion(m, "only-first")
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		for _, deleted := range []string{target, unreplicated} {
			require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodDelete, "/"+deleted, nil).Status)
		}
		require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodPut, "?policy", formatPublicPolicy(replicaName, "")).Status)
		for _, m := range f.ListMachines() {
			m.Stop()
		}
		f.startMachines(f.ListMachines()...)
		f.RemoteLink.MaxConnectionBytes.Store(0)
		time.Sleep(time.Minute)

		requireAdminCall(t, m, adminapi.AddReplication, failbackReplication)
		f.waitUntil("the policy has arrived", time.Minute, func() bool {
			require.NotEqual(t, http.StatusOK, f.getAnonymousStatus(m, bucketName, "deleted"))
			return f.getAnonymousStatus(m, bucketName, "kept") == http.StatusOK
		})
		f.requireStatus(http.StatusNotFound, m, http.MethodGet, target, nil)
		f.requireStatus(http.StatusOK, m, http.MethodGet, unreplicated, nil)
		require.EqualValues(t, 1, requireAdminCall(t, m, adminapi.UndeleteVersions, adminapi.ReplicaRequest{Bucket: bucketName}).RestoredCount)
	})
}

func TestOperatorDiscardsTheDeletionsOfAFailback(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m, request := f.GetMachine(0), adminapi.ReplicationRequest{Bucket: replicaName, DiscardsFailback: true}
		f.replicateToSelf(m)
		target := f.putVersion(m, "key")
		f.waitForModel(m)
		_, err := simcluster.CallAdmin(t.Context(), m, adminapi.RemoveReplication, &request)
		require.ErrorContains(t, err, "is a replica")
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodDelete, "/"+target, nil).Status)
		hasRemnant := func() bool {
			remnants, err := shard.ListRemnants(f.waitForLeader(onlyShard).GetNode().Metadata, onlyShard)
			require.NoError(t, err)
			return slices.ContainsFunc(remnants, func(remnant shard.Remnant) bool { return strings.Contains(remnant.Description, "failback") })
		}
		require.True(t, hasRemnant())
		requireAdminCall(t, m, adminapi.RemoveReplication, request)
		require.False(t, hasRemnant())
		f.failBack(m)
		f.requireStatus(http.StatusOK, m, http.MethodGet, target, nil)
	})
}

func TestFailbackKeepsADeletedNameOnlyWhileItsSourceHasTheVersion(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		kept, deletedAtBoth := f.putVersion(m, "kept"), f.putVersion(m, "deleted-at-both")
		f.waitForModel(m)
		f.RemoteLink.MaxConnectionBytes.Store(1)
		for _, target := range []string{kept, deletedAtBoth, f.putVersion(m, "never-sent")} {
			f.requireStatus(http.StatusNoContent, m, http.MethodDelete, target, nil)
		}
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		f.RemoteLink.MaxConnectionBytes.Store(0)
		time.Sleep(10 * time.Second)
		f.failBack(m)
		require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodDelete, "/"+deletedAtBoth, nil).Status)
		f.waitForReplication(m, replicaName)
		listTombstones := func() (keys []string) {
			query := &object.Query{Bucket: f.GetMap().Buckets[bucketName].ID, BucketRevision: math.MaxUint64, Hidden: &object.HiddenQuery{Limit: 10}}
			result, err := shard.Query(f.waitForLeader(onlyShard).GetNode().Metadata, onlyShard, query)
			require.NoError(t, err)
			for _, entry := range result.Entries {
				keys = append(keys, entry.Key)
			}
			return keys
		}
		require.Equal(t, []string{"deleted-at-both", "kept", "never-sent"}, listTombstones())

		setClockOffsets((cluster.DefaultUndeleteDays+1)*24*time.Hour, f.ListMachines()...)
		// A new leader scans the hidden versions at once.
		for _, m := range f.ListMachines() {
			m.Stop()
		}
		f.startMachines(f.ListMachines()...)
		f.waitUntil("two tombstones have expired", 5*time.Minute, func() bool { return len(listTombstones()) <= 1 })
		require.Equal(t, []string{"kept"}, listTombstones())
	})
}

func TestSourceCannotExhaustTheVersionIDsOfItsReplica(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.waitForModel(m)
		source := f.getReplicaStatus(m).Source
		sendCall := func(request siteapi.Request) int {
			request.Source = source
			encoded := siteapi.EncodeRequest(&request)
			return f.sendToReplica(m, http.MethodPost, "?"+siteapi.ReplicaSelector+"="+sigv4.HashPayload(encoded), encoded).Status
		}
		// Both searches end at the highest value that the replica accepts.
		var term uint32
		for bit, revision := uint32(cluster.MaxSourceTerm), uint64(1000); bit > 0; bit, revision = bit/2, revision+1 {
			if sendCall(siteapi.Request{Settings: &cluster.Bucket{Revision: revision, Term: term | bit}}) == http.StatusOK {
				term |= bit
			}
		}
		require.EqualValues(t, cluster.TermsPerApproval, term)
		var sequence object.Sequence
		for bit := object.Sequence(1 << 62); bit > 0; bit /= 2 {
			version := &siteapi.Version{Key: "key", Stamp: 1}
			version.Sequence, version.HasVersionID, version.ETag = sequence|bit, true, "etag"
			if sendCall(siteapi.Request{Put: version}) == http.StatusOK {
				sequence |= bit
			}
		}

		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		id, err := strconv.ParseUint(f.sendToReplica(m, http.MethodPut, "/key", []byte("promoted")).Header.Get("X-Amz-Version-Id"), 16, 64)
		require.NoError(t, err)
		require.Greater(t, id, uint64(sequence))
		f.failBack(m)
		require.Equal(t, "promoted", string(f.requireStatus(http.StatusOK, m, http.MethodGet, "key", nil).Body))
	})
}

func TestInterruptedReplicationContinuesAtItsOffset(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1, ChunkSize: 256 << 10}, func(t *testing.T, f *fixture) {
		const size = 8 << 20
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.RemoteLink.BytesPerSecond.Store(1 << 20)
		f.RemoteLink.MaxConnectionBytes.Store(size / 3)
		f.putObject(m, "key", size)
		f.waitUntil("half of the version is sent", time.Minute, func() bool { return f.RemoteLink.SentBytes.Load() > size/2 })
		leader := f.FindLeader(0)
		leader.Kill()
		m = excludeMachines(f.ListMachines(), leader)[0]
		f.waitForModel(m)
		require.True(t, bytes.Equal(f.objects["key"], f.sendToReplica(m, http.MethodGet, "/key", nil).Body))
		require.Less(t, f.RemoteLink.SentBytes.Load(), int64(size+size/2))
	})
}

func TestPromotionNeedsNoUnavailableShard(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 4}, func(t *testing.T, f *fixture) {
		f.replicateToSelf(f.GetMachine(0))
		f.putObjects(f.GetMachine(0), 8)
		f.waitForModel(f.GetMachine(0))
		lost := f.listVoters(0)[:2]
		m := excludeMachines(f.ListMachines(), lost...)[0]
		for _, machine := range lost {
			machine.Kill()
		}
		time.Sleep(10 * time.Second)
		require.NotEmpty(t, requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName}).DeliveryError)
		statuses := map[int]bool{}
		for index := 0; len(statuses) < 2; index++ {
			require.Less(t, index, 200)
			statuses[f.sendToReplica(m, http.MethodPut, fmt.Sprint("/new", index), nil).Status] = true
		}
		require.Equal(t, map[int]bool{http.StatusOK: true, http.StatusServiceUnavailable: true}, statuses)

		f.startMachines(lost...)
		f.waitUntil("every shard has the promotion", time.Minute, func() bool { return !f.GetMap().Buckets[replicaName].NeedsDelivery() })
		for key, body := range f.objects {
			require.Equal(t, body, f.sendToReplica(m, http.MethodGet, "/"+key, nil).Body)
			require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPut, "/"+key, nil).Status)
		}
	})
}

func TestPurgeFreesTheHiddenVersionsOfALostReplica(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		// These fill more than one page.
		const versionCount = 130
		asked := f.GetMachine(0)
		var replicaID cluster.BucketID
		f.recoverWithoutBucket(func() {
			m := f.GetMachine(1)
			f.replicateToSelf(m)
			f.putObjects(m, versionCount)
			f.waitForModel(m)
			for key := range f.objects {
				f.deleteOnlyVersion(m, key)
			}
			f.waitForModel(m)
			replicaID = f.GetMap().Buckets[replicaName].ID
		})
		expected := adminapi.OrphanedBucket{ID: fmt.Sprintf("%016x", uint64(replicaID)), HasHiddenVersions: true}
		orphaned := *requireAdminCall(t, asked, adminapi.ListOrphanedBuckets, adminapi.Empty{})
		require.Contains(t, orphaned, expected)
		for _, bucket := range orphaned {
			if result := requireAdminCall(t, asked, adminapi.PurgeBucket, adminapi.PurgeRequest{ID: bucket.ID}); bucket == expected {
				require.Equal(t, &adminapi.PurgeResult{DeletedCount: versionCount}, result)
			}
		}
		require.Empty(t, *requireAdminCall(t, asked, adminapi.ListOrphanedBuckets, adminapi.Empty{}))
		for _, m := range f.ListMachines() {
			f.waitUntil("no body remains", healTimeout, func() bool { return len(f.listBodies(m)) == 0 })
		}
	})
}

// The discarded history has acknowledged the write, so its consumers may have it.
func TestDiscardOfUnprovenWritesDeletesNothingAtTheDestinationAndAnnouncesNothing(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		receiver := f.AddReceiver("receiver")
		f.replicateToModel()
		f.subscribeReceivers(receiver)
		body := makeBody(objectSize)
		restored, added := f.restoreToBeforeAMove(body, func() { time.Sleep(5 * time.Second) })
		f.startMachines(restored[0])
		time.Sleep(30 * time.Second)
		requireAdminCall(t, added[0], adminapi.Recover, adminapi.RecoverRequest{HistoryNodes: []string{added[0].Name, added[1].Name, added[2].Name}})
		time.Sleep(10 * time.Minute)
		versions, events := f.Destination.GetState().Versions, f.waitForNotifications(receiver, 1, time.Minute)

		require.Contains(t, events, "ObjectCreated:Put restored")
		require.Contains(t, events[slices.Index(events, "ObjectCreated:Put restored"):], "recovery ")
		require.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(versions)), func(name object.VersionName) bool { return name.Key == "restored" && !versions[name].IsDeleted }))

		logs := *requireAdminCall(t, added[0], adminapi.ListUnprovenLogs, adminapi.Empty{})
		requireAdminCall(t, added[0], adminapi.DiscardUnprovenLog, logs[0])
		f.waitUntil("the kept bodies are deleted", time.Minute, func() bool { return len(f.listBodies(restored[0])) == 0 })
		f.waitForModel(added[0])
		require.Equal(t, versions, f.Destination.GetState().Versions)
		require.Equal(t, events, f.waitForNotifications(receiver, 1, time.Minute))
	})
}

func TestScanSendsAVersionWhoseEventIsDeliveredButNotAcknowledged(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToModel()
		f.waitForModel(m)
		f.putObject(m, "key", objectSize)
		time.Sleep(100 * time.Millisecond)
		f.requireModelVersions(f.objects)
		f.Destination.LoseVersions("key")
		requireAdminCall(t, m, adminapi.ResyncReplication, modelReplication)
		f.waitForModel(m)
		f.requireModelVersions(f.objects)
	})
}

func TestReplicatedDeletionKeepsOtherContentWithItsVersionID(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.waitForModel(m)
		source := f.getReplicaStatus(m).Source
		f.RemoteLink.MaxConnectionBytes.Store(1)
		target := f.putVersion(m, "key")
		sequence, err := strconv.ParseUint(strings.TrimPrefix(target, "key?versionId="), 16, 64)
		require.NoError(t, err)
		// Both buckets share one log, so only a forged call can give the replica an empty version with that ID.
		other := &siteapi.Version{Key: "key", Stamp: 1}
		other.Sequence, other.HasVersionID, other.ETag = object.Sequence(sequence), true, "etag"
		encoded := siteapi.EncodeRequest(&siteapi.Request{Source: source, Put: other})
		require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPost, "?"+siteapi.ReplicaSelector+"="+sigv4.HashPayload(encoded), encoded).Status)
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, target, nil)
		f.RemoteLink.MaxConnectionBytes.Store(0)
		f.waitForModel(m)
		require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodGet, "/"+target, nil).Status)
		require.Len(t, requireAdminCall(t, m, adminapi.ListExtraVersions, modelReplication).Versions, 1)
	})
}

func TestImportedReplicaThatARecoveryLostHasItsHiddenVersions(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		export := f.recoverWithoutBucket(func() {
			m := f.GetMachine(1)
			f.replicateToSelf(m)
			f.putObject(m, "key", objectSize)
			f.waitForModel(m)
			f.deleteOnlyVersion(m, "key")
			f.waitForModel(m)
		})
		asked := f.GetMachine(0)
		require.Equal(t, []string{replicaName}, requireAdminCall(t, asked, adminapi.Import, adminapi.ImportRequest{Backup: *export}).ReplicaBuckets)
		require.Empty(t, *requireAdminCall(t, asked, adminapi.ListOrphanedBuckets, adminapi.Empty{}))
	})
}

func TestImportedStateKeepsItsRankAtAFormerSource(t *testing.T) {
	for name, isUpdated := range map[string]bool{"first import": false, "update": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				const restoredName = "restored"
				m := f.GetMachine(0)
				importReplica := func() {
					request := adminapi.BucketImport{Bucket: restoredName, Remote: simcluster.SelfRemote.Name, RemoteBucket: replicaName, UpdatesState: isUpdated}
					requireAdminCall(t, m, adminapi.PrepareImport, request)
					require.Zero(t, requireAdminCall(t, m, adminapi.ImportPage, request).FailedCount)
				}
				f.replicateToSelf(m)
				for _, key := range []string{"replaced", "unreplicated"} {
					f.putObject(m, key, objectSize)
					f.requireStatus(http.StatusOK, m, http.MethodPut, key+"?tagging", formatTagging("replicated"))
				}
				f.waitForModel(m)
				requireAdminCall(t, m, adminapi.RemoveReplication, adminapi.ReplicationRequest{Bucket: bucketName})
				f.requireStatus(http.StatusOK, m, http.MethodPut, "unreplicated?tagging", formatTagging("first"))
				requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
				if isUpdated {
					importReplica()
				}
				require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPut, "/replaced?tagging", formatTagging("second")).Status)
				importReplica()

				sourceID := f.GetMap().Buckets[restoredName].GetGlobalID(f.GetMap().ClusterID)
				requireAdminCall(t, m, adminapi.ApproveSource, adminapi.ReplicaRequest{Bucket: bucketName, Source: sourceID})
				requireAdminCall(t, m, adminapi.AddReplication, adminapi.ReplicationRequest{Bucket: restoredName, Remote: simcluster.SelfRemote.Name, RemoteBucket: bucketName})
				f.waitForReplication(m, restoredName)
				for key, value := range map[string]string{"replaced": "second", "unreplicated": "first"} {
					require.Contains(t, string(f.requireStatus(http.StatusOK, m, http.MethodGet, key+"?tagging", nil).Body), value, key)
				}
			})
		})
	}
}
