package scenarios

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestBodyArrivesAlthoughItsTransferTakesOverFiveMinutes(t *testing.T) {
	const size = 4 << 20
	runScenario(t, simcluster.Config{ChunkSize: size}, func(t *testing.T, f *fixture) {
		leader, wiped, _ := f.getShardMachines()
		f.putObject(leader, formatKey(0), size)
		f.requireHealed()
		requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(20 << 10))})
		wiped.WipeBodies()
		f.startMachines(wiped)
		time.Sleep(5 * time.Minute)
		require.Empty(t, f.listBodies(wiped))
		time.Sleep(4 * time.Minute)
		require.Len(t, f.listBodies(wiped), 1)
	})
}

func TestLargestRepairRateHeals(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, wiped, _ := f.getShardMachines()
		f.putObjects(leader, 3)
		requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(math.MaxInt64))})
		wiped.Wipe()
		f.startMachines(wiped)
		f.requireHealed()
	})
}
