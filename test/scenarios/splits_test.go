package scenarios

import (
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// firstChild is the shard that the first split of onlyShard creates.
const firstChild cluster.GroupID = 1

// splitKeyCount keys fall on both sides of a split.
const splitKeyCount = 24

func (f *fixture) requestSplit(parent cluster.GroupID) cluster.GroupID {
	f.t.Helper()
	return cluster.GroupID(requireAdminCall(f.t, f.ListRunningMachines()[0], adminapi.SplitShard, adminapi.ShardRequest{Shard: uint32(parent)}).Child)
}

// splitShard returns once both sides have only their own rows.
func (f *fixture) splitShard(parent cluster.GroupID) cluster.GroupID {
	f.t.Helper()
	child := f.requestSplit(parent)
	f.waitForSplits()
	require.Equal(f.t, cluster.SplitFinished, f.GetMap().Shards[child].GetSplitPhase(), "%+v", f.GetMap().Shards[child].Split)
	return child
}

// waitForSplits waits until each split has finished or was abandoned, and each leader has the rows of exactly its range.
func (f *fixture) waitForSplits() {
	f.t.Helper()
	f.waitUntil("every split has ended", healTimeout, func() bool {
		m := f.GetMap()
		return m != nil && !slices.ContainsFunc(m.ListShards(), func(id cluster.GroupID) bool {
			leader := f.FindLeader(id)
			if leader == nil || m.IsSplitting(id) {
				return true
			}
			state := f.readShardState(leader, id).Split
			return state.HasForeignRows() || state.HasRange() != (m.CountShards() > 1) || state.HasRange() && state.Range != m.GetRange(id)
		})
	})
}

func (f *fixture) readShardState(m *machine, id cluster.GroupID) shard.State {
	state, err := shard.ReadState(m.GetNode().Metadata, id)
	require.NoError(f.t, err)
	return state
}

// requireSplitCluster is requireHealed for several shards. It also requires each key to be listed and counted once.
func (f *fixture) requireSplitCluster() {
	f.t.Helper()
	f.waitForSplits()
	f.requireHealed()
	expected := slices.DeleteFunc(slices.Sorted(maps.Keys(f.objects)), func(key string) bool { return f.objects[key] == nil })
	require.Equal(f.t, expected, f.listKeysFrom(""))
	var objectCount int64
	for _, id := range f.GetMap().ListShards() {
		objectCount += f.readShardState(f.waitForLeader(id), id).ObjectCount
	}
	require.EqualValues(f.t, len(expected), objectCount)
}

type keyPage struct {
	Keys      []string `xml:"Contents>Key"`
	NextToken string   `xml:"NextContinuationToken"`
}

func (f *fixture) listKeyPage(token string) (page keyPage) {
	target := "?list-type=2&max-keys=7"
	if token != "" {
		target += "&continuation-token=" + url.QueryEscape(token)
	}
	require.NoError(f.t, xml.Unmarshal(f.requireStatus(http.StatusOK, f.ListRunningMachines()[0], http.MethodGet, target, nil).Body, &page))
	return page
}

func (f *fixture) listKeysFrom(token string) []string {
	page := f.listKeyPage(token)
	if page.NextToken == "" {
		return page.Keys
	}
	return append(page.Keys, f.listKeysFrom(page.NextToken)...)
}

func (f *fixture) sumUsedBytes() (byteCount int64) {
	for _, m := range f.ListRunningMachines() {
		byteCount += f.getUsedBytes(m)
	}
	return byteCount
}

func TestSplitCopiesNoBodyAndEachSideFreesItsOwn(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObjects(m, splitKeyCount)
		f.putObject(m, "large", 40*objectSize)
		f.requireHealed()
		sumWrittenBytes := func() int {
			return f.getWrittenBytes(m, chunkstore.ClassRepair) + f.getWrittenBytes(m, chunkstore.ClassMove)
		}
		usedBytes, writtenBytes := f.sumUsedBytes(), sumWrittenBytes()
		f.splitShard(f.splitShard(onlyShard))
		f.splitShard(onlyShard)
		require.Len(t, *requireAdminCall(t, m, adminapi.ListShards, adminapi.Empty{}), 4)
		time.Sleep(codingTimeout)
		f.requireSplitCluster()
		require.LessOrEqual(t, f.sumUsedBytes(), usedBytes)
		require.Equal(t, writtenBytes, sumWrittenBytes())

		for key := range f.objects {
			f.deleteObject(m, key)
		}
		f.waitUntil("no space has a body", time.Hour, func() bool {
			return !slices.ContainsFunc(f.GetMap().ListShards(), func(id cluster.GroupID) bool {
				ids, err := m.GetNode().Repair.GetStore().GetShard(id).ListStored(chunk.ID{})
				return err != nil || len(ids) > 0
			})
		})
	})
}

func TestVersionsUploadsAndListingsContinueAcrossASplit(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.setVersioningStatus("Enabled")
		f.putObjects(m, splitKeyCount)
		f.putObjects(m, splitKeyCount)
		completions := map[string]string{}
		for key := range f.objects {
			var upload struct {
				ID string `xml:"UploadId"`
			}
			require.NoError(t, xml.Unmarshal(f.requireStatus(http.StatusOK, m, http.MethodPost, key+"?uploads", nil).Body, &upload))
			f.objects[key] = makeBody(3 * objectSize)
			target := key + "?uploadId=" + url.QueryEscape(upload.ID)
			etag := f.requireStatus(http.StatusOK, m, http.MethodPut, target+"&partNumber=1", f.objects[key]).Header.Get("ETag")
			completions[target] = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
		}
		versions, uploads, page := f.fetchText("/bucket?versions"), f.fetchText("/bucket?uploads"), f.listKeyPage("")
		f.splitShard(onlyShard)
		require.Equal(t, versions, f.fetchText("/bucket?versions"))
		require.Equal(t, uploads, f.fetchText("/bucket?uploads"))
		require.Equal(t, slices.Sorted(maps.Keys(f.objects)), append(page.Keys, f.listKeysFrom(page.NextToken)...))
		for target, document := range completions {
			f.requireStatus(http.StatusOK, m, http.MethodPost, target, []byte(document))
		}
		time.Sleep(codingTimeout)
		f.requireHealed()
		require.Equal(t, 3*splitKeyCount, strings.Count(f.fetchText("/bucket?versions"), "<Version>"))
	})
}

func TestRetriesAfterASplitTakeNoSecondEffect(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.setVersioningStatus("Enabled")
		var calls []*sdkCall
		document := ""
		for index := range splitKeyCount {
			calls = append(calls, f.newCall(http.MethodPut, "/bucket/"+formatKey(index), "body"))
			document += "<Object><Key>" + formatKey(index) + "</Key></Object>"
		}
		calls = append(calls, f.newCall(http.MethodPost, "/bucket?delete", "<Delete>"+document+"</Delete>"))
		var bodies []string
		for _, call := range calls {
			bodies = append(bodies, string(call.requireAttempt(1, http.StatusOK).Body))
		}
		versions := f.fetchText("/bucket?versions")
		f.splitShard(onlyShard)
		for index, call := range calls {
			require.Equal(t, bodies[index], string(call.requireAttempt(2, http.StatusOK).Body))
		}
		require.Equal(t, versions, f.fetchText("/bucket?versions"))
	})
}

func TestUsageAndQuotaAreCarriedOverASplit(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m, quotaBytes := f.GetMachine(0), int64(splitKeyCount*objectSize)
		requireAdminCall(t, m, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: bucketName, PrefixBytes: &quotaBytes})
		for index := range splitKeyCount {
			f.putObject(m, "prefix/"+formatKey(index), objectSize)
		}
		f.splitShard(onlyShard)
		time.Sleep(time.Minute)
		for _, prefix := range []string{"", "prefix/"} {
			require.Equal(t, quotaBytes, requireAdminCall(t, m, adminapi.GetUsage, adminapi.UsageRequest{Bucket: bucketName, Prefix: prefix}).Bytes, "prefix %q", prefix)
		}
		require.Contains(t, string(send(m, http.MethodPut, "prefix/excess", makeBody(objectSize)).Body), "Quota")
	})
}

func TestQueuedEventsAreDeliveredInOrderAfterASplit(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		receiver, m := f.AddReceiver("receiver"), f.GetMachine(0)
		f.subscribeReceivers(receiver)
		receiver.SetStatus(refuseAll)
		f.putObjects(m, splitKeyCount)
		f.splitShard(onlyShard)
		for key := range f.objects {
			f.deleteObject(m, key)
		}
		receiver.SetStatus(confirmAll)
		descriptions := f.waitForNotifications(receiver, 2*splitKeyCount, time.Minute)
		require.Len(t, descriptions, 2*splitKeyCount)
		for key := range f.objects {
			putIndex := slices.Index(descriptions, "ObjectCreated:Put "+key)
			require.True(t, putIndex >= 0 && putIndex < slices.Index(descriptions, "ObjectRemoved:Delete "+key), "%s in %v", key, descriptions)
		}
		require.NoError(t, f.WaitForStatus(time.Minute, func(status *adminapi.Status) bool { return status.Webhooks[0].BacklogCount == 0 }))
	})
}

func TestBothSidesOfASplitKeepTheirStripes(t *testing.T) {
	runSmallCodingScenario(t, 6, func(t *testing.T, f *fixture) {
		f.putCodedObjects(splitKeyCount, objectSize)
		f.splitShard(onlyShard)
		f.requireObjects(f.GetMachine(0))
		m := f.GetMap()
		for key := range f.objects {
			if m.LocatePosition(m.Buckets[bucketName].ComputePosition(key)) == onlyShard {
				f.deleteObject(f.GetMachine(0), key)
			}
		}
		f.waitUntil("the parent has no fragment", time.Hour, func() bool { return f.countFragments() == 0 })
		for index := range 3 {
			f.wipeBodies(f.GetMachine(2 * index))
			f.requireSplitCluster()
		}
	})
}

func TestSplitIsRefusedWithTheReason(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		requireRefusal := func(id uint32, reason string) {
			_, err := simcluster.CallAdmin(t.Context(), f.GetMachine(0), adminapi.SplitShard, &adminapi.ShardRequest{Shard: id})
			require.ErrorContains(t, err, reason)
		}
		requireRefusal(7, "does not exist")
		f.requestSplit(onlyShard)
		requireRefusal(uint32(onlyShard), "has not finished")
		f.waitForSplits()
		f.GetMachine(2).Kill()
		time.Sleep(time.Minute)
		requireRefusal(uint32(firstChild), fmt.Sprintf("a node of shard %s is down", firstChild))
	})
}

func TestParentAnswersNoReadOfItsChildsKey(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 1)
		f.splitShard(onlyShard)
		leader := f.waitForLeader(onlyShard).GetNode()
		// A gateway whose map has no split sends no position.
		query := &object.Query{Bucket: f.GetMap().Buckets[bucketName].ID, Key: formatKey(0), Get: &object.GetQuery{}}
		for _, query.Position = range []uint64{0, f.GetMap().GetRange(firstChild).First} {
			response, err := shardrpc.Query.Call(t.Context(), leader.Endpoint, leader.Endpoint.Node(), &shardrpc.QueryRequest{Shard: onlyShard, Query: query})
			require.NoError(t, err)
			require.ErrorIs(t, response.Result.Error.AsError(), object.ErrWrongShard)
		}
	})
}

func TestReplicationContinuesItsBacklogAndItsScanAfterASplit(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObjects(m, splitKeyCount)
		f.Destination.SetError(func(key string) error {
			if key != "" {
				return destination.ErrFull
			}
			return nil
		})
		f.replicateToModel()
		for index := range splitKeyCount {
			f.putObject(m, fmt.Sprint("queued", index), objectSize)
		}
		outageTime := time.Now()
		time.Sleep(time.Minute)
		f.splitShard(onlyShard)
		require.GreaterOrEqual(t, requireAdminCall(t, m, adminapi.GetReplication, modelReplication).LagSeconds, time.Since(outageTime).Seconds()-1)
		f.deleteOnlyVersion(m, "queued0")
		f.Destination.SetError(nil)
		f.waitForModel(m)
		f.requireModelVersions(f.objects)
	})
}

func TestSplitDelaysNoRequestBy200Milliseconds(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), splitKeyCount)
		f.requestSplit(onlyShard)
		var clients sync.WaitGroup
		for index := range splitKeyCount {
			clients.Go(func() {
				key := formatKey(index)
				for requestIndex := 0; f.GetMap().IsSplitting(onlyShard); requestIndex++ {
					method, body, startTime := http.MethodGet, []byte(nil), time.Now()
					if requestIndex%2 == 0 {
						method, body = http.MethodPut, f.objects[key]
					}
					assert.Equal(t, http.StatusOK, send(f.GetMachine(index%4), method, key, body).Status)
					assert.Less(t, time.Since(startTime), 200*time.Millisecond, "%s %s", method, key)
				}
			})
		}
		clients.Wait()
		require.Equal(t, 2, f.GetMap().CountShards())
		f.requireSplitCluster()
	})
}
