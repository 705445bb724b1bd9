package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// runPlanningRounds plans as the control leader does, and completes the moves, until none is left. It returns the
// number of replicas that were copied, and the highest number that a node had to store.
func runPlanningRounds(t *testing.T, m *cluster.Map, shardBytes int64, isRebalanceDeferred bool) (copyCount, maxReplicaCount int) {
	for range 1000 {
		for roundCount := 0; ; roundCount++ {
			require.Less(t, roundCount, 100, "the targets keep changing")
			moves := PlanRepairs(m, Options{})
			for _, move := range moves {
				*m.GetPlacement(move.Group) = *m.GetPlacement(move.Group).Retarget(move.Nodes, move.Reason)
			}
			if len(moves)+len(applyPlan(m, Options{Usages: makeUsages(m, shardBytes), IsRebalanceDeferred: isRebalanceDeferred})) == 0 {
				break
			}
		}
		if !slices.ContainsFunc(m.Shards, func(shard *cluster.Placement) bool { return !shard.IsSettled() }) {
			return copyCount, maxReplicaCount
		}
		replicaCounts := map[cluster.NodeID]int{}
		for _, shard := range m.Shards {
			added := subtract(shard.Nodes, shard.GetSettledNodes())
			copyCount += len(added)
			for _, id := range slices.Concat(added, shard.GetSettledNodes()) {
				replicaCounts[id]++
				maxReplicaCount = max(maxReplicaCount, replicaCounts[id])
			}
		}
		settleAll(m)
	}
	require.Fail(t, "the planner does not converge")
	return copyCount, maxReplicaCount
}

func TestNodesThatReturnFirstToAWipedZoneAreNotOverloaded(t *testing.T) {
	const nodeCount, shardCount, shardBytes, share = 90, 720, 100, 24
	for _, outage := range []struct {
		zoneCount int
		state     cluster.NodeState
	}{{3, cluster.NodeActive}, {9, cluster.NodeActive}, {3, cluster.NodeLost}, {9, cluster.NodeLost}} {
		zoneCount, state := outage.zoneCount, outage.state
		for _, fillPercent := range []int64{10, 50, 80} {
			t.Run(fmt.Sprintf("%d zones, %v, %d%% full", zoneCount, state, fillPercent), func(t *testing.T) {
				m, capacityBytes := newTestMap(nodeCount, zoneCount, shardCount), share*shardBytes*100/fillPercent
				setCapacities(m, func(cluster.NodeID) int64 { return capacityBytes })
				var wiped []cluster.NodeID
				for id := cluster.NodeID(1); id <= nodeCount; id += cluster.NodeID(zoneCount) {
					setState(m, id, state)
					wiped, m.Nodes[id].IsDown = append(wiped, id), true
				}
				var copyCount, maxReplicaCount int
				runRounds := func(isRebalanceDeferred bool) {
					copies, replicas := runPlanningRounds(t, m, shardBytes, isRebalanceDeferred)
					copyCount, maxReplicaCount = copyCount+copies, max(maxReplicaCount, replicas)
				}
				runRounds(true)
				for _, id := range wiped {
					setState(m, id, cluster.NodeGone)
					successor := m.Nodes[addNode(m, "zone0")]
					successor.Name, successor.CapacityBytes = m.Nodes[id].Name, capacityBytes
					runRounds(true)
				}
				runRounds(false)
				t.Logf("%d copies for %d lost replicas; at most %d replicas on a node", copyCount, len(wiped)*share, maxReplicaCount)
				require.LessOrEqual(t, int64(maxReplicaCount)*shardBytes, capacityBytes)
				if state == cluster.NodeActive {
					require.LessOrEqual(t, maxReplicaCount, share*5/4)
				}
				requireDistinctZones(t, m)
				replicaCounts, _ := countLoads(m)
				lowest, highest := getRange(replicaCounts)
				require.LessOrEqual(t, highest-lowest, 1, "replicas %v", replicaCounts)
			})
		}
	}
}
