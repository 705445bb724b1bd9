package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Each of the two nodes gets space only when its moves end, and lacks bodies in the shards that the other one leaves.
func TestMovesEndAlthoughTwoNodesWithAFailedDiskAreFull(t *testing.T) {
	const directoryBytes, size = 24 << 20, 64 << 10
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 16, ChunkSize: size, BodyDirectoryCount: 2}, func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetDirectoryCapacity(directoryBytes)
		}
		for index := range 8 * directoryBytes * 60 / 100 / (3 * (size + 4<<10)) {
			f.putObject(f.GetMachine(0), formatKey(index), size)
		}
		f.waitForBalance()
		// The moves off the first node have started, and not ended, when the second one loses its disk.
		setRepairRate := func(bytesPerSecond int64) {
			requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: &bytesPerSecond})
		}
		setRepairRate(4 * size)
		for _, m := range f.ListMachines()[:2] {
			setBodyInjector(m, disktest.FailOperations(simcluster.GetBodyDirectory(0), disktest.OpInspect, disktest.OpRead))
			time.Sleep(15 * time.Second)
		}
		setRepairRate(200 << 20)
		f.waitForBalance()
		require.NoError(t, f.Verify(t.Context()))
	})
}

func TestOutgoingVoterFreesItsSpaceAlthoughAnotherVoterIsFull(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4, ChunkSize: largeChunkSize}, func(t *testing.T, f *fixture) {
		f.putLargeObjects(8 << 20)
		f.waitForBalance()
		leader, first, second := f.getShardMachines()
		for _, m := range []*machine{first, second} {
			m.WipeBodies()
			m.GetDisks().Bodies.SetCapacity(4 << 20)
			f.startMachines(m)
		}
		hasLeft := func(m *machine) bool { return m.GetNode().Host.GetGroup(onlyShard) == nil && len(f.listBodies(m)) == 0 }
		f.waitUntil("a full voter has left the shard", healTimeout, func() bool { return hasLeft(first) || hasLeft(second) })
		f.requireObjects(leader)
	})
}
