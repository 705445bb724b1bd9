package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replica"
)

// newFixtureWithTwoSurvivors gives shard 0 one answering voter on node 1 and a learner on node 4, with these logs.
func newFixtureWithTwoSurvivors(voterLog, learnerLog multiraft.LogOutline) (f fixture, voter, learner cluster.ReplicaID) {
	f, voter, learner = newFixture(7, 1), cluster.NewReplicaID(1, 1), cluster.NewReplicaID(4, 2)
	f.setMembership(func(m *cluster.Membership) { m.Learners = []cluster.ReplicaID{learner} }, 1)
	f.addReport(replica.Report{ID: learner, Membership: f.Reports[1].Replicas[0].Membership})
	f.silence(transport.ErrUnreachable, 2, 3)
	for node, outline := range map[cluster.NodeID]multiraft.LogOutline{1: voterLog, 4: learnerLog} {
		f.modify(func(report *replica.Report) {
			loseQuorum(report)
			report.LogOutline, report.LastEntry, report.AppliedIndex = outline, outline.GetLast(), outline.GetApplied().Index
		}, node)
	}
	return f, voter, learner
}

// The leader of term 3 has committed index 10 of term 1, and the voter has the entries of the deposed leader of term 2.
func TestRecoveryChoosesALogWithEveryAppliedEntry(t *testing.T) {
	for _, lastIndex := range []uint64{8, 12} {
		f, voter, learner := newFixtureWithTwoSurvivors(
			multiraft.LogOutline{{Term: 1, Index: 7}, {Term: 2, Index: lastIndex}}, multiraft.LogOutline{{Term: 1, Index: 10}})
		recovery, err := f.PlanRecovery()
		require.NoError(t, err)
		require.Equal(t, learner, recovery.Survivors[0])
		require.Equal(t, []cluster.ReplicaID{voter, learner}, recovery.AnsweringMembers[0])
	}
}

func TestRecoveryKeepsNoMemberThatAppliedEntriesWhichTheChosenLogLacks(t *testing.T) {
	f, voter, _ := newFixtureWithTwoSurvivors(multiraft.LogOutline{{Term: 2, Index: 10}}, multiraft.LogOutline{{Term: 1, Index: 10}})
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	require.Len(t, recovery.AnsweringMembers[0], 1, "the histories have diverged")

	f, _, _ = newFixtureWithTwoSurvivors(multiraft.LogOutline{{Term: 1, Index: 7}, {Term: 1, Index: 11}}, multiraft.LogOutline{{Term: 1, Index: 10}})
	recovery, err = f.PlanRecovery(multiraft.QuarantinedReplica{FirstIndex: 1, Last: multiraft.EntryID{Term: 2, Index: 12}})
	require.NoError(t, err)
	require.Equal(t, []cluster.ReplicaID{voter}, recovery.AnsweringMembers[0], "the quarantined log replaces indexes 8 to 11")
}

func TestRecoveryIgnoresAQuarantinedLogThatEndsBeforeTheAppliedIndex(t *testing.T) {
	f, voter, _ := newFixtureWithTwoSurvivors(multiraft.LogOutline{{Term: 1, Index: 10}}, multiraft.LogOutline{{Term: 1, Index: 9}})
	recovery, err := f.PlanRecovery(multiraft.QuarantinedReplica{
		Node: 5, Membership: cluster.Membership{Generation: 1}, FirstIndex: 1, Last: multiraft.EntryID{Term: 2, Index: 8},
	})
	require.NoError(t, err)
	require.Empty(t, recovery.Sources)
	require.Equal(t, voter, recovery.Survivors[0])
}

func TestRecoveryUsesAQuarantinedLogOnlyIfItHasEveryAppliedEntry(t *testing.T) {
	for termOneEnd, expectedSourceCount := range map[uint64]int{9: 0, 10: 1} {
		f, _, _ := newFixtureWithTwoSurvivors(multiraft.LogOutline{{Term: 1, Index: 7}, {Term: 1, Index: 11}}, multiraft.LogOutline{{Term: 1, Index: 10}})
		outline := multiraft.LogOutline{{Term: 1, Index: 7}, {Term: 1, Index: termOneEnd}, {Term: 2, Index: 12}}
		recovery, err := f.PlanRecovery(multiraft.QuarantinedReplica{
			Node: 5, Membership: cluster.Membership{Generation: 1}, FirstIndex: 1, AppliedIndex: 7, Last: outline.GetLast(), Outline: outline,
		})
		require.NoError(t, err)
		require.Len(t, recovery.Sources, expectedSourceCount)
	}
}

func TestRecoveryNamesAVoterThatTheSurvivorDoesNotKnow(t *testing.T) {
	f := newFixture(7, 1)
	f.Map.Shards[0] = f.Map.Shards[0].Retarget([]cluster.NodeID{1, 2, 4}, cluster.MoveDrain).Settle()
	f.modify(loseQuorum, 1)
	f.silence(transport.ErrUnreachable, 2, 4)
	f.Reports[3].Replicas = nil
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	require.Equal(t, []string{"node2", "node4"}, recovery.LostNodes)
}

// The survivor has missed twelve moves. A former member of the eleventh was absent from the recovery, and returns afterwards.
func TestRecoveredMembershipOutranksThatOfAnAbsentFormerMember(t *testing.T) {
	const moveCount, generationsPerMove = 12, 4
	f := newFixture(7, 1)
	f.Map.Shards[0].Version = moveCount
	f.silence(transport.ErrUnreachable, 2, 3)
	f.modify(loseQuorum, 1)
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	f.modify(func(report *replica.Report) {
		report.Membership = cluster.Membership{Generation: recovery.Floors[0].Generation + 1, Voters: []cluster.ReplicaID{report.ID}}
	}, 1)
	former := cluster.NewReplicaID(4, (moveCount-1)*generationsPerMove)
	f.addReport(replica.Report{ID: former, Membership: cluster.Membership{Generation: former.Generation() + 2, Voters: []cluster.ReplicaID{former}}})
	require.Equal(t, []cluster.ReplicaID{recovery.Survivors[0]}, f.GetGroup(0).Membership.Voters)
}
