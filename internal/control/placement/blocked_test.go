package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestFullVoterLeavesAShardThatIsAlreadyMoving(t *testing.T) {
	for _, reason := range []cluster.MoveReason{cluster.MoveRebalance, cluster.MoveDrain, cluster.MoveRebuild} {
		m := newTestMap(3, 3, 1)
		setState(m, 1, map[cluster.MoveReason]cluster.NodeState{cluster.MoveDrain: cluster.NodeDraining, cluster.MoveRebuild: cluster.NodeLost}[reason])
		m.Shards[0] = m.Shards[0].Retarget([]cluster.NodeID{addNode(m, "zone3"), 2, 3}, reason)
		m.Control.Nodes = []cluster.NodeID{2, 3, addNode(m, "zone4")}
		setCapacities(m, func(cluster.NodeID) int64 { return 100 })
		options := Options{Usages: makeUsages(m, 10)}
		options.Usages[4] = options.Usages[2]
		options.Usages[3] = &Usage{StoredBytes: 6, Replicas: map[cluster.GroupID]ReplicaUsage{0: {ByteCount: 10, MissingBytes: 4}}}
		applyPlan(m, options)
		require.Equal(t, []cluster.NodeID{4, 2}, m.Shards[0].Nodes[:2], reason)
		require.NotContains(t, m.Shards[0].Nodes, cluster.NodeID(3), reason)
		require.Empty(t, PlanRepairs(m, Options{}), reason)
		require.Empty(t, Plan(m, options), reason)
	}
}

func TestRebuildReturnsFromAFullTargetToAnEarlierOne(t *testing.T) {
	m := newTestMap(3, 3, 1)
	setState(m, 3, cluster.NodeGone)
	first := addNode(m, "zone2")
	applyPlan(m, Options{})
	small := addNode(m, "zone3")
	m.Nodes[first].IsDown = true
	applyPlan(m, Options{StalledNodes: map[cluster.NodeID]bool{first: true}})
	require.Contains(t, m.Shards[0].Nodes, small)
	m.Nodes[first].IsDown = false
	setCapacities(m, func(cluster.NodeID) int64 { return 100 })
	m.Nodes[small].CapacityBytes = 5
	applyPlan(m, Options{Usages: makeUsages(m, 10)})
	require.ElementsMatch(t, []cluster.NodeID{1, 2, first}, m.Shards[0].Nodes)
}

func TestRebuildLeavesATargetWithAFullMetadataVolume(t *testing.T) {
	m, successor := newWipedMap()
	applyPlan(m, Options{Successors: map[cluster.NodeID]cluster.NodeID{1: successor}})
	options := Options{Usages: makeUsages(m, 10)}
	options.Usages[successor].IsMetadataFull = true
	for range 3 {
		applyPlan(m, options)
		require.Zero(t, GetDrainProgress(m, successor).WaitingCount)
		settleAll(m)
	}
}

func TestDrainNeedsATargetWithMetadataSpace(t *testing.T) {
	m := newTestMap(4, 4, 8)
	setCapacities(m, func(cluster.NodeID) int64 { return 1000 })
	usages := makeUsages(m, 10)
	usages[4].IsMetadataFull = true
	require.ErrorContains(t, CheckDrainSpace(m, 1, usages), `metadata volume of "node4"`)
	require.NoError(t, CheckDrainSpace(m, 4, usages))
}

func TestPauseKeepsAVoterOfARevertedMoveUnlessItsVolumeIsCritical(t *testing.T) {
	for _, isCritical := range []bool{false, true} {
		m := newTestMap(3, 3, 1)
		m.Shards[0] = m.Shards[0].Retarget([]cluster.NodeID{addNode(m, "zone3"), 2, 3}, cluster.MoveRebalance).
			Retarget([]cluster.NodeID{1, 2, 3}, cluster.MoveRevert)
		m.Settings.IsRebalancePaused = true
		setCapacities(m, func(cluster.NodeID) int64 { return 100 })
		options := Options{Usages: makeUsages(m, 10)}
		options.Usages[3].IsMetadataFull, options.Usages[3].IsMetadataCritical = true, isCritical
		applyPlan(m, options)
		require.Equal(t, !isCritical, slices.Contains(m.Shards[0].Nodes, 3))
	}
}

func TestMovesEndIfMetadataVolumesAreTooSmallForTheirShare(t *testing.T) {
	const fittingCount = 5
	for _, smallNodeCount := range []int{1, 2} {
		for _, roundsPerMove := range []int{1, 3} {
			m := newTestMap(3, 3, 32)
			var smallNodes []cluster.NodeID
			for range smallNodeCount {
				smallNodes = append(smallNodes, addNode(m, "zone3"))
			}
			setCapacities(m, func(cluster.NodeID) int64 { return 1000 })
			countReplicas := func(id cluster.NodeID) int { return newPlanner(m, Options{}, 0).nodes[id].replicaCount }
			options := Options{ReplicaLimits: ReplicaLimits{}}
			for round, idleCount := 1, 0; idleCount <= roundsPerMove; round++ {
				require.Less(t, round, 100, "%d small nodes, %d rounds per move", smallNodeCount, roundsPerMove)
				options.Usages = makeUsages(m, 10)
				for _, id := range smallNodes {
					isFull := countReplicas(id) > fittingCount
					options.Usages[id].IsMetadataFull, options.Usages[id].IsMetadataCritical = isFull, isFull
				}
				options.ReplicaLimits.RecordUsages(m, options.Usages, time.Time{})
				if idleCount++; len(applyPlan(m, options)) > 0 {
					idleCount = 0
				}
				if round%roundsPerMove == 0 {
					settleAll(m)
				}
			}
			for _, id := range smallNodes {
				require.Positive(t, countReplicas(id))
				require.LessOrEqual(t, countReplicas(id), fittingCount)
			}
		}
	}
}

func TestReplicaLimitEndsWithALargerVolumeOrItsLifetime(t *testing.T) {
	m, limits, startTime := newTestMap(3, 3, 8), ReplicaLimits{}, time.Unix(1, 0)
	full := &Usage{IsMetadataFull: true, MetadataCapacityBytes: 100}
	limits.RecordUsages(m, map[cluster.NodeID]*Usage{1: full, 2: full, addNode(m, "zone3"): full}, startTime)
	require.Len(t, limits, 2, "a node without replicas gets no limit")
	limits.RecordUsages(m, map[cluster.NodeID]*Usage{1: {MetadataCapacityBytes: 200}, 2: {MetadataCapacityBytes: 100}}, startTime)
	require.NotContains(t, limits, cluster.NodeID(1))
	require.False(t, limits.RemoveExpired(startTime.Add(replicaLimitLifetime-time.Second)))
	require.True(t, limits.RemoveExpired(startTime.Add(replicaLimitLifetime)))
	require.Empty(t, limits)
}

func TestReplicaLimitDoesNotBlockARebuild(t *testing.T) {
	m := newTestMap(3, 3, 1)
	setState(m, 3, cluster.NodeGone)
	full := addNode(m, "zone2")
	applyPlan(m, Options{})
	limited := addNode(m, "zone3")
	setCapacities(m, func(cluster.NodeID) int64 { return 100 })
	options := Options{Usages: makeUsages(m, 10), ReplicaLimits: ReplicaLimits{limited: {}}}
	options.Usages[full].IsMetadataFull = true
	applyPlan(m, options)
	require.Contains(t, m.Shards[0].Nodes, limited)
}

func TestReplicaLimitDelaysAnEvacuationToTheOnlyTargetByABackoff(t *testing.T) {
	m, now := newTestMap(3, 3, 1), time.Unix(1, 0)
	m.Settings.IsRebalancePaused = true
	source, target := cluster.NodeID(3), addNode(m, "zone3")
	setCapacities(m, func(cluster.NodeID) int64 { return 100 })
	options := Options{ReplicaLimits: ReplicaLimits{}}
	isEvacuatedAfter := func(delay time.Duration) bool {
		options.Usages = makeUsages(m, 10)
		options.Usages[source].IsMetadataFull, options.Usages[source].IsMetadataCritical = true, true
		options.ReplicaLimits.RecordUsages(m, options.Usages, now.Add(delay))
		applyPlan(m, options)
		settleAll(m)
		return slices.Contains(m.Shards[0].Nodes, target)
	}
	// The replica fills each volume that it moves to.
	for _, backoff := range []time.Duration{0, time.Minute, time.Minute, 4 * time.Minute, 4 * time.Minute, 16 * time.Minute} {
		require.False(t, backoff > 0 && isEvacuatedAfter(backoff-time.Second), backoff)
		require.True(t, isEvacuatedAfter(backoff), backoff)
		source, target, now = target, source, now.Add(backoff)
	}
}

func TestMoveToAFullNodeIsRevertedOnceItHasStalled(t *testing.T) {
	m := newTestMap(3, 3, 2)
	target := addNode(m, m.Nodes[1].Zone)
	setCapacities(m, func(cluster.NodeID) int64 { return 100 })
	options := Options{Usages: makeUsages(m, 10), IsRebalanceDeferred: true}
	// The source and the target are full, and only the target could hold one whole shard.
	for id, storedBytes := range map[cluster.NodeID]int64{1: 8, target: 12} {
		partial := ReplicaUsage{ByteCount: 10, MissingBytes: 10 - storedBytes/2}
		options.Usages[id] = &Usage{StoredBytes: storedBytes, Replicas: map[cluster.GroupID]ReplicaUsage{0: partial, 1: partial}}
	}
	for index, shard := range m.Shards {
		m.Shards[index] = shard.Retarget(keepSlots(shard.Nodes, []cluster.NodeID{2, 3, target}), cluster.MoveRebalance)
	}
	require.Empty(t, Plan(m, options))

	options.Usages[target].Replicas[0] = ReplicaUsage{ByteCount: 10, MissingBytes: 4, IsStalled: true}
	require.Len(t, applyPlan(m, options), 1)
	require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, m.Shards[0].Nodes)
	require.Empty(t, Plan(m, options))
}
