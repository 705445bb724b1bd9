package scenarios

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/internal/storage/metastore"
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
	// A background compaction can follow, and would replace a listed table before the kill.
	synctest.Wait()
	levels, err := store.SSTables()
	require.NoError(f.t, err)
	m.Kill()
	key, disk := keys[len(keys)/2], m.GetDisks().Metadata
	// A table that was flushed after the compaction may span key without holding it.
	slices.Reverse(levels)
	for _, table := range slices.Concat(levels...) {
		if bytes.Compare(table.Largest.UserKey, key) < 0 {
			continue
		}
		path := fmt.Sprintf("%s/%s.sst", metadataDirectory, table.BackingSSTNum)
		stored, err := disk.UnsafeGetFileDataBuffer(path)
		require.NoError(f.t, err)
		content := readContent(f.t, cryptfs.NewReader(disk, []cryptfs.Key{firstMetadataKey}), path)
		reader, err := sstable.NewMemReader(content, store.Options.MakeReaderOptions())
		require.NoError(f.t, err)
		blockEnd, err := reader.EstimateDiskUsage(table.Smallest.UserKey, key, sstable.NoReadEnv)
		require.NoError(f.t, err)
		require.NoError(f.t, reader.Close())
		stored[len(stored)-len(content)+int(blockEnd)-16] ^= 0xff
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

func TestBadBlockThatApplyReadsDoesNotEndTheProcess(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, target, _ := f.getShardMachines()
		f.putObjects(leader, blockFillingCount)
		f.corruptBlock(target, makeObjectTablePrefix(onlyShard))
		f.startMachines(target)
		f.putObjects(leader, blockFillingCount)
		time.Sleep(time.Second)
		require.NoError(t, target.GetExitError())
		require.Equal(t, []cluster.GroupID{onlyShard}, f.listQuarantinedGroups(target))
		f.requireHealed()
	})
}

func TestQuarantinedLeaderIsRebuilt(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		for _, group := range []cluster.GroupID{onlyShard, cluster.ControlGroup} {
			leader := f.waitForLeader(group)
			f.putObjects(leader, 5)
			require.NoError(t, leader.GetNode().Host.QuarantineReplica(group, disktest.ErrInjected))
			require.Zero(t, leader.GetNode().Host.GetGroup(group).GetStatus().AppliedIndex)
			require.Contains(t, f.listQuarantinedGroups(leader), group)
			f.putNewObjects(leader, 5)
			f.requireHealed()
		}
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

				f.recoverLostMajority(lagging)
				f.requireHealed()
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
		others[0].Wipe()
		f.corruptAndSalvage(target, makeObjectTablePrefix(1))
		f.startMachines(others[0])
		time.Sleep(2 * time.Minute)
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

// quarantineOnlyCurrentReplica leaves new objects in a quarantined replica whose log does not reach back to that of lagging.
func (f *fixture) quarantineOnlyCurrentReplica(prefix []byte) (target, lagging *machine) {
	leader, target, lagging := f.getShardMachines()
	f.putObjects(leader, 2*blockFillingCount)
	lagging.Kill()
	f.putNewObjects(leader, 60)
	f.putObject(leader, "large", 40*objectSize)
	f.corruptBlock(target, prefix)
	f.flagCorruption(target)
	leader.Wipe()
	f.startMachines(target, lagging, leader)
	time.Sleep(time.Minute)
	return target, lagging
}

func TestRecoveryFromQuarantinedStateReportsLostRowsAndKeepsTheirBodies(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		target, lagging := f.quarantineOnlyCurrentReplica(makeObjectTablePrefix(onlyShard))
		plan := requireAdminCall(t, lagging, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true, ShouldIgnoreQuarantined: true})
		require.Nil(t, plan.Groups[0].Quarantined)
		source := requireAdminCall(t, lagging, adminapi.Recover, adminapi.RecoverRequest{}).Groups[0].Quarantined
		require.Equal(t, target.Name, source.Node)
		require.Len(t, source.UnreadableRanges, 1)
		var after, before string
		_, err := fmt.Sscanf(source.UnreadableRanges[0], "from objects at %q to objects at %q", &after, &before)
		require.NoError(t, err, source.UnreadableRanges[0])
		var objectCount int64
		for key := range f.objects {
			if name := bucketName + "/" + key; after < name && name < before {
				f.objects[key] = nil
			} else {
				objectCount++
			}
		}
		require.Greater(t, objectCount, int64(2*blockFillingCount))
		f.requireHealed()
		require.Equal(t, objectCount, requireAdminCall(t, target, adminapi.GetStatus, adminapi.Empty{}).ObjectCount)
		require.Equal(t, []cluster.GroupID{onlyShard}, f.listQuarantinedGroups(lagging))
	})
}

func TestRecoveryFromQuarantinedStateRebuildsChunkRows(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		target, _ := f.quarantineOnlyCurrentReplica(shard.MakeChunkTablePrefix(onlyShard))
		f.recoverLostMajority(target)
		f.requireHealed()
		target.Wipe()
		f.startMachines(target)
		f.requireHealed()
	})
}

func TestOrphanDeletionStaysSuspendedOnLaterReplicasUntilItIsResumed(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		target, lagging := f.quarantineOnlyCurrentReplica(shard.MakeChunkTablePrefix(onlyShard))
		f.recoverLostMajority(target)
		f.requireHealed()
		holders := f.ListMachines()
		f.storeBody("orphan", makeBody(objectSize), holders...)
		bodyCount := len(f.listChunks(target)) + 1
		f.closeOpenEpochs()
		f.startMachines(f.AddMachine())
		time.Sleep(time.Minute)
		requireAdminCall(t, lagging, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: target.Name, IsSet: true})
		time.Sleep(10 * time.Minute)
		require.Nil(t, target.GetNode().Host.GetGroup(onlyShard))
		for _, m := range holders {
			require.Len(t, f.listBodies(m), bodyCount, "bodies on %s", m)
		}
		isSuspended := hasProblem("orphan_deletion_suspended")
		status := requireAdminCall(t, lagging, adminapi.GetStatus, adminapi.Empty{})
		require.True(t, isSuspended(status) && hasProblem("metadata_quarantined")(status))

		_, err := simcluster.CallAdmin(t.Context(), lagging, adminapi.ResumeOrphanDeletion, &adminapi.ShardsRequest{Shards: []uint32{0, 1}})
		require.ErrorContains(t, err, "from 0 to 0")
		requireAdminCall(t, lagging, adminapi.ResumeOrphanDeletion, adminapi.ShardsRequest{Shards: []uint32{0}})
		time.Sleep(3 * time.Minute)
		require.False(t, isSuspended(requireAdminCall(t, lagging, adminapi.GetStatus, adminapi.Empty{})))
		require.Len(t, f.listBodies(lagging), bodyCount-1)
		require.Empty(t, f.listBodies(target))
		f.requireHealed()
	})
}

func TestSingleNodeRecoversFromItsQuarantinedReplicas(t *testing.T) {
	for name, prefix := range map[string][]byte{
		"log": metastore.SpaceLog.MakeGroupKey(onlyShard), "raft rows": metastore.SpaceGroup.MakeGroupKey(onlyShard),
		"counters": metastore.SpaceState.MakeGroupKey(onlyShard, 's'), "identity": {byte(metastore.SpaceNode)},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 1, RetainedEntryCount: 200}, func(t *testing.T, f *fixture) {
				m := f.GetMachine(0)
				f.closeOpenEpochs()
				f.putObjects(m, 2*blockFillingCount)
				f.corruptAndSalvage(m, prefix)
				f.recoverLostMajority(m)
				f.putNewObjects(m, 3)
				f.requireHealed()
			})
		})
	}
}

// A follower learns of the last commit only with the next append, so its quarantined state lacks the last object.
func TestRecoveryAppliesTheRestOfAQuarantinedLog(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, target, other := f.getShardMachines()
		other.Kill()
		f.putObjects(leader, 3)
		leader.Kill()
		host := target.GetNode().Host
		require.NoError(t, host.QuarantineReplica(onlyShard, disktest.ErrInjected))
		sources, err := host.ListQuarantinedReplicas()
		require.NoError(t, err)
		require.Less(t, sources[0].AppliedIndex, sources[0].Last.Index)
		f.recoverLostMajority(target)
		f.requireObjects(target)
	})
}

func TestRecoveryPrefersARecreatedGroupToAnOlderQuarantinedReplica(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, survivor, other := f.getShardMachines()
		f.putObjects(leader, 3)
		// The old log must end in a higher term than the elections of a new group reach.
		for _, m := range slices.Repeat(f.ListMachines(), 10) {
			f.moveLeadership(m)
		}
		f.requireHealed()
		for _, m := range f.ListMachines() {
			require.NoError(t, m.GetNode().Host.QuarantineReplica(onlyShard, disktest.ErrInjected))
		}
		requireAdminCall(t, leader, adminapi.Recover, adminapi.RecoverRequest{ShouldRecreate: true, ShouldIgnoreQuarantined: true})
		clear(f.objects)
		f.requireHealed()
		f.putNewObjects(leader, 5)
		f.requireHealed()

		leader.Kill()
		other.Kill()
		plan := f.recoverLostMajority(survivor)
		// The objects alone do not show a wrong choice: an old log that reaches back to the applied index adds only empty entries.
		require.Len(t, plan.Groups, 2)
		for _, group := range plan.Groups {
			require.Nil(t, group.Quarantined, "source of group %s", group.Group)
		}
		f.requireObjects(survivor)
	})
}

func TestQuarantinedReplicaRejoinsUnderANewIDWithItsBodies(t *testing.T) {
	for name, damage := range map[string]func(*fixture, *machine){
		"state":     func(f *fixture, m *machine) { f.corruptAndSalvage(m, makeObjectTablePrefix(onlyShard)) },
		"raft rows": func(f *fixture, m *machine) { f.corruptAndSalvage(m, []byte{byte(metastore.SpaceGroup)}) },
		"mismatch": func(f *fixture, m *machine) {
			require.NoError(f.t, m.GetNode().Host.QuarantineReplica(onlyShard, disktest.ErrInjected))
		},
		"mismatch and power loss": func(f *fixture, m *machine) {
			require.NoError(f.t, m.GetNode().Host.QuarantineReplica(onlyShard, disktest.ErrInjected))
			m.CutPower(0)
			f.startMachines(m)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, target, other := f.getShardMachines()
				f.putObjects(leader, blockFillingCount)
				f.requireHealed()
				previous := target.GetNode().Host.GetGroup(onlyShard).GetStatus().ID
				damage(f, target)
				// The target now has the only copy of each body.
				deleteSegments(leader)
				deleteSegments(other)
				time.Sleep(5 * time.Second)
				f.requireHealed()
				require.Greater(t, f.getMembership(onlyShard).FindMember(previous.Node()), previous)
			})
		})
	}
}

func TestSalvageOnAFullVolumeLosesNothingAndResumesWithSpace(t *testing.T) {
	for name, freeBytes := range map[string]int64{"with ballast": 0, "without ballast": -simcluster.MetadataCapacityBytes} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, target, _ := f.getShardMachines()
				f.putObjects(leader, blockFillingCount)
				id := target.GetNode().Endpoint.Node()
				f.corruptBlock(target, makeObjectTablePrefix(onlyShard))
				f.flagCorruption(target)
				target.FillMetadataVolume(freeBytes)
				if err := target.Start(); freeBytes == 0 {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, target.GetExitError(), freespace.ErrExhausted)
				}
				f.putNewObjects(leader, 3)
				target.ClearMetadataVolume()
				f.startMachines(target)
				f.requireHealed()
				require.Equal(t, id, target.GetNode().Endpoint.Node())
				require.Contains(t, f.listQuarantinedGroups(target), onlyShard)
			})
		})
	}
}

// The damaged node returns as a new incarnation, and only its old directory has the new objects.
func TestRecoveryUsesTheRowsBeforeADamagedManifestOrLogRecord(t *testing.T) {
	for name, damage := range map[string]func(*fixture, *machine){
		"deleted log": func(f *fixture, m *machine) { f.damageMetadata(m, ".log", func([]byte) []byte { return nil }) },
		"rotted log": func(f *fixture, m *machine) {
			f.damageMetadata(m, ".log", func(content []byte) []byte {
				return bytes.Replace(content, []byte("padding"), []byte("PADDING"), 1)
			})
		},
		"truncated manifest": func(f *fixture, m *machine) {
			f.damageMetadata(m, "MANIFEST-", func(content []byte) []byte { return content[:max(len(content)-1, 0)] })
		},
	} {
		for _, retainedCount := range []uint64{16, 1000} {
			t.Run(fmt.Sprint(name, " ", retainedCount), func(t *testing.T) {
				runScenario(t, simcluster.Config{RetainedEntryCount: retainedCount}, func(t *testing.T, f *fixture) {
					leader, target, lagging := f.getShardMachines()
					f.putObjects(leader, 5)
					f.requireHealed()
					lagging.Kill()
					f.putNewObjects(leader, 60)
					store, id := target.GetNode().Metadata, target.GetNode().Endpoint.Node()
					// The damaged record must not be that of a compaction, whose inputs are deleted.
					if name != "rotted log" {
						require.NoError(t, store.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
					}
					for range 8 {
						require.NoError(t, store.Set(metastore.SpaceNode.MakeNamedKey("padding"), makeBody(8<<10), nil))
					}
					if name == "truncated manifest" {
						require.NoError(t, store.Flush())
					}
					leader.Wipe()
					target.Kill()
					damage(f, target)
					f.startMachines(target, lagging, leader)
					require.NotEqual(t, id, target.GetNode().Endpoint.Node())
					time.Sleep(time.Minute)
					f.recoverLostMajority(lagging)
					f.requireHealed()
				})
			})
		}
	}
}

func TestOrphanIsKeptWhileTheMapIsOlderThanTheMembership(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, next := f.waitForLeader(onlyShard), f.getMembership(onlyShard)
		next.Generation, next.PlacementVersion = next.Generation+1, f.GetMap().GetPlacement(onlyShard).Version+2
		require.NoError(t, leader.GetNode().Host.GetGroup(onlyShard).ChangeMembership(t.Context(), next))
		f.storeBody("orphan", makeBody(objectSize), leader)
		f.closeOpenEpochs()
		time.Sleep(5 * time.Minute)
		require.Len(t, f.listBodies(leader), 1)
		for _, isSuspended := range []bool{true, false} {
			require.NoError(t, leader.GetNode().Control.SetOrphanDeletion(t.Context(), onlyShard, isSuspended))
		}
		time.Sleep(5 * time.Minute)
		require.Empty(t, f.listBodies(leader))
	})
}
