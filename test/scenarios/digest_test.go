package scenarios

import (
	"fmt"
	"net/http"
	"slices"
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

func TestWrongReplicaKeepsItsVoteInAJointConfiguration(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, wrong, outgoing := f.getShardMachines()
		f.putObjects(leader, 3)
		next := leader.GetNode().Host.GetGroup(onlyShard).GetStatus().Membership
		changeMembership := func() {
			require.NoError(t, f.waitForLeader(onlyShard).GetNode().Host.GetGroup(onlyShard).ChangeMembership(t.Context(), next))
		}
		// A placement version that the map lacks stops the leader's own steps.
		next.Generation, next.PlacementVersion = next.Generation+1, 100
		added := cluster.NewReplicaID(excludeMachines(f.ListMachines(), leader, wrong, outgoing)[0].GetNode().Endpoint.Node(), next.Generation)
		next.Learners = []cluster.ReplicaID{added}
		changeMembership()
		time.Sleep(10 * time.Second)
		replaced := next.FindMember(outgoing.GetNode().Endpoint.Node())
		next.Generation, next.OutgoingVoters, next.Learners, next.Retiring = next.Generation+1, next.Voters, nil, []cluster.ReplicaID{replaced}
		next.Voters = append(slices.DeleteFunc(slices.Clone(next.Voters), func(voter cluster.ReplicaID) bool { return voter == replaced }), added)
		changeMembership()

		outgoing.Kill()
		f.writeUnhashedRow(wrong, onlyShard, "a", 1)
		time.Sleep(2 * time.Minute)
		f.requireQuarantined()
		require.True(t, hasWrongRows(wrong, onlyShard))
		f.putObject(leader, "key", objectSize)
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

// The padding prolongs the survivor's first sum, before which the wrong replicas cannot leave.
func TestRecoveredShardPromotesNoWrongLearner(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		asked := f.GetMachine(0)
		f.putObjects(asked, 3)
		f.padState()
		formerVoters := asked.GetNode().Host.GetGroup(onlyShard).GetStatus().Membership.Voters
		for _, m := range f.ListMachines() {
			f.writeUnhashedRow(m, onlyShard, m.Name, 1)
		}
		time.Sleep(scrubInterval)
		plan := requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{})
		index := slices.IndexFunc(f.ListMachines(), func(m *machine) bool { return m.Name == plan.Groups[0].Survivor })
		survivor := f.GetMachine(index).GetNode().Host.GetGroup(onlyShard)
		for status := survivor.GetStatus(); len(status.Membership.Voters) < 3; {
			select {
			case <-status.Changed:
			case <-time.After(healTimeout):
				require.Fail(t, "the shard has fewer than 3 voters")
			}
			status = survivor.GetStatus()
			for _, voter := range status.Membership.Voters {
				require.True(t, voter == status.ID || !slices.Contains(formerVoters, voter), "the wrong replica %s votes", voter)
			}
		}
		f.requireHealed()
	})
}

// requireRecoveryOfWrongRows runs the recovery that status asks for.
func (f *fixture) requireRecoveryOfWrongRows(asked *machine) {
	f.t.Helper()
	f.requireUnavailable(formatKey(0), asked)
	require.Contains(f.t, fmt.Sprint(requireAdminCall(f.t, asked, adminapi.GetStatus, adminapi.Empty{}).Problems), "No voter can supply intact rows")
	plan := requireAdminCall(f.t, asked, adminapi.Recover, adminapi.RecoverRequest{})
	require.Contains(f.t, strings.Join(plan.Conflicts, " "), "differ from their digest")
	require.True(f.t, f.GetMap().Shards[onlyShard].IsOrphanDeletionSuspended)
	require.NoError(f.t, f.WaitHealed(healTimeout))
	require.Len(f.t, f.listVoters(onlyShard), 3)
}

func TestRecoveryDoesNotHideTheLostRowsOfItsSurvivor(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		survivor, first, second := f.getShardMachines()
		f.putObjects(survivor, 3)
		f.loseObjectRows(survivor)
		first.Wipe()
		second.Wipe()
		f.startMachines(first, second)
		time.Sleep(time.Minute)
		require.Empty(t, requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{}).Conflicts)
		f.requireNotHealed(survivor, time.Minute)
		f.requireRecoveryOfWrongRows(survivor)
	})
}

func TestRecoveryIncludesAShardWhoseIntactVotersAreGoneOrBehind(t *testing.T) {
	for _, isBehind := range []bool{false, true} {
		t.Run(fmt.Sprint("behind=", isBehind), func(t *testing.T) {
			runScenario(t, simcluster.Config{RetainedEntryCount: 16}, func(t *testing.T, f *fixture) {
				wrong, other, intact := f.getShardMachines()
				f.putObjects(wrong, 3)
				f.writeUnhashedRow(wrong, onlyShard, "a", 1)
				if isBehind {
					other.Kill()
					f.putObjects(wrong, 100)
					intact.Kill()
					f.startMachines(other)
				} else {
					f.writeUnhashedRow(other, onlyShard, "a", 1)
					intact.Kill()
				}
				time.Sleep(scrubInterval)
				require.True(t, hasWrongRows(wrong, onlyShard))
				require.Empty(t, requireAdminCall(t, wrong, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true}).Groups)

				intact.Wipe()
				f.startMachines(intact)
				f.requireNotHealed(wrong, time.Minute)
				f.requireRecoveryOfWrongRows(wrong)
				f.requireHealed()
			})
		})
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
