package admin

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/encoder"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// damagedMember is a coded chunk whose stripe lacks fragments.
type damagedMember struct {
	inventory.Damage
	stripe *object.Stripe
	// copyCount is the fewest further failures that can lose the chunk, which for a chunk with copies is their number.
	copyCount int
}

// scanDamagedMembers yields the coded chunks of shard with a copyCount of at most maxCopyCount. An unreadable fragment counts.
func (s *Server) scanDamagedMembers(ctx context.Context, shard cluster.GroupID, bucket cluster.BucketID, maxCopyCount int) iter.Seq2[damagedMember, error] {
	return func(yield func(damagedMember, error) bool) {
		for request := (&fragments.StripesRequest{Shard: shard, IncludesOwners: true}); ; {
			page, err := s.config.Fragments.GetStripes(ctx, request)
			if err != nil {
				yield(damagedMember{}, err)
				return
			}
			if len(page.Stripes) == 0 {
				return
			}
			for index, holding := range s.config.Fragments.SurveyStripes(ctx, shard, page.Stripes).Holdings {
				stripe := page.Stripes[index]
				for slot, fragment := range stripe.Fragments {
					owner, copyCount := page.Owners[index][slot], max(holding.Indexed.CountSpare(stripe)+1, min(len(holding.Indexed[slot]), 1))
					member := damagedMember{inventory.Damage{ID: fragment.Member, Bucket: owner.Bucket, Key: owner.Key}, stripe, copyCount}
					if fragment.IsLive() && copyCount <= maxCopyCount && (bucket == 0 || owner.Bucket == bucket) && !yield(member, nil) {
						return
					}
				}
			}
			request = &fragments.StripesRequest{Shard: shard, IncludesOwners: true, After: page.Stripes[len(page.Stripes)-1].ID}
		}
	}
}

// addDamagedMembers is the part of ListDamage for the coded chunks of shard.
func (s *Server) addDamagedMembers(ctx context.Context, list *adminapi.DamageList, request *adminapi.DamageRequest, m *cluster.Map, shard *health.Group, bucket cluster.BucketID) error {
	if spareCount, hasStripes := shard.GetSpareHolderCount(); list.IsTruncated || !hasStripes || spareCount >= request.MaxCopyCount {
		return nil
	}
	if !shard.GetNewestReport().IsCurrent {
		// No replica can list the stripes, so the shard stands for its chunks.
		if !slices.ContainsFunc(list.Shards, func(row adminapi.GroupStatus) bool { return row.Group == shard.ID.String() }) {
			list.Shards = append(list.Shards, shard.BuildStatus())
		}
		return nil
	}
	namer := newChunkNamer(m)
	for member, err := range s.scanDamagedMembers(ctx, shard.ID, bucket, request.MaxCopyCount) {
		if err != nil {
			return err
		}
		list.Chunks = append(list.Chunks, adminapi.DamagedChunk{ChunkName: namer.nameChunk(shard.ID, member.Damage), CopyCount: member.copyCount})
		if list.IsTruncated = len(list.Chunks) > request.Limit; list.IsTruncated {
			break
		}
	}
	return nil
}

func convertFragmentState(state fragments.State) adminapi.CopyState {
	return map[fragments.State]adminapi.CopyState{
		fragments.StateUnknown: adminapi.CopyUnknown, fragments.StateGood: adminapi.CopyGood, fragments.StateMissing: adminapi.CopyMissing,
		fragments.StateCorrupt: adminapi.CopyCorrupt, fragments.StateUnreadable: adminapi.CopyUnreadable,
	}[state]
}

// stripeCheck has the states of the fragments of a stripe, by node and then by slot.
type stripeCheck struct {
	stripe *object.Stripe
	states map[cluster.NodeID][]fragments.State
}

// checkStripe rehashes the fragments of stripe on its holders and, if those cannot decode it, on every storage node.
func (k *keyShard) checkStripe(ctx context.Context, stripe *object.Stripe) stripeCheck {
	check := stripeCheck{stripe, map[cluster.NodeID][]fragments.State{}}
	references := make([]chunk.Reference, len(stripe.Fragments))
	for slot := range references {
		references[slot] = stripe.GetReference(slot)
	}
	// A former holder deletes its fragment once the present one has it, so the present ones are asked again last.
	holders := slices.DeleteFunc(slices.Concat(fragments.ListHolders(k.clusterMap, k.ID, stripe.Code)...), k.clusterMap.IsGone)
	others := slices.DeleteFunc(fragments.ListStorageNodes(k.clusterMap), func(node cluster.NodeID) bool { return slices.Contains(holders, node) })
	for _, nodes := range [][]cluster.NodeID{holders, others, holders} {
		for index, states := range async.Map(nodes, func(node cluster.NodeID) []fragments.State {
			return k.server.config.Fragments.CheckFragments(ctx, k.ID, node, references...)
		}) {
			check.states[nodes[index]] = states
		}
		if check.listGoodNodes().CountSpare(stripe) >= 0 {
			break
		}
	}
	return check
}

func (c stripeCheck) listGoodNodes() fragments.Sources {
	sources := make(fragments.Sources, len(c.stripe.Fragments))
	for _, node := range slices.Sorted(maps.Keys(c.states)) {
		for slot, state := range c.states[node] {
			if state == fragments.StateGood {
				sources[slot] = append(sources[slot], node)
			}
		}
	}
	return sources
}

func (c stripeCheck) isReadable(id chunk.ID) bool {
	sources := c.listGoodNodes()
	return sources.CountSpare(c.stripe) >= 0 || len(sources[c.stripe.FindMember(id)]) > 0
}

// locateStripes returns the stripe of each of extents that is coded, by chunk ID.
func (k *keyShard) locateStripes(ctx context.Context, extents []object.Extent) (map[chunk.ID]*adminapi.StripeLocation, error) {
	locations, checks := map[chunk.ID]*adminapi.StripeLocation{}, map[chunk.ID]stripeCheck{}
	for _, extent := range extents {
		if !extent.Location.IsCoded() {
			continue
		}
		result, err := k.runQuery(ctx, &object.Query{ChunkStripe: &extent.Reference.ID})
		if err != nil || result.Stripe == nil {
			return nil, fmt.Errorf("the stripe of chunk %s was not found: %w", extent.Reference.ID, err)
		}
		stripe := result.Stripe
		if _, isChecked := checks[stripe.ID]; !isChecked {
			checks[stripe.ID] = k.checkStripe(ctx, stripe)
		}
		check := stripeCheck{stripe, checks[stripe.ID].states}
		location := &adminapi.StripeLocation{
			StripeID: stripe.ID.String(), Code: stripe.Code.String(), Slot: stripe.FindMember(extent.Reference.ID), IsReadable: check.isReadable(extent.Reference.ID),
		}
		for slot, goodNodes := range check.listGoodNodes() {
			node := append(goodNodes, k.clusterMap.GetSlot(k.ID, stripe.Code, slot).GetResponsibleNode())[0]
			row := adminapi.FragmentLocation{Slot: slot, Node: health.GetNodeName(k.clusterMap, node), State: adminapi.CopyMissing}
			if states := check.states[node]; states != nil {
				row.State = convertFragmentState(states[slot])
			}
			if stripe.Fragments[slot].Size > 0 {
				location.Fragments = append(location.Fragments, row)
			}
		}
		locations[extent.Reference.ID] = location
	}
	return locations, nil
}

// rescueCopies has the leader restore the copies that only a fragment without a stripe has, so that none counts as lost.
func (k *keyShard) rescueCopies(ctx context.Context) error {
	if k.clusterMap.ClusterVersion < cluster.Version5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	if _, err := encoder.RescueMethod.Call(ctx, k.server.config.Endpoint, k.GetLeader().Node(), &fragments.StripesRequest{Shard: k.ID}); err != nil {
		return fmt.Errorf("search the fragments of shard %s for the missing chunks: %w", k.ID, err)
	}
	return nil
}

// listLostMembers returns the coded chunks of request.Key that every storage node has confirmed to be undecodable.
func (k *keyShard) listLostMembers(ctx context.Context, request *adminapi.WriteOffRequest) (ids []chunk.ID, err error) {
	if k.clusterMap.ClusterVersion < cluster.Version5 {
		return nil, nil
	}
	var lostReferences []chunk.Reference
	for member, err := range k.server.scanDamagedMembers(ctx, k.ID, k.bucket.ID, 0) {
		if err != nil {
			return nil, err
		}
		if member.Key != request.Key {
			continue
		}
		check, references := k.checkStripe(ctx, member.stripe), []chunk.Reference{member.stripe.GetReference(member.stripe.FindMember(member.ID))}
		if check.isReadable(member.ID) {
			continue
		}
		// A recovery may have lost the stripe to which the chunk had moved. Its holder then restores it from that fragment.
		matches := k.server.config.Fragments.FindByHash(ctx, k.ID, references)[0]
		if slices.ContainsFunc(matches, func(match fragments.Match) bool { return match.ID != references[0].ID }) {
			continue
		}
		nodes := slices.Sorted(maps.Keys(check.states))
		var states []adminapi.CopyState
		for _, node := range nodes {
			if slices.Contains(check.states[node], fragments.StateUnreadable) {
				return nil, newError(http.StatusConflict, "%[1]s may have a fragment that it cannot read; make its disk readable (see `kavrel status`), "+
					"or give that disk up by mounting an empty one or dropping its --body-dir", health.GetNodeName(k.clusterMap, node))
			}
			states = append(states, convertFragmentState(slices.Min(check.states[node])))
		}
		if err := k.checkSilentNodes(nodes, states, request.IgnoredNodes); err != nil {
			return nil, err
		}
		// The holders have deleted the stripe if the chunk was coded again meanwhile.
		result, err := k.runQuery(ctx, &object.Query{ChunkStripe: &member.ID})
		if err != nil {
			return nil, err
		}
		if result.Stripe != nil && result.Stripe.ID == member.stripe.ID {
			ids, lostReferences = append(ids, member.ID), append(lostReferences, references[0])
		}
	}
	if err := k.server.config.Fragments.DecodeOrphans(ctx, k.ID, lostReferences, func(index int, _ *buffer.Buffer) error {
		ids[index] = chunk.ID{}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("decode the fragments of shard %s that have no stripe: %w", k.ID, err)
	}
	return slices.DeleteFunc(ids, func(id chunk.ID) bool { return id == chunk.ID{} }), nil
}
