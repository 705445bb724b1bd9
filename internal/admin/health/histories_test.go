package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// divergeShard gives the voters of shard, in the order of its placement, logs of one term that end at appliedIndexes.
func (f fixture) divergeShard(shard cluster.GroupID, appliedIndexes [3]uint64) {
	group := f.GetGroup(shard)
	for index, node := range group.Placement.Nodes {
		report, last := group.GetReport(group.Membership.FindMember(node)), multiraft.EntryID{Term: 1, Index: appliedIndexes[index]}
		loseQuorum(report)
		report.IsDiverged, report.IsRolledBack = true, true
		report.LogOutline, report.LastEntry, report.AppliedIndex = multiraft.LogOutline{last}, last, last.Index
	}
}

// Shard N has its voters on the nodes N+1 to N+3.
type indexesByShard = map[cluster.GroupID][3]uint64

func TestRecoverySelectsTheSameSideOfEveryDivergedGroup(t *testing.T) {
	for name, test := range map[string]struct {
		appliedIndexes indexesByShard
		expectedNodes  []cluster.NodeID
	}{
		"equal logs share a node":            {indexesByShard{0: {10, 10, 10}, 2: {20, 20, 20}}, []cluster.NodeID{3}},
		"equal logs follow the minority":     {indexesByShard{0: {10, 50, 10}, 1: {20, 20, 20}}, []cluster.NodeID{2}},
		"equal logs follow the majority":     {indexesByShard{0: {50, 10, 50}, 1: {20, 20, 20}}, []cluster.NodeID{1, 3}},
		"a minority is a majority elsewhere": {indexesByShard{0: {10, 10, 50}, 2: {50, 50, 10}}, []cluster.NodeID{3, 4}},
		"sides join over several groups":     {indexesByShard{0: {10, 10, 50}, 1: {20, 20, 20}, 2: {50, 50, 10}, 3: {50, 10, 50}}, []cluster.NodeID{3, 4, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			recovery, err := newDivergedFixture(test.appliedIndexes).PlanRecovery()
			require.NoError(t, err)
			for shard := range test.appliedIndexes {
				require.Contains(t, test.expectedNodes, recovery.Survivors[shard].Node(), "shard %s", shard)
			}
		})
	}
}

func newDivergedFixture(appliedIndexes indexesByShard, absentNodes ...cluster.NodeID) fixture {
	f := newFixture(7, 4)
	for shard, indexes := range appliedIndexes {
		f.divergeShard(shard, indexes)
	}
	f.silence(transport.ErrUnreachable, absentNodes...)
	return f
}

func TestRecoveryOfUnrelatedGroupsRequiresNamedNodes(t *testing.T) {
	type nodes = []cluster.NodeID
	for name, test := range map[string]struct {
		appliedIndexes                         indexesByShard
		absentNodes, namedNodes, expectedNodes nodes
	}{
		"two minorities":                    {indexesByShard{0: {50, 10, 10}, 3: {20, 20, 15}}, nil, nodes{1, 6}, nodes{1, 6}},
		"two majorities":                    {indexesByShard{0: {12, 10, 10}, 3: {20, 20, 15}}, nil, nodes{2, 3, 4, 5}, nodes{2, 3, 4, 5}},
		"a minority and a majority":         {indexesByShard{0: {50, 10, 10}, 3: {20, 20, 15}}, nil, nodes{1, 4}, nodes{1, 4}},
		"equal logs without a common node":  {indexesByShard{0: {50, 10, 10}, 3: {20, 20, 20}}, nil, nodes{1, 5}, nodes{1, 5}},
		"equal logs in every group":         {indexesByShard{0: {10, 10, 10}, 3: {20, 20, 20}}, nil, nodes{2, 5}, nodes{2, 5}},
		"the common node is discarded":      {indexesByShard{0: {50, 10, 10}, 2: {20, 20, 20}}, nil, nodes{1, 5}, nodes{1, 5}},
		"the longest log is discarded":      {indexesByShard{0: {10, 10, 90}, 1: {30, 20, 10}}, nil, nodes{3}, nodes{3}},
		"a lagging member is not preferred": {indexesByShard{0: {50, 10, 10}, 3: {20, 15, 0}}, nodes{6}, nodes{1, 4, 5}, nodes{1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDivergedFixture(test.appliedIndexes, test.absentNodes...)
			_, err := f.PlanRecovery()
			require.ErrorContains(t, err, "name the nodes with that history in --keep-history-of")
			recovery, err := f.PlanRecoveryOfHistory(test.namedNodes, nil)
			require.NoError(t, err)
			for shard := range test.appliedIndexes {
				require.Contains(t, test.expectedNodes, recovery.Survivors[shard].Node(), "shard %s", shard)
			}
		})
	}
}

func TestRecoveryRefusesIncompleteAndContradictoryNamedNodes(t *testing.T) {
	f := newDivergedFixture(indexesByShard{0: {50, 10, 10}, 3: {20, 20, 15}})
	_, err := f.PlanRecoveryOfHistory([]cluster.NodeID{1}, nil)
	require.ErrorContains(t, err, "in these diverged groups: 3;")
	for _, node := range []cluster.NodeID{2, 3} {
		f.GetGroup(0).GetReport(f.GetGroup(0).Membership.FindMember(node)).LogOutline = multiraft.LogOutline{{Term: 2, Index: 10}}
	}
	_, err = f.PlanRecoveryOfHistory([]cluster.NodeID{1, 2, 4}, nil)
	require.ErrorContains(t, err, "different histories in group 0")

	// The marks of an interrupted recovery relate no groups either, until each group has one.
	f.GetGroup(0).GetReport(f.GetGroup(0).Membership.FindMember(1)).IsRecoverySource = true
	_, err = f.PlanRecovery()
	require.ErrorContains(t, err, "in these diverged groups: 3;")
	_, err = f.PlanRecoveryOfHistory([]cluster.NodeID{2, 4}, nil)
	require.ErrorContains(t, err, "an interrupted recovery has selected")
	f.GetGroup(3).GetReport(f.GetGroup(3).Membership.FindMember(4)).IsRecoverySource = true
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	require.Equal(t, []cluster.NodeID{1, 4}, []cluster.NodeID{recovery.Survivors[0].Node(), recovery.Survivors[3].Node()})
}

func TestRecoveryOfADivergedGroupRefusesAMemberWithoutItsHistory(t *testing.T) {
	f := newDivergedFixture(indexesByShard{0: {50, 10, 10}})
	report := f.GetGroup(0).GetReport(f.GetGroup(0).Membership.FindMember(1))
	report.IsDiverged, report.IsRolledBack, report.LogOutline = false, false, nil
	_, err := f.PlanRecovery()
	require.ErrorContains(t, err, "has not reported its history")
}

func TestRecoveryOfADivergedGroupKeepsOnlyItsSurvivor(t *testing.T) {
	recovery, err := newDivergedFixture(indexesByShard{0: {50, 10, 10}}).PlanRecovery()
	require.NoError(t, err)
	require.Equal(t, []cluster.ReplicaID{recovery.Survivors[0]}, recovery.AnsweringMembers[0])
}
