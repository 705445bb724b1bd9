package holder

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair/deletion"
)

// completenessMethod returns the result of Service.isComplete.
var completenessMethod = peer.Method[cluster.GroupID, bool]{Name: "fragment.is-complete", Class: transport.ClassMetadata}

// IsCompleteHolder asks node whether it has slots of shard, with a fragment of every stripe that was committed before the call.
// No answer counts as false.
func IsCompleteHolder(ctx context.Context, endpoint *peer.Endpoint, node cluster.NodeID, shard cluster.GroupID) bool {
	isComplete, err := completenessMethod.Call(ctx, endpoint, node, &shard)
	return err == nil && *isComplete
}

func (s *Service) handleCompleteness(ctx context.Context, _ cluster.NodeID, shard *cluster.GroupID) (*bool, error) {
	return new(s.isComplete(ctx, *shard)), nil
}

func (s *Service) isComplete(ctx context.Context, shard cluster.GroupID) bool {
	w := s.getWorker(shard)
	if w == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// A child receives its stripes without a commit of each.
	reports := w.buildReports(ctx, false)
	return len(reports) > 0 && !slices.ContainsFunc(reports, func(report SlotReport) bool { return !report.IsComplete })
}

// handOverFragments links the fragments of stripeIDs, which ascend, into the space of each descendant of shard that has their stripe.
// Such a descendant then decides when they are deleted, whether or not the node has one of its slots.
// The result is their deletion.Shard.AreDescendantsComplete.
func (s *Service) handOverFragments(ctx context.Context, shard cluster.GroupID, stripeIDs []chunk.ID) bool {
	m := s.config.Control.GetMap()
	if !(deletion.Shard{ID: shard, Map: m}).MayBeInherited(stripeIDs[0]) {
		return false
	}
	isFailed := slices.ContainsFunc(m.ListDescendants(shard), func(descendant cluster.GroupID) bool {
		response, err := s.config.Client.GetStripes(ctx, &fragments.StripesRequest{Shard: descendant, IDs: stripeIDs})
		if err != nil || !response.ProvesOrphans(m, descendant) {
			return true
		}
		var ids []chunk.ID
		for _, stripe := range response.Stripes {
			ids = append(ids, stripe.ID)
		}
		if len(ids) == 0 {
			return false
		}
		defer s.wakeWorker(descendant, true)
		return s.config.Repair.GetStore().GetFragments(descendant).InheritStripes(ids) != nil
	})
	// A body of a damaged segment is not linked.
	return !isFailed && !s.bodies.HasUnresolvedDamage()
}
