package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/erasure/holderplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// newMapWithHolders has the nodes 1 to nodeCount in as many zones. The first six hold a code 4+2 of the only shard.
func newMapWithHolders(nodeCount int) *cluster.Map {
	m := &cluster.Map{Version: 1, ClusterVersion: cluster.Version5, Nodes: map[cluster.NodeID]*cluster.Node{}, Control: &cluster.Placement{}}
	set := cluster.HolderSet{Code: cluster.NewCodeID(1, 4, 2)}
	for index := range nodeCount {
		id := cluster.NodeID(index + 1)
		if m.Nodes[id] = (&cluster.Node{ID: id, Name: id.String(), Zone: id.String()}); index < 6 {
			set.Slots = append(set.Slots, cluster.HolderSlot{Holder: id})
		}
	}
	m.Shards = []*cluster.Placement{{HolderSets: []cluster.HolderSet{set}}}
	return m
}

func TestHolderChangeNeedsTheExpectedHolders(t *testing.T) {
	m := newMapWithHolders(6)
	set := m.Shards[0].HolderSets[0]
	for _, expected := range []*cluster.HolderSet{nil, {Code: set.Code}} {
		change, refused := newHolderCommand(holderChange{Code: set.Code, Expected: expected}).computeDelta(m)
		require.Nil(t, refused)
		require.Nil(t, change)
	}
	change, _ := newHolderCommand(holderChange{Code: set.Code, Expected: &set}).computeDelta(m)
	require.Empty(t, change.applyTo(m).Shards[0].HolderSets)
	require.Equal(t, m.Shards[0].HolderSets, m.Shards[0].Retarget([]cluster.NodeID{1}, cluster.MoveRebuild).Settle().HolderSets)
}

func TestHolderIsNotRemovedOrDrainedBelowItsCode(t *testing.T) {
	m := newMapWithHolders(6)
	require.ErrorContains(t, placement.CheckRemoval(m, 1), "drain it first")
	require.ErrorContains(t, checkDrain(m, m.Nodes[1]), "needs 6 storage nodes")
	m.Nodes[1].IsDown, m.Nodes[2].IsDown = true, true
	require.NoError(t, placement.CheckRemoval(m, 1))
	m.Nodes[3].IsDown = true
	require.ErrorContains(t, placement.CheckRemoval(m, 1), "3 holders")
}

func TestOnlyNecessaryHolderMovesUseHeadroom(t *testing.T) {
	m, usages := newMapWithHolders(7), map[cluster.NodeID]*placement.Usage{}
	for id := range m.Nodes {
		slot := placement.SlotUsage{Code: m.Shards[0].HolderSets[0].Code, ByteCount: 8, IsComplete: true}
		usages[id] = &placement.Usage{StoredBytes: 90, AvailableBytes: 10, Slots: []placement.SlotUsage{slot}}
	}
	sets := listHolderSets(m, usages)
	require.Empty(t, planHolders(m, sets, holderplan.Options{}, usages))
	require.NoError(t, holderplan.CheckDrainSpace(m, sets, 1, listFreeBytes(usages, true)))
	m.Nodes[1].State = cluster.NodeLost
	require.Equal(t, cluster.HolderSlot{Holder: 1, Incoming: 7, Reason: cluster.HolderMoveRebuild}, planHolders(m, sets, holderplan.Options{}, usages)[0].Slots[0])
	usages[7].AvailableBytes = 7
	require.ErrorContains(t, holderplan.CheckDrainSpace(m, sets, 2, listFreeBytes(usages, true)), "8 B free")
}

func TestIncompleteSlotLeavesAFullNode(t *testing.T) {
	m, usages := newMapWithHolders(8), map[cluster.NodeID]*placement.Usage{}
	complete := placement.SlotUsage{Code: m.Shards[0].HolderSets[0].Code, ByteCount: 8, IsComplete: true}
	for id := range m.Nodes {
		usages[id] = &placement.Usage{StoredBytes: 10, AvailableBytes: 90, Slots: []placement.SlotUsage{complete}}
	}
	full := &placement.Usage{StoredBytes: 100, Slots: []placement.SlotUsage{{Code: complete.Code, ByteCount: 8, MissingBytes: 3}}}
	planFirstSlot := func() cluster.HolderSlot {
		m.Shards[0].HolderSets[0].Slots = planHolders(m, listHolderSets(m, usages), holderplan.Options{}, usages)[0].Slots
		return m.Shards[0].HolderSets[0].Slots[0]
	}
	usages[1] = full
	first := planFirstSlot()
	require.Equal(t, cluster.HolderMoveSpace, first.Reason)
	usages[first.Incoming] = full
	require.ElementsMatch(t, []cluster.NodeID{7, 8}, []cluster.NodeID{first.Incoming, planFirstSlot().Incoming})
}

func TestSlotLeavesAHolderWithoutSpace(t *testing.T) {
	for _, slotBytes := range []int64{0, 5} {
		m, usages := newMapWithHolders(7), map[cluster.NodeID]*placement.Usage{}
		for id := range m.Nodes {
			slot := placement.SlotUsage{Code: m.Shards[0].HolderSets[0].Code, ByteCount: slotBytes, IsComplete: true}
			usages[id] = &placement.Usage{StoredBytes: 90, AvailableBytes: 10, Slots: []placement.SlotUsage{slot}}
		}
		plan := func() []holderplan.Change {
			return planHolders(m, listHolderSets(m, usages), holderplan.Options{}, usages)
		}
		require.Empty(t, plan())
		usages[2].AvailableBytes = 0
		require.Len(t, plan(), 1, "slot of %d bytes", slotBytes)
		require.Equal(t, cluster.HolderSlot{Holder: 2, Incoming: 7, Reason: cluster.HolderMoveSpace}, plan()[0].Slots[1])
		usages[7].AvailableBytes = slotBytes
		require.Empty(t, plan(), "the slot would fill its target")
	}
}
