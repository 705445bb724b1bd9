package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The third voter reaches both others, so it leads until the link returns.
func TestLeadershipAvoidsAFailedLink(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, separated, third := f.getShardMachines()
		f.Network.Partition([]string{leader.Name}, []string{separated.Name})
		time.Sleep(5 * time.Second)
		f.putObjects(third, 3)
		expectedIndex := third.GetNode().Host.GetGroup(onlyShard).GetStatus().AppliedIndex
		time.Sleep(30 * time.Second)
		require.Greater(t, separated.GetNode().Host.GetGroup(onlyShard).GetStatus().AppliedIndex, expectedIndex)
		status := third.GetNode().Host.GetGroup(onlyShard).GetStatus()
		require.True(t, status.IsLeader)
		time.Sleep(3 * time.Minute)
		require.Equal(t, status.Term, third.GetNode().Host.GetGroup(onlyShard).GetStatus().Term)
		require.True(t, separated.GetNode().Repair.HasAllBodies(t.Context(), separated.GetNode().Host.GetGroup(onlyShard), expectedIndex))
		f.requireProblem(third, "link_failed", leader.Name+" cannot reach "+separated.Name)

		f.Network.Heal()
		require.NoError(t, f.WaitHealed(healTimeout))
		f.waitUntil("the preferred leader leads", time.Minute, func() bool {
			return third.GetNode().Host.GetGroup(onlyShard).GetStatus().Leader.Node() == f.GetMap().GetPlacement(onlyShard).Nodes[0]
		})
		f.waitUntil("status has no problem but that of one shard on four nodes", time.Minute, func() bool {
			status := requireAdminCall(t, third, adminapi.GetStatus, adminapi.Empty{})
			return len(status.Problems) == 1 && hasProblem("few_shards")(status)
		})
	})
}

// No voter reaches both others. The isolated one is replaced, unless it leads the control group and so finds another down.
func TestShardWithTwoFailedLinksRegainsThreeCopies(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 3)
		f.requireHealed()
		voters := f.listVoters(onlyShard)
		isolated, first, second := voters[0], voters[1], voters[2]
		observer := f.ListMachines()[slices.IndexFunc(f.ListMachines(), func(m *machine) bool { return !slices.Contains(voters, m) })]
		getPlacement := func() *cluster.Placement { return observer.GetNode().Control.GetMap().GetPlacement(onlyShard) }
		isHost := func(m *machine) bool { return slices.Contains(getPlacement().ListHosts(), m.GetNode().Endpoint.Node()) }
		hasMoved := func() bool {
			return getPlacement().IsSettled() && (!isHost(isolated) || !isHost(first) || !isHost(second))
		}
		f.Network.Partition([]string{isolated.Name}, []string{first.Name, second.Name})
		time.Sleep(f.GetMap().Settings.ReplaceAfter / 2)
		require.True(t, isHost(isolated) && getPlacement().IsSettled())
		f.waitUntil("a voter is replaced", f.GetMap().Settings.ReplaceAfter+2*time.Minute, hasMoved)
		f.putObjects(observer, 3)
		time.Sleep(2 * time.Minute)
		require.True(t, hasMoved())
		for _, m := range f.ListMachines() {
			if isHost(m) {
				require.Len(t, f.listBodies(m), 6, "bodies on %s", m)
			}
		}
		f.Network.Heal()
		f.requireHealed()
		f.requireObjects(isolated, first)
	})
}

// The node answers every liveness probe, and no leader can replicate to it.
func TestNodeThatCannotSendLargePacketsIsReplaced(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
				faulty, follower, third := f.getShardMachines()
				if role == "follower" {
					faulty = follower
				}
				f.putObjects(third, 3)
				faultyID := faulty.GetNode().Endpoint.Node()
				f.Network.SetConditions(transporttest.Conditions{MaxWriteBytes: 8000}, faulty.Name)
				f.waitUntil("the replica is replaced", f.GetMap().Settings.ReplaceAfter+2*time.Minute, func() bool {
					return third.GetNode().Host.GetGroup(onlyShard).GetStatus().Membership.FindMember(faultyID) == 0
				})
				for id, node := range f.GetMap().Nodes {
					require.Equal(t, id == faultyID, node.IsDown, node.Name)
				}
				f.putObjects(third, 3)

				f.Network.SetConditions(transporttest.Conditions{}, faulty.Name)
				f.waitUntil("the node is up", time.Minute, func() bool { return !f.GetMap().Nodes[faultyID].IsDown })
				require.NoError(t, f.WaitHealed(healTimeout))
				f.requireObjects(faulty, third)
			})
		})
	}
}

// Every node concludes that it is cut off, so no node can replace another.
func TestObjectsSurviveTheLossOfLargePacketsOnEveryLink(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5, ShardCount: 4}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 12)
		f.requireHealed()
		for _, m := range f.ListMachines() {
			f.Network.SetConditions(transporttest.Conditions{MaxWriteBytes: 8000}, m.Name)
		}
		time.Sleep(2 * f.GetMap().Settings.ReplaceAfter)
		for _, m := range f.ListMachines() {
			f.Network.SetConditions(transporttest.Conditions{}, m.Name)
		}
		f.requireHealed()
		f.requireObjects(f.ListMachines()...)
	})
}

func TestWritesSurviveAFlappingLink(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, separated, third := f.getShardMachines()
		for _, seconds := range []time.Duration{2, 8, 12, 16, 25, 40} {
			f.Network.Partition([]string{leader.Name}, []string{separated.Name})
			time.Sleep(seconds * time.Second)
			f.putObjects(third, 2)
			f.Network.Heal()
			time.Sleep(seconds * time.Second)
			f.requireObjects(leader, separated)
		}
		f.requireHealed()
		require.ElementsMatch(t, []*machine{leader, separated, third}, f.listVoters(onlyShard))
	})
}

// The leader's own connections work, and the follower's acknowledgements need one that the follower dials.
func TestLeadershipAvoidsAFollowerThatCannotDialIt(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, separated, third := f.getShardMachines()
		f.Network.BlockDials(separated.Name, leader.Name)
		f.Network.ResetConnections(separated.Name)
		time.Sleep(5 * time.Second)
		f.putObjects(third, 3)
		time.Sleep(time.Minute)
		status := third.GetNode().Host.GetGroup(onlyShard).GetStatus()
		require.True(t, status.IsLeader)
		time.Sleep(2 * time.Minute)
		require.Equal(t, status.Term, third.GetNode().Host.GetGroup(onlyShard).GetStatus().Term)
		require.Len(t, f.listBodies(separated), len(f.listBodies(third)))
		f.Network.Heal()
		f.requireHealed()
	})
}
