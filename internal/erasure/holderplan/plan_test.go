package holderplan

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

var productionCode = erasure.Code{Codec: erasure.CodecCauchy, DataCount: 8, ParityCount: 4}

// fixture applies plans, and checks each against the rules that hold in every state. A slot has one byte.
type fixture struct {
	t       require.TestingT
	m       *cluster.Map
	sets    []Set
	options Options
	// maxSlotCounts, unless nil, limits the space of the nodes that it has.
	maxSlotCounts map[cluster.NodeID]int
	moveCounts    map[cluster.HolderMoveReason]int
}

func newFixture(t require.TestingT, code erasure.Code, shardCount, zoneCount, nodesPerZone int) *fixture {
	f := &fixture{t: t, m: &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}}, moveCounts: map[cluster.HolderMoveReason]int{}}
	for index := range zoneCount * nodesPerZone {
		f.addNode(index%zoneCount, 1000)
	}
	for shard := range shardCount {
		f.sets = append(f.sets, Set{Shard: cluster.GroupID(shard), Code: code, Weight: 1, SlotBytes: 1})
	}
	return f
}

func (f *fixture) addNode(zoneIndex int, capacity int64) cluster.NodeID {
	id := cluster.NodeID(len(f.m.Nodes) + 1)
	f.m.Nodes[id] = &cluster.Node{ID: id, Zone: fmt.Sprint("zone", zoneIndex), CapacityBytes: capacity}
	return id
}

func (f *fixture) countSlots() map[cluster.NodeID]int {
	counts := map[cluster.NodeID]int{}
	for _, set := range f.sets {
		for _, slot := range set.Slots {
			counts[getFinalHolder(slot)]++
		}
	}
	return counts
}

func (f *fixture) getMaxZoneCount() (highest int) {
	for _, set := range f.sets {
		counts := map[string]int{}
		for _, slot := range set.Slots {
			zone := f.m.Nodes[slot.Holder].Zone
			counts[zone]++
			highest = max(highest, counts[zone])
		}
	}
	return highest
}

func (f *fixture) applyPlan() []Change {
	if counts := f.countSlots(); f.maxSlotCounts != nil {
		f.options.FreeBytes = map[cluster.NodeID]int64{}
		for id := range f.m.Nodes {
			f.options.FreeBytes[id] = 1 << 40
			if limit, isLimited := f.maxSlotCounts[id]; isLimited {
				f.options.FreeBytes[id] = int64(limit - counts[id])
			}
		}
	}
	changes := Plan(f.m, f.sets, f.options)
	require.Equal(f.t, changes, Plan(f.m, f.sets, f.options), "Plan is not deterministic, or changed its input")
	for _, change := range changes {
		f.checkChange(f.sets[change.SetIndex], change.Slots)
		f.sets[change.SetIndex].Slots = change.Slots
	}
	moveCounts := map[cluster.NodeID]int{}
	for _, set := range f.sets {
		for _, slot := range set.Slots {
			if slot.Reason > cluster.HolderMoveRebuild {
				moveCounts[slot.Holder]++
				moveCounts[slot.Incoming]++
				require.LessOrEqual(f.t, max(moveCounts[slot.Holder], moveCounts[slot.Incoming]), MaxMovesPerNode)
			}
		}
	}
	return changes
}

func (f *fixture) checkChange(set Set, slots []cluster.HolderSlot) {
	require.Len(f.t, slots, set.Code.GetSlotCount())
	isUsed := map[cluster.NodeID]bool{}
	for index, slot := range slots {
		require.False(f.t, isUsed[slot.Holder] || isUsed[slot.Incoming] || slot.Holder == slot.Incoming, "a node repeats in %v", slots)
		isUsed[slot.Holder], isUsed[slot.Incoming] = true, slot.Incoming != 0
		if len(set.Slots) == 0 {
			continue
		}
		require.Equal(f.t, set.Slots[index].Holder, slot.Holder, "I7: the holder changed before its successor was complete")
		if slot.Incoming == 0 || slot.Incoming == set.Slots[index].Incoming {
			continue
		}
		f.moveCounts[slot.Reason]++
		target := f.m.Nodes[slot.Incoming]
		require.False(f.t, target.IsDown || target.IsInMaintenance || target.State >= cluster.NodeLost)
		require.Equal(f.t, slot.Reason == cluster.HolderMoveRebuild, f.m.Nodes[slot.Holder].State >= cluster.NodeLost)
		for otherIndex, other := range slots {
			if node := f.m.Nodes[other.Holder]; slot.Reason != cluster.HolderMoveRebuild && otherIndex != index {
				require.False(f.t, set.IsDegraded || other.Incoming != 0 || node.IsDown || node.State >= cluster.NodeLost, "I7: planned move in %v", slots)
			}
		}
	}
}

// completeMoves reports whether it has completed any.
func (f *fixture) completeMoves(isSelected func() bool) (isCompleted bool) {
	for _, set := range f.sets {
		for index, slot := range set.Slots {
			if slot.Incoming != 0 && isSelected() {
				var err error
				set.Slots[index], err = CompleteMove(slot, slot.Incoming)
				require.NoError(f.t, err)
				isCompleted = true
			}
		}
	}
	return isCompleted
}

// settle runs until nothing changes, and returns the number of moves for each reason since the last call.
func (f *fixture) settle() map[cluster.HolderMoveReason]int {
	for round := 0; ; round++ {
		require.Less(f.t, round, 500, "the plans do not converge")
		if changes := f.applyPlan(); !f.completeMoves(func() bool { return true }) && len(changes) == 0 {
			counts := f.moveCounts
			f.moveCounts = map[cluster.HolderMoveReason]int{}
			return counts
		}
	}
}

func TestFirstHoldersAreEvenAndScattered(t *testing.T) {
	f := newFixture(t, productionCode, 720, 6, 15)
	for id, node := range f.m.Nodes {
		node.CapacityBytes = 1e9 + int64(id)
	}
	require.Empty(t, f.settle())
	require.Equal(t, 2, f.getMaxZoneCount())
	peers, dataCounts := map[cluster.NodeID]map[cluster.NodeID]bool{}, map[cluster.NodeID]int{}
	for id := range f.m.Nodes {
		peers[id] = map[cluster.NodeID]bool{}
	}
	for _, set := range f.sets {
		for index, slot := range set.Slots {
			if index < productionCode.DataCount {
				dataCounts[slot.Holder]++
			}
			for _, other := range set.Slots {
				peers[slot.Holder][other.Holder] = true
			}
		}
	}
	for id, count := range f.countSlots() {
		require.InDelta(t, 96, count, 1)
		require.InDelta(t, 64, dataCounts[id], 16)
		require.GreaterOrEqual(t, len(peers[id]), 88, "too few nodes would serve the rebuild of node %s", id)
	}
}

func TestHoldersFollowCapacityAndWeight(t *testing.T) {
	f := newFixture(t, productionCode, 720, 6, 8)
	for zoneIndex := range 6 {
		f.addNode(zoneIndex, 3000)
	}
	totalWeight, weights := 0.0, map[cluster.NodeID]float64{}
	for index := range f.sets {
		f.sets[index].Weight = float64(1 + index%2)
		totalWeight += 12 * f.sets[index].Weight
	}
	f.settle()
	for _, set := range f.sets {
		for _, slot := range set.Slots {
			weights[slot.Holder] += set.Weight
		}
	}
	for id, node := range f.m.Nodes {
		require.InEpsilon(t, totalWeight*float64(node.CapacityBytes)/66000, weights[id], 0.03)
	}
}

func TestDrainLossAndGrowthMoveOnlyWhatTheyMust(t *testing.T) {
	f := newFixture(t, productionCode, 720, 6, 15)
	f.settle()
	expectedCount := f.countSlots()[1]
	f.m.Nodes[1].State = cluster.NodeDraining
	require.Equal(t, map[cluster.HolderMoveReason]int{cluster.HolderMoveDrain: expectedCount}, f.settle())

	expectedCount, f.m.Nodes[2].State = f.countSlots()[2], cluster.NodeLost
	require.Len(t, f.applyPlan(), expectedCount, "all rebuilds start at once")
	require.Equal(t, map[cluster.HolderMoveReason]int{cluster.HolderMoveRebuild: expectedCount}, f.settle())

	added := f.addNode(2, 1000)
	f.m.Settings.IsRebalancePaused = true
	require.Empty(t, f.settle())
	f.m.Settings.IsRebalancePaused = false
	moveCounts := f.settle()
	require.Equal(t, map[cluster.HolderMoveReason]int{cluster.HolderMoveBalance: f.countSlots()[added]}, moveCounts)
	require.InDelta(t, 90, f.countSlots()[added], 4)
	require.Equal(t, 2, f.getMaxZoneCount())
}

func TestLostZoneIsRebuiltElsewhereAndRefilled(t *testing.T) {
	f := newFixture(t, productionCode, 60, 6, 3)
	f.settle()
	zoneNodes := []cluster.NodeID{1, 7, 13}
	for _, id := range zoneNodes {
		f.m.Nodes[id].State = cluster.NodeLost
	}
	require.Equal(t, 120, f.settle()[cluster.HolderMoveRebuild])
	require.Equal(t, 3, f.getMaxZoneCount())
	for _, id := range zoneNodes {
		f.m.Nodes[id].State = cluster.NodeActive
	}
	require.Equal(t, 120, f.settle()[cluster.HolderMoveZone])
	require.Equal(t, 2, f.getMaxZoneCount())
}

func TestRebuildIsCanceledOnlyForACompleteHolder(t *testing.T) {
	f := newFixture(t, productionCode, 1, 6, 3)
	f.settle()
	holder := f.m.Nodes[f.sets[0].Slots[0].Holder]
	holder.State = cluster.NodeLost
	f.applyPlan()
	incoming := f.sets[0].Slots[0].Incoming
	holder.State, f.sets[0].IsDegraded = cluster.NodeActive, true
	require.Empty(t, f.applyPlan())
	f.sets[0].IsDegraded = false
	f.applyPlan()
	require.Equal(t, cluster.HolderSlot{Holder: holder.ID}, f.sets[0].Slots[0])
	for _, id := range []cluster.NodeID{incoming, 0} {
		_, err := CompleteMove(f.sets[0].Slots[0], id)
		require.Error(t, err)
	}
}

func TestRebuildPrefersTheSuccessorAndFallsBackToADrainingNode(t *testing.T) {
	f := newFixture(t, productionCode, 20, 6, 2)
	f.settle()
	f.m.Nodes[1].State = cluster.NodeGone
	require.Empty(t, f.settle())
	successor, spare := f.addNode(0, 1000), f.addNode(0, 1000)
	f.options = Options{Successors: map[cluster.NodeID]cluster.NodeID{1: successor}, IsRebalanceDeferred: true}
	f.settle()
	require.Equal(t, 20, f.countSlots()[successor])
	f.m.Nodes[2].State, f.m.Nodes[spare].State = cluster.NodeGone, cluster.NodeDraining
	require.Equal(t, map[cluster.HolderMoveReason]int{cluster.HolderMoveRebuild: 20}, f.settle())
}

func TestFullZoneOverflowsOnlyToTheSafeLimit(t *testing.T) {
	f := newFixture(t, productionCode, 60, 6, 4)
	f.settle()
	f.maxSlotCounts = map[cluster.NodeID]int{1: 10, 7: 10, 13: 10, 19: 10}
	require.Equal(t, 80, f.settle()[cluster.HolderMoveSpace])
	require.Equal(t, 3, f.getMaxZoneCount())

	f = newFixture(t, productionCode, 60, 4, 4)
	f.settle()
	f.maxSlotCounts = map[cluster.NodeID]int{1: 10, 5: 10, 9: 10, 13: 10}
	require.Empty(t, f.settle())
}

func TestSetWaitsForEnoughNodesInEnoughZones(t *testing.T) {
	f := newFixture(t, productionCode, 1, 4, 3)
	f.addNode(1, 1000)
	f.m.Nodes[1].IsDown = true
	require.Empty(t, f.applyPlan())
	f.m.Nodes[1].IsDown = false
	require.Len(t, f.applyPlan(), 1)
}

func TestCheckDrain(t *testing.T) {
	f := newFixture(t, productionCode, 1, 4, 3)
	f.m.Settings.ErasureCode = productionCode.GetID()
	require.NoError(t, CheckDrain(f.m, f.sets, 1), "no set has holders")
	f.settle()
	require.ErrorContains(t, CheckDrain(f.m, f.sets, 1), "needs 12 storage nodes, and the cluster has 11")
	f.addNode(1, 1000)
	require.ErrorContains(t, CheckDrain(f.m, f.sets, 1), "4 fragments of erasure code 8+4 in one zone, expected at most 3")
	require.NoError(t, CheckDrain(f.m, f.sets, 2))
}

func TestDrainNeedsSpaceForTheConversionToASmallerCode(t *testing.T) {
	f := newFixture(t, productionCode, 2, 4, 3)
	f.settle()
	require.NoError(t, CheckDrain(f.m, f.sets, 1))
	// The slots of 7+4 have 800 bytes.
	f.sets[0].SlotBytes, f.sets[1].SlotBytes = 700, 700
	freeBytes := map[cluster.NodeID]int64{}
	for id := range f.m.Nodes {
		freeBytes[id] = 200
	}
	require.NoError(t, CheckDrainSpace(f.m, f.sets, 1, freeBytes))
	freeBytes[5]--
	require.ErrorContains(t, CheckDrainSpace(f.m, f.sets, 1, freeBytes), "lacks 1 B for the conversion of shard 1 to erasure code 7+4")
	f.m.Nodes[5].IsDown = true
	require.ErrorContains(t, CheckDrainSpace(f.m, f.sets, 1, freeBytes), "needs 11 running nodes, and 10 would remain")
}

func TestMovesLeaveAStalledTarget(t *testing.T) {
	f := newFixture(t, productionCode, 1, 13, 1)
	f.settle()
	getSlot := func() cluster.HolderSlot { return f.sets[0].Slots[0] }
	holder := f.m.Nodes[getSlot().Holder]
	holder.State = cluster.NodeDraining
	f.applyPlan()
	target := f.m.Nodes[getSlot().Incoming]
	target.IsDown = true
	require.Empty(t, f.applyPlan(), "the target is not stalled yet")
	f.options.StalledNodes = map[cluster.NodeID]bool{target.ID: true}
	f.applyPlan()
	require.Equal(t, cluster.HolderSlot{Holder: holder.ID}, getSlot())

	holder.State, f.sets[0].Slots[0] = cluster.NodeGone, cluster.HolderSlot{Holder: holder.ID, Incoming: target.ID, Reason: cluster.HolderMoveRebuild}
	require.Empty(t, f.applyPlan(), "no other target exists")
	added := f.addNode(0, 1000)
	f.applyPlan()
	require.Equal(t, cluster.HolderSlot{Holder: holder.ID, Incoming: added, Reason: cluster.HolderMoveRebuild}, getSlot())
}

func TestPlansKeepTheRulesAndConvergeAfterAnyEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(3, 7).Draw(t, "zoneCount")
		f := newFixture(t, productionCode, 12, zoneCount, rapid.IntRange(3, 5).Draw(t, "nodesPerZone"))
		code, err := erasure.NewTopology(f.m).ChooseCode()
		require.NoError(t, err)
		for index := range f.sets {
			f.sets[index].Code, f.sets[index].Weight = code, float64(rapid.IntRange(1, 4).Draw(t, "weight"))
		}
		f.applyPlan()
		for range rapid.IntRange(1, 25).Draw(t, "eventCount") {
			node := f.m.Nodes[cluster.NodeID(rapid.IntRange(1, len(f.m.Nodes)).Draw(t, "node"))]
			if node.State != cluster.NodeGone {
				node.State = cluster.NodeState(rapid.IntRange(0, 3).Draw(t, "state"))
				node.IsDown, node.IsInMaintenance = rapid.Bool().Draw(t, "isDown"), rapid.IntRange(0, 4).Draw(t, "maintenance") == 4
				if node.State == cluster.NodeGone {
					f.addNode(rapid.IntRange(0, zoneCount).Draw(t, "zone"), rapid.Int64Range(0, 4000).Draw(t, "capacity"))
				}
			}
			set := &f.sets[rapid.IntRange(0, len(f.sets)-1).Draw(t, "set")]
			set.IsDegraded = !set.IsDegraded
			f.applyPlan()
			f.completeMoves(func() bool { return rapid.Bool().Draw(t, "isComplete") })
		}
		for _, node := range f.m.Nodes {
			if node.IsDown, node.IsInMaintenance = false, false; node.State == cluster.NodeLost {
				node.State = cluster.NodeActive
			}
		}
		for index := range f.sets {
			f.sets[index].IsDegraded = false
		}
		f.settle()
		if limit, err := erasure.NewTopology(f.m).ComputeZoneLimit(code); err == nil {
			require.Equal(t, limit, f.getMaxZoneCount())
			for _, id := range slices.Sorted(maps.Keys(f.countSlots())) {
				require.Equal(t, cluster.NodeActive, f.m.Nodes[id].State, "node %s", id)
			}
		}
	})
}

func TestPlansConvergeWithinTheSafeLimitWhateverSpaceNodesHave(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, productionCode, 20, rapid.IntRange(4, 7).Draw(t, "zoneCount"), 4)
		f.settle()
		before := f.countSlots()
		f.maxSlotCounts = rapid.MapOf(rapid.SampledFrom(slices.Sorted(maps.Keys(f.m.Nodes))), rapid.IntRange(0, 20)).Draw(t, "maxSlotCounts")
		f.settle()
		require.LessOrEqual(t, f.getMaxZoneCount(), 3)
		after := f.countSlots()
		for id, limit := range f.maxSlotCounts {
			require.LessOrEqual(t, after[id], max(limit, before[id]))
		}
	})
}

func BenchmarkPlan(b *testing.B) {
	for _, zoneCount := range []int{6, 100} {
		f := newFixture(b, productionCode, 8000, zoneCount, (1000+zoneCount-1)/zoneCount)
		measure := func(name string) {
			b.Run(fmt.Sprintf("%dzones/%s", zoneCount, name), func(b *testing.B) {
				for b.Loop() {
					Plan(f.m, f.sets, f.options)
				}
			})
		}
		measure("first")
		f.settle()
		measure("settled")
		f.m.Nodes[1].State = cluster.NodeLost
		measure("loss")
		for index := range 100 {
			f.addNode(index%3, 1000)
		}
		measure("growth")
	}
}
