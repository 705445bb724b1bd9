package scenarios

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/disk/disktest"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// blockFillingCount objects in each shard make the object rows span several blocks.
const blockFillingCount = 120

func makeObjectTablePrefix(shard cluster.GroupID) []byte {
	return metastore.SpaceState.MakeGroupKey(shard, 'o')
}

// corruptBlock kills m and inverts one byte in the table block of the middle row under prefix.
func (f *fixture) corruptBlock(m *machine, prefix []byte) {
	f.t.Helper()
	time.Sleep(time.Second)
	store := m.GetNode().Metadata
	var keys [][]byte
	require.NoError(f.t, metastore.ScanPrefix(store, prefix, func(key, _ []byte) error {
		keys = append(keys, slices.Clone(key))
		return nil
	}))
	require.NoError(f.t, store.Compact(f.t.Context(), []byte{0}, []byte{0xff}, false))
	levels, err := store.SSTables()
	require.NoError(f.t, err)
	m.Kill()
	key, disk := keys[len(keys)/2], m.GetDisks().Metadata
	for _, table := range slices.Concat(levels...) {
		if bytes.Compare(table.Largest.UserKey, key) < 0 {
			continue
		}
		content, err := disk.UnsafeGetFileDataBuffer(fmt.Sprintf("%s/%s.sst", metadataDirectory, table.BackingSSTNum))
		require.NoError(f.t, err)
		reader, err := sstable.NewMemReader(content, store.Options.MakeReaderOptions())
		require.NoError(f.t, err)
		blockEnd, err := reader.EstimateDiskUsage(table.Smallest.UserKey, key, sstable.NoReadEnv)
		require.NoError(f.t, err)
		require.NoError(f.t, reader.Close())
		content[blockEnd-16] ^= 0xff
		return
	}
	require.Fail(f.t, "no table has the key", "%x", key)
}

// flagCorruption leaves the stopped m as if it had crashed after a read of the bad block.
func (f *fixture) flagCorruption(m *machine) {
	flag, err := m.GetDisks().Metadata.Create(metadataDirectory+"/CORRUPT", vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	require.NoError(f.t, flag.Close())
}

func (f *fixture) corruptAndSalvage(m *machine, prefix []byte) {
	f.t.Helper()
	f.corruptBlock(m, prefix)
	f.flagCorruption(m)
	f.startMachines(m)
}

func (f *fixture) listQuarantinedGroups(m *machine) (groups []cluster.GroupID) {
	replicas, err := m.GetNode().Host.ListQuarantinedReplicas()
	require.NoError(f.t, err)
	for _, replica := range replicas {
		groups = append(groups, replica.Group)
	}
	return groups
}

func (f *fixture) putNewObjects(m *machine, count int) {
	f.t.Helper()
	for index := range count {
		f.putObject(m, fmt.Sprint("new", index), objectSize)
	}
}

func TestBadBlockCostsOnlyTheReplicaWhoseRowsItHolds(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 3}, func(t *testing.T, f *fixture) {
		target := f.waitForLeader(1)
		f.putObjects(target, 3*blockFillingCount)
		id := target.GetNode().Endpoint.Node()
		f.corruptAndSalvage(target, makeObjectTablePrefix(1))
		f.requireHealed()
		require.Equal(t, id, target.GetNode().Endpoint.Node())
		require.Equal(t, []cluster.GroupID{1}, f.listQuarantinedGroups(target))
	})
}

func TestBadBlockInAnyKeySpaceKeepsTheNodeAndItsBodies(t *testing.T) {
	for _, space := range []metastore.Space{
		metastore.SpaceBodyIndex, metastore.SpaceControl, metastore.SpaceDisk, metastore.SpaceGroup, metastore.SpaceLog, metastore.SpaceNode,
	} {
		t.Run(string(rune(space)), func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, target, other := f.getShardMachines()
				f.putObjects(leader, 2*blockFillingCount)
				f.requireHealed()
				id := target.GetNode().Endpoint.Node()
				leader.Kill()
				other.Kill()
				f.corruptAndSalvage(target, []byte{byte(space)})
				require.Len(t, f.listBodies(target), 2*blockFillingCount)
				if space == metastore.SpaceBodyIndex {
					require.Empty(t, f.listQuarantinedGroups(target))
				}
				f.startMachines(leader, other)
				f.requireHealed()
				require.Equal(t, id, target.GetNode().Endpoint.Node())
			})
		})
	}
}

// Only the leader and the damaged node have the new objects.
func TestQuarantinedReplicaElectsNoLeaderThatLacksItsEntries(t *testing.T) {
	for name, prefix := range map[string][]byte{"state": makeObjectTablePrefix(onlyShard), "raft rows": {byte(metastore.SpaceGroup)}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{RetainedEntryCount: 1000}, func(t *testing.T, f *fixture) {
				leader, target, lagging := f.getShardMachines()
				f.putObjects(leader, blockFillingCount)
				f.requireHealed()
				lagging.Kill()
				f.putNewObjects(leader, 5)
				leader.Wipe()
				f.corruptAndSalvage(target, prefix)
				f.startMachines(lagging, leader)
				time.Sleep(time.Minute)
				f.requireUnavailable("new0", lagging, target)
			})
		})
	}
}

func TestBadBlockAndAWipedNodeCostOnlyOneGroupItsMajority(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 3}, func(t *testing.T, f *fixture) {
		target := f.waitForLeader(1)
		others := excludeMachines(f.ListMachines(), target)
		f.putObjects(target, 3*blockFillingCount)
		f.requireHealed()
		f.corruptBlock(target, makeObjectTablePrefix(1))
		others[0].Wipe()
		f.startMachines(target, others[0])
		time.Sleep(2 * time.Minute)
		f.client.Close()
		status := requireAdminCall(t, target, adminapi.GetStatus, adminapi.Empty{})
		require.Equal(t, adminapi.HealthHealed, status.Control.Health)
		require.Equal(t, map[adminapi.Health]int{adminapi.HealthHealed: 2, adminapi.HealthUnavailable: 1}, status.ShardCounts)
		f.recoverLostMajority(target)
		f.requireHealed()
	})
}

func TestBadBlocksInDifferentShardsOfTwoNodesLoseNoWrite(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 2}, func(t *testing.T, f *fixture) {
		first, second, lagging := f.getShardMachines()
		f.putObjects(first, 2*blockFillingCount)
		lagging.Stop()
		f.putNewObjects(first, 60)
		f.corruptAndSalvage(first, makeObjectTablePrefix(0))
		f.corruptAndSalvage(second, makeObjectTablePrefix(1))
		f.startMachines(lagging)
		f.requireHealed()
	})
}

func TestSalvageResumesAfterAPowerLoss(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, target, other := f.getShardMachines()
		f.putObjects(leader, blockFillingCount)
		id := target.GetNode().Endpoint.Node()
		leader.Kill()
		other.Kill()
		f.corruptBlock(target, makeObjectTablePrefix(onlyShard))
		f.flagCorruption(target)
		image := target.CaptureImage()
		random := rand.New(rand.NewPCG(1, 0))
		for syncIndex, isInterrupted := int32(1), true; isInterrupted; syncIndex++ {
			target.RestoreImage(image)
			var syncCount atomic.Int32
			unsyncedPercent := 50 * random.IntN(2)
			target.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
				if volume == simcluster.VolumeMetadata && operation == disktest.OpSync && syncCount.Add(1) == syncIndex {
					target.CutPower(unsyncedPercent)
				}
				return nil
			})
			_ = target.Start()
			target.SetInjector(nil)
			isInterrupted = syncCount.Load() >= syncIndex
			time.Sleep(time.Second)
			f.startMachines(target)
			require.Equal(t, id, target.GetNode().Endpoint.Node(), "power loss at sync %d", syncIndex)
			require.Contains(t, f.listQuarantinedGroups(target), onlyShard, "power loss at sync %d", syncIndex)
		}
		f.startMachines(leader, other)
		f.requireHealed()
	})
}
