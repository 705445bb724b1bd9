package scenarios

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func formatPublicPolicy(bucket, prefix string) []byte {
	return fmt.Appendf(nil, `{"Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::%s/%s*"}]}`, bucket, prefix)
}

func (f *fixture) getAnonymousStatus(m *machine, bucket, key string) int {
	f.t.Helper()
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/" + bucket + "/" + key, IsAnonymous: true})
	require.NoError(f.t, err)
	return response.Status
}

// putAndGetTerm writes key in the bucket with name, and returns the term in the ID of its version.
func (f *fixture) putAndGetTerm(m *machine, name, key string) uint64 {
	f.t.Helper()
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/" + name + "/" + key})
	require.NoError(f.t, err)
	id, err := strconv.ParseUint(response.Header.Get("X-Amz-Version-Id"), 16, 64)
	require.NoError(f.t, err)
	return id >> object.TermShift
}

func TestPromotionOutranksEachTermOfTheSource(t *testing.T) {
	selfImport := adminapi.BucketImport{Bucket: bucketName, Remote: simcluster.SelfRemote.Name, RemoteBucket: replicaName}
	// Each function ends with the link down.
	for name, raiseTerm := range map[string]func(*testing.T, *fixture, *machine){
		"approval": func(_ *testing.T, f *fixture, _ *machine) { f.RemoteLink.MaxConnectionBytes.Store(1) },
		"aborted switchover": func(t *testing.T, f *fixture, m *machine) {
			f.waitForModel(m)
			f.RemoteLink.MaxConnectionBytes.Store(1)
			requireAdminCall(t, m, adminapi.DemoteBucket, adminapi.ReplicaRequest{Bucket: bucketName})
			requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: bucketName})
		},
		"import": func(t *testing.T, f *fixture, m *machine) {
			f.waitForModel(m)
			requireAdminCall(t, m, adminapi.PrepareImport, selfImport)
			f.RemoteLink.MaxConnectionBytes.Store(1)
		},
		"import during an outage": func(t *testing.T, f *fixture, m *machine) {
			f.waitForModel(m)
			// This key can read the replica, but not replicate to it.
			key, remote := requireAdminCall(t, m, adminapi.CreateKey, adminapi.Key{IsReadOnly: true}), simcluster.SelfRemote
			remote.IsReplacement, remote.AccessKey, remote.SecretKey = true, key.AccessKey, key.SecretKey
			requireAdminCall(t, m, adminapi.AddRemote, remote)
			_, err := simcluster.CallAdmin(t.Context(), m, adminapi.PrepareImport, &selfImport)
			require.ErrorContains(t, err, "must learn of the import first")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				m := f.GetMachine(0)
				f.replicateToSelf(m)
				raiseTerm(t, f, m)
				sourceTerm := f.putAndGetTerm(m, bucketName, "key")
				requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
				require.Greater(t, f.putAndGetTerm(m, replicaName, "key"), sourceTerm)
			})
		})
	}
}

func TestPromotionOutranksASequenceAboveTheTermOfTheSource(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		const term = 9
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		version := &siteapi.Version{Key: "key", Stamp: 1}
		version.Sequence, version.HasVersionID, version.ETag = term<<object.TermShift, true, "etag"
		encoded := siteapi.EncodeRequest(&siteapi.Request{Source: f.getReplicaStatus(m).Source, Put: version})
		require.Equal(t, http.StatusOK, f.sendToReplica(m, http.MethodPost, "?"+siteapi.ReplicaSelector+"="+sigv4.HashPayload(encoded), encoded).Status)
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		require.EqualValues(t, term+cluster.TermsPerPromotion, f.putAndGetTerm(m, replicaName, "key"))
	})
}

func TestVersionFollowsTheSettingsThatPrecededIt(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 3}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		for index := range 6 {
			key := fmt.Sprint("secret", index)
			f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?policy", formatPublicPolicy(bucketName, ""))
			f.waitForModel(m)
			time.Sleep(time.Duration(index) * time.Second / 7)
			f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "?policy", nil)
			f.putObject(m, key, objectSize)
			for attemptCount := 0; f.sendToReplica(m, http.MethodHead, "/"+key, nil).Status != http.StatusOK; attemptCount++ {
				require.Less(t, attemptCount, 1000)
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, http.StatusForbidden, f.getAnonymousStatus(m, replicaName, key))
		}
	})
}

func TestFailbackKeepsOnlyUnreplicatedRestrictions(t *testing.T) {
	for _, isRestricted := range []bool{true, false} {
		t.Run(fmt.Sprint("isRestricted=", isRestricted), func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				m := f.GetMachine(0)
				f.replicateToSelf(m)
				f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?policy", formatPublicPolicy(bucketName, "public/"))
				f.waitForModel(m)
				f.RemoteLink.MaxConnectionBytes.Store(1)
				expectedStatus, expectedSettings := http.StatusOK, []string(nil)
				if isRestricted {
					f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "?policy", nil)
					expectedStatus, expectedSettings = http.StatusForbidden, []string{"policy-and-acl"}
				}
				f.putObject(m, "public/key", objectSize)
				f.putObject(m, "key", objectSize)
				requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
				f.RemoteLink.MaxConnectionBytes.Store(0)
				f.failBack(m)
				require.Equal(t, expectedStatus, f.getAnonymousStatus(m, bucketName, "public/key"))

				require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodPut, "?policy", formatPublicPolicy(replicaName, "")).Status)
				f.waitForReplication(m, replicaName)
				require.Equal(t, expectedStatus, f.getAnonymousStatus(m, bucketName, "key"))
				require.Equal(t, expectedSettings, requireAdminCall(t, m, adminapi.ListExtraVersions, adminapi.ReplicationRequest{Bucket: replicaName}).KeptSettings)

				f.exchangeRoles(m, replicaName, bucketName)
				require.Equal(t, expectedStatus, f.getAnonymousStatus(m, replicaName, "key"))
				require.Empty(t, requireAdminCall(t, m, adminapi.ListExtraVersions, modelReplication).KeptSettings)
			})
		})
	}
}

// exchangeRoles makes the bucket replica the source of the bucket source.
func (f *fixture) exchangeRoles(m *machine, source, replica string) {
	f.t.Helper()
	requireAdminCall(f.t, m, adminapi.DemoteBucket, adminapi.ReplicaRequest{Bucket: source})
	f.waitForReplication(m, source)
	requireAdminCall(f.t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replica})
	requireAdminCall(f.t, m, adminapi.AddReplication, adminapi.ReplicationRequest{Bucket: replica, Remote: simcluster.SelfRemote.Name, RemoteBucket: source})
	f.waitForReplication(m, replica)
}

func TestExtraVersionIsReplicatedDespiteTheTombstoneOfAnEarlierFailback(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		target := f.putVersion(m, "key")
		f.waitForModel(m)
		f.RemoteLink.MaxConnectionBytes.Store(1)
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, target, nil)
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		f.RemoteLink.MaxConnectionBytes.Store(0)
		f.failBack(m)
		f.requireStatus(http.StatusNotFound, m, http.MethodGet, target, nil)
		f.exchangeRoles(m, replicaName, bucketName)
		require.Len(t, requireAdminCall(t, m, adminapi.ListExtraVersions, modelReplication).Versions, 1)
		f.exchangeRoles(m, bucketName, replicaName)
		f.requireStatus(http.StatusOK, m, http.MethodGet, target, nil)
	})
}

func TestRecoveryOfTheDestinationIsAGapUntilAComparison(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 4}, func(t *testing.T, f *fixture) {
		lost := f.listVoters(0)
		m := excludeMachines(f.ListMachines(), lost...)[0]
		getGap := func() string {
			f.waitForModel(m)
			return requireAdminCall(t, m, adminapi.GetReplication, modelReplication).Gap
		}
		f.replicateToSelf(m)
		require.Empty(t, getGap())
		for _, machine := range lost {
			machine.Kill()
		}
		f.recoverLostMajority(m)
		require.EqualValues(t, object.GapDestinationRecovery, getGap())
		requireAdminCall(t, m, adminapi.ResyncReplication, modelReplication)
		require.Empty(t, getGap())
	})
}

func TestGrantFollowsTheChangesThatPrecededIt(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?policy", formatPublicPolicy(bucketName, "public/"))
		f.putObject(m, "public/key", 1)
		f.putObject(m, "private/key", 1)
		f.waitForModel(m)
		// The quota refuses the version that replaces the confidential one.
		requireAdminCall(t, m, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: replicaName, PrefixBytes: new(int64(1000))})
		f.putObject(m, "private/key", 2000)
		f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?policy", formatPublicPolicy(bucketName, ""))
		time.Sleep(10 * time.Second)
		require.Equal(t, http.StatusForbidden, f.getAnonymousStatus(m, replicaName, "private/key"))
		require.Equal(t, http.StatusOK, f.getAnonymousStatus(m, replicaName, "public/key"))

		requireAdminCall(t, m, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: replicaName, PrefixBytes: new(int64(0))})
		// The queue is never empty from here on.
		for range 100 {
			f.putObject(m, "other", 1)
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, http.StatusOK, f.getAnonymousStatus(m, replicaName, "private/key"))
		require.Equal(t, f.objects["private/key"], f.sendToReplica(m, http.MethodGet, "/private/key", nil).Body)
		require.Less(t, f.getReplicaStatus(m).LagSeconds, 5.0)
	})
}

func TestPromotionReportsDeferredGrants(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		requireAdminCall(t, m, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: replicaName, PrefixBytes: new(int64(1000))})
		f.putObject(m, "refused/key", 2000)
		f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?policy", formatPublicPolicy(bucketName, ""))
		time.Sleep(10 * time.Second)
		require.True(t, requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName}).LacksGrants)
	})
}

func TestImportNeedsNoTermFromADestinationWithAnotherSource(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		f.waitForModel(m)
		requireAdminCall(t, m, adminapi.ApproveSource, adminapi.ReplicaRequest{Bucket: replicaName, Source: "0000000000000001/0000000000000001"})
		requireAdminCall(t, m, adminapi.PrepareImport, adminapi.BucketImport{Bucket: bucketName, Remote: simcluster.SelfRemote.Name, RemoteBucket: replicaName})
		require.Greater(t, f.GetMap().Buckets[bucketName].Term, f.GetMap().Buckets[replicaName].Term)
	})
}

func TestImportRestoresABucketThatIsAboveItsQuota(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		const restoredName, objectCount = "restored", 4
		m := f.GetMachine(0)
		for index := range objectCount {
			f.putObject(m, formatKey(index), objectSize)
		}
		requireAdminCall(t, m, adminapi.AddRemote, simcluster.SelfRemote)
		request := adminapi.BucketImport{Bucket: restoredName, Remote: simcluster.SelfRemote.Name, RemoteBucket: bucketName}
		requireAdminCall(t, m, adminapi.PrepareImport, request)
		requireAdminCall(t, m, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: restoredName, BucketBytes: new(int64(objectSize))})
		require.EqualValues(t, objectCount, requireAdminCall(t, m, adminapi.ImportPage, request).CopiedCount)
		response, err := m.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/" + restoredName + "/new", Body: make([]byte, objectSize)})
		require.NoError(t, err)
		require.Equal(t, http.StatusForbidden, response.Status)
	})
}
