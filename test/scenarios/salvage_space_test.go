package scenarios

import (
	"errors"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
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

func TestSalvageWritesOneQuarantineFileAfterAPowerLossAtAnySync(t *testing.T) {
	interruptSalvageAtEachSync(t, simcluster.Config{}, func(*testing.T, *machine) {})
}

func TestReturnToThePreviousReleaseKeepsTheQuarantineFileOfAnInterruptedSalvage(t *testing.T) {
	interruptSalvageAtEachSync(t, simcluster.Config{}, func(t *testing.T, target *machine) {
		// These are the steps of the start of 1d27b62 once the source is quarantined.
		fileSystem := target.GetDisks().Metadata
		if _, err := fileSystem.Stat(metadataDirectory); errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, fileSystem.Rename(metadataDirectory+".salvaged", metadataDirectory))
			require.NoError(t, fileSystem.RemoveAll(metadataDirectory+".salvaging"))
			names, err := fileSystem.List(path.Join(path.Dir(metadataDirectory), "quarantine"))
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }), "files: %v", names)
		}
	})
}

// interruptSalvageAtEachSync requires one quarantine file of the damaged shard after each crash, afterCrash and a start.
func interruptSalvageAtEachSync(t *testing.T, config simcluster.Config, afterCrash func(*testing.T, *machine)) {
	for name, freeBytes := range map[string]int64{"copied": 64 << 20, "linked": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, config, func(t *testing.T, f *fixture) {
				leader, target, _ := f.getShardMachines()
				f.putObjects(leader, blockFillingCount)
				f.corruptBlock(target, makeObjectTablePrefix(onlyShard))
				f.flagCorruption(target)
				require.NoError(t, metastore.SyncDirectory(target.GetDisks().Metadata, metadataDirectory))
				image := target.CaptureImage()
				for step, hasCrashed := int64(1), true; hasCrashed; step++ {
					target.RestoreImage(image)
					target.FillMetadataVolume(freeBytes)
					var syncCount atomic.Int64
					target.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
						if volume == simcluster.VolumeMetadata && operation == disktest.OpSync && syncCount.Add(1) == step {
							target.CutPower(0)
						}
						return nil
					})
					err := target.Start()
					target.SetInjector(nil)
					hasCrashed = syncCount.Load() >= step
					require.True(t, err == nil || hasCrashed, "step %d: %v", step, err)
					target.Kill()
					target.ClearMetadataVolume()
					afterCrash(t, target)
					f.startMachines(target)
					groups := slices.DeleteFunc(f.listQuarantinedGroups(target), func(group cluster.GroupID) bool { return group != onlyShard })
					require.Len(t, groups, 1, "step %d", step)
					target.Kill()
				}
			})
		})
	}
}
