package scenarios

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// findUnusedLink returns the voters of a shard whose followers exchange no message: they are no neighbors in the ring of
// the failure detector, and neither leads the control group or a group with the other.
func (f *fixture) findUnusedLink() (leader, first, second *machine) {
	m := f.GetMap()
	ring := slices.Sorted(maps.Keys(m.Nodes))
	sendsTo := func(sender, receiver *machine) bool {
		for group := range m.IteratePlacements {
			if f.waitForLeader(group) == sender && (group == cluster.ControlGroup || slices.Contains(f.listVoters(group), receiver)) {
				return true
			}
		}
		return ring[(slices.Index(ring, m.FindNode(sender.Name).ID)+1)%len(ring)] == m.FindNode(receiver.Name).ID
	}
	for shard := range m.IterateShards {
		leader = f.waitForLeader(shard)
		if followers := excludeMachines(f.listVoters(shard), leader); !sendsTo(followers[0], followers[1]) && !sendsTo(followers[1], followers[0]) {
			return leader, followers[0], followers[1]
		}
	}
	require.FailNow(f.t, "the followers of every shard exchange messages")
	return nil, nil, nil
}

func TestStopCheckProbesTheLinkBetweenTheRemainingVoters(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 12, ShardCount: 12}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.WaitHealed(healTimeout))
		time.Sleep(time.Minute)
		leader, first, second := f.findUnusedLink()
		checkStop := func(m *machine) *adminapi.StopResult {
			return requireAdminCall(t, leader, adminapi.CheckStop, adminapi.StopRequest{Nodes: []string{m.Name}})
		}
		require.True(t, checkStop(leader).IsSafe)
		f.Network.Partition([]string{first.Name}, []string{second.Name})
		time.Sleep(6 * time.Second)
		result := checkStop(leader)
		require.False(t, result.IsSafe)
		require.Contains(t, result.BlockingGroups[len(result.BlockingGroups)-1].Reason, "the link between")

		f.Network.Heal()
		require.NoError(t, f.WaitHealed(healTimeout))
		require.True(t, checkStop(leader).IsSafe, "the check must outlast the result of an earlier probe")
	})
}

func TestStopCheckDoesNotReuseTheProbeOfAnEarlierCheck(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 12, ShardCount: 12}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.WaitHealed(healTimeout))
		time.Sleep(time.Minute)
		leader, first, second := f.findUnusedLink()
		require.True(t, checkStop(t, leader, leader).IsSafe)
		f.Network.Partition([]string{first.Name}, []string{second.Name})
		result := checkStop(t, leader, leader)
		require.False(t, result.IsSafe)
		require.Contains(t, result.BlockingGroups[len(result.BlockingGroups)-1].Reason, "the link between")
	})
}

func TestDrainNamesATargetInMaintenance(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		drained, target := f.listVoters(onlyShard)[0], excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)[0]
		getProgress := func() *adminapi.DrainProgress {
			return requireAdminCall(t, drained, adminapi.GetDrainProgress, adminapi.NodeRequest{Node: drained.Name})
		}
		requireAdminCall(t, drained, adminapi.SetMaintenance, adminapi.NodeFlagRequest{Node: target.Name, IsSet: true})
		requireAdminCall(t, drained, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		time.Sleep(time.Minute)
		require.Contains(t, getProgress().Reason, "maintenance NAME off`: "+target.Name)
		f.requireProblem(drained, "drain_waits", target.Name)

		requireAdminCall(t, drained, adminapi.SetMaintenance, adminapi.NodeFlagRequest{Node: target.Name})
		f.waitUntil("the drain ends", healTimeout, func() bool { return getProgress().IsSafeToRemove })
		require.False(t, hasProblem("drain_waits")(requireAdminCall(t, drained, adminapi.GetStatus, adminapi.Empty{})))
	})
}

func TestObjectsThatAShardRecoveryReturnsToADeletedBucketAreOrphaned(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 9, ShardCount: 1}, func(t *testing.T, f *fixture) {
		// The survivor is a control voter if any voter is, so the control group keeps its majority of five.
		voters, controlVoters := f.listVoters(onlyShard), f.listVoters(cluster.ControlGroup)
		survivor := voters[max(0, slices.IndexFunc(voters, func(m *machine) bool { return slices.Contains(controlVoters, m) }))]
		lost, asked := excludeMachines(voters, survivor), excludeMachines(controlVoters, voters...)[0]
		f.putObjects(asked, 2)
		require.NoError(t, f.WaitHealed(healTimeout))
		survivor.Kill()
		time.Sleep(10 * time.Second)
		f.deleteObject(asked, formatKey(0))
		f.deleteObject(asked, formatKey(1))
		require.Equal(t, http.StatusNoContent, f.sendWithHeader(asked, http.MethodDelete, "/"+bucketName, nil))
		for _, m := range lost {
			m.Kill()
		}
		f.startMachines(survivor)
		time.Sleep(10 * time.Second)
		plan := requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(lost)})
		require.Len(t, plan.Groups, 1)
		require.NoError(t, f.WaitHealed(healTimeout))

		orphaned := *requireAdminCall(t, asked, adminapi.ListOrphanedBuckets, adminapi.Empty{})
		require.Len(t, orphaned, 1)
		require.EqualValues(t, 2, requireAdminCall(t, asked, adminapi.PurgeBucket, adminapi.PurgeRequest{ID: orphaned[0].ID}).DeletedCount)
		require.Empty(t, *requireAdminCall(t, asked, adminapi.ListOrphanedBuckets, adminapi.Empty{}))
	})
}
