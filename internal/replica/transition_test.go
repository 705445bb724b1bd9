package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func newTransition(voters, targets []cluster.NodeID, states map[cluster.NodeID]cluster.NodeState) transition {
	clusterMap := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}}
	for node, state := range states {
		clusterMap.Nodes[node] = &cluster.Node{ID: node, State: state}
	}
	return transition{
		current: cluster.NewMembership(voters), placement: &cluster.Placement{Version: 1, Nodes: targets}, clusterMap: clusterMap,
		areComplete: func(...cluster.ReplicaID) bool { return false },
	}
}

// runSteps takes every possible step, with each member caught up on the log.
func (t *transition) runSteps() {
	for range 100 {
		t.caughtUp = t.current.ListMembers()
		next, hasStep := t.planStep()
		if !hasStep {
			return
		}
		t.current = next
	}
	panic("membership steps do not end")
}

func listNodes(replicas []cluster.ReplicaID) (nodes []cluster.NodeID) {
	for _, replica := range replicas {
		nodes = append(nodes, replica.Node())
	}
	return nodes
}

func TestPlannedMoveWaitsForCompleteLearner(t *testing.T) {
	step := newTransition([]cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 4}, nil)
	step.runSteps()
	require.Equal(t, []cluster.NodeID{1, 2, 3}, listNodes(step.current.Voters))
	require.Equal(t, []cluster.NodeID{4}, listNodes(step.current.Learners))
}

func TestDrainWaitsForTheLineageOfEachRemainingVoterThatIsNotLost(t *testing.T) {
	for _, test := range []struct {
		reason     cluster.MoveReason
		lostNode   cluster.NodeID
		isPromoted bool
	}{
		{cluster.MoveDrain, 0, false}, {cluster.MoveRebalance, 0, false},
		{cluster.MoveDrain, 2, true}, {cluster.MoveDrain, 3, true}, {cluster.MoveRedundancy, 0, true},
	} {
		step := newTransition([]cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 4}, map[cluster.NodeID]cluster.NodeState{test.lostNode: cluster.NodeLost})
		step.placement.Reason = test.reason
		step.areComplete = func(...cluster.ReplicaID) bool { return true }
		step.canConfirm = func(_ cluster.ReplicaID, voters []cluster.ReplicaID) bool {
			return !slices.Contains(listNodes(voters), 2)
		}
		step.runSteps()
		require.Equal(t, test.isPromoted, step.hasTargetVoters(), "%+v", test)
	}
}

func TestLostVoterRetiresUntilEveryVoterIsComplete(t *testing.T) {
	step := newTransition([]cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 4}, map[cluster.NodeID]cluster.NodeState{3: cluster.NodeLost})
	step.runSteps()
	require.Equal(t, []cluster.NodeID{1, 2, 4}, listNodes(step.current.Voters))
	require.Equal(t, []cluster.NodeID{3}, listNodes(step.current.Retiring))
	step.areComplete = func(...cluster.ReplicaID) bool { return true }
	step.runSteps()
	require.True(t, step.isFinished())
}

func TestMoveForSpaceEndsBesideAnEarlierVoterWithoutSpace(t *testing.T) {
	for _, test := range []struct {
		reason           cluster.MoveReason
		incomplete, full []cluster.NodeID
		isFinished       bool
	}{
		{cluster.MoveRebalance, []cluster.NodeID{2}, []cluster.NodeID{2}, true},
		{cluster.MoveRedundancy, []cluster.NodeID{2}, []cluster.NodeID{2}, true},
		{cluster.MoveRebalance, []cluster.NodeID{2}, nil, false},
		{cluster.MoveRebalance, []cluster.NodeID{4}, []cluster.NodeID{4}, false},
		{cluster.MoveRebalance, []cluster.NodeID{2, 4}, []cluster.NodeID{2}, false},
		{cluster.MoveRebalance, []cluster.NodeID{1, 2}, []cluster.NodeID{1, 2}, false},
		{cluster.MoveDrain, []cluster.NodeID{2}, []cluster.NodeID{2}, false},
		{cluster.MoveRebuild, []cluster.NodeID{2}, []cluster.NodeID{2}, false},
	} {
		step := newTransition([]cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 4}, map[cluster.NodeID]cluster.NodeState{3: cluster.NodeLost})
		step.placement.Reason, step.placement.SourceNodes = test.reason, []cluster.NodeID{1, 2, 3}
		step.areComplete = func(replicas ...cluster.ReplicaID) bool {
			return !slices.ContainsFunc(listNodes(replicas), func(node cluster.NodeID) bool { return slices.Contains(test.incomplete, node) })
		}
		step.lacksSpace = func(voter cluster.ReplicaID) bool { return slices.Contains(test.full, voter.Node()) }
		step.runSteps()
		require.Equal(t, test.isFinished, step.isFinished(), "%+v", test)
		step.placement.SourceNodes = append(step.placement.SourceNodes, 5)
		require.False(t, step.canReleaseSources(), "a source has no successor")
	}
}

func TestGoneVoterLeavesWhileItsSuccessorBackfills(t *testing.T) {
	step := newTransition([]cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 4}, map[cluster.NodeID]cluster.NodeState{3: cluster.NodeGone})
	step.runSteps()
	require.True(t, step.isFinished())
}

func TestLeaderWithOldMapTakesNoStep(t *testing.T) {
	step := newTransition([]cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 4}, nil)
	step.current.PlacementVersion = 2
	_, hasStep := step.planStep()
	require.False(t, hasStep)
}

func TestRetargetedMovesKeepCompleteCopiesAndFinish(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		step := newTransition([]cluster.NodeID{1, 2, 3}, []cluster.NodeID{1, 2, 3}, nil)
		complete := slices.Clone(step.current.Voters)
		step.areComplete = func(replicas ...cluster.ReplicaID) bool { return len(subtract(replicas, complete)) == 0 }
		for range 40 {
			switch members := step.current.ListMembers(); random.IntN(4) {
			case 0:
				step.placement = &cluster.Placement{Version: step.placement.Version + 1}
				for _, index := range random.Perm(6)[:3] {
					step.placement.Nodes = append(step.placement.Nodes, cluster.NodeID(index+1))
				}
			case 1:
				complete = append(complete, members[random.IntN(len(members))])
			default:
				step.caughtUp = members
				if next, hasStep := step.planStep(); hasStep {
					step.current = next
				}
			}
			require.Len(t, step.current.Voters, 3, "seed %d", seed)
			require.Empty(t, subtract(step.current.Voters, complete), "seed %d", seed)
		}
		step.areComplete = func(...cluster.ReplicaID) bool { return true }
		step.runSteps()
		require.True(t, step.isFinished(), "seed %d: %+v", seed, step.current)
	}
}

func TestGoneVoterLeavesBeforeOneThatMayReturn(t *testing.T) {
	states := map[cluster.NodeID]cluster.NodeState{2: cluster.NodeLost, 3: cluster.NodeGone}
	for _, targets := range [][]cluster.NodeID{{1, 4, 5}, {1, 4, 3}} {
		step := newTransition([]cluster.NodeID{1, 2, 3}, targets, states)
		for len(step.current.OutgoingVoters) == 0 {
			step.caughtUp = []cluster.ReplicaID{step.current.FindMember(4)}
			next, hasStep := step.planStep()
			require.True(t, hasStep)
			step.current = next
		}
		require.Equal(t, []cluster.NodeID{1, 2, 4}, listNodes(step.current.Voters), "targets %v", targets)
	}
}

func TestAbandonedRebuildTargetRetiresUnlessItIsComplete(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		step := newTransition([]cluster.NodeID{1, 2, 4}, []cluster.NodeID{1, 2, 3}, nil)
		step.placement = step.placement.Retarget([]cluster.NodeID{1, 2, 4}, cluster.MoveRebuild).Retarget([]cluster.NodeID{1, 2, 5}, cluster.MoveRebuild)
		step.areComplete = func(replicas ...cluster.ReplicaID) bool {
			return isComplete && !slices.Contains(listNodes(replicas), 5)
		}
		step.runSteps()
		require.Equal(t, isComplete, slices.Contains(listNodes(step.current.Voters), 4))
		require.Equal(t, !isComplete, slices.Contains(listNodes(step.current.Retiring), 4))
	}
}

func TestLearnerReplacesTheOutgoingVoterOfItsZone(t *testing.T) {
	step := newTransition([]cluster.NodeID{4, 2, 3}, []cluster.NodeID{1, 5, 3}, nil)
	for id, zone := range map[cluster.NodeID]string{1: "a", 2: "b", 3: "c", 4: "a", 5: "d"} {
		step.clusterMap.Nodes[id] = &cluster.Node{ID: id, Zone: zone}
	}
	step.clusterMap.Nodes[2].State = cluster.NodeLost
	step.runSteps()
	require.Equal(t, []cluster.NodeID{4, 3, 5}, listNodes(step.current.Voters))
	step.areComplete = func(...cluster.ReplicaID) bool { return true }
	step.runSteps()
	require.True(t, step.isFinished())
}
