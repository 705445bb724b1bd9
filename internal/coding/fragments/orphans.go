package fragments

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lukechampine.com/blake3"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// MaxSearchCount is the number of references at which a caller starts DecodeOrphans. Each call decodes the same stripes again.
const MaxSearchCount = 1 << 15

// orphanSearch is one call of DecodeOrphans.
type orphanSearch struct {
	*Client
	shard cluster.GroupID
	// indexes has the references that have not been found. sizes has those of all references, in ascending order.
	indexes map[chunk.Hash][]int
	sizes   []uint32
	visit   func(index int, body *buffer.Buffer) error
}

// orphanStripe describes a stripe by the indexes of the nodes. A member that none has gets the size of the parity.
type orphanStripe struct {
	DecodeRequest
	// targetSlots are the members to decode.
	targetSlots []int
}

// DecodeOrphans finds the bodies of references for which FindByHash has no readable match. It decodes the missing members of
// the stripes that have fragments but no row, and passes each that has the hash of references[index] to visit, which borrows it.
// After an error, further bodies may exist. It does nothing unless a recovery has suspended the orphan deletion of shard.
func (c *Client) DecodeOrphans(ctx context.Context, shard cluster.GroupID, references []chunk.Reference, visit func(index int, body *buffer.Buffer) error) (err error) {
	if placement := c.maps.GetMap().GetPlacement(shard); placement == nil || !placement.IsOrphanDeletionSuspended {
		return nil
	}
	s := &orphanSearch{Client: c, shard: shard, indexes: map[chunk.Hash][]int{}, visit: visit}
	for index, reference := range references {
		s.indexes[reference.Hash], s.sizes = append(s.indexes[reference.Hash], index), append(s.sizes, reference.Size)
	}
	slices.Sort(s.sizes)
	s.sizes = slices.Compact(s.sizes)
	for start := (&chunk.ID{}); start != nil && len(s.indexes) > 0 && ctx.Err() == nil; {
		stripes, next, listErr := s.listDecodableStripes(ctx, *start)
		for page := range slices.Chunk(stripes, MaxIDCount) {
			listErr = errors.Join(listErr, s.decodeStripes(ctx, page))
		}
		if start = next; listErr != nil {
			err = listErr
		}
	}
	if len(s.indexes) == 0 {
		return nil
	}
	return errors.Join(err, ctx.Err())
}

// indexedFragment is one row of a node's index.
type indexedFragment struct {
	chunk.Reference
	node cluster.NodeID
}

// listDecodableStripes joins one page of each node's index. next is the start of the next page, or nil.
func (s *orphanSearch) listDecodableStripes(ctx context.Context, start chunk.ID) (stripes []*orphanStripe, next *chunk.ID, err error) {
	m, fragmentsByStripe := s.maps.GetMap(), map[chunk.ID][]indexedFragment{}
	nodes := slices.DeleteFunc(ListStorageNodes(m), func(node cluster.NodeID) bool { return s.isDown(m, node) })
	for nodeIndex, page := range async.Map(nodes, func(node cluster.NodeID) *[]chunk.Reference {
		page, _ := CallWithTimeout(ctx, s.Client, IndexMethod, node, &ListRequest{Shard: s.shard, After: start})
		return page
	}) {
		if page == nil {
			err = fmt.Errorf("node %s has not listed its fragments of shard %s", m.Nodes[nodes[nodeIndex]].Name, s.shard)
			continue
		}
		for index, reference := range *page {
			id := reference.ID.GetStripeID()
			fragmentsByStripe[id] = append(fragmentsByStripe[id], indexedFragment{reference, nodes[nodeIndex]})
			if index == ListPageSize-1 && (next == nil || id.Compare(*next) < 0) {
				next = &id
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(fragmentsByStripe), chunk.ID.Compare) {
		if next != nil && id == *next {
			break
		}
		if stripe := s.describeStripe(id, fragmentsByStripe[id]); stripe != nil {
			stripes = append(stripes, stripe)
		}
	}
	return stripes, next, err
}

// describeStripe returns nil unless a member of the stripe may be one of the references, and can be decoded.
func (s *orphanSearch) describeStripe(id chunk.ID, indexed []indexedFragment) *orphanStripe {
	shape, isValid := erasure.ParseShape(id)
	last := slices.MaxFunc(indexed, func(a, b indexedFragment) int { return a.ID.Compare(b.ID) })
	// The coefficients of a parity slot do not depend on the number of those that follow it.
	code := erasure.Code{Codec: erasure.CodecCauchy, DataCount: shape.DataCount, ParityCount: last.ID.GetSlot() + 1 - shape.DataCount}
	if !isValid || code.Validate() != nil {
		return nil
	}
	stripe := &orphanStripe{DecodeRequest: DecodeRequest{
		Shard: s.shard, Stripe: &object.Stripe{ID: id, Code: code.GetID(), Fragments: make([]object.Fragment, code.GetSlotCount())},
		Sources: make(Sources, code.GetSlotCount()),
	}}
	for _, fragment := range indexed {
		// A fragment with the hash of a reference could not be read.
		if slot := fragment.ID.GetSlot(); s.indexes[fragment.Hash] == nil {
			stripe.Stripe.Fragments[slot], stripe.Sources[slot] = object.Fragment{Size: fragment.Size, Hash: fragment.Hash}, append(stripe.Sources[slot], fragment.node)
		}
	}
	for slot, nodes := range stripe.Sources {
		if len(nodes) == 0 && shape.HasMember(slot) {
			stripe.targetSlots = append(stripe.targetSlots, slot)
		}
		if len(nodes) == 0 && (shape.HasMember(slot) || slot >= code.DataCount) {
			stripe.Stripe.Fragments[slot].Size = last.Size
		}
	}
	spareCount := stripe.Sources.CountSpare(stripe.Stripe)
	if stripe.Priority = Priority(spareCount); len(stripe.targetSlots) == 0 || spareCount < 0 || last.Size < s.sizes[0] || stripe.Validate() != nil {
		return nil
	}
	return stripe
}

// decodeStripes skips those of at most MaxIDCount stripes that have a row, because their holders rebuild them.
func (s *orphanSearch) decodeStripes(ctx context.Context, stripes []*orphanStripe) error {
	request := &StripesRequest{Shard: s.shard}
	for _, stripe := range stripes {
		request.IDs = append(request.IDs, stripe.Stripe.ID)
	}
	known, err := s.GetStripes(ctx, request)
	if err != nil {
		return err
	}
	for _, stripe := range stripes {
		if len(s.indexes) > 0 && !slices.ContainsFunc(known.Stripes, func(row *object.Stripe) bool { return row.ID == stripe.Stripe.ID }) {
			if decodeErr := s.decodeStripe(ctx, stripe); decodeErr != nil {
				err = decodeErr
			}
		}
	}
	return err
}

func (s *orphanSearch) decodeStripe(ctx context.Context, stripe *orphanStripe) error {
	size := GetParitySize(stripe.Stripe)
	release, err := s.degradedMemory.Acquire(ctx, stripe.Priority, GetSourceBytes(stripe.Stripe, size))
	if err != nil {
		return err
	}
	defer release()
	stripe.Slot = stripe.targetSlots[0]
	answers, slots, err := s.gatherSources(ctx, &Decoding{DecodeRequest: stripe.DecodeRequest}, 0, nil, verifyHash)
	if err != nil {
		return err
	}
	defer releaseAnswers(answers)
	for _, slot := range stripe.targetSlots {
		padded, err := decodeAnswers(stripe.getLayout(), slot, []chunk.Range{{End: size}}, answers, slots)
		if err == nil {
			err = s.visitMatches(padded[0])
		}
		if buffer.ReleaseAll(padded); err != nil {
			return err
		}
	}
	return nil
}

// visitMatches tries each size beyond which padded has only zeros. Bodies that differ only in trailing zeros all match.
func (s *orphanSearch) visitMatches(padded *buffer.Buffer) error {
	hasher, hashedSize := blake3.New(len(chunk.Hash{}), nil), 0
	first, _ := slices.BinarySearch(s.sizes, uint32(len(bytes.TrimRight(padded.Bytes(), "\x00"))))
	for _, size := range s.sizes[first:] {
		if int(size) > padded.Len() {
			break
		}
		_, _ = hasher.Write(padded.Bytes()[hashedSize:size])
		hashedSize = int(size)
		hash := chunk.Hash(hasher.Sum(nil))
		for _, index := range s.indexes[hash] {
			body := buffer.Copy(padded.Bytes()[:size])
			err := s.visit(index, body)
			if body.Release(); err != nil {
				return err
			}
		}
		delete(s.indexes, hash)
	}
	return nil
}
