package health

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// findMessage returns "" if the status has no problem with code.
func (f fixture) findMessage(code string) string {
	for _, problem := range f.BuildStatus("node1").Problems {
		if problem.Code == code {
			return problem.Message
		}
	}
	return ""
}

func TestStalledMoveIsNamedWithItsCause(t *testing.T) {
	for expected, change := range map[string]func(fixture){
		"node2 does not answer":       func(f fixture) { f.silence(errors.New("timeout"), 2) },
		"node1 cannot reach node4":    func(f fixture) { f.Reports[1].FailedLinks = []cluster.NodeID{4} },
		"node4 has received no snap":  func(f fixture) { f.Reports[4].Replicas = nil },
		"node4 has not caught up":     func(f fixture) { f.modify(loseQuorum, 4) },
		"node4 lacks 100 bod":         func(f fixture) { f.modify(loseBodies, 4) },
		"node4 has the data, but can": func(fixture) {},
		"node2 obtains no body (full)": func(f fixture) {
			f.modify(func(report *replica.Report) { loseBodies(report); report.Backlog.StallReason = "full" }, 2)
		},
		"": func(f fixture) { f.modify(loseBodies, 4); f.Reports[4].Repair.BytesPerSecond = 1 },
	} {
		f, learner := newFixture(7, 1), cluster.NewReplicaID(4, 2)
		f.retarget(cluster.MoveDrain, 1, 2, 4)
		f.setMembership(func(membership *cluster.Membership) { membership.Learners = []cluster.ReplicaID{learner} }, 1, 2, 3)
		report := f.Reports[1].Replicas[0]
		report.ID = learner
		f.addReport(report)
		change(f)
		require.Empty(t, f.findMessage("move_stalled"))
		f.modify(func(report *replica.Report) { report.Stall.IsMoveStalled = true }, 1)
		require.Contains(t, f.findMessage("move_stalled"), expected)
		require.Equal(t, expected == "", f.findMessage("move_stalled") == "")
	}
}

func TestWaitingDrainAndRebuildAreNamedWithTheirCause(t *testing.T) {
	for expected, change := range map[string]func(fixture){
		"node4 is in maintenance":                         func(f fixture) { f.Map.Nodes[4].IsInMaintenance = true },
		"node4 is down":                                   func(f fixture) { f.Map.Nodes[4].IsDown = true },
		"node4 is short of metadata space":                func(f fixture) { f.Reports[4].Usage = &placement.Usage{IsMetadataFull: true} },
		"each other node is in the zone of another voter": func(f fixture) { f.Map.Nodes[4].Zone = "zone2" },
	} {
		for state, code := range map[cluster.NodeState]string{cluster.NodeDraining: "drain_waits", cluster.NodeLost: "no_replacement"} {
			f := newFixture(4, 1)
			f.Map.Nodes[1].State = state
			require.NotContains(t, f.findMessage(code), ":")
			change(f)
			require.Contains(t, f.findMessage(code), ": "+expected+".")
		}
	}

	f := newFixture(4, 1)
	f.Map.Nodes[1].State = cluster.NodeDraining
	f.Reports[1].Usage = &placement.Usage{Replicas: map[cluster.GroupID]placement.ReplicaUsage{0: {ByteCount: 10}}}
	f.Reports[4].Usage = &placement.Usage{AvailableBytes: 5}
	require.Contains(t, f.findMessage("drain_waits"), "node4 is short of space for bodies")
	f.Reports[4].Usage.AvailableBytes = 50
	require.Empty(t, f.findMessage("drain_waits"))
	f.Map.Control.Reason, f.Map.Control.SourceNodes = cluster.MoveRebuild, f.Map.Control.Nodes
	require.Contains(t, f.findMessage("drain_waits"), "the end of a rebuild")
	f.Map.Nodes[2].IsDown = true
	require.Contains(t, f.findMessage("drain_waits"), "node2, another voter of group 0, is down")
}

func TestBacklogOfAHealedShardCountsAsNewer(t *testing.T) {
	f := newFixture(7, 1)
	f.modify(func(report *replica.Report) { report.Backlog.BodyCount = 7 }, 2)
	status := f.BuildStatus("node1")
	require.True(t, status.IsHealed)
	require.Zero(t, status.Repair.MissingBodies)
	require.EqualValues(t, 7, status.Repair.NewerMissingBodies)
}

func TestLossNamesAnAbsentNodeThatMayBeAFormerVoter(t *testing.T) {
	f := newFixture(7, 1)
	f.modify(loseLastCopy, 1, 2, 3)
	require.Contains(t, f.BuildStatus("node1").Problems[0].Action, "Bring back a disk")
	f.silence(errors.New("timeout"), 4)
	require.Contains(t, f.BuildStatus("node1").Problems[0].Action, "start them before any `kavrel object write-off`: node4.")
}
