package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/transport"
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
func TestRecoverySelectsTheSameSideOfEveryDivergedGroup(t *testing.T) {
	type indexesByShard = map[cluster.GroupID][3]uint64
	for name, test := range map[string]struct {
		appliedIndexes indexesByShard
		absentNodes    []cluster.NodeID
		expectedNodes  []cluster.NodeID
	}{
		"minorities without a common node":   {indexesByShard{0: {50, 10, 10}, 3: {20, 20, 15}}, nil, []cluster.NodeID{1, 6}},
		"majorities without a common node":   {indexesByShard{0: {12, 10, 10}, 3: {20, 20, 15}}, nil, []cluster.NodeID{2, 3, 4, 5}},
		"equal logs follow the minority":     {indexesByShard{0: {10, 50, 10}, 1: {20, 20, 20}}, nil, []cluster.NodeID{2}},
		"equal logs follow the majority":     {indexesByShard{0: {50, 10, 50}, 1: {20, 20, 20}}, nil, []cluster.NodeID{1, 3}},
		"a minority is a majority elsewhere": {indexesByShard{0: {10, 10, 50}, 2: {50, 50, 10}}, nil, []cluster.NodeID{3, 4}},
		"sides join over several groups":     {indexesByShard{0: {10, 10, 50}, 1: {20, 20, 20}, 2: {50, 50, 10}, 3: {50, 10, 50}}, nil, []cluster.NodeID{3, 4, 6}},
		"lagging member is no minority":      {indexesByShard{0: {50, 10, 10}, 3: {20, 15, 0}}, []cluster.NodeID{6}, []cluster.NodeID{1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(7, 4)
			for shard, indexes := range test.appliedIndexes {
				f.divergeShard(shard, indexes)
			}
			f.silence(transport.ErrUnreachable, test.absentNodes...)
			recovery, err := f.PlanRecovery()
			require.NoError(t, err)
			for shard := range test.appliedIndexes {
				require.Contains(t, test.expectedNodes, recovery.Survivors[shard].Node(), "shard %s", shard)
			}
		})
	}
}
