package health

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/replica"
)

// fixture is a healed cluster in which shard i has voters on nodes i+1 to i+3, and control on the last three nodes.
type fixture struct{ *Observation }

func newFixture(nodeCount, shardCount int) fixture {
	f := fixture{&Observation{
		Map: &cluster.Map{ClusterVersion: cluster.SupportedVersion, Nodes: map[cluster.NodeID]*cluster.Node{}}, IsMapCurrent: true,
		Reports: map[cluster.NodeID]*NodeReport{}, Errors: map[cluster.NodeID]error{},
	}}
	for id := cluster.NodeID(1); int(id) <= nodeCount; id++ {
		f.Map.Nodes[id], f.Reports[id] = &cluster.Node{ID: id, Name: fmt.Sprintf("node%d", id), Zone: fmt.Sprintf("zone%d", id)}, &NodeReport{MapVersion: 1}
	}
	addPlacement := func(group cluster.GroupID, first int) *cluster.Placement {
		placement := &cluster.Placement{}
		for offset := range 3 {
			placement.Nodes = append(placement.Nodes, cluster.NodeID((first+offset)%nodeCount+1))
		}
		membership := cluster.NewMembership(placement.Nodes)
		for _, voter := range membership.Voters {
			f.addReport(replica.Report{
				Group: group, ID: voter, Leader: membership.Voters[0], Membership: membership,
				LastEntry: multiraft.EntryID{Term: 1, Index: 10}, IsCurrent: true, IsComplete: true, ObjectCount: 5,
			})
		}
		return placement
	}
	for shard := range shardCount {
		f.Map.Shards = append(f.Map.Shards, addPlacement(cluster.GroupID(shard), shard))
	}
	f.Map.Control = addPlacement(cluster.ControlGroup, nodeCount-3)
	return f
}

func (f fixture) addReport(report replica.Report) {
	node := f.Reports[report.ID.Node()]
	node.Replicas = append(node.Replicas, report)
}

// modify changes the first report of each node, which in newFixture(7, 1) is its only one.
func (f fixture) modify(change func(*replica.Report), nodes ...cluster.NodeID) {
	for _, node := range nodes {
		change(&f.Reports[node].Replicas[0])
	}
}

func (f fixture) silence(err error, nodes ...cluster.NodeID) {
	for _, node := range nodes {
		delete(f.Reports, node)
		f.Errors[node] = err
	}
}

func (f fixture) setMembership(change func(*cluster.Membership), nodes ...cluster.NodeID) {
	f.modify(func(report *replica.Report) {
		report.Membership.Generation++
		change(&report.Membership)
	}, nodes...)
}

func (f fixture) retarget(reason cluster.MoveReason, nodes ...cluster.NodeID) {
	f.Map.Shards[0] = f.Map.Shards[0].Retarget(nodes, reason)
}

func loseQuorum(report *replica.Report) { report.IsCurrent, report.IsComplete = false, false }

func loseBodies(report *replica.Report) {
	report.IsComplete, report.Backlog = false, repair.Backlog{BodyCount: 100, ByteCount: 100_000}
}

func loseLastCopy(report *replica.Report) {
	loseBodies(report)
	report.Backlog.UnavailableCount = 1
}

func listCodes(status *adminapi.Status) (codes []string) {
	for _, problem := range status.Problems {
		codes = append(codes, problem.Code)
	}
	return codes
}

func TestHealth(t *testing.T) {
	addedReplica := cluster.NewReplicaID(4, 2)
	for name, test := range map[string]struct {
		change         func(fixture)
		expectedHealth adminapi.Health
		expectedCodes  []string
	}{
		"unchanged":                 {func(fixture) {}, adminapi.HealthHealed, nil},
		"node without replica down": {func(f fixture) { f.silence(transport.ErrUnreachable, 4) }, adminapi.HealthHealed, []string{"node_down"}},
		"planned move with an incomplete learner": {func(f fixture) {
			f.retarget(cluster.MoveDrain, 1, 2, 4)
			f.setMembership(func(m *cluster.Membership) { m.Learners = []cluster.ReplicaID{addedReplica} }, 1, 2)
			f.addReport(replica.Report{ID: addedReplica, Backlog: repair.Backlog{BodyCount: 9}})
		}, adminapi.HealthHealed, nil},
		"absent retiring member": {func(f fixture) {
			f.setMembership(func(m *cluster.Membership) { m.Retiring = []cluster.ReplicaID{addedReplica} }, 1, 2, 3)
		}, adminapi.HealthHealed, nil},

		"unconfirmed map":              {func(f fixture) { f.IsMapCurrent = false }, adminapi.HealthHealing, []string{"map_not_current"}},
		"voter down":                   {func(f fixture) { f.silence(transport.ErrUnreachable, 3) }, adminapi.HealthHealing, []string{"node_down", "two_copies"}},
		"control voter down":           {func(f fixture) { f.silence(transport.ErrUnreachable, 7) }, adminapi.HealthHealing, []string{"node_down"}},
		"wipe that control has missed": {func(f fixture) { f.silence(transport.ErrReplaced, 3) }, adminapi.HealthHealing, []string{"node_down", "two_copies"}},
		"removed voter still answers":  {func(f fixture) { f.Map.Nodes[3].State = cluster.NodeGone }, adminapi.HealthHealing, []string{"no_replacement", "two_copies"}},
		"node answers without replica": {func(f fixture) { f.Reports[3].Replicas = nil }, adminapi.HealthHealing, []string{"two_copies"}},
		"report of another replica ID": {func(f fixture) {
			f.modify(func(r *replica.Report) { r.ID = cluster.NewReplicaID(3, 9) }, 3)
		}, adminapi.HealthHealing, []string{"two_copies"}},
		"rebuild not begun": {func(f fixture) { f.retarget(cluster.MoveRebuild, 1, 2, 4) }, adminapi.HealthHealing, nil},
		"one voter is joint": {func(f fixture) {
			f.setMembership(func(m *cluster.Membership) { m.OutgoingVoters = m.Voters }, 2)
		}, adminapi.HealthHealing, nil},
		"one voter has the old voters": {func(f fixture) {
			f.setMembership(func(*cluster.Membership) {}, 1, 2)
			f.modify(func(r *replica.Report) { r.Membership = cluster.NewMembership([]cluster.NodeID{1, 3, 4}) }, 3)
		}, adminapi.HealthHealing, nil},
		"single voter after recovery": {func(f fixture) {
			f.retarget(cluster.MoveRebuild, 1)
			f.setMembership(func(m *cluster.Membership) { m.Voters = m.Voters[:1] }, 1)
		}, adminapi.HealthHealing, []string{"few_replicas"}},
		"unavailable chunk that a complete voter has": {func(f fixture) { f.modify(loseLastCopy, 3) }, adminapi.HealthHealing, []string{"two_copies"}},

		"voter without a map":   {func(f fixture) { f.Reports[3].MapVersion = 0 }, adminapi.HealthHealing, nil},
		"two incomplete voters": {func(f fixture) { f.modify(loseBodies, 2, 3) }, adminapi.HealthAtRisk, []string{"shards_at_risk"}},
		"election":              {func(f fixture) { f.modify(loseQuorum, 1, 2, 3) }, adminapi.HealthUnavailable, []string{"no_leader"}},
		"majority down": {func(f fixture) {
			f.silence(transport.ErrUnreachable, 2, 3)
			f.modify(loseQuorum, 1)
		}, adminapi.HealthUnavailable, []string{"no_quorum", "node_down", "node_down"}},
		"start-up check": {func(f fixture) {
			f.silence(transport.ErrUnreachable, 3)
			f.modify(func(r *replica.Report) { loseQuorum(r); r.AwaitedNodes = []cluster.NodeID{3} }, 1, 2)
		}, adminapi.HealthUnavailable, []string{"startup_check", "no_leader", "node_down"}},
		"unproven writes": {func(f fixture) {
			f.Reports[4].UnprovenLogs = []adminapi.UnprovenLog{{Node: "node4"}}
		}, adminapi.HealthHealed, []string{"unproven_writes"}},
		"last copy on an absent node": {func(f fixture) {
			f.silence(transport.ErrUnreachable, 3)
			f.modify(loseLastCopy, 1, 2)
		}, adminapi.HealthUnavailable, []string{"chunks_unavailable", "node_down"}},
		"a source has returned since the latest pass": {func(f fixture) {
			f.modify(loseBodies, 3)
			f.modify(func(r *replica.Report) { loseLastCopy(r); r.Backlog.HasSilentSource = true }, 1, 2)
		}, adminapi.HealthAtRisk, []string{"shards_at_risk"}},
		"no copy": {func(f fixture) { f.modify(loseLastCopy, 1, 2, 3) }, adminapi.HealthLost, []string{"chunks_lost"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(7, 1)
			test.change(f)
			status := f.BuildStatus("node1")
			require.Equal(t, test.expectedHealth, status.Health)
			require.Equal(t, test.expectedHealth == adminapi.HealthHealed, status.IsHealed)
			require.Equal(t, test.expectedCodes, listCodes(status))
			require.EqualValues(t, 5, status.ObjectCount)
		})
	}
}

func TestSlowRepairWarningFollowsTheSlowestNode(t *testing.T) {
	f := newFixture(7, 1)
	f.modify(loseBodies, 2, 3)
	f.Reports[2].Repair.BytesPerSecond = 100
	require.Contains(t, f.getMessage(t, "repair_slow"), "would need 17 minutes", "node3 receives nothing")

	f.Reports[3].Repair.BytesPerSecond = 10_000
	require.Contains(t, f.getMessage(t, "repair_slow"), "would need 17 minutes")

	f.Reports[2].Repair.BytesPerSecond = 1000
	status := f.BuildStatus("")
	require.EqualValues(t, 200, status.Repair.MissingBodies)
	require.NotContains(t, listCodes(status), "repair_slow")
}

func TestRepairTimeIsALowerBoundWhateverTheRecentRate(t *testing.T) {
	f := newFixture(7, 1)
	f.Reports[3].Repair.BytesPerSecond = 8 << 20
	getSeconds := func(backlogBytes int64) float64 {
		f.modify(func(r *replica.Report) { loseBodies(r); r.Backlog.ByteCount = backlogBytes }, 3)
		return f.BuildStatus("").Repair.MinimumSeconds
	}
	require.Zero(t, getSeconds(20_000<<20), "no cap is known")

	f.Reports[2].Repair.UploadLimitBytesPerSecond = 1
	require.EqualValues(t, 10_000*24*3600, getSeconds(1<<50))

	f.Reports[1].Repair.UploadLimitBytesPerSecond = 100 << 20
	require.EqualValues(t, 99, getSeconds(20_000<<20), "two sources, which may have sent a part already")
	require.EqualValues(t, 120, getSeconds(35_000<<20), "175 s must not read as 3 min")
	require.Zero(t, getSeconds(1<<20))

	f.silence(transport.ErrUnreachable, 2)
	require.EqualValues(t, 99, getSeconds(20_000<<20), "node2 may return")
}

func TestRepairEstimateFollowsTheSlowestNodeAndIsNeverBelowTheLowerBound(t *testing.T) {
	f := newFixture(7, 1)
	getSeconds := func() float64 { return f.BuildStatus("").Repair.EstimatedSeconds }
	f.modify(func(r *replica.Report) { loseBodies(r); r.Backlog.ByteCount = 20_000 << 20 }, 2, 3)
	require.Zero(t, getSeconds(), "no rate is known")

	f.Reports[2].Repair.BytesPerSecond, f.Reports[3].Repair.BytesPerSecond = 1000<<20, 500<<20
	require.InDelta(t, 32.7, getSeconds(), 0.1, "between 40 s for the slowest and 26.7 s for both together")

	f.Reports[3].Repair.BytesPerSecond, f.Reports[3].Repair.SampleDuration = 1<<20, 500*time.Millisecond
	require.InDelta(t, 42, getSeconds(), 1, "node3 has only begun")

	f.Reports[3].Repair.BytesPerSecond, f.Reports[3].Repair.SampleDuration = 50<<20, 30*time.Second
	require.InEpsilon(t, 400, getSeconds(), 0.25, "node3 stays slow")
	f.Reports[3].Repair.BytesPerSecond = 500 << 20

	f.Reports[1].Repair.UploadLimitBytesPerSecond = 100 << 20
	require.EqualValues(t, 99, getSeconds(), "the cap has been lowered")

	f.modify(func(r *replica.Report) { r.Backlog.StallReason = "no disk" }, 2)
	require.Zero(t, getSeconds())
}

func TestProblemsStayShortInALargeCluster(t *testing.T) {
	f := newFixture(1000, 8000)
	for node := cluster.NodeID(1); node < 900; node += 3 {
		f.silence(errors.New("timeout"), node)
	}
	status := f.BuildStatus("")
	require.Equal(t, 700, status.AnsweringNodeCount)
	require.Equal(t, slices.Concat(slices.Repeat([]string{"node_down"}, maxListedCount), slices.Repeat([]string{"two_copies"}, maxListedCount)), listCodes(status))
	require.Contains(t, status.Problems[maxListedCount-1].Message, "295 more")
}

func TestCheckStop(t *testing.T) {
	f := newFixture(7, 1)
	require.True(t, f.CheckStop([]cluster.NodeID{1, 4, 5}).IsSafe)
	require.False(t, f.CheckStop([]cluster.NodeID{1, 2}).IsSafe)
	require.False(t, f.CheckStop([]cluster.NodeID{5, 6}).IsSafe, "control group")

	f.modify(loseBodies, 3)
	require.False(t, f.CheckStop([]cluster.NodeID{1}).IsSafe)
	require.True(t, f.CheckStop([]cluster.NodeID{3}).IsSafe)
}

func TestRecoverySkipsAGroupWithAnAnsweringMajority(t *testing.T) {
	f := newFixture(7, 1)
	f.silence(transport.ErrUnreachable, 3)
	f.modify(loseQuorum, 1, 2)
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	require.Empty(t, recovery.Groups)
	require.Empty(t, recovery.LostNodes)
}

func TestRecoveryPicksTheMostAdvancedLog(t *testing.T) {
	f := newFixture(7, 1)
	learner := cluster.NewReplicaID(4, 2)
	f.setMembership(func(m *cluster.Membership) { m.Learners = []cluster.ReplicaID{learner} }, 1)
	f.modify(loseQuorum, 1)
	f.addReport(replica.Report{ID: learner, Membership: f.Reports[1].Replicas[0].Membership, LastEntry: multiraft.EntryID{Term: 2, Index: 9}})
	f.silence(transport.ErrUnreachable, 2)
	f.silence(transport.ErrReplaced, 3)

	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	require.Equal(t, map[cluster.GroupID]cluster.ReplicaID{0: learner}, recovery.Survivors, "a higher term outranks a longer log")
	require.Equal(t, []string{"node2"}, recovery.LostNodes, "the name of a wiped node belongs to its successor")
	require.NoError(t, recovery.CheckLostNodes([]string{"node2"}))
	require.Error(t, recovery.CheckLostNodes(nil))
	require.Error(t, recovery.CheckLostNodes(slices.Concat(recovery.LostNodes, []string{"node1"})))

	f.modify(func(r *replica.Report) { r.LastEntry = multiraft.EntryID{} }, 4)
	_, err = f.PlanRecovery()
	require.ErrorContains(t, err, "cannot be ranked")
}

func BenchmarkBuildStatusOf1000Nodes(b *testing.B) {
	f := newFixture(1000, 8000)
	for b.Loop() {
		f.BuildStatus("")
	}
}
