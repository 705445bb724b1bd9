// Package holderplan decides which node holds each slot of a shard's stripes. Its functions are pure and deterministic.
package holderplan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// MaxMovesPerNode bounds the planned moves that have one node as their source or target. Rebuilds have no bound.
const MaxMovesPerNode = 8

// CompleteMove returns slot once node has reported all of its fragments as verified. It refuses the late report
// of a move that has been canceled or has another target.
func CompleteMove(slot cluster.HolderSlot, node cluster.NodeID) (cluster.HolderSlot, error) {
	if node == 0 || node != slot.Incoming {
		return slot, fmt.Errorf("node %s completed a slot whose incoming holder is %s", node, slot.Incoming)
	}
	return cluster.HolderSlot{Holder: node}, nil
}

// getFinalHolder returns the holder after the current move.
func getFinalHolder(slot cluster.HolderSlot) cluster.NodeID {
	return cmp.Or(slot.Incoming, slot.Holder)
}

// Set is the holders of the stripes of one shard that have one code. No node appears twice in it.
type Set struct {
	Shard cluster.GroupID
	Code  erasure.Code
	// Slots is empty until Plan has assigned the first holders.
	Slots []cluster.HolderSlot
	// Weight is the positive, expected size of one slot relative to those of other sets, such as the shard's share of
	// the positions divided by Code.DataCount. Unlike SlotBytes, it is stable while an empty cluster fills.
	Weight float64
	// SlotBytes is the current size of the largest slot.
	SlotBytes int64
	// IsDegraded means that a holder lacks fragments, or has not reported. No planned move starts, and no rebuild is canceled.
	IsDegraded bool
	// IncompleteMask has a bit for each slot whose holder reports missing fragments. Such a slot may leave a draining or full node.
	IncompleteMask uint32
}

// Options are the inputs of Plan that the map does not hold.
type Options struct {
	// FreeBytes is what each node may still take beyond all that it has been assigned. A negative value moves slots
	// away. Unless the map is nil, a node without an entry is the target only of rebuilds.
	FreeBytes map[cluster.NodeID]int64
	// FullNodes cannot store what they have been assigned, so the moves to them end, and even empty slots leave them.
	FullNodes map[cluster.NodeID]bool
	// StalledNodes have been down for so long that the rebuilds on them get another target, and other moves to them end.
	StalledNodes map[cluster.NodeID]bool
	// Successors maps a wiped node to an incarnation that has its bodies.
	Successors map[cluster.NodeID]cluster.NodeID
	// IsRebalanceDeferred starts no move whose only purpose is balance.
	IsRebalanceDeferred bool
}

// Change replaces the Slots of sets[SetIndex]. It is valid only while those are the ones that Plan was given.
type Change struct {
	SetIndex int
	Slots    []cluster.HolderSlot
}

// Plan returns the next changes, at most one for each set. Lost slots are rebuilt all at once. A planned move starts
// only in a set that is settled and whose other holders are up, so a set has at most one, apart from those of its
// incomplete slots.
func Plan(m *cluster.Map, sets []Set, options Options) (changes []Change) {
	p := newPlanner(m, sets, options)
	for _, step := range []func(*setState){p.cancelObsoleteMoves, p.rebuildLostSlots, p.assignFirstHolders, p.evacuateSlot, p.spreadOverZones} {
		for index := range p.sets {
			step(&p.sets[index])
		}
	}
	if !options.IsRebalanceDeferred && !m.Settings.IsRebalancePaused {
		p.balanceNodes()
	}
	for index, set := range p.sets {
		if !slices.Equal(set.Slots, sets[index].Slots) {
			changes = append(changes, Change{index, set.Slots})
		}
	}
	return changes
}
