package deletion

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inspection"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// inspectionTimeout bounds the rehash of one page on a voter.
const inspectionTimeout = 2 * time.Minute

// rehashRemoteCopies sets IsRehashed in those of bodies, which ascend, whose verdict depends on it. It reports whether there were any.
func (d *Deleter) rehashRemoteCopies(ctx context.Context, shard Shard, bodies []Body) bool {
	idsByOwner := map[cluster.GroupID][]chunk.ID{}
	for index, body := range bodies {
		rehashed := body
		if rehashed.IsRehashed = true; Decide(shard, rehashed) == Decide(shard, body) {
			continue
		}
		bodies[index] = rehashed
		for _, owner := range shard.listRemoteOwners(body.ID) {
			idsByOwner[owner] = append(idsByOwner[owner], body.ID)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(idsByOwner)) {
		unconfirmed := idsByOwner[owner]
		// The first node is the preferred leader, which serves the reads.
		for _, node := range slices.Backward(shard.Map.GetPlacement(owner).Nodes) {
			if len(unconfirmed) > 0 && d.config.IsCompleteVoter(ctx, node, owner) {
				unconfirmed = d.rehashOnVoter(ctx, node, owner, unconfirmed)
			}
		}
		for index, body := range bodies {
			if _, isUnconfirmed := slices.BinarySearchFunc(unconfirmed, body.ID, chunk.ID.Compare); isUnconfirmed {
				bodies[index].IsRehashed = false
			}
		}
	}
	return len(idsByOwner) > 0
}

// rehashOnVoter returns those of ids that node has found damaged, or has not examined. Both lists ascend.
func (d *Deleter) rehashOnVoter(ctx context.Context, node cluster.NodeID, shard cluster.GroupID, ids []chunk.ID) (unconfirmed []chunk.ID) {
	for len(ids) > 0 {
		pageCtx, cancel := context.WithTimeout(ctx, inspectionTimeout)
		page, err := d.config.Inspect(pageCtx, node, &inspection.Request{Shard: shard, After: getPrecedingID(ids[0]), IsRehash: true, IDs: ids})
		cancel()
		if err != nil || page.IsNonVoter || !page.IsDone && page.Last.Compare(ids[0]) < 0 {
			break
		}
		for ; len(ids) > 0 && (page.IsDone || ids[0].Compare(page.Last) <= 0); ids = ids[1:] {
			if slices.ContainsFunc(page.Damaged, func(damage inventory.Damage) bool { return damage.ID == ids[0] }) {
				unconfirmed = append(unconfirmed, ids[0])
			}
		}
	}
	return append(unconfirmed, ids...)
}

// getPrecedingID returns the greatest ID below id, or zero.
func getPrecedingID(id chunk.ID) chunk.ID {
	for index := len(id) - 1; index >= 0; index-- {
		if id[index]--; id[index] != 0xff {
			return id
		}
	}
	return chunk.ID{}
}
