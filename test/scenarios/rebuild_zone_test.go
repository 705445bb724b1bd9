package scenarios

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var zoneNodeCount = flag.Int("zone.nodes", 0, "node count of TestMeasureZoneRebuild; zero skips that test")

// One of ten zones is wiped, and its nodes return within restartTime. The shards are nearly empty, so the time consists of waits.
func TestMeasureZoneRebuild(t *testing.T) {
	if *zoneNodeCount == 0 {
		t.Skip("-zone.nodes is not set")
	}
	const zoneCount, restartTime = 10, 5 * time.Second
	config := simcluster.Config{NodeCount: *zoneNodeCount, ShardCount: 8 * *zoneNodeCount, RetainedEntryCount: 8192}
	config.ConfigureNode = func(m *machine, config *node.Config) { config.Zone = fmt.Sprint("zone", m.Index%zoneCount) }
	runScenario(t, config, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 2*config.ShardCount)
		before, startTime := f.GetMap(), time.Now()
		var wiped []cluster.NodeID
		var restarts sync.WaitGroup
		for _, m := range f.ListMachines() {
			if m.Index%zoneCount == zoneCount-1 {
				wiped = append(wiped, m.GetNode().Endpoint.Node())
				m.Wipe()
				restarts.Go(func() {
					time.Sleep(rand.N(restartTime))
					assert.NoError(t, m.Start())
				})
			}
		}
		for isRebuilt := false; !isRebuilt; {
			time.Sleep(500 * time.Millisecond)
			require.Less(t, time.Since(startTime), healTimeout)
			unplannedCount, unsettledCount := 0, 0
			for _, shard := range f.GetMap().Shards {
				if slices.ContainsFunc(shard.Nodes, func(id cluster.NodeID) bool { return slices.Contains(wiped, id) }) {
					unplannedCount++
				} else if !shard.IsSettled() {
					unsettledCount++
				}
			}
			t.Logf("%s: %d shards without a target, %d unsettled", time.Since(startTime), unplannedCount, unsettledCount)
			isRebuilt = unplannedCount+unsettledCount == 0
		}
		restarts.Wait()
		receivedCounts, changeCount := map[cluster.NodeID]int{}, 0
		for index, shard := range f.GetMap().Shards {
			changeCount += max(int(shard.Version-before.Shards[index].Version)-1, 0)
			for _, id := range shard.Nodes {
				if !slices.Contains(before.Shards[index].Nodes, id) {
					receivedCounts[id]++
				}
			}
		}
		counts := slices.Sorted(maps.Values(receivedCounts))
		t.Logf("%d receivers with a median of %d and at most %d shards; %d changes of a target", len(counts), counts[len(counts)/2], slices.Max(counts), changeCount)
		require.NoError(t, f.WaitHealed(healTimeout))
		t.Log("healed after", time.Since(startTime))
	})
}
