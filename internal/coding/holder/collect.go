package holder

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/repair/deletion"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// collectGarbage offers the unexpected and the quarantined fragments to deletion.Decide, and returns how many it has deleted.
func (w *worker) collectGarbage(ctx context.Context, slots map[cluster.CodeID]int, c *census) (deletedCount int, err error) {
	offer := func(ids []chunk.ID) error {
		for page := range slices.Chunk(ids, fragments.MaxIDCount) {
			count, err := w.deleteIfGarbage(ctx, page)
			if deletedCount += count; err != nil {
				return err
			}
		}
		return nil
	}
	quarantined, err := w.service.bodies.ListQuarantinedChunks(fragments.MaxIDCount)
	if err == nil {
		err = offer(quarantined[w.local.Space])
	}
	if err == nil && c.hasGarbage {
		err = w.walkPages(ctx, slots, c.startEpoch, func(page scanPage) error { return offer(page.listGarbage(slots)) })
	}
	return deletedCount, err
}

// deleteIfGarbage collects the evidence about the fragments with ids, which ascend.
func (w *worker) deleteIfGarbage(ctx context.Context, ids []chunk.ID) (int, error) {
	s, request := w.service, &fragments.StripesRequest{Shard: w.shard}
	for _, id := range ids {
		request.IDs = append(request.IDs, id.GetStripeID())
	}
	request.IDs = slices.Compact(request.IDs)
	first, err := s.config.Client.GetStripes(ctx, request)
	if err != nil {
		return 0, err
	}
	responses := []*fragments.StripesResponse{first}
	if len(first.Stripes) < len(request.IDs) {
		others := slices.DeleteFunc(slices.Concat(first.Membership.Voters, first.Membership.OutgoingVoters), func(voter cluster.ReplicaID) bool { return voter == first.Replica })
		responses = append(responses, async.Map(others, func(voter cluster.ReplicaID) *fragments.StripesResponse {
			// A voter that does not answer has no vote, which keeps the fragments.
			response, _ := fragments.CallWithTimeout(ctx, s.config.Client, fragments.StripesMethod, voter.Node(), request)
			return response
		})...)
	}
	for _, response := range responses {
		if response != nil {
			response.CanProveOrphans = response.ProvesOrphans(s.config.Control.GetMap(), w.shard)
		}
	}
	bodies := make([]deletion.Body, len(ids))
	for index, id := range ids {
		bodies[index].ID, bodies[index].Fragment = id, buildEvidence(id.GetStripeID(), responses)
	}
	w.addSuccessors(ctx, request.IDs, bodies)
	if w.rehashSuccessors(ctx, first.Stripes, bodies) {
		// The map may have changed during the reads.
		w.addSuccessors(ctx, request.IDs, bodies)
	}
	areDescendantsComplete := s.handOverFragments(ctx, w.shard, request.IDs)
	s.custody.Lock()
	defer s.custody.Unlock()
	count, err := s.config.Repair.Deleter.DeleteFragments(ctx, w.shard, bodies, areDescendantsComplete)
	s.metrics.deletedFragments.Add(float64(count))
	return count, err
}

// buildEvidence skips nil responses.
func buildEvidence(stripeID chunk.ID, responses []*fragments.StripesResponse) *deletion.Fragment {
	evidence := &deletion.Fragment{}
	for _, response := range responses {
		if response == nil {
			continue
		}
		index, isReferenced := slices.BinarySearchFunc(response.Stripes, stripeID, compareStripeID)
		if isReferenced {
			evidence.Code = response.Stripes[index].Code
		}
		evidence.Votes = append(evidence.Votes, deletion.Vote{
			ReferenceState: inventory.ReferenceState{ID: stripeID, IsReferenced: isReferenced, IsEpochClosed: stripeID.Epoch() < response.OldestOpenEpoch},
			Replica:        response.Replica, Membership: response.Membership, CanProveOrphans: response.CanProveOrphans,
		})
	}
	return evidence
}

// addSuccessors asks the holder of each referenced fragment's slot whether it keeps that fragment.
func (w *worker) addSuccessors(ctx context.Context, stripeIDs []chunk.ID, bodies []deletion.Body) {
	m, responses := w.service.config.Control.GetMap(), map[cluster.NodeID]*fragments.LocateResponse{}
	for _, body := range bodies {
		slot, code := body.ID.GetSlot(), body.Fragment.Code
		node := m.GetSlot(w.shard, code, slot).Holder
		if node == 0 {
			continue
		}
		response, isAsked := responses[node]
		if !isAsked {
			response = w.service.config.Client.LocateFragments(ctx, node, &fragments.LocateRequest{Shard: w.shard, IDs: stripeIDs})
			responses[node] = response
		}
		if response == nil {
			continue
		}
		index, _ := slices.BinarySearchFunc(stripeIDs, body.ID.GetStripeID(), chunk.ID.Compare)
		if settledSlot, isSettled := response.SettledSlots[code]; isSettled && settledSlot == slot && response.CountedMasks[index]>>slot&1 != 0 {
			body.Fragment.Successor, body.Fragment.SuccessorMapVersion = node, response.MapVersion
		}
	}
}

// rehashSuccessors has each successor reread its fragment, and reports whether there was one. stripes ascend.
func (w *worker) rehashSuccessors(ctx context.Context, stripes []*object.Stripe, bodies []deletion.Body) (hasSuccessor bool) {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(rehashReadCount)
	for _, body := range bodies {
		index, isReferenced := slices.BinarySearchFunc(stripes, body.ID.GetStripeID(), compareStripeID)
		node := body.Fragment.Successor
		if !isReferenced || node == 0 || node == w.service.config.Endpoint.Node() {
			continue
		}
		hasSuccessor = true
		checks.Go(func() error {
			switch w.service.config.Client.CheckNewFragment(ctx, w.shard, node, stripes[index].GetReference(body.ID.GetSlot())) {
			case fragments.StateGood:
				body.Fragment.RehashedHolder = node
			case fragments.StateUnknown:
				// Each further check could wait for its timeout.
				return fmt.Errorf("node %s did not check fragment %s", node, body.ID)
			}
			return nil
		})
	}
	_ = checks.Wait() // A fragment without a result is kept.
	return hasSuccessor
}

func compareStripeID(stripe *object.Stripe, id chunk.ID) int { return stripe.ID.Compare(id) }

func (w *worker) hasSlots(slots map[cluster.CodeID]int) bool {
	return maps.Equal(slots, w.service.getSlots(w.service.config.Control.GetMap(), w.shard))
}
