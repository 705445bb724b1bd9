package scenarios

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestBadBodyFromPeerIsRefusedAndItsHolderRepairs(t *testing.T) {
	const keyCount = 8
	for name, damage := range map[string]func(f *fixture, holder *machine, row shard.ChunkRow, olderVersion []byte){
		"rotted": func(f *fixture, holder *machine, row shard.ChunkRow, _ []byte) { f.rotBody(holder, f.objects[row.Key]) },
		"truncated": func(f *fixture, holder *machine, row shard.ChunkRow, _ []byte) {
			f.replaceBody(holder, row.ID, f.objects[row.Key][:objectSize/2])
		},
		"another chunk": func(f *fixture, holder *machine, row shard.ChunkRow, _ []byte) {
			f.replaceBody(holder, row.ID, f.objects["other"])
		},
		"older version": func(f *fixture, holder *machine, row shard.ChunkRow, olderVersion []byte) {
			f.replaceBody(holder, row.ID, olderVersion)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				first, second, receiver := f.getShardMachines()
				// The scrub would find some of the damage before a peer does.
				requireAdminCall(t, first, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0))})
				f.putObject(first, "other", objectSize)
				olderVersions := map[string][]byte{}
				for range 2 {
					for key, body := range f.objects {
						olderVersions[key] = body
					}
					f.putObjects(first, keyCount)
				}
				f.requireHealed()
				// Each holder has half of the bad copies, so the receiver gets some whichever it asks first.
				for index, row := range f.listChunks(first)[1+keyCount:] {
					damage(f, []*machine{first, second}[index%2], row, olderVersions[row.Key])
				}
				// Neither holder can repair its copy until the receiver has obtained it from the other.
				f.Network.Partition([]string{first.Name}, []string{second.Name})
				receiver.WipeBodies()
				f.startMachines(receiver)
				f.waitUntil("the receiver has every body", time.Minute, func() bool { return len(f.listBodies(receiver)) == 1+2*keyCount })
				require.Zero(t, f.countBadCopies(receiver))
				rejectedCount := f.getMetric(receiver, "kavrel_repair_rejected_bodies_total")
				require.Positive(t, rejectedCount)

				f.Network.Heal()
				countBadCopies := func() int { return f.countBadCopies(first) + f.countBadCopies(second) }
				f.waitUntil("the reported copies are replaced", time.Minute, func() bool { return countBadCopies() <= keyCount-rejectedCount })
				// A restart empties the gateways' caches, so their reads reach the remaining bad copies.
				for _, holder := range []*machine{first, second} {
					holder.Stop()
					f.startMachines(holder)
					f.requireObjects(holder)
				}
				f.waitUntil("the reads have repaired the other copies", time.Minute, func() bool { return countBadCopies() == 0 })
				f.requireHealed()
			})
		})
	}
}

func TestRepairThatRacesOverwriteAndDeleteChangesNothing(t *testing.T) {
	for name, delay := range map[string]time.Duration{"old versions retained": time.Second, "old versions collected": 8 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, _, receiver := f.getShardMachines()
				f.putObjects(leader, 3)
				f.requireHealed()
				receiver.WipeBodies()
				syncs := f.stallSegments(disktest.OpSync, receiver)
				f.startMachines(receiver)
				f.waitUntil("the receiver is storing fetched bodies", time.Minute, func() bool { return syncs.waiterCount.Load() > 0 })
				f.putObject(leader, formatKey(0), objectSize)
				f.deleteObject(leader, formatKey(1))
				time.Sleep(delay)
				syncs.release()
				f.requireHealed()
				f.waitUntil("only the two live bodies remain", healTimeout, func() bool { return len(f.listBodies(receiver)) == 2 })
				leader.Kill()
				f.requireObjects(receiver)
			})
		})
	}
}

func TestUnreadDamageIsRefilledWithoutARestart(t *testing.T) {
	const keyCount = 20
	for name, damage := range map[string]func(f *fixture, m *machine){
		"deleted":           func(_ *fixture, m *machine) { deleteSegments(m) },
		"directory removed": func(_ *fixture, m *machine) { m.GetDisks().Bodies.DeleteAll(simcluster.GetBodyDirectory(0)) },
		"truncated":         func(_ *fixture, m *machine) { truncateSegments(m) },
		"rotted": func(f *fixture, m *machine) {
			for index := 0; index < keyCount; index += 3 {
				f.rotBody(m, f.objects[formatKey(index)])
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, follower, target := f.getShardMachines()
				f.putObjects(leader, keyCount)
				f.requireHealed()
				sourceReads := f.stallSegments(disktest.OpRead, leader, follower)
				damage(f, target)
				f.waitUntil("the node has noticed", 6*time.Minute, func() bool { return len(f.listBodies(target)) < keyCount })
				f.requireNotHealed(leader, 3*time.Minute)
				sourceReads.release()
				f.requireHealed()
			})
		})
	}
}

// Between noticing a damaged file and dropping its index rows, the node reads its whole index.
func TestReplicaIsIncompleteWhileADamagedFileIsBeingChecked(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, _, target := f.getShardMachines()
		f.putObjects(leader, 20)
		f.requireHealed()
		reads := f.stallSegments(disktest.OpRead, target)
		truncateSegments(target)
		f.waitUntil("the node rereads the file", 10*time.Second, func() bool { return reads.waiterCount.Load() > 0 })
		f.requireNotHealed(leader, 30*time.Second)
		reads.release()
		f.requireHealed()
	})
}

func TestPeriodicScanFindsBodiesThatTheMissingSetLost(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, _, target := f.getShardMachines()
		f.putObjects(leader, 10)
		f.requireHealed()
		n, prefix := target.GetNode(), metastore.SpaceMissing.MakeGroupKey(onlyShard)
		require.NoError(t, n.Bodies.DeleteNow(t.Context(), onlySpace, f.listBodies(target)...))
		require.NoError(t, n.Metadata.DeleteRange(prefix, metastore.GetPrefixEnd(prefix), pebble.Sync))
		require.False(t, n.Repair.GetBacklog(n.Host.GetGroup(onlyShard)).IsScanRequired)
		f.waitUntil("the bodies are back", 2*time.Minute, func() bool { return len(f.listBodies(target)) == 10 })
		f.requireHealed()
	})
}

func TestBodiesBehindASnapshotAreBackfilledBeforeHealed(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 4}, func(_ *testing.T, f *fixture) {
		leader, _, target := f.getShardMachines()
		f.missWrites(target, func() {
			time.Sleep(time.Second)
			f.putObjects(leader, 30)
		})
		f.Network.Heal()
		f.requireHealed()
	})
}

func TestFalseReportOfABadBodyDeletesNothing(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		reporter, holder, _ := f.getShardMachines()
		f.putObjects(reporter, 1)
		f.requireHealed()
		request := &shardrpc.BodyRequest{Shard: onlyShard, ID: f.listBodies(holder)[0]}
		_, err := shardrpc.ReportBadBody.Call(t.Context(), reporter.GetNode().Endpoint, holder.GetNode().Endpoint.Node(), request)
		require.NoError(t, err)
		require.Len(t, f.listBodies(holder), 1)
	})
}

func TestApplyDoesNotWaitForBodiesAndRecordsThemDurably(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, target := f.getShardMachines()
		syncs := f.stallSegments(disktest.OpSync, target)
		f.putObjects(leader, 10)
		f.waitUntil("the references are applied", time.Second, func() bool { return len(f.listChunks(target)) == 10 })
		f.requireNotHealed(leader, time.Second)
		sourceReads := f.stallSegments(disktest.OpRead, leader, follower)
		target.CutPower(0)
		syncs.release()
		f.startMachines(target)
		f.requireNotHealed(leader, 10*time.Second)
		sourceReads.release()
		f.requireHealed()
	})
}

func TestChunkWithoutReachableGoodCopyIsAnErrorAndIsNamed(t *testing.T) {
	for name, isLastCopyGood := range map[string]bool{"last good copy is unreachable": true, "every copy is bad": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, follower, last := f.getShardMachines()
				f.putObjects(leader, 3)
				require.NoError(t, f.WaitHealed(time.Minute))
				key, problem := formatKey(1), "chunks_lost"
				body := f.objects[key]
				f.rotBody(leader, body)
				f.rotBody(follower, body)
				if isLastCopyGood {
					last.Kill()
					problem = "chunks_unavailable"
				} else {
					f.rotBody(last, body)
				}
				for range 2 {
					for _, m := range f.ListRunningMachines() {
						f.requireStatus(http.StatusServiceUnavailable, m, http.MethodGet, key, nil)
					}
					f.requireNotHealed(leader, time.Minute)
				}
				require.NoError(t, f.WaitForStatus(time.Minute, hasProblem(problem)))
				damage := requireAdminCall(t, leader, adminapi.ListDamage, adminapi.DamageRequest{Limit: 10})
				require.Len(t, damage.Chunks, 1)
				require.Equal(t, key, damage.Chunks[0].Key)
				status, err := f.GetStatus(t.Context())
				require.NoError(t, err)
				require.Contains(t, status.Problems[0].Message, bucketName+"/"+key)

				delete(f.objects, key)
				f.requireObjects(leader, follower)
				if isLastCopyGood {
					f.objects[key] = body
					f.startMachines(last)
				} else {
					requireAdminCall(t, leader, adminapi.WriteOff, adminapi.WriteOffRequest{Bucket: bucketName, Key: key})
					f.objects[key] = nil
				}
				f.requireHealed()
			})
		})
	}
}

func TestVerifyDoesNotReportAWriteThatJustSkippedAReplica(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, skipped := f.getShardMachines()
		verification, err := simcluster.CallAdmin(t.Context(), leader, adminapi.StartVerify, &adminapi.VerifyRequest{})
		require.NoError(t, err)
		require.NoError(t, f.commitCommand(leader, f.storeBody("key", makeBody(objectSize), leader, follower)))
		f.waitUntil("the reference is applied", time.Second, func() bool { return len(f.listChunks(skipped)) == 1 })
		verification, err = simcluster.CallAdmin(t.Context(), leader, adminapi.ContinueVerify, verification)
		require.NoError(t, err)
		require.Empty(t, verification.Pending)
		require.Empty(t, verification.BadCopies)
	})
}

// A page lists its references before it reads their bodies, and collection can delete both in between.
func TestVerifyDoesNotReportChunksCollectedDuringItsPage(t *testing.T) {
	// The count exceeds the 64 absent bodies for which a page waits.
	const keyCount = 100
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, _, target := f.getShardMachines()
		f.putObjects(leader, keyCount)
		for index := range keyCount {
			f.deleteObject(leader, formatKey(index))
		}
		f.requireHealed()
		verification := requireAdminCall(t, leader, adminapi.StartVerify, adminapi.VerifyRequest{Node: target.Name})
		reads := f.stallSegments(disktest.OpRead, target)
		verifyError := make(chan error, 1)
		go func() {
			var err error
			verification, err = simcluster.CallAdmin(t.Context(), leader, adminapi.ContinueVerify, verification)
			verifyError <- err
		}()
		f.waitUntil("the page reads its bodies", time.Second, func() bool { return reads.waiterCount.Load() > 0 })
		var offset time.Duration
		f.waitUntil("the bodies are collected", 30*time.Second, func() bool {
			offset += time.Minute
			f.runMaintenance(t.Context(), offset)
			return len(f.listBodies(target)) == 0
		})
		reads.release()
		require.NoError(t, <-verifyError)
		require.EqualValues(t, keyCount, verification.CopyCount)
		require.Zero(t, verification.MissingCount)
	})
}

func TestVerifyFollowsAMovedReplicaButNotAnAbsentOne(t *testing.T) {
	const keyCount = 3
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, drained, stopped := f.getShardMachines()
		f.putObjects(leader, keyCount)
		f.requireHealed()
		verification := requireAdminCall(t, leader, adminapi.StartVerify, adminapi.VerifyRequest{})
		requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		f.waitUntil("the drained node has no body", healTimeout, func() bool { return len(f.listBodies(drained)) == 0 })
		stopped.Stop()
		for len(verification.Pending) > 0 {
			verification = requireAdminCall(t, leader, adminapi.ContinueVerify, *verification)
		}
		require.EqualValues(t, 2*keyCount, verification.CopyCount)
		var shardKinds []adminapi.VerifyKind
		for _, failed := range verification.Failed {
			require.Equal(t, stopped.Name, failed.Node)
			if cluster.GroupID(failed.Shard) == onlyShard {
				shardKinds = append(shardKinds, failed.Kind)
			}
		}
		require.ElementsMatch(t, []adminapi.VerifyKind{adminapi.VerifyBodies, adminapi.VerifyFiles, adminapi.VerifyState}, shardKinds)
		f.startMachines(stopped)
	})
}

func TestListOfLostChunksDoesNotWaitForTheirBodies(t *testing.T) {
	const objectCount = 3
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		gateway := f.GetMachine(0)
		f.putObjects(gateway, objectCount)
		require.NoError(t, f.WaitHealed(time.Minute))
		for _, m := range f.ListMachines() {
			for _, body := range f.objects {
				f.rotBody(m, body)
			}
		}
		for key := range f.objects {
			f.requireStatus(http.StatusServiceUnavailable, gateway, http.MethodGet, key, nil)
		}
		f.requireNotHealed(gateway, time.Minute)
		// The reports of all shards wait for 0.7 s of simulated time together. A wait on each replica would add 2 s for each shard.
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		damage := requireAdminCall(t, gateway, adminapi.ListDamage, adminapi.DamageRequest{Limit: objectCount})
		require.NoError(t, ctx.Err())
		require.Len(t, damage.Chunks, objectCount)
	})
}
