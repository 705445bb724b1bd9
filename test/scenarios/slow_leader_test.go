package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestSlowLeaderIsReplacedWhileMostNodesAreSlow(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *machine) (undo func()){
		"link": (*fixture).slowDownLink,
		"disk": func(_ *fixture, m *machine) func() {
			return slowDownVolumes(m, 150*time.Millisecond, simcluster.VolumeRuntime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
				var shard cluster.GroupID
				for f.waitForLeader(shard) != slowNode {
					shard++
				}
				followers := excludeMachines(f.listVoters(shard), slowNode)
				for _, m := range excludeMachines(others, followers...) {
					defer injectFault(f, m)()
				}
				undo := injectFault(f, slowNode)
				defer undo()
				f.runLoad(followers, 10*time.Second)
				leader := f.waitForLeader(shard)
				require.NotEqual(t, slowNode.Name, leader.Name)
				term := leader.GetNode().Host.GetGroup(shard).GetStatus().Term
				f.runLoad(followers, 15*time.Second)
				require.Equal(t, term, leader.GetNode().Host.GetGroup(shard).GetStatus().Term, "the leadership must not return")

				undo()
				f.waitUntil("the preferred leader leads again", time.Minute, func() bool { return f.waitForLeader(shard) == slowNode })
			})
		})
	}
}

// Once slow calls have raised a gateway's mean, no further one is late, and nothing else starts a comparison.
func TestSlowLeaderIsReplacedIfOnlyOneFollowerHasComparedIt(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
		var shard cluster.GroupID
		for f.waitForLeader(shard) != slowNode {
			shard++
		}
		followers := excludeMachines(f.listVoters(shard), slowNode)
		for _, m := range excludeMachines(f.ListMachines(), followers...) {
			defer slowDownVolumes(m, 150*time.Millisecond, simcluster.VolumeRuntime)()
		}
		observer := followers[0].GetNode().Endpoint
		// Each probe starts a sync, whose duration the next one reports.
		for range 3 {
			for _, m := range excludeMachines(f.ListMachines(), followers...) {
				observer.MeasureDelay(t.Context(), m.GetNode().Endpoint.Node())
			}
			time.Sleep(200 * time.Millisecond)
		}
		observer.ExamineNode(slowNode.GetNode().Endpoint.Node())
		f.waitUntil("another voter leads", 8*time.Second, func() bool { return f.waitForLeader(shard) != slowNode })
	})
}

func TestShardWithTwoDistantVotersKeepsOneLeader(t *testing.T) {
	// It exceeds the highest tolerance, so the verdicts do not depend on which nodes are references.
	const roundTrip = 500 * time.Millisecond
	for name, isLeaderDistant := range map[string]bool{"distant leader": true, "distant followers": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 16}, func(t *testing.T, f *fixture) {
				f.putObjects(f.GetMachine(0), loadKeyCount)
				time.Sleep(10 * time.Second)
				leader, firstFollower, secondFollower := f.getShardMachines()
				distant := []*machine{firstFollower, secondFollower}
				if isLeaderDistant {
					distant[1] = leader
				}
				f.Network.SetDelayBetween(listMachineNames(distant), listMachineNames(excludeMachines(f.ListMachines(), distant...)), roundTrip/2)
				f.runLoad(f.ListMachines(), 20*time.Second)
				require.False(t, isReady(distant[0]) || isReady(distant[1]), "both distant nodes must be slow")
				terms := f.sumTerms()
				f.runLoad(f.ListMachines(), 15*time.Second)
				require.Equal(t, terms, f.sumTerms(), "sum of the terms")
				require.Equal(t, leader.Name, f.waitForLeader(onlyShard).Name)
			})
		})
	}
}

// A single follower cannot replace its leader.
func TestSlowLeaderTransfersLeadershipWhileAFollowerIsDown(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		slowNode, follower, stoppedFollower := f.getShardMachines()
		stoppedFollower.Kill()
		defer f.slowDownLink(slowNode)()
		f.runLoad([]*machine{follower}, 10*time.Second)
		require.Equal(t, follower.Name, f.waitForLeader(onlyShard).Name)
	})
}

func TestFullLeaderKeepsLeadershipIfOnlyASlowVoterHasSpace(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 3)
		leader, follower, slowNode := f.getShardMachines()
		defer f.slowDownLink(slowNode)()
		leader.FillMetadataVolume(0)
		follower.FillMetadataVolume(0)
		readObjects := func() {
			for range 100 {
				f.requireObjects(leader, follower)
				time.Sleep(200 * time.Millisecond)
			}
		}
		readObjects()
		terms := f.sumTerms()
		readObjects()
		require.Equal(t, terms, f.sumTerms(), "sum of the terms")
	})
}

func TestFullLeaderTransfersLeadershipIfTwoSlowVotersHaveSpace(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7}, func(_ *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		leader, firstFollower, secondFollower := f.getShardMachines()
		distant := []*machine{firstFollower, secondFollower}
		f.Network.SetDelayBetween(listMachineNames(distant), listMachineNames(excludeMachines(f.ListMachines(), distant...)), 200*time.Millisecond)
		f.runLoad([]*machine{leader}, 5*time.Second)
		leader.FillMetadataVolume(0)
		f.waitUntil("a voter with space leads", 5*time.Second, func() bool { return f.waitForLeader(onlyShard) != leader })
		f.runLoad([]*machine{leader}, 5*time.Second)
	})
}
