package scenarios

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/splitplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var grownNodeCount = flag.Int("grown-nodes", 12, "final node count of TestClusterGrowsUnderLoad, which first grows to 12")

func (f *fixture) addMachines(totalCount int) {
	var added []*machine
	for range totalCount - len(f.ListMachines()) {
		added = append(added, f.AddMachine())
	}
	for _, err := range async.Map(added, (*machine).Start) {
		require.NoError(f.t, err)
	}
	f.waitUntil("every node has joined", time.Minute, func() bool { return splitplan.CountStorageNodes(f.GetMap().Nodes) == totalCount })
}

func (f *fixture) waitForSplitsAndMoves() {
	f.t.Helper()
	for deadline := time.Now().Add(time.Hour); ; time.Sleep(2 * time.Second) {
		status := requireAdminCall(f.t, f.ListRunningMachines()[0], adminapi.GetStatus, adminapi.Empty{})
		if (&adminapi.WaitRequest{IncludesMoves: true}).IsSatisfiedBy(&status.Summary) {
			return
		}
		require.True(f.t, time.Now().Before(deadline), "splits %+v, moves %+v, problems %v", status.Splits, status.Moves, status.Problems)
	}
}

// runSteadyLoad reads the objects of the model and writes empty ones, so the stored bytes stay equal. Each request must succeed.
func (f *fixture) runSteadyLoad(keyCount int) (stop func()) {
	var client sync.WaitGroup
	gateways, stopped, writtenCount := f.ListMachines(), make(chan struct{}), 0
	client.Go(func() {
		for ; ; writtenCount++ {
			select {
			case <-stopped:
				return
			case <-time.After(50 * time.Millisecond):
			}
			m, key := gateways[writtenCount%len(gateways)], formatKey(writtenCount%keyCount)
			read, write := send(m, http.MethodGet, key, nil), send(m, http.MethodPut, fmt.Sprint("empty", writtenCount), nil)
			assert.True(f.t, bytes.Equal(f.objects[key], read.Body), "GET of %q: %d %.300q", key, read.Status, read.Body)
			assert.Equal(f.t, http.StatusOK, write.Status, "PUT: %.300q", write.Body)
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		client.Wait()
		for index := range writtenCount {
			f.objects[fmt.Sprint("empty", index)] = []byte{}
		}
	})
}

func (f *fixture) growAndMeasure(nodeCount int) {
	const fetchedMetric = "kavrel_repair_fetched_bytes_total"
	oldMachines, fetchedBefore, startTime := f.ListMachines(), f.sumMetric(fetchedMetric), time.Now()
	f.addMachines(nodeCount)
	f.waitForSplitsAndMoves()
	m := f.GetMap()
	require.Equal(f.t, splitplan.ComputeInitialCount(nodeCount), m.CountShards())
	// A node's bytes are too few to be compared, so its share is that of the key positions.
	shares, newNodeBytes := map[cluster.NodeID]float64{}, 0
	for _, shard := range *requireAdminCall(f.t, f.GetMachine(0), adminapi.ListShards, adminapi.Empty{}) {
		for _, id := range m.Shards[shard.ID].Nodes {
			shares[id] += shard.Share * float64(nodeCount) / 3
			if !slices.ContainsFunc(oldMachines, func(old *machine) bool { return old.Name == m.Nodes[id].Name }) {
				newNodeBytes += int(shard.Bytes)
			}
		}
	}
	deviation := 0.0
	for id := range m.Nodes {
		deviation = max(deviation, math.Abs(shares[id]-1))
	}
	movedRatio := float64(f.sumMetric(fetchedMetric)-fetchedBefore) / float64(newNodeBytes)
	f.t.Logf("%d nodes after %s: %d shards of %d IDs, shares within %.1f%%, %.3f times the minimum moved",
		nodeCount, time.Since(startTime).Round(time.Second), m.CountShards(), len(m.Shards), 100*deviation, movedRatio)
	require.LessOrEqual(f.t, deviation, 0.15)
	require.InDelta(f.t, 1, movedRatio, 0.1)
}

func TestClusterGrowsUnderLoad(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 8, AutoSplit: "on"}, func(t *testing.T, f *fixture) {
		keyCount := 25 * *grownNodeCount
		f.putObjects(f.GetMachine(0), keyCount)
		stopLoad := f.runSteadyLoad(keyCount)
		defer stopLoad()
		for _, nodeCount := range slices.Compact([]int{12, *grownNodeCount}) {
			f.growAndMeasure(nodeCount)
		}

		wiped, before := f.GetMachine(*grownNodeCount-1), f.GetMap()
		wiped.Kill()
		wiped.Wipe()
		f.startMachines(wiped)
		require.NoError(t, f.WaitHealed(healTimeout))
		receivers := map[cluster.NodeID]bool{}
		for id, shard := range f.GetMap().IterateShards {
			for _, node := range shard.Nodes {
				if !slices.Contains(before.Shards[id].Nodes, node) {
					receivers[node] = true
				}
			}
		}
		t.Logf("%d nodes have received the replicas of a wiped one", len(receivers))
		require.GreaterOrEqual(t, len(receivers), *grownNodeCount*2/3)
		stopLoad()
		f.requireObjects(wiped)
		require.EqualValues(t, len(f.objects), requireAdminCall(t, wiped, adminapi.GetStatus, adminapi.Empty{}).ObjectCount)
	})
}

func TestStatusSaysWhyTooFewShardsStay(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 4}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObjects(m, splitKeyCount)
		for _, step := range []struct {
			settings       adminapi.Settings
			expectedAction string
		}{
			{adminapi.Settings{}, "config set auto-split on"},
			{adminapi.Settings{AutoSplit: new("5")}, "once it has 5 storage nodes"},
			{adminapi.Settings{AutoSplit: new("on"), IsUpgradeHeld: new(true)}, "waits because an upgrade is held"},
		} {
			requireAdminCall(t, m, adminapi.UpdateSettings, step.settings)
			time.Sleep(2 * time.Minute)
			problems := requireAdminCall(t, m, adminapi.GetStatus, adminapi.Empty{}).Problems
			require.Len(t, problems, 1)
			require.Contains(t, problems[0].Message, "They need 32 shards instead of 4.")
			require.Contains(t, problems[0].Action, step.expectedAction)
			require.Len(t, f.GetMap().Shards, 4)
		}

		// The control leader fails during the splits, and the next one continues.
		requireAdminCall(t, m, adminapi.UpdateSettings, adminapi.Settings{IsUpgradeHeld: new(false)})
		f.waitUntil("splits have begun", time.Minute, func() bool { return len(f.GetMap().Shards) > 4 })
		leader := f.waitForLeader(cluster.ControlGroup)
		leader.Kill()
		time.Sleep(2 * time.Minute)
		f.startMachines(leader)
		f.waitForSplitsAndMoves()
		f.requireSplitCluster()
		require.Equal(t, 32, f.GetMap().CountShards())
		require.False(t, hasProblem("few_shards")(requireAdminCall(t, m, adminapi.GetStatus, adminapi.Empty{})))
	})
}

func TestShardsAreSplitOnceWhenTheyGrowTooLarge(t *testing.T) {
	const chunkSize, capacityBytes = 32 << 10, 64 << 20
	runScenario(t, simcluster.Config{ChunkSize: chunkSize, AutoSplit: "on"}, func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetCapacity(capacityBytes)
		}
		f.waitForBalance()
		require.Len(t, f.GetMap().Shards, 1)
		// The limit is a tenth of the capacity, so each half is well below it.
		for index := range capacityBytes / 10 / chunkSize {
			f.putObject(f.GetMachine(0), formatKey(index), chunkSize)
		}
		time.Sleep(5 * time.Minute)
		require.Len(t, f.GetMap().Shards, 2)
		f.requireSplitCluster()
	})
}
