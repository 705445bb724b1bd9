package control

import (
	"context"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/erasure/holderplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxHolderChangeCount bounds one log entry.
const maxHolderChangeCount = 1024

// holderChange replaces one holder set of a shard, if that still equals Expected. A nil set is an absent one.
type holderChange struct {
	Shard    cluster.GroupID    `cbor:"1,keyasint,omitempty"`
	Code     cluster.CodeID     `cbor:"2,keyasint,omitempty"`
	Expected *cluster.HolderSet `cbor:"3,keyasint,omitzero"`
	Next     *cluster.HolderSet `cbor:"4,keyasint,omitzero"`
}

func newHolderCommand(changes ...holderChange) *command {
	return &command{ChangeHolders: changes, RequiredVersion: cluster.Version5}
}

// changeHolders skips each change that was planned for other holders.
func (u *update) changeHolders(changes []holderChange) *refusal {
	for _, change := range changes {
		if int(change.Shard) >= len(u.m.Shards) || !u.m.Shards[change.Shard].IsServing() {
			continue
		}
		next := *u.m.Shards[change.Shard]
		if changed := u.Placements[change.Shard]; changed != nil {
			next = *changed
		}
		if current, isFound := next.GetHolderSet(change.Code); isFound != (change.Expected != nil) || isFound && !slices.Equal(current.Slots, change.Expected.Slots) {
			continue
		}
		next.HolderSets = slices.DeleteFunc(slices.Clone(next.HolderSets), func(set cluster.HolderSet) bool { return set.Code == change.Code })
		if change.Next != nil {
			next.HolderSets = append(next.HolderSets, *change.Next)
		}
		u.Placements[change.Shard] = &next
	}
	return nil
}

// AddHolderSet asks the control leader for the holders of the stripes of shard that have code, unless it has a set.
func (c *Client) AddHolderSet(ctx context.Context, shard cluster.GroupID, code cluster.CodeID) error {
	return c.execute(ctx, newHolderCommand(holderChange{Shard: shard, Code: code, Next: &cluster.HolderSet{Code: code}}))
}

// RemoveHolderSet removes set, of whose code shard has no stripe, unless it has changed.
func (c *Client) RemoveHolderSet(ctx context.Context, shard cluster.GroupID, set cluster.HolderSet) error {
	return c.execute(ctx, newHolderCommand(holderChange{Shard: shard, Code: set.Code, Expected: &set}))
}

// CompleteHolderMove makes this node, which has all fragments of its slot of set, the holder of that slot, unless set has changed.
func (c *Client) CompleteHolderMove(ctx context.Context, shard cluster.GroupID, set cluster.HolderSet) (err error) {
	next, slot := cluster.HolderSet{Code: set.Code, Slots: slices.Clone(set.Slots)}, set.FindSlot(c.self.ID)
	if next.Slots[slot], err = holderplan.CompleteMove(set.Slots[slot], c.self.ID); err != nil {
		return err
	}
	return c.execute(ctx, newHolderCommand(holderChange{Shard: shard, Code: set.Code, Expected: &set, Next: &next}))
}

// listHolderSets describes the sets of m. Without usages, each counts as empty and complete.
func listHolderSets(m *cluster.Map, usages map[cluster.NodeID]*placement.Usage) (sets []holderplan.Set) {
	type slotKey struct {
		node  cluster.NodeID
		shard cluster.GroupID
		code  cluster.CodeID
	}
	reports := map[slotKey]placement.SlotUsage{}
	for node, usage := range usages {
		for _, slot := range usage.Slots {
			reports[slotKey{node, slot.Shard, slot.Code}] = slot
		}
	}
	for index, shard := range m.Shards {
		for _, holders := range shard.HolderSets {
			set := holderplan.Set{Shard: cluster.GroupID(index), Code: erasure.NewCode(holders.Code), Slots: holders.Slots}
			set.Weight = m.GetShardWeight(set.Shard) / float64(holders.Code.GetDataCount())
			for slotIndex, slot := range holders.Slots {
				report := reports[slotKey{slot.Holder, set.Shard, holders.Code}]
				set.SlotBytes, set.IsDegraded = max(set.SlotBytes, report.ByteCount), set.IsDegraded || usages != nil && !report.IsComplete
				if report.MissingBytes > 0 {
					set.IncompleteMask |= 1 << slotIndex
				}
			}
			sets = append(sets, set)
		}
	}
	return sets
}

func listFreeBytes(usages map[cluster.NodeID]*placement.Usage, usesHeadroom bool) map[cluster.NodeID]int64 {
	freeBytes := map[cluster.NodeID]int64{}
	for node, usage := range usages {
		freeBytes[node] = usage.GetUnassignedBytes(usesHeadroom)
	}
	return freeBytes
}

// holderPlanInputs are equal for two rounds that plan the same.
type holderPlanInputs struct {
	mapVersion          uint64
	usageTime           time.Time
	isRebalanceDeferred bool
	// stalledNodeCount suffices, because a node that returns changes the map.
	stalledNodeCount int
}

// moveHolders asks for the nodes' usages only while a slot moves or would change without them, or a node is short of space.
func (r *reconciler) moveHolders(ctx context.Context, m *cluster.Map) error {
	options := holderplan.Options{IsRebalanceDeferred: r.isRebalanceDeferred(), StalledNodes: map[cluster.NodeID]bool{}}
	for _, id := range r.outages.listDownNodes(retargetAfter) {
		options.StalledNodes[id] = true
	}
	inputs := holderPlanInputs{m.Version, r.usageTime, options.IsRebalanceDeferred, len(options.StalledNodes)}
	if inputs == r.idleHolderInputs {
		return nil
	}
	sets := listHolderSets(m, nil)
	if len(sets) == 0 || len(holderplan.Plan(m, sets, options)) == 0 && !r.hasNodeShortOfSpace() && !hasHolderMove(sets) {
		r.idleHolderInputs = inputs
		return nil
	}
	if capacities := r.refreshUsages(ctx, m); len(capacities) > 0 {
		return propose(ctx, r.group, command{SetCapacities: capacities})
	}
	sets, options.Successors = listHolderSets(m, r.usages), r.findSuccessors(ctx, m)
	var changes []holderChange
	for _, change := range planHolders(m, sets, options, r.usages) {
		set, code := sets[change.SetIndex], sets[change.SetIndex].Code.GetID()
		changes = append(changes, holderChange{set.Shard, code, &cluster.HolderSet{Code: code, Slots: set.Slots}, &cluster.HolderSet{Code: code, Slots: change.Slots}})
	}
	if len(changes) == 0 {
		return nil
	}
	r.config.Logger.Info("changing the holders of fragments", "count", len(changes))
	return propose(ctx, r.group, *newHolderCommand(changes[:min(len(changes), maxHolderChangeCount)]...))
}

func hasHolderMove(sets []holderplan.Set) bool {
	return slices.ContainsFunc(sets, func(set holderplan.Set) bool {
		return slices.ContainsFunc(set.Slots, func(slot cluster.HolderSlot) bool { return slot.Incoming != 0 })
	})
}

func (r *reconciler) hasNodeShortOfSpace() bool {
	for _, usage := range r.usages {
		if usage.IsShortOfSpace() {
			return true
		}
	}
	return false
}

// planHolders uses the nodes' headroom only for first holders, rebuilds, drains, incomplete slots and those of a node
// without any space, and only if they fit nowhere else.
func planHolders(m *cluster.Map, sets []holderplan.Set, options holderplan.Options, usages map[cluster.NodeID]*placement.Usage) []holderplan.Change {
	options.FreeBytes, options.FullNodes = listFreeBytes(usages, false), map[cluster.NodeID]bool{}
	for node, usage := range usages {
		options.FullNodes[node] = usage.GetUnassignedBytes(true) < 0
	}
	if changes := holderplan.Plan(m, sets, options); len(changes) > 0 {
		return changes
	}
	options.FreeBytes, options.IsRebalanceDeferred = listFreeBytes(usages, true), true
	if changes := slices.DeleteFunc(holderplan.Plan(m, sets, options), func(change holderplan.Change) bool {
		return sets[change.SetIndex].IncompleteMask == 0 &&
			slices.ContainsFunc(change.Slots, func(slot cluster.HolderSlot) bool { return slot.Reason > cluster.HolderMoveDrain })
	}); len(changes) > 0 {
		return changes
	}
	return planEvacuations(m, sets, options, usages)
}

// planEvacuations moves slots off the nodes without any space, because such a holder stops all new stripes of its shard.
// A target keeps half of its space, so that the slot does not fill it and return.
func planEvacuations(m *cluster.Map, sets []holderplan.Set, options holderplan.Options, usages map[cluster.NodeID]*placement.Usage) []holderplan.Change {
	hasFullNode := false
	for node, usage := range usages {
		if options.FreeBytes[node] /= 2; usage.AvailableBytes == 0 {
			options.FreeBytes[node], options.FullNodes[node], hasFullNode = -1, true, true
		}
	}
	if !hasFullNode {
		return nil
	}
	return slices.DeleteFunc(holderplan.Plan(m, sets, options), func(change holderplan.Change) bool {
		return !slices.ContainsFunc(change.Slots, func(slot cluster.HolderSlot) bool {
			return slot.Reason == cluster.HolderMoveSpace && !slices.Contains(sets[change.SetIndex].Slots, slot)
		})
	})
}
