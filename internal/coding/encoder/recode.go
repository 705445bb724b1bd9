package encoder

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/erasure/stripeplan"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// sparseStripeCount is the number of stripes among which one step selects, and maxRecodedBytes bounds what it reads.
	sparseStripeCount = 1024
	maxRecodedBytes   = 4 << 30
	// fragmentOverheadBytes estimates the record header and the metadata of one fragment.
	fragmentOverheadBytes = 512
	// nodeOverheadBytes estimates the ballast and the metadata files of an empty node. It matters only in a small cluster.
	nodeOverheadBytes = 112 << 20
	// maxSharedOverheadDivisor bounds a shard's part of that, so that perfect stripes are within the tolerance.
	maxSharedOverheadDivisor = 14
	// A search of the stripe table pauses searchIdleFactor times as long as it took.
	searchIdleFactor = 32
)

// compactStripes codes the live members of the emptiest stripes again, while a code is above its share of space.
func (r *round) compactStripes(ctx context.Context) (hasAdvanced bool, err error) {
	if hasAdvanced, err := r.convertStripes(ctx); hasAdvanced || err != nil {
		return hasAdvanced, err
	}
	state := r.state.Coding
	// New stripes are packed as well as their chunks allow, so the search waits until none is queued or one is deleted.
	if state == r.compactState || state.QueuedVersionCount > 0 && state.DeadMemberCount == r.compactState.DeadMemberCount || time.Now().Before(r.compactTime) {
		return false, nil
	}
	for id, totals := range r.usages {
		usage := stripeplan.Usage{StoredBytes: totals.FragmentBytes + totals.FragmentCount*fragmentOverheadBytes, LiveBytes: totals.ChunkBytes}
		sharedBytes := nodeOverheadBytes * int64(len(fragments.ListStorageNodes(r.clusterMap))) / int64(r.clusterMap.CountShards())
		if usage.StoredBytes += min(sharedBytes, usage.LiveBytes/maxSharedOverheadDivisor); usage.GetExcessBytes(erasure.NewCode(id)) <= 0 {
			continue
		}
		if err := r.selectTargets(ctx); err != nil {
			return false, err
		}
		candidates, members, searchErr := r.selectSparseMembers(id, usage)
		committedCount, codeErr := r.codeStripes(ctx, stripeplan.SelectMembers(r.code, candidates), members, causeRecoding)
		if committedCount > 0 && codeErr != nil {
			// Only the whole plan frees space. The next may be the same, and repeat its committed part without end.
			r.compactTime = time.Now().Add(maxRetryDelay)
		}
		hasAdvanced, err = hasAdvanced || committedCount > 0, errors.Join(err, searchErr, codeErr)
	}
	if !hasAdvanced && err == nil {
		r.compactState = state
	}
	return hasAdvanced, err
}

// convertStripes codes one page of stripes again whose code has more slots than the cluster has nodes, so that no
// holder can take a lost slot. It leaves them as they are if no other code fits.
func (r *round) convertStripes(ctx context.Context) (hasAdvanced bool, err error) {
	for id, totals := range r.usages {
		if _, fitErr := erasure.NewTopology(r.clusterMap).ComputeZoneLimit(erasure.NewCode(id)); fitErr == nil || totals.StripeCount == 0 {
			continue
		}
		if _, codeErr := erasure.SelectCode(r.clusterMap); codeErr != nil {
			return false, nil
		}
		if err := r.selectTargets(ctx); err != nil {
			return false, err
		}
		var stripes []*object.Stripe
		var readErr error
		for after, isDone := (chunk.ID{}), false; !isDone && readErr == nil; {
			readErr = r.read(func(reader shard.StripeReader) {
				page := reader.ListStripes(after, fragments.ListPageSize)
				if len(page) > 0 {
					after = page[len(page)-1].ID
				}
				isDone = len(page) < fragments.ListPageSize
				stripes = append(stripes, slices.DeleteFunc(page, func(stripe *object.Stripe) bool { return stripe.Code != id })...)
			})
			isDone = isDone || len(stripes) >= sparseStripeCount
		}
		if readErr != nil {
			return false, readErr
		}
		return r.recodeMembers(ctx, stripes, func(int, int) bool { return true })
	}
	return false, nil
}

// selectSparseMembers returns the live members of the stripes of code id that stripeplan.SelectRecoding selects.
func (r *round) selectSparseMembers(id cluster.CodeID, usage stripeplan.Usage) (candidates []stripeplan.Candidate, members map[chunk.ID]member, err error) {
	startTime := time.Now()
	defer func() { r.compactTime = time.Now().Add(searchIdleFactor * time.Since(startTime)) }()
	var sparse []*object.Stripe
	for after, isDone := (chunk.ID{}), false; !isDone && err == nil; {
		err = r.read(func(reader shard.StripeReader) {
			page := reader.ListStripes(after, fragments.ListPageSize)
			if isDone = len(page) < fragments.ListPageSize; !isDone {
				after = page[len(page)-1].ID
			}
			sparse = append(sparse, slices.DeleteFunc(page, func(stripe *object.Stripe) bool { return stripe.Code != id })...)
		})
		slices.SortFunc(sparse, func(a, b *object.Stripe) int { return cmp.Compare(computeDensity(a), computeDensity(b)) })
		sparse = sparse[:min(len(sparse), sparseStripeCount)]
	}
	planned, members, readErr := r.readMembers(sparse, func(int, int) bool { return true })
	if err = errors.Join(err, readErr); err != nil {
		return nil, nil, err
	}
	for _, index := range stripeplan.SelectRecoding(erasure.NewCode(id), usage, planned, maxRecodedBytes).StripeIndexes {
		candidates = append(candidates, planned[index].LiveMembers...)
	}
	return candidates, members, nil
}

// computeDensity returns the live bytes of stripe per stored byte.
func computeDensity(stripe *object.Stripe) float64 {
	var liveBytes, storedBytes float64
	for _, fragment := range stripe.Fragments {
		if storedBytes += float64(fragment.Size); fragment.IsLive() {
			liveBytes += float64(fragment.Size)
		}
	}
	return liveBytes / storedBytes
}

// readMembers describes the live members of stripes that isSelected accepts. It omits a stripe without one.
func (r *round) readMembers(stripes []*object.Stripe, isSelected func(stripeIndex, slot int) bool) (planned []stripeplan.Stripe, members map[chunk.ID]member, err error) {
	members = map[chunk.ID]member{}
	err = r.read(func(reader shard.StripeReader) {
		for index, stripe := range stripes {
			described := stripeplan.Stripe{StoredBytes: shard.MeasureFragments(stripe, 1).FragmentBytes}
			for slot, fragment := range stripe.Fragments {
				if !fragment.IsLive() || !isSelected(index, slot) {
					continue
				}
				if row := reader.GetMember(fragment.Member); row.Size > 0 {
					members[row.ID], described.LiveMembers = member{row, stripe}, append(described.LiveMembers, r.describeMember(&row, true))
				}
			}
			if len(described.LiveMembers) > 0 {
				planned = append(planned, described)
			}
		}
	})
	return planned, members, err
}

// saveDamagedStripes gives new parity to the members that survive in stripes which can no longer be decoded.
func (r *round) saveDamagedStripes(ctx context.Context) (hasAdvanced bool, err error) {
	if len(r.damagedIDs) == 0 {
		return false, nil
	}
	ids := <-r.damagedIDs
	var stripes []*object.Stripe
	if err := errors.Join(r.selectTargets(ctx), r.read(func(reader shard.StripeReader) {
		for _, id := range ids {
			if stripe := reader.FindStripe(id); stripe != nil {
				stripes = append(stripes, stripe)
			}
		}
	})); err != nil {
		return false, err
	}
	holdings := r.config.Client.SurveyStripes(ctx, r.group.ID(), stripes).Holdings
	return r.recodeMembers(ctx, stripes, func(index, slot int) bool {
		return holdings[index].Counted.CountSpare(stripes[index]) < 0 && len(holdings[index].Counted[slot]) > 0
	})
}

// recodeMembers puts the live members of stripes that isSelected accepts into new stripes.
func (r *round) recodeMembers(ctx context.Context, stripes []*object.Stripe, isSelected func(stripeIndex, slot int) bool) (hasAdvanced bool, err error) {
	planned, members, err := r.readMembers(stripes, isSelected)
	if err != nil {
		return false, err
	}
	var candidates []stripeplan.Candidate
	for _, stripe := range planned {
		candidates = append(candidates, stripe.LiveMembers...)
	}
	committedCount, err := r.codeStripes(ctx, stripeplan.SelectMembers(r.code, candidates), members, causeDamage)
	return committedCount > 0, err
}
