package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The delay is too short for a verdict of slowness, and the shards are too small for a measured rate.
// The control leader has to dial some of the other nodes, whose handshakes must not raise the median.
func TestRebuildAvoidsNodesThatAnswerLate(t *testing.T) {
	checkRebuildAvoids(t, func(f *fixture, m *machine) {
		f.Network.SetConditions(transporttest.Conditions{Delay: 4 * time.Millisecond}, m.Name)
	})
}

func TestRebuildAvoidsMachinesWhoseHostsWithholdTheirTime(t *testing.T) {
	checkRebuildAvoids(t, func(_ *fixture, m *machine) {
		m.StartStealing()
		time.Sleep(4 * time.Second)
	})
}

func checkRebuildAvoids(t *testing.T, slowDown func(*fixture, *machine)) {
	runScenario(t, simcluster.Config{NodeCount: 18, ShardCount: 36}, func(t *testing.T, f *fixture) {
		observer := f.GetMachine(0)
		f.putObjects(observer, 36)
		spare := excludeMachines(f.ListMachines(), append(f.listVoters(cluster.ControlGroup), observer)...)
		wiped, late := spare[0], spare[1:8]
		for _, m := range late {
			slowDown(f, m)
		}
		before := f.GetMap()
		f.wipeAndHeal(wiped, observer)
		targetCount := 0
		for index, shard := range f.GetMap().Shards {
			for _, id := range shard.Nodes {
				if !slices.Contains(before.Shards[index].Nodes, id) {
					targetCount++
					require.False(t, slices.ContainsFunc(late, func(m *machine) bool { return m.GetNode().Endpoint.Node() == id }), "shard %d", index)
				}
			}
		}
		require.Equal(t, 6, targetCount)
	})
}
