package scenarios

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const manyShardCount = 120

// countFrames returns the frames that all nodes send during action.
func (f *fixture) countFrames(action func()) (count int) {
	sumFrames := func() (sum int) {
		for _, m := range f.ListRunningMachines() {
			sum += f.getMetric(m, "kavrel_peer_sent_frames_total")
		}
		return sum
	}
	before := sumFrames()
	action()
	return sumFrames() - before
}

func (f *fixture) waitForSettledShards() {
	f.waitUntil("every placement is settled", time.Minute, func() bool {
		for shard := range cluster.GroupID(manyShardCount) {
			if !f.GetMap().GetPlacement(shard).IsSettled() {
				return false
			}
		}
		return true
	})
}

func TestIdleShardsAndListingsCostMessagesForEachNode(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: manyShardCount}, func(t *testing.T, f *fixture) {
		asked := f.GetMachine(0)
		f.putObjects(asked, 5)
		sendToBucket := func(method, query, body string) {
			response, err := asked.SendS3Request(context.Background(), simcluster.Request{Method: method, Target: "/" + bucketName + query, Body: []byte(body)})
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
		}
		// The leaders settle, and the next epoch opens at the full minute.
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(90 * time.Second)))
		sendToBucket(http.MethodGet, "", "")
		require.Less(t, f.countFrames(func() { time.Sleep(time.Second) }), manyShardCount/2)
		require.Less(t, f.countFrames(func() { sendToBucket(http.MethodGet, "", "") }), manyShardCount/2)
		// Each shard sends two appends, and receives two acknowledgements.
		require.Less(t, f.countFrames(func() {
			sendToBucket(http.MethodPut, "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		}), 5*manyShardCount)
	})
}

// A rebuilt replica needs three membership changes, a comparison of its snapshot and the reports of three voters.
func TestRebuiltReplicaCostsFewMessages(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: manyShardCount}, func(t *testing.T, f *fixture) {
		wiped := f.GetMachine(2)
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(80 * time.Second)))
		wiped.Kill()
		wiped.Wipe()
		frameCount := f.countFrames(func() {
			f.startMachines(wiped)
			f.waitUntil("the first rebuilds have started", time.Minute, func() bool { return len(wiped.GetNode().Host.ListGroups()) > 1 })
			f.waitForSettledShards()
		})
		f.requireHealed()
		t.Logf("%d frames for each replica", frameCount/manyShardCount)
		require.Less(t, frameCount, 90*manyShardCount)
	})
}

func TestReplicasOfAWipedNodeAreRebuiltAFewAtATime(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: manyShardCount}, func(t *testing.T, f *fixture) {
		wiped, survivor := f.GetMachine(2), f.GetMachine(0)
		f.putObjects(survivor, 20)
		mapVersion := f.GetMap().Version
		wiped.Kill()
		wiped.Wipe()
		f.startMachines(wiped)
		countReplicas := func() int { return len(wiped.GetNode().Host.ListGroups()) }
		f.waitUntil("the first rebuilds have started", time.Minute, func() bool { return countReplicas() > 1 })
		require.Less(t, countReplicas(), manyShardCount/2)
		f.requireHealed()
		f.waitForSettledShards()
		require.Less(t, f.GetMap().Version-mapVersion, uint64(manyShardCount/2), "settlements share map changes")
	})
}

// All reports at once would occupy every processor of every node.
func TestReportsOfManyReplicasAreSpreadOverTime(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: manyShardCount}, func(t *testing.T, f *fixture) {
		f.requireHealed()
		replicas := f.GetMachine(0).GetNode().Replicas
		startTime := time.Now()
		reports, err := replicas.GetReplicaReports(t.Context(), nil)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), 15*time.Millisecond)
		require.Len(t, reports, manyShardCount+1)
		for _, report := range reports {
			require.True(t, report.IsComplete, "group %s", report.Group)
		}
	})
}

// The continuation token names the replicas of the request's latest round.
func TestWaitForALargeRebuildBeginsWithoutARound(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: manyShardCount}, func(t *testing.T, f *fixture) {
		wiped, asked := f.GetMachine(2), f.GetMachine(0)
		wiped.Kill()
		wiped.Wipe()
		f.startMachines(wiped)
		countReplicas := func() int { return len(wiped.GetNode().Host.ListGroups()) }
		f.waitUntil("the first rebuilds have started", time.Minute, func() bool { return countReplicas() > 4 })
		initialCount := countReplicas()
		result := requireAdminCall(t, asked, adminapi.WaitHealed, adminapi.WaitRequest{MaxWaitMillis: 700})
		require.False(t, result.IsHealed)
		var requests observer.ReportRequests
		require.NoError(t, codec.Unmarshal(result.ContinuationToken, &requests))
		require.Greater(t, len(requests[wiped.GetNode().Endpoint.Node()].RequiredIndexes), initialCount+10)
		require.True(t, requireAdminCall(t, asked, adminapi.WaitHealed, adminapi.WaitRequest{MaxWaitMillis: 20_000}).IsHealed)
	})
}
