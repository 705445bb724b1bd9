package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// scrubInterval covers the start delay of the scrub and one pass.
const scrubInterval = 7 * time.Minute

// makeForeignKey returns a key in the state of group that no state machine reads.
func makeForeignKey(group cluster.GroupID, name string) []byte {
	return metastore.SpaceState.MakeGroupKey(group, []byte("~"+name)...)
}

// writeUnhashedRow adds a row that the replica's digest lacks.
func (f *fixture) writeUnhashedRow(m *machine, group cluster.GroupID, name string, size int) {
	require.NoError(f.t, m.GetNode().Metadata.Set(makeForeignKey(group, name), make([]byte, size), pebble.Sync))
}

// includeRowsInDigest makes earlier changes look like errors that preceded the hash, which only a comparison finds.
func (f *fixture) includeRowsInDigest(m *machine, group cluster.GroupID) {
	require.NoError(f.t, m.GetNode().Host.GetGroup(group).AcceptRows(f.t.Context()))
	f.waitUntil("the replica has a digest", time.Minute, func() bool {
		_, err := multiraft.ReadSum(m.GetNode().Metadata, group)
		return err == nil
	})
	require.NoError(f.t, m.GetNode().Metadata.Sync())
}

func (f *fixture) writeForeignRow(m *machine, group cluster.GroupID, name string, size int) {
	f.writeUnhashedRow(m, group, name, size)
	f.includeRowsInDigest(m, group)
}

func (f *fixture) hasForeignRow(m *machine, group cluster.GroupID, name string) bool {
	isFound, err := metastore.GetRow(m.GetNode().Metadata, makeForeignKey(group, name), nil)
	require.NoError(f.t, err)
	return isFound
}

// padState puts more than one page of equal rows between the foreign rows "a" and "z" of the shard.
func (f *fixture) padState() {
	for _, m := range f.listVoters(onlyShard) {
		for index := range 80 {
			f.writeUnhashedRow(m, onlyShard, fmt.Sprint("padding", index), 64<<10)
		}
		f.includeRowsInDigest(m, onlyShard)
	}
}

// requireBadMetadata runs a verification, which must report exactly the metadata of machines.
func (f *fixture) requireBadMetadata(machines ...*machine) {
	f.t.Helper()
	verification, err := f.RunVerification(f.t.Context())
	require.NoError(f.t, err)
	require.False(f.t, verification.IsClean())
	var expected, actual []string
	for _, m := range machines {
		expected = append(expected, m.Name)
	}
	for _, bad := range verification.BadMetadata {
		actual = append(actual, bad.Node)
	}
	require.ElementsMatch(f.t, expected, actual, "%+v", verification)
}

func TestReplicaThatDiffersFromTheMajorityIsRebuilt(t *testing.T) {
	for _, group := range []cluster.GroupID{onlyShard, cluster.ControlGroup} {
		for _, isLeader := range []bool{false, true} {
			for _, isVerified := range []bool{false, true} {
				t.Run(fmt.Sprintf("group=%s leader=%t verify=%t", group, isLeader, isVerified), func(t *testing.T) {
					runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
						target := f.waitForLeader(group)
						if !isLeader {
							target = excludeMachines(f.listVoters(group), target)[0]
						}
						f.putObjects(target, 3)
						f.padState()
						f.writeForeignRow(target, group, "z", 1)
						if isVerified {
							f.requireBadMetadata(target)
						} else {
							time.Sleep(scrubInterval)
						}
						require.NoError(t, f.WaitHealed(healTimeout))
						for _, m := range f.ListMachines() {
							require.False(t, f.hasForeignRow(m, group, "z"))
						}
						f.requireHealed()
					})
				})
			}
		}
	}
}

func TestMismatchWithoutAMajorityOutlastsAPowerLoss(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, target, absent := f.getShardMachines()
		f.putObjects(leader, 3)
		absent.Kill()
		f.writeForeignRow(target, onlyShard, "a", 1)
		f.requireBadMetadata(leader, target)
		target.CutPower(0)
		f.startMachines(target)
		require.NoError(t, f.WaitForStatus(10*time.Second, hasProblem("state_mismatch")))
		require.True(t, f.hasForeignRow(target, onlyShard, "a"))
		f.startMachines(absent)
		f.requireHealed()
		require.False(t, f.hasForeignRow(target, onlyShard, "a"))
	})
}

// Each page has a majority, but no two replicas are equal.
func TestNothingIsDiscardedIfTwoReplicasDifferOnDifferentPages(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		f.putObjects(leader, 3)
		f.padState()
		f.writeForeignRow(first, onlyShard, "a", 1)
		f.writeForeignRow(leader, onlyShard, "z", 1)
		f.requireBadMetadata(leader, first)
		f.requireNotHealed(second, scrubInterval)
		require.False(t, requireAdminCall(t, second, adminapi.CheckStop, adminapi.StopRequest{Nodes: []string{second.Name}}).IsSafe)
		for _, m := range f.ListMachines() {
			require.Equal(t, m == first, f.hasForeignRow(m, onlyShard, "a"))
			require.Equal(t, m == leader, f.hasForeignRow(m, onlyShard, "z"))
		}
		f.requireUnavailable(formatKey(0), second)
	})
}

func TestCopyOfTheLeaderDoesNotDecideAMismatch(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		first, second, wiped := f.getShardMachines()
		f.putObjects(first, 3)
		wiped.Wipe()
		f.writeForeignRow(first, onlyShard, first.Name, 1)
		f.writeForeignRow(second, onlyShard, second.Name, 1)
		f.requireBadMetadata(first, second)
		f.startMachines(wiped)
		f.requireNotHealed(first, scrubInterval)
		require.True(t, f.hasForeignRow(first, onlyShard, first.Name))
		require.True(t, f.hasForeignRow(second, onlyShard, second.Name))

		// The operator decides by wiping the replica that was not copied.
		rejected := first
		if f.hasForeignRow(wiped, onlyShard, first.Name) {
			rejected = second
		}
		rejected.Wipe()
		f.startMachines(rejected)
		f.requireHealed()
	})
}

// loseObjectRows pauses the scrub, and makes the state of m wrong without a bad checksum.
func (f *fixture) loseObjectRows(m *machine) {
	requireAdminCall(f.t, m, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0))})
	require.NoError(f.t, f.WaitHealed(healTimeout))
	require.NoError(f.t, metastore.DeletePrefix(m.GetNode().Metadata, makeObjectTablePrefix(onlyShard)))
}

// deleteObjectRows is loseObjectRows for an error that preceded the hash.
func (f *fixture) deleteObjectRows(m *machine) {
	f.loseObjectRows(m)
	f.includeRowsInDigest(m, onlyShard)
}

func TestRebuildFromAWrongLeaderDoesNotOutvoteTheIntactVoter(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		wrong, intact, rebuilt := f.getShardMachines()
		f.putObjects(wrong, 3)
		f.deleteObjectRows(wrong)
		rebuilt.WipeMetadata()
		f.startMachines(rebuilt)
		f.requireNotHealed(intact, scrubInterval)
		f.requireBadMetadata(wrong, intact, rebuilt)
		f.requireUnavailable(formatKey(0), intact)
		require.Equal(t, adminapi.HealthUnavailable, requireAdminCall(t, intact, adminapi.GetStatus, adminapi.Empty{}).Health)

		// The operator keeps the intact state.
		wrong.Stop()
		f.waitUntil("the intact voter leads", scrubInterval, func() bool { return f.FindLeader(onlyShard) == intact })
		for _, m := range []*machine{wrong, rebuilt} {
			m.WipeMetadata()
			f.startMachines(m)
			time.Sleep(time.Minute)
		}
		f.requireHealed()
	})
}

func TestOutageOfTheIntactVoterDoesNotDecideAMismatch(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
			wrong, intact, rebuilt := f.getShardMachines()
			f.putObjects(wrong, 3)
			f.deleteObjectRows(wrong)
			rebuilt.WipeMetadata()
			f.startMachines(rebuilt)
			f.requireNotHealed(intact, scrubInterval)
			intact.Kill()
			time.Sleep(f.GetMap().Settings.ReplaceAfter + 5*time.Minute)
			f.requireUnavailable(formatKey(0), wrong)
			if isRemoved {
				// The operator gives up the absent state.
				requireAdminCall(t, wrong, adminapi.RemoveNode, adminapi.RemoveRequest{Node: intact.Name, IsForced: true})
				require.NoError(t, f.WaitHealed(healTimeout))
				return
			}
			f.startMachines(intact)
			time.Sleep(5 * time.Minute)
			f.requireUnavailable(formatKey(0), wrong)

			// The operator keeps the intact state.
			wrong.Stop()
			f.waitUntil("the intact voter leads", scrubInterval, func() bool { return f.FindLeader(onlyShard) == intact })
			for _, m := range []*machine{wrong, rebuilt} {
				m.WipeMetadata()
				f.startMachines(m)
				time.Sleep(time.Minute)
			}
			f.requireHealed()
		})
	}
}

// loseBothIntactVoters makes the leader's state wrong while one voter is down, and kills the other after delay. The first
// then returns behind the log, and the second stays down beyond replace-after.
func (f *fixture) loseBothIntactVoters(delay time.Duration) (wrong, intact *machine) {
	// This follows the first periodic comparison, and precedes the second by minutes.
	time.Sleep(90 * time.Second)
	wrong, intact, lagging := f.getShardMachines()
	lagging.Kill()
	f.putObjects(wrong, 100)
	time.Sleep(30 * time.Second)
	require.NoError(f.t, metastore.DeletePrefix(wrong.GetNode().Metadata, makeObjectTablePrefix(onlyShard)))
	f.includeRowsInDigest(wrong, onlyShard)
	f.putObject(wrong, "later", objectSize)
	time.Sleep(delay)
	intact.Kill()
	f.startMachines(lagging)
	time.Sleep(f.GetMap().Settings.ReplaceAfter + 5*time.Minute)
	return wrong, intact
}

func TestLastTwoVotersAreComparedBeforeOneOfThemFails(t *testing.T) {
	for name, isScrubPaused := range map[string]bool{"default settings": false, "paused scrub": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 5, RetainedEntryCount: 16}, func(t *testing.T, f *fixture) {
				if isScrubPaused {
					requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0))})
				}
				wrong, intact := f.loseBothIntactVoters(30 * time.Second)
				f.requireUnavailable(formatKey(0), wrong)
				f.startMachines(intact)
				time.Sleep(5 * time.Minute)
				require.Contains(t, f.listVoters(onlyShard), intact)
				require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("state_mismatch")))
			})
		})
	}
}

// The steps are those of "Replicas that differ" in docs/operations.md.
func TestOperatorCanKeepAnyOfThreeStates(t *testing.T) {
	for keptIndex := range 3 {
		t.Run(fmt.Sprint(keptIndex), func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				machines := f.ListMachines()
				kept := machines[keptIndex]
				f.putObjects(kept, 3)
				for _, m := range machines {
					f.writeForeignRow(m, onlyShard, m.Name, 1)
				}
				f.requireBadMetadata(machines...)
				rejected := slices.Delete(slices.Clone(machines), keptIndex, keptIndex+1)
				if f.FindLeader(onlyShard) == rejected[1] {
					slices.Reverse(rejected)
				}
				rejected[0].Stop()
				time.Sleep(5 * time.Minute)
				if f.FindLeader(onlyShard) != kept {
					rejected[1].Stop()
					f.startMachines(rejected[0])
					slices.Reverse(rejected)
					time.Sleep(5 * time.Minute)
				}
				require.Same(t, kept, f.FindLeader(onlyShard))
				for _, m := range rejected {
					m.WipeMetadata()
					f.startMachines(m)
					time.Sleep(time.Minute)
				}
				f.requireHealed()
				for _, m := range machines {
					require.True(t, f.hasForeignRow(m, onlyShard, kept.Name), m.Name)
				}
			})
		})
	}
}

func TestSnapshotBesideAnAbsentVoterDoesNotOutvoteIt(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 16}, func(t *testing.T, f *fixture) {
		wrong, intact, lagging := f.getShardMachines()
		lagging.Kill()
		f.putObjects(wrong, 100)
		f.writeForeignRow(wrong, onlyShard, "a", 1)
		intact.Kill()
		f.startMachines(lagging)
		f.waitUntil("the snapshot is installed", time.Minute, func() bool { return f.hasForeignRow(lagging, onlyShard, "a") })
		time.Sleep(time.Second)
		f.startMachines(intact)
		time.Sleep(scrubInterval)
		require.False(t, f.hasForeignRow(intact, onlyShard, "a"))
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("state_mismatch")))
	})
}

func TestMoveSpreadsNoStateThatTheVotersContradict(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		wrong, _, drained := f.getShardMachines()
		f.putObjects(wrong, 3)
		f.deleteObjectRows(wrong)
		requireAdminCall(t, wrong, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		f.waitUntil("the replica has moved", healTimeout, func() bool { return drained.GetNode().Host.GetGroup(onlyShard) == nil })
		f.requireHealed()
	})
}

func TestReplicaThatWasRebuiltDecidesALaterMismatch(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, rebuilt, wrong := f.getShardMachines()
		f.putObjects(leader, 3)
		rebuilt.Wipe()
		f.startMachines(rebuilt)
		f.requireHealed()
		time.Sleep(time.Second)
		f.writeForeignRow(wrong, onlyShard, "a", 1)
		f.requireBadMetadata(wrong)
		f.requireHealed()
	})
}

func TestSnapshotCheckDoesNotWaitForAStalledVoter(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, _, stalled := f.getShardMachines()
		f.putObjects(leader, 3)
		f.padState()
		f.stallLog(stalled)
		time.Sleep(20 * time.Second)
		requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: stalled.Name, IsSet: true})
		// Each of the two pages would wait for a timeout of 10 s of simulated time.
		f.waitUntil("the voter is replaced", 15*time.Second, func() bool { return !slices.Contains(f.listVoters(onlyShard), stalled) })
	})
}

func TestComparisonUnderWritesFindsNoDifference(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 4096}, func(t *testing.T, f *fixture) {
		var writers sync.WaitGroup
		defer writers.Wait()
		for writer := range 16 {
			writers.Go(func() {
				for range 40 {
					send(f.GetMachine(0), "PUT", formatKey(writer), makeBody(1))
				}
			})
		}
		for range 30 {
			page, err := scrub.ComparePage(t.Context(), f.GetMachine(0).GetNode().Endpoint, f.GetMap().GetPlacement(onlyShard).ListHosts(), onlyShard, nil)
			require.NoError(t, err)
			require.False(t, slices.ContainsFunc(page, func(digest scrub.Digest) bool { return digest.Error != "" || digest.Hash != page[0].Hash }), page)
		}
	})
}

func TestRotInAMetadataFileIsFound(t *testing.T) {
	for _, isVerified := range []bool{false, true} {
		t.Run(fmt.Sprint("verify=", isVerified), func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				asked, target := f.GetMachine(0), f.GetMachine(1)
				f.putObjects(asked, 3)
				previous := target.GetNode()
				f.addRottenTable(target)
				if isVerified {
					verification, err := asked.GetNode().Admin.Verify(t.Context(), &adminapi.VerifyRequest{})
					require.NoError(t, err)
					require.Len(t, verification.BadMetadata, 1, "%+v", verification)
					require.Equal(t, target.Name, verification.BadMetadata[0].Node)
				}
				f.waitUntil("the node has restarted", scrubInterval, func() bool { return target.GetNode() != nil && target.GetNode() != previous })
				f.startMachines(target)
				f.requireHealed()
			})
		})
	}
}

// addRottenTable damages a table that overlaps no other, so neither a query nor a compaction reads it.
func (f *fixture) addRottenTable(m *machine) {
	const path = "/ingested.sst"
	store, disk, key := m.GetNode().Metadata, m.GetDisks().Metadata, []byte{0}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), store.Options.MakeWriterOptions(0, store.TableFormat()))
	require.NoError(f.t, errors.Join(writer.Set(key, nil), writer.Close()))
	// The ingestion links the file, so content stays its buffer.
	content, err := disk.UnsafeGetFileDataBuffer(path)
	require.NoError(f.t, err)
	require.NoError(f.t, store.Ingest(f.t.Context(), []string{path}))
	synctest.Wait()
	content[0] ^= 0xff
}

func TestVerifyReportsDamageThatAnotherReadMeetsFirst(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		asked, target, _ := f.getShardMachines()
		f.putObjects(asked, blockFillingCount)
		verification := requireAdminCall(t, asked, adminapi.StartVerify, adminapi.VerifyRequest{})
		f.corruptAndSalvage(target, makeObjectTablePrefix(onlyShard))
		f.requireHealed()
		for len(verification.Pending) > 0 {
			verification = requireAdminCall(t, asked, adminapi.ContinueVerify, *verification)
		}
		require.Len(t, verification.BadMetadata, 1, "%+v", verification)
		require.Contains(t, verification.BadMetadata[0].Damage, "groups [0]")
	})
}
