package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// rebuildCodingRows makes the tables of erasure coding agree again, once every chunk of a version has a row in
// tableChunk or tableCodedChunk. A chunk whose stripe is lost returns to tableChunk without a body, and backfill
// then finds its fragment by the hash.
func (v *view) rebuildCodingRows(store *metastore.Store, state *stateRow) {
	set := func(key []byte, row any) { v.check(store.Set(key, codec.Marshal(row), pebble.NoSync)) }
	for key := range v.scan(tableCodedChunk.makeKey(v.shard), nil) {
		row, _ := v.getCodedChunk(metastore.ParseChunkID(key))
		v.check(store.Set(makeChunkKey(v.shard, row.ID), row.encodeValue(), pebble.NoSync))
		v.check(store.Delete(key, pebble.NoSync))
	}
	usages := map[cluster.CodeID]StripeUsage{}
	for key, value := range v.scan(tableStripe.makeKey(v.shard), nil) {
		var stripe object.Stripe
		v.decode(value, &stripe)
		usage := MeasureFragments(&stripe, 1)
		for slot, fragment := range stripe.Fragments {
			row, isFound := v.getChunk(fragment.Member)
			if !fragment.IsLive() || !isFound {
				stripe.Fragments[slot].Member = chunk.ID{}
				continue
			}
			location := chunk.Location{FragmentID: stripe.ID.GetFragmentID(slot), Code: stripe.Code}
			set(tableCodedChunk.makeIDKey(v.shard, row.ID), &codedChunkRow{location, row.encodeValue()})
			v.check(store.Delete(makeChunkKey(v.shard, row.ID), pebble.NoSync))
			usage.ChunkCount, usage.ChunkBytes = usage.ChunkCount+1, usage.ChunkBytes+int64(row.GetContentSize())
		}
		if slices.ContainsFunc(stripe.Fragments, object.Fragment.IsLive) {
			set(key, &stripe)
			usages[stripe.Code] = usages[stripe.Code].Add(usage)
		} else {
			v.check(store.Delete(key, pebble.NoSync))
		}
		state.Epoch = max(state.Epoch, stripe.ID.Epoch())
		state.Coding.CommitCount++
	}
	for code, usage := range usages {
		set(tableStripeUsage.makeKey(v.shard, uint64(code)), &usage)
	}
}
