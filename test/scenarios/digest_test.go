package scenarios

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// These tests change rows after their hash has entered the digest. Those of mismatch_test.go change both.

func hasWrongRows(m *machine, group cluster.GroupID) bool {
	member := m.GetNode().Host.GetGroup(group)
	return member != nil && member.GetStatus().HasWrongRows
}

// requireQuarantined requires that exactly the expected machines have set a replica aside.
func (f *fixture) requireQuarantined(expected ...*machine) {
	f.t.Helper()
	var actual []*machine
	for _, m := range f.ListRunningMachines() {
		replicas, err := m.GetNode().Host.ListQuarantinedReplicas()
		require.NoError(f.t, err)
		if len(replicas) > 0 {
			actual = append(actual, m)
		}
	}
	require.Equal(f.t, fmt.Sprint(excludeMachines(f.ListMachines(), excludeMachines(f.ListMachines(), expected...)...)), fmt.Sprint(actual))
}

func TestScrubRebuildsReplicasWhoseRowsDifferFromTheirDigests(t *testing.T) {
	for _, group := range []cluster.GroupID{onlyShard, cluster.ControlGroup} {
		// The same row on two voters is a majority of equal states.
		for _, wrongCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("group=%s wrong=%d", group, wrongCount), func(t *testing.T) {
				runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
					leader := f.waitForLeader(group)
					f.putObjects(leader, 3)
					wrong := append([]*machine{leader}, excludeMachines(f.listVoters(group), leader)...)[:wrongCount]
					for _, m := range wrong {
						f.writeUnhashedRow(m, group, "a", 1)
					}
					time.Sleep(scrubInterval)
					f.requireHealed()
					f.requireQuarantined(wrong...)
					for _, m := range f.ListMachines() {
						require.False(t, f.hasForeignRow(m, group, "a"))
					}
				})
			})
		}
	}
}

// Each page has a majority, but no two replicas are equal.
func TestTwoReplicasThatAreWrongOnDifferentPagesAreRebuilt(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		f.putObjects(leader, 3)
		f.padState()
		f.writeUnhashedRow(first, onlyShard, "a", 1)
		f.writeUnhashedRow(leader, onlyShard, "z", 1)
		verification, err := f.RunVerification(t.Context())
		require.NoError(t, err)
		require.False(t, verification.IsClean())
		f.requireObjects(second)
		f.requireHealed()
		f.requireQuarantined(leader, first)
		for _, m := range f.ListMachines() {
			require.False(t, f.hasForeignRow(m, onlyShard, "a") || f.hasForeignRow(m, onlyShard, "z"))
		}
	})
}

func TestSnapshotsOfAWrongLeaderReplaceNoIntactState(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 16}, func(t *testing.T, f *fixture) {
		wrong, first, second := f.getShardMachines()
		f.putObject(wrong, "key", objectSize)
		f.loseObjectRows(wrong)
		first.Kill()
		f.putObjects(wrong, 100)
		second.Kill()
		f.startMachines(first)
		time.Sleep(time.Minute)
		require.True(t, hasWrongRows(wrong, onlyShard))
		f.requireUnavailable("key", wrong, first)
		require.Equal(t, http.StatusServiceUnavailable, send(wrong, http.MethodPut, "other", nil).Status)
		f.startMachines(second)
		f.requireHealed()
		f.requireObjects(f.ListMachines()...)
		f.requireQuarantined(wrong)
	})
}

func TestRebuildBesideAWrongReplicaStopsNoShard(t *testing.T) {
	for _, isLeaderWrong := range []bool{false, true} {
		// A write of a key whose row is lost makes the sums differ too.
		for _, isOverwritten := range []bool{false, true} {
			t.Run(fmt.Sprintf("leader=%t overwritten=%t", isLeaderWrong, isOverwritten), func(t *testing.T) {
				runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
					intact, rebuilt, wrong := f.getShardMachines()
					if isLeaderWrong {
						intact, wrong = wrong, intact
					}
					f.putObjects(intact, 3)
					f.loseObjectRows(wrong)
					if isOverwritten {
						f.putObjects(intact, 1)
					}
					requireAdminCall(t, intact, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(1 << 20))})
					rebuilt.Wipe()
					f.startMachines(rebuilt)
					time.Sleep(healTimeout)
					f.requireObjects(f.ListMachines()...)
					f.requireHealed()
					f.requireQuarantined(wrong)
				})
			})
		}
	}
}

func TestMoveFromALeaderWithLostRowsCopiesAnIntactState(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		wrong, _, drained := f.getShardMachines()
		f.putObjects(wrong, 3)
		f.loseObjectRows(wrong)
		requireAdminCall(t, wrong, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		f.waitUntil("the replica has moved", healTimeout, func() bool { return drained.GetNode().Host.GetGroup(onlyShard) == nil })
		f.requireHealed()
		f.requireQuarantined(wrong)
	})
}

func TestWrongReplicaKeepsItsVoteWhileAnotherVoterIsDown(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		wrong, intact, absent := f.getShardMachines()
		f.putObjects(wrong, 3)
		absent.Kill()
		f.writeUnhashedRow(wrong, onlyShard, "a", 1)
		time.Sleep(scrubInterval)
		wrong.Kill()
		f.startMachines(wrong)
		require.True(t, hasWrongRows(wrong, onlyShard))
		f.waitUntil("the intact voter leads", time.Minute, func() bool { return f.FindLeader(onlyShard) == intact })
		f.putObject(wrong, "key", objectSize)
		f.requireObjects(wrong, intact)
		for _, m := range []*machine{wrong, intact} {
			require.Equal(t, m == intact, replica.IsCompleteVoter(t.Context(), intact.GetNode().Endpoint, m.GetNode().Endpoint.Node(), onlyShard))
		}
		f.requireQuarantined()
		f.startMachines(absent)
		f.requireHealed()
		f.requireQuarantined(wrong)
	})
}

// The steps are those of "Replicas that differ" in docs/operations.md.
func TestRecoveryAcceptsTheRowsOfItsSurvivorIfEveryVoterIsWrong(t *testing.T) {
	for _, group := range []cluster.GroupID{onlyShard, cluster.ControlGroup} {
		for _, nodeCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("group=%s nodes=%d", group, nodeCount), func(t *testing.T) {
				runScenario(t, simcluster.Config{NodeCount: nodeCount}, func(t *testing.T, f *fixture) {
					asked := f.GetMachine(0)
					f.putObjects(asked, 3)
					for _, m := range f.ListMachines() {
						f.writeUnhashedRow(m, group, m.Name, 1)
					}
					time.Sleep(scrubInterval)
					f.requireNotHealed(asked, 10*time.Second)
					if group == onlyShard {
						f.requireUnavailable(formatKey(0), asked)
					}
					f.requireQuarantined()
					plan := requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{})
					require.Len(t, plan.Groups, 1)
					require.Contains(t, strings.Join(plan.Conflicts, " "), "differ from their digest")
					require.Equal(t, group == onlyShard, f.GetMap().Shards[onlyShard].IsOrphanDeletionSuspended)
					f.requireHealed()
					require.Len(t, f.listVoters(group), nodeCount)
				})
			})
		}
	}
}

func TestFirstSumsOfAnUpgradedClusterAreCompared(t *testing.T) {
	maxVersion := uint32(cluster.Version3)
	limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = maxVersion }
	runScenario(t, simcluster.Config{ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
		gateway, _, wrong := f.getShardMachines()
		f.putObjects(gateway, 3)
		f.writeUnhashedRow(wrong, onlyShard, "a", 1)
		time.Sleep(scrubInterval)
		maxVersion = cluster.Version4
		for index, m := range f.ListMachines() {
			_, err := multiraft.ReadSum(m.GetNode().Metadata, onlyShard)
			require.ErrorIs(t, err, multiraft.ErrNoDigest)
			m.Stop()
			f.startMachines(m)
			f.putObject(m, strings.Repeat("k", index+1), objectSize)
			require.NoError(t, f.WaitHealed(healTimeout))
		}
		time.Sleep(scrubInterval)
		f.requireHealed()
		f.requireQuarantined(wrong)
	})
}
