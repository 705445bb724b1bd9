package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// spaceModel follows the bodies on 90 nodes with paused rebalancing, in steps of a second. Other files leave each node 24 of its 252 GiB.
type spaceModel struct {
	m        *cluster.Map
	progress RebuildProgress
	seconds  int64
	// Every shard has shardBytes, and grows by writeBytes a second. A node fetches receiveBytes a second.
	shardBytes, writeBytes, receiveBytes int64
	storedBytes                          map[cluster.NodeID]map[cluster.GroupID]int64
}

const modelUsableBytes = 24 << 30

func newSpaceModel(m *cluster.Map, fillRatio float64) *spaceModel {
	s := &spaceModel{m: m, progress: RebuildProgress{}, shardBytes: int64(fillRatio * modelUsableBytes / 24), storedBytes: map[cluster.NodeID]map[cluster.GroupID]int64{}}
	m.Settings.IsRebalancePaused = true
	setCapacities(m, func(cluster.NodeID) int64 { return 252 << 30 })
	for id := range cluster.NodeID(len(m.Nodes) + 1) {
		s.storedBytes[id+1] = map[cluster.GroupID]int64{}
	}
	for group, shard := range m.IterateShards {
		for _, id := range shard.Nodes {
			s.storedBytes[id][group] = s.shardBytes
		}
	}
	return s
}

func (s *spaceModel) getFreeBytes(id cluster.NodeID) int64 {
	freeBytes := int64(modelUsableBytes)
	for _, byteCount := range s.storedBytes[id] {
		freeBytes -= byteCount
	}
	return freeBytes
}

func (s *spaceModel) makeUsages() map[cluster.NodeID]*Usage {
	usages := map[cluster.NodeID]*Usage{}
	for id, node := range s.m.Nodes {
		if !s.m.IsGone(id) {
			freeBytes := s.getFreeBytes(id)
			usages[id] = &Usage{CapacityBytes: node.CapacityBytes, StoredBytes: modelUsableBytes - freeBytes, AvailableBytes: freeBytes, Replicas: map[cluster.GroupID]ReplicaUsage{}}
			for group, byteCount := range s.storedBytes[id] {
				usages[id].Replicas[group] = ReplicaUsage{ByteCount: s.shardBytes, MissingBytes: s.shardBytes - byteCount}
			}
		}
	}
	return usages
}

// runStep plans as the control leader does, and then writes and fetches. It reports whether all shards are settled and complete.
func (s *spaceModel) runStep() (isHealed bool) {
	options, now := Options{Usages: s.makeUsages(), Progress: s.progress, IsRebalanceDeferred: true}, time.Unix(s.seconds+1, 0)
	s.progress.RecordTargets(s.m, options.Usages, now)
	s.progress.RecordUsages(options.Usages, now)
	moves := PlanRepairs(s.m, options)
	if len(moves) == 0 {
		moves = Plan(s.m, options)
	}
	for _, move := range moves {
		*s.m.GetPlacement(move.Group) = *s.m.GetPlacement(move.Group).Retarget(move.Nodes, move.Reason)
	}
	*s.m.Control = *s.m.Control.Settle()
	s.seconds, s.shardBytes, isHealed = s.seconds+1, s.shardBytes+s.writeBytes, true
	fetchedBytes := map[cluster.NodeID]int64{}
	for group, shard := range s.m.IterateShards {
		isComplete := true
		for _, id := range shard.Nodes {
			addedBytes := min(s.shardBytes-s.storedBytes[id][group], s.writeBytes+s.receiveBytes-fetchedBytes[id], s.getFreeBytes(id))
			s.storedBytes[id][group] += addedBytes
			fetchedBytes[id] += max(addedBytes-s.writeBytes, 0)
			isComplete = isComplete && s.storedBytes[id][group] == s.shardBytes
		}
		if isHealed = isHealed && isComplete; isComplete {
			for _, id := range subtract(shard.PreviousNodes, shard.Nodes) {
				delete(s.storedBytes[id], group)
			}
			*shard = *shard.Settle()
		}
	}
	return isHealed
}

func TestRebuildFillsNoReceiverWhileTheWipedNodeHasSpace(t *testing.T) {
	initial := newTestMap(90, 6, 720)
	for name, test := range map[string]struct {
		fillRatio    float64
		receiveBytes int64
		// The test ends after seconds, which is before the writes alone fill the nodes.
		seconds        int64
		expectsHealing bool
	}{
		"one more shard leaves 6%": {0.90, 250 << 20, 5, true},
		// The wiped node then receives every shard.
		"one more shard leaves 0.1%": {0.959, 1000 << 20, 30, true},
		// One more shard leaves 4%, and the writes during so slow a rebuild take 5%.
		"the writes take the rest": {0.92, 10 << 20, 120, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, isHealed := newSpaceModel(cloneMap(initial), test.fillRatio), false
			s.writeBytes, s.receiveBytes = 768<<20/60/24, test.receiveBytes
			wipeNode(s.m, 1)
			for s.seconds < test.seconds {
				isHealed = s.runStep()
				for id := range s.m.Nodes {
					require.Positive(t, s.getFreeBytes(id), "node %s after %d s", id, s.seconds)
				}
			}
			require.Equal(t, test.expectsHealing, isHealed)
		})
	}
}

func TestFullNodesLoseShardsWhileRebalancingIsPaused(t *testing.T) {
	initial := newTestMap(18, 6, 144)
	rapid.Check(t, func(t *rapid.T) {
		s := newSpaceModel(cloneMap(initial), 0.97)
		s.receiveBytes = 1 << 30
		// These nodes have one more shard each, and no space for all of its bodies.
		empty := addNode(s.m, "zone6")
		s.m.Nodes[empty].CapacityBytes = 252 << 30
		for _, index := range rapid.SliceOfNDistinct(rapid.IntRange(0, len(s.m.Shards)-1), 1, 3, rapid.ID).Draw(t, "shards") {
			group, shard := cluster.GroupID(index), s.m.Shards[index]
			p := newPlanner(s.m, Options{}, 0)
			target := rapid.SampledFrom(filter(p.eligible, func(node *nodeLoad) bool { return node.ID != empty && p.canJoin(group, node, shard.Nodes) })).Draw(t, "target")
			delete(s.storedBytes[shard.Nodes[2]], group)
			s.storedBytes[target.ID][group] = s.getFreeBytes(target.ID) % s.shardBytes
			shard.Nodes = []cluster.NodeID{shard.Nodes[0], shard.Nodes[1], target.ID}
		}
		for !s.runStep() {
			require.Less(t, s.seconds, int64(20))
		}
		requireDistinctZones(t, s.m)
		require.LessOrEqual(t, GetDrainProgress(s.m, empty).WaitingCount, 6)
		require.Empty(t, Plan(s.m, Options{Usages: s.makeUsages()}))
	})
}
