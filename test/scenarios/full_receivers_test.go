package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// leaveFreeBytes lets another file take all but freeBytes above the reserve of m.
func (f *fixture) leaveFreeBytes(m *machine, freeBytes int64) {
	bodies := m.GetDisks().Bodies
	require.NoError(f.t, bodies.MakeDirectory("/other"))
	file, err := bodies.Create("/other/file")
	require.NoError(f.t, err)
	require.NoError(f.t, file.Allocate(0, m.GetNode().Bodies.GetSpace().AvailableBytes-freeBytes))
	require.NoError(f.t, file.Close())
}

func runPausedScenario(t *testing.T, run func(*testing.T, *fixture)) {
	runScenario(t, simcluster.Config{NodeCount: 6, ShardCount: 12, ChunkSize: largeChunkSize}, func(t *testing.T, f *fixture) {
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetCapacity(256 << 20)
		}
		f.putLargeObjects(48 << 20)
		f.waitForBalance()
		run(t, f)
		require.NoError(t, f.Verify(t.Context()))
	})
}

// A shard has about 4 MiB, so most would just fit on the survivors.
func TestRebuildLeavesHeadroomOnItsReceivers(t *testing.T) {
	runPausedScenario(t, func(t *testing.T, f *fixture) {
		survivors, wiped := f.ListMachines()[:5], f.GetMachine(5)
		for _, m := range survivors {
			f.leaveFreeBytes(m, 4500<<10)
		}
		f.waitForBalance()
		f.wipeAndHeal(wiped, survivors[0])
		for _, m := range survivors {
			space := m.GetNode().Bodies.GetSpace()
			require.Greater(t, space.AvailableBytes, space.LiveBytes/50, m.Name)
		}
	})
}

func TestShardsLeaveAFullNodeWhileRebalancingIsPaused(t *testing.T) {
	runPausedScenario(t, func(t *testing.T, f *fixture) {
		full := f.GetMachine(5)
		f.leaveFreeBytes(full, 1<<20)
		for index := range 48 {
			f.putObject(f.GetMachine(0), formatKey(1000+index), largeChunkSize)
		}
		f.waitForBalance()
		require.Less(t, f.countShards(full), 6)
		require.GreaterOrEqual(t, f.countShards(full), 3)
	})
}
