package shard

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// CodingState has the counters of erasure coding. It is zero in a shard that never had a version of object.ClassCoded.
type CodingState struct {
	// QueuedVersionCount and QueuedBytes cover tableCodingQueue.
	QueuedVersionCount int64 `cbor:"1,keyasint,omitempty"`
	QueuedBytes        int64 `cbor:"2,keyasint,omitempty"`
	// CommitCount, RemovalCount and DeadMemberCount count the stripes and members ever added, removed and deleted,
	// so that a reader can tell what has changed.
	CommitCount     uint64 `cbor:"3,keyasint,omitempty"`
	RemovalCount    uint64 `cbor:"4,keyasint,omitempty"`
	DeadMemberCount uint64 `cbor:"5,keyasint,omitempty"`
}

// StripeUsage has the totals over the stripes of one code.
type StripeUsage struct {
	StripeCount   int64 `cbor:"1,keyasint,omitempty"`
	FragmentCount int64 `cbor:"2,keyasint,omitempty"`
	// FragmentBytes counts each fragment in whole disk blocks.
	FragmentBytes int64 `cbor:"3,keyasint,omitempty"`
	// ChunkCount and ChunkBytes cover the live members, as State.ChunkCount and State.ChunkBytes cover the others.
	ChunkCount int64 `cbor:"4,keyasint,omitempty"`
	ChunkBytes int64 `cbor:"5,keyasint,omitempty"`
}

// Add returns the sum of u and other.
func (u StripeUsage) Add(other StripeUsage) StripeUsage {
	return StripeUsage{
		u.StripeCount + other.StripeCount, u.FragmentCount + other.FragmentCount, u.FragmentBytes + other.FragmentBytes,
		u.ChunkCount + other.ChunkCount, u.ChunkBytes + other.ChunkBytes,
	}
}

// MeasureFragments returns what the fragments of stripe add to the usage, times sign. It does not count the members.
func MeasureFragments(stripe *object.Stripe, sign int64) StripeUsage {
	usage := StripeUsage{StripeCount: sign}
	for _, fragment := range stripe.Fragments {
		if fragment.Size > 0 {
			usage.FragmentCount += sign
			usage.FragmentBytes += sign * int64(buffer.AlignUp(int(fragment.Size)))
		}
	}
	return usage
}

// codedChunkRow is the row of a chunk that has left tableChunk.
type codedChunkRow struct {
	Location chunk.Location `cbor:"1,keyasint"`
	// ChunkValue is the value that the chunk had in tableChunk.
	ChunkValue []byte `cbor:"2,keyasint,omitempty"`
}

func (t table) makeIDKey(shard cluster.GroupID, id chunk.ID) []byte {
	return append(t.makeKey(shard), id[:]...)
}

// findStripe returns nil if the shard has no such stripe.
func (v *view) findStripe(id chunk.ID) *object.Stripe {
	if stripe := new(object.Stripe); v.get(tableStripe.makeIDKey(v.shard, id), stripe) {
		return stripe
	}
	return nil
}

// getCodedChunk returns a zero location if the chunk is not coded.
func (v *view) getCodedChunk(id chunk.ID) (ChunkRow, chunk.Location) {
	var coded codedChunkRow
	if !v.get(tableCodedChunk.makeIDKey(v.shard, id), &coded) {
		return ChunkRow{}, chunk.Location{}
	}
	row, err := ParseChunkRow(id, coded.ChunkValue)
	v.check(err)
	return row, coded.Location
}

// findReferencedChunk returns the row of a chunk that has copies or is coded, and whether there is one.
func (v *view) findReferencedChunk(id chunk.ID) (ChunkRow, chunk.Location, bool) {
	if row, isFound := v.getChunk(id); isFound {
		return row, chunk.Location{}, true
	}
	row, location := v.getCodedChunk(id)
	return row, location, location.IsCoded()
}

// addLocations sets the location of each of extents that is coded.
func (v *view) addLocations(extents []object.Extent) {
	for index := range extents {
		_, extents[index].Location = v.getCodedChunk(extents[index].Reference.ID)
	}
}

// queryChunkStripe must read one consistent state, because a chunk moves between tables and stripes.
func (v *view) queryChunkStripe(id chunk.ID) *object.QueryResult {
	_, location, isFound := v.findReferencedChunk(id)
	switch {
	case !isFound:
		return &object.QueryResult{Error: object.ErrContentCollected}
	case !location.IsCoded():
		return &object.QueryResult{}
	}
	return &object.QueryResult{Stripe: v.findStripe(location.FragmentID.GetStripeID())}
}

func checkStripe(stripe *object.Stripe) *object.Error {
	dataCount := stripe.Code.GetDataCount()
	if dataCount == 0 || len(stripe.Fragments) != stripe.Code.GetSlotCount() || stripe.ID.GetSlot() != 0 {
		return object.ErrInvalidArgument.WithMessage("Stripe %s of code %s has %d fragments.", stripe.ID, stripe.Code, len(stripe.Fragments))
	}
	for slot, fragment := range stripe.Fragments {
		if fragment.IsLive() && (slot >= dataCount || stripe.FindMember(fragment.Member) != slot) {
			return object.ErrInvalidArgument.WithMessage("Slot %d of stripe %s is parity or repeats chunk %s.", slot, stripe.ID, fragment.Member)
		}
	}
	return nil
}

// commitStripe accepts only a stripe of an open epoch, so a fragment without a stripe is garbage once its epoch has closed.
func (t *transaction) commitStripe(operation *object.CommitStripe) *object.Result {
	stripe := operation.Stripe
	if failure := checkStripe(&stripe); failure != nil {
		return newFailure(failure)
	}
	if t.findStripe(stripe.ID) != nil {
		return &object.Result{}
	}
	if t.state.Split.HasForeignRows() {
		// It would release copies that the other side may not have yet.
		return newFailure(object.ErrStaleCommand.WithMessage("The shard is being split."))
	}
	if !t.state.IsEpochOpen(stripe.ID.Epoch()) {
		return newFailure(object.ErrChunkEpoch)
	}
	stripe.Fragments = slices.Clone(stripe.Fragments)
	usage := MeasureFragments(&stripe, 1)
	for slot, fragment := range stripe.Fragments {
		if !fragment.IsLive() {
			continue
		}
		row, _, isFound := t.findReferencedChunk(fragment.Member)
		if !isFound || row.Size != fragment.Size || row.Hash != fragment.Hash {
			stripe.Fragments[slot].Member = chunk.ID{}
			continue
		}
		t.unlinkChunk(row.ID, row.GetContentSize())
		location := chunk.Location{FragmentID: stripe.ID.GetFragmentID(slot), Code: stripe.Code}
		t.set(tableCodedChunk.makeIDKey(t.shard, row.ID), &codedChunkRow{location, row.encodeValue()})
		usage.ChunkCount, usage.ChunkBytes = usage.ChunkCount+1, usage.ChunkBytes+int64(row.GetContentSize())
	}
	if usage.ChunkCount > 0 {
		t.set(tableStripe.makeIDKey(t.shard, stripe.ID), &stripe)
		t.addStripeUsage(stripe.Code, usage)
		t.state.Coding.CommitCount++
	}
	return &object.Result{}
}

// removeMember removes a chunk from its stripe, and the stripe with its last member. It reports whether the chunk was coded.
func (t *transaction) removeMember(id chunk.ID) bool {
	if t.state.Coding.CommitCount == 0 {
		return false
	}
	row, location := t.getCodedChunk(id)
	if !location.IsCoded() {
		return false
	}
	t.delete(tableCodedChunk.makeIDKey(t.shard, id))
	stripe := t.findStripe(location.FragmentID.GetStripeID())
	if stripe == nil {
		// A recovery has accepted a state that had lost the row.
		return true
	}
	stripe.Fragments[location.FragmentID.GetSlot()].Member = chunk.ID{}
	usage, key := StripeUsage{ChunkCount: -1, ChunkBytes: -int64(row.GetContentSize())}, tableStripe.makeIDKey(t.shard, stripe.ID)
	if t.state.Coding.DeadMemberCount++; slices.ContainsFunc(stripe.Fragments, object.Fragment.IsLive) {
		t.set(key, stripe)
	} else {
		t.delete(key)
		usage = usage.Add(MeasureFragments(stripe, -1))
		t.state.Coding.RemovalCount++
	}
	t.addStripeUsage(stripe.Code, usage)
	return true
}

func (t *transaction) addStripeUsage(code cluster.CodeID, change StripeUsage) {
	var usage StripeUsage
	key := tableStripeUsage.makeKey(t.shard, uint64(code))
	t.get(key, &usage)
	if usage = usage.Add(change); usage.StripeCount <= 0 {
		t.delete(key)
	} else {
		t.set(key, &usage)
	}
}

// StripeReader reads the stripes of one state of a shard. It is valid during the call of ReadStripes that supplies it.
type StripeReader struct{ v *view }

// ReadStripes calls read with a state of shard that concurrent writes do not change. After an error, the caller
// discards all that it has read.
func ReadStripes(reader pebble.Reader, shard cluster.GroupID, read func(StripeReader)) error {
	if err := readConsistently(reader, shard, func(v *view) { read(StripeReader{v}) }); err != nil {
		return fmt.Errorf("read stripes: %w", err)
	}
	return nil
}

// GetState returns the epochs and counters.
func (r StripeReader) GetState() State { return r.v.getState().State }

// GetUsage has an entry for each code that has a stripe.
func (r StripeReader) GetUsage() map[cluster.CodeID]StripeUsage {
	usages := map[cluster.CodeID]StripeUsage{}
	for key, value := range r.v.scan(tableStripeUsage.makeKey(r.v.shard), nil) {
		var usage StripeUsage
		r.v.decode(value, &usage)
		usages[cluster.CodeID(parseNumber(key, 0))] = usage
	}
	return usages
}

// FindStripe returns nil if there is no such stripe.
func (r StripeReader) FindStripe(id chunk.ID) *object.Stripe { return r.v.findStripe(id) }

// GetMember returns the row of a live member of a stripe.
func (r StripeReader) GetMember(id chunk.ID) ChunkRow {
	row, _ := r.v.getCodedChunk(id)
	return row
}

// ListStripes returns, in ID order, up to maxCount stripes whose ID is above after.
func (r StripeReader) ListStripes(after chunk.ID, maxCount int) (stripes []*object.Stripe) {
	for _, value := range r.v.scan(tableStripe.makeKey(r.v.shard), append(tableStripe.makeIDKey(r.v.shard, after), 0)) {
		stripe := new(object.Stripe)
		if len(stripes) == maxCount || !r.v.decode(value, stripe) {
			break
		}
		stripes = append(stripes, stripe)
	}
	return stripes
}
