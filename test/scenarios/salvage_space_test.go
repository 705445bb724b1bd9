package scenarios

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/disk"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestBadBlockStopsNoNodeWithoutSpaceForACopyOfItsMetadata(t *testing.T) {
	const shardCount, damagedShard = 12, 5
	config := simcluster.Config{
		ShardCount: shardCount, ConfigureNode: func(_ *machine, config *node.Config) { config.Reserve = disk.Reserve{Bytes: 1 << 20} },
	}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		target := f.waitForLeader(damagedShard)
		f.putObjects(target, shardCount)
		// Their rows and log entries take about 16 MiB, and the ballast has 4.
		for index := range 4000 {
			require.Equal(t, http.StatusOK, f.putEmptyObject(target, index))
		}
		id := target.GetNode().Endpoint.Node()
		f.corruptBlock(target, makeObjectTablePrefix(damagedShard))
		f.flagCorruption(target)
		target.FillMetadataVolume(6 << 20)
		f.startMachines(target)
		f.requireHealed()
		require.NoError(t, target.GetExitError())
		require.Equal(t, id, target.GetNode().Endpoint.Node())
		require.Equal(t, []cluster.GroupID{damagedShard}, f.listQuarantinedGroups(target))
	})
}
