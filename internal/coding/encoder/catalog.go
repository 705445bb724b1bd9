package encoder

import (
	"context"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/shard"
)

// readCommitted calls read with a state of the node's replica that has every entry committed before the call.
// After an error, the caller discards what it has read.
func (s *Service) readCommitted(ctx context.Context, id cluster.GroupID, read func(shard.StripeReader)) (*multiraft.Group, error) {
	group, metadata := s.config.Host.GetGroup(id), s.config.Repair.GetStore().Metadata
	if group == nil || id == cluster.ControlGroup {
		return nil, fmt.Errorf("node has no replica of shard %s", id)
	}
	if _, err := group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	err := shard.ReadStripes(metadata, id, read)
	// A replica that has stopped may have had its rows deleted during the read.
	if !scrub.IsStateTrusted(metadata, group) || group.Context().Err() != nil {
		return nil, errors.Join(err, fmt.Errorf("the replica of shard %s has stopped, or its rows may be wrong", id))
	}
	return group, err
}

func (s *Service) handleList(ctx context.Context, _ cluster.NodeID, request *fragments.ListRequest) (*fragments.ListResponse, error) {
	response := &fragments.ListResponse{}
	group, err := s.readCommitted(ctx, request.Shard, func(r shard.StripeReader) {
		after := r.SkipUnchangedRanges(request.After, request.Seen)
		state, stripes := r.GetState(), r.ListStripes(after, fragments.ListPageSize)
		response.OldestOpenEpoch, response.Coding, response.Usage = state.OldestOpenEpoch, state.Coding, r.GetUsage()
		for _, stripe := range stripes {
			if slot, isSelected := request.Slots[stripe.Code]; isSelected && slot >= 0 && slot < len(stripe.Fragments) && stripe.Fragments[slot].Size > 0 {
				response.Fragments = append(response.Fragments, fragments.Expected{Code: stripe.Code, Reference: stripe.GetReference(slot)})
			}
			response.Last = stripe.ID.GetFragmentID(erasure.MaxSlotCount)
		}
		response.IsDone, response.Range = len(stripes) < fragments.ListPageSize, r.DescribeRange(after, response.Last)
	})
	if err != nil {
		return nil, err
	}
	response.Generation = group.GetStatus().Membership.Generation
	return response, nil
}

func (s *Service) handleStripes(ctx context.Context, _ cluster.NodeID, request *fragments.StripesRequest) (*fragments.StripesResponse, error) {
	if len(request.IDs) > fragments.MaxIDCount {
		return nil, fmt.Errorf("request has %d IDs, expected at most %d", len(request.IDs), fragments.MaxIDCount)
	}
	response := &fragments.StripesResponse{}
	group, err := s.readCommitted(ctx, request.Shard, func(r shard.StripeReader) {
		state := r.GetState()
		if response.OldestOpenEpoch, response.Range = state.OldestOpenEpoch, state.Split.Range; len(request.IDs) == 0 {
			response.Stripes = r.ListStripes(request.After, fragments.MaxIDCount)
		}
		for _, id := range request.IDs {
			if stripe := r.FindStripe(id); stripe != nil {
				response.Stripes = append(response.Stripes, stripe)
			}
		}
		for index := 0; request.IncludesOwners && index < len(response.Stripes); index++ {
			owners := make([]fragments.Owner, len(response.Stripes[index].Fragments))
			for slot, fragment := range response.Stripes[index].Fragments {
				if fragment.IsLive() {
					member := r.GetMember(fragment.Member)
					owners[slot] = fragments.Owner{Bucket: member.Bucket, Key: member.Key}
				}
			}
			response.Owners = append(response.Owners, owners)
		}
	})
	if err != nil {
		return nil, err
	}
	status := group.GetStatus()
	response.Replica, response.Membership, response.CanProveOrphans = status.ID, status.Membership, s.config.Repair.Deleter.CanProveOrphans(ctx, group)
	return response, nil
}

func (s *Service) handleRecode(_ context.Context, _ cluster.NodeID, request *fragments.StripesRequest) (*peer.Empty, error) {
	if e := s.getEncoder(s.config.Host.GetGroup(request.Shard)); e != nil && len(request.IDs) <= fragments.MaxIDCount {
		async.TrySend(e.damagedIDs, request.IDs)
	}
	return nil, nil
}
