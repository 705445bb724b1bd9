package encoder

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair/background"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const rescueInterval = 20 * time.Second

// RescueMethod runs one search of runRescues on the node's replica of a shard.
var RescueMethod = peer.Method[fragments.StripesRequest, peer.Empty]{Name: "stripe.rescue", Class: transport.ClassMetadata}

func (s *Service) handleRescue(ctx context.Context, _ cluster.NodeID, request *fragments.StripesRequest) (*peer.Empty, error) {
	group := s.config.Host.GetGroup(request.Shard)
	if group == nil {
		return nil, fmt.Errorf("node has no replica of shard %s", request.Shard)
	}
	return nil, s.rescueBodies(ctx, group)
}

// runRescues looks among the fragments for the bodies that no replica can supply. A recovery from an old or damaged
// state can bring back a chunk as it was before its coding, after its copies were released.
func (s *Service) runRescues() {
	for async.WaitForTick(s.ctx, rescueInterval) {
		if m := s.config.Control.GetMap(); m == nil || m.ClusterVersion < cluster.Version5 {
			continue
		}
		for _, group := range s.config.Host.ListGroups() {
			if group.ID() != cluster.ControlGroup && group.GetStatus().IsLeader && s.config.Repair.GetBacklog(group).UnavailableCount > 0 {
				background.LogError(s.ctx, s.config.Logger, "restore copies from fragments", s.rescueBodies(s.ctx, group))
			}
		}
	}
}

func (s *Service) rescueBodies(ctx context.Context, group *multiraft.Group) error {
	copies := s.config.Repair.GetStore().GetShard(group.ID())
	defer s.config.Repair.Wake(group.ID())
	var unmatched []chunk.Reference
	var decodeErr error
	decodeUnmatched := func() {
		decodeErr = errors.Join(decodeErr, s.config.Client.DecodeOrphans(ctx, group.ID(), unmatched, func(index int, body *buffer.Buffer) error {
			return s.storeRescuedBody(ctx, copies, unmatched[index], body)
		}))
		unmatched = nil
	}
	if err := copies.WalkMissing(ctx, inventory.LogRange{Last: math.MaxUint64}, func(missing []inventory.Body) error {
		for page := range slices.Chunk(missing, fragments.MaxIDCount) {
			references := make([]chunk.Reference, len(page))
			for index, body := range page {
				references[index] = body.Reference
			}
			for index, matches := range s.config.Client.FindByHash(ctx, group.ID(), references) {
				body := s.config.Client.ReadMatch(ctx, group.ID(), references[index], matches)
				if body == nil {
					unmatched = append(unmatched, references[index])
					continue
				}
				err := s.storeRescuedBody(ctx, copies, references[index], body)
				if body.Release(); err != nil {
					return err
				}
			}
			if len(unmatched) >= fragments.MaxSearchCount {
				decodeUnmatched()
			}
		}
		return nil
	}); err != nil {
		return err
	}
	decodeUnmatched()
	return decodeErr
}

// storeRescuedBody borrows body, which is verified.
func (s *Service) storeRescuedBody(ctx context.Context, copies inventory.Inventory, reference chunk.Reference, body *buffer.Buffer) error {
	s.metrics.rescuedBodies.Inc()
	return copies.Bodies.Put(ctx, chunkstore.ClassUrgentRepair, chunkstore.Body{Space: copies.Space, Reference: reference, Data: body})
}
