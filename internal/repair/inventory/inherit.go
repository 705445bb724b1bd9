package inventory

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// listAncestors returns the inventories of the same kind of the shards from which this one was split, and whether that split is in progress.
func (i Inventory) listAncestors() (ancestors []Inventory, isSplitting bool) {
	if i.Maps == nil {
		return nil, false
	}
	m, shard := i.Maps.GetMap(), i.Group
	fragmentShard, hasFragments := i.Space.GetFragmentShard()
	if hasFragments {
		shard = fragmentShard
	}
	if m == nil || m.GetPlacement(shard).GetSplitPhase() == cluster.SplitAbandoned {
		return nil, false
	}
	for _, id := range m.ListAncestors(shard) {
		if hasFragments {
			ancestors = append(ancestors, i.GetFragments(id).Inventory)
		} else {
			ancestors = append(ancestors, i.GetShard(id))
		}
	}
	return ancestors, m.GetPlacement(shard).IsUnfinishedChild()
}

// InheritBodies links those of ids that the space lacks and the space of an ancestor has, and returns those that now count as copies.
// That is how the child of a split gets its bodies, and gets them back after a loss of the index. It reads no disk.
func (i Inventory) InheritBodies(ids []chunk.ID) (inherited map[chunk.ID]bool, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	ancestors, isSplitting := i.listAncestors()
	var linked []chunk.ID
	for _, ancestor := range ancestors {
		// After the split, an ancestor's copy is one that no replica has accounted for.
		isTrusted := isSplitting && !ancestor.HasUnverifiedBodies()
		err := i.Bodies.Link(context.Background(), ancestor.Space, i.Space, ids, func(batch *pebble.Batch, id chunk.ID) error {
			if linked = append(linked, id); isTrusted {
				return nil
			}
			if i.OnUnverified != nil {
				i.OnUnverified(i.Group)
			}
			return i.AddUnverified(batch, id)
		})
		if err != nil {
			return nil, err
		}
	}
	if len(linked) == 0 {
		return nil, nil
	}
	isCounted, err := i.Bodies.HasCountedBodies(i.Space, linked)
	inherited = map[chunk.ID]bool{}
	for index := range isCounted {
		if isCounted[index] {
			inherited[linked[index]] = true
		}
	}
	return inherited, err
}

// InheritBody is InheritBodies for a read, which itself reports a failure of the metadata.
func (i Inventory) InheritBody(id chunk.ID) (isInherited bool) {
	inherited, _ := i.InheritBodies([]chunk.ID{id})
	return inherited[id]
}

// InheritStripes is InheritBodies for the fragments, in any slot, of the stripes with ids, which ascend.
func (f Fragments) InheritStripes(ids []chunk.ID) (err error) {
	ancestors, _ := f.listAncestors()
	var fragmentIDs []chunk.ID
	for _, ancestor := range ancestors {
		cursor := f.Bodies.OpenCursor(f.Metadata, ancestor.Space, chunk.ID{})
		for _, id := range ids {
			for cursor.AdvanceTo(id); cursor.IsValid() && cursor.GetID().GetStripeID() == id; cursor.Next() {
				fragmentIDs = append(fragmentIDs, cursor.GetID())
			}
		}
		err = errors.Join(err, cursor.Close())
	}
	_, inheritErr := f.InheritBodies(fragmentIDs)
	return errors.Join(err, inheritErr)
}
