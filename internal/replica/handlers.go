package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

// queriesPerWorker is the number of the confirmed queries of a QueryMany that run in sequence.
const queriesPerWorker = 32

// getShard returns the node's replica of a shard, or nil if it has none or that replica has no state yet.
func (s *Service) getShard(id cluster.GroupID) (*multiraft.Group, *multiraft.Status) {
	if group := s.config.Host.GetGroup(id); group != nil && id != cluster.ControlGroup {
		if status := group.GetStatus(); status.Membership.Generation > 0 {
			return group, status
		}
	}
	return nil, nil
}

// canServe reports whether the replica leads, and has no mismatch that could make its answers wrong.
func (s *Service) canServe(group *multiraft.Group, status *multiraft.Status) bool {
	hasMismatch, err := scrub.HasMismatch(s.config.Metadata, group)
	return status.IsLeader && err == nil && !hasMismatch
}

func buildRoute(group *multiraft.Group) *shardrpc.Route {
	status, state := group.GetStatus(), getShardState(group)
	return &shardrpc.Route{
		Membership: status.Membership, Leader: status.Leader, Epoch: state.Epoch, OldestOpenEpoch: state.OldestOpenEpoch, AwaitedNodes: status.AwaitedNodes,
	}
}

func (s *Service) handleGetRoute(ctx context.Context, _ cluster.NodeID, request *shardrpc.RouteRequest) (*shardrpc.RouteResponse, error) {
	group, _ := s.getShard(request.Shard)
	if group == nil {
		return &shardrpc.RouteResponse{Refusal: shardrpc.RefusalNoReplica}, nil
	}
	s.waitForStallCheck(ctx, group)
	waitForElection(ctx, group, maxElectionWait)
	return &shardrpc.RouteResponse{Route: buildRoute(group)}, nil
}

func (s *Service) handleGetTerm(_ context.Context, _ cluster.NodeID, request *shardrpc.RouteRequest) (*shardrpc.TermResponse, error) {
	group, status := s.getShard(request.Shard)
	if group == nil {
		return &shardrpc.TermResponse{}, nil
	}
	return &shardrpc.TermResponse{Replica: status.ID, Term: group.GetTermView().Term}, nil
}

func (s *Service) handleMeasureSpace(context.Context, cluster.NodeID, *peer.Empty) (*shardrpc.SpaceResponse, error) {
	byteCount, err := s.config.Bodies.MeasureWritableBytes()
	return &shardrpc.SpaceResponse{WritableBytes: byteCount}, err
}

func (s *Service) handleStoreBody(ctx context.Context, from cluster.NodeID, request *shardrpc.StoreRequest, bodies []*buffer.Buffer) (response *shardrpc.StoreResponse, _ []*buffer.Buffer, _ error) {
	group, status := s.getShard(request.Shard)
	if group == nil {
		return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalNoReplica}, nil, nil
	}
	defer func() {
		if response != nil && request.IsPredicted {
			response.Route = buildRoute(group)
		}
	}()
	switch {
	case request.IsPredicted && !getShardState(group).IsEpochOpen(request.Reference.ID.Epoch()):
		// An orphan of a future epoch would stay until that epoch has closed.
		return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalWrongEpoch}, nil, nil
	case !status.Membership.IsVoter(status.ID) && !slices.Contains(status.Membership.Learners, status.ID):
		return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalNotTarget, Route: buildRoute(group)}, nil, nil
	case s.config.Space.LacksSpace():
		return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalDiskFull}, nil, nil
	}
	err := s.storeBody(ctx, from, request, bodies)
	if errors.Is(err, ErrNotStaged) {
		return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalNotStaged}, nil, nil
	}
	if errors.Is(err, chunkstore.ErrFull) {
		return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalDiskFull}, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	return &shardrpc.StoreResponse{Receipt: status.ID}, nil, nil
}

// storeBody makes the one element of bodies durable if it matches the reference of request.
func (s *Service) storeBody(ctx context.Context, from cluster.NodeID, request *shardrpc.StoreRequest, bodies []*buffer.Buffer) error {
	if len(bodies) != 1 || bodies[0] == nil {
		return fmt.Errorf("store request has %d bodies, expected 1", len(bodies))
	}
	return s.stager.StoreVerified(ctx, from, request, bodies[0], func(body *buffer.Buffer) error {
		startTime := time.Now()
		err := s.config.Bodies.Put(ctx, chunkstore.ClassClient, chunkstore.Body{Space: chunkstore.GetShardSpace(request.Shard), Reference: request.Reference, Data: body})
		if err == nil {
			s.config.Repair.RecordClientOperation(pace.BodyWrite, startTime)
		}
		return err
	})
}

func (s *Service) handleReadBody(ctx context.Context, _ cluster.NodeID, request *shardrpc.ReadRequest, _ []*buffer.Buffer) (*shardrpc.BodyResponse, []*buffer.Buffer, error) {
	bodies, err := s.readBody(ctx, request)
	if chunkstore.IsAbsentOrCorrupt(err) {
		return &shardrpc.BodyResponse{Refusal: shardrpc.RefusalMissingBody}, nil, nil
	} else if errors.Is(err, chunk.ErrUnreadable) {
		return &shardrpc.BodyResponse{Refusal: shardrpc.RefusalUnreadableBody}, nil, nil
	}
	return &shardrpc.BodyResponse{}, bodies, err
}

// readBody returns the body or its ranges, or none and an error. It moves a missing body to the front of the backfill.
func (s *Service) readBody(ctx context.Context, request *shardrpc.ReadRequest) (bodies []*buffer.Buffer, err error) {
	startTime, class := time.Now(), chunkstore.ClassClient
	if request.IsBackground {
		class = chunkstore.ClassRepair
	}
	if len(request.Ranges) > 0 {
		bodies, err = s.config.Bodies.GetRanges(ctx, class, chunkstore.GetShardSpace(request.Shard), request.ID, request.Ranges)
	} else {
		bodies = make([]*buffer.Buffer, 1)
		bodies[0], err = s.config.Bodies.Get(ctx, class, chunkstore.GetShardSpace(request.Shard), request.ID)
	}
	if errors.Is(err, chunk.ErrMissing) && s.config.Repair.GetStore().GetShard(request.Shard).InheritBody(request.ID) {
		return s.readBody(ctx, request)
	}
	if err != nil {
		s.config.Repair.Prioritize(request.Shard, request.ID)
		return nil, err
	}
	if request.IsSealed {
		for _, body := range bodies {
			body.MarkCiphertext()
		}
	}
	if request.IsBackground {
		return s.paceBackgroundRead(ctx, bodies)
	}
	s.config.Repair.RecordClientOperation(pace.BodyRead, startTime)
	return bodies, nil
}

// paceBackgroundRead returns bodies after their turn. It delays the response, because the request has no size.
func (s *Service) paceBackgroundRead(ctx context.Context, bodies []*buffer.Buffer) ([]*buffer.Buffer, error) {
	work := pace.Work{Class: chunkstore.ClassRepair, BodyCount: 1, MaxDelay: time.Second}
	for _, body := range bodies {
		work.ByteCount += int64(body.Len())
	}
	if err := s.config.Repair.Pacer.Run(ctx, work, func() error { return nil }); err != nil {
		buffer.ReleaseAll(bodies)
		return nil, err
	}
	return bodies, nil
}

func (s *Service) handlePropose(ctx context.Context, gateway cluster.NodeID, request *shardrpc.ProposeRequest) (*shardrpc.ProposeResponse, error) {
	group, status := s.getShard(request.Shard)
	switch {
	case group == nil:
		return &shardrpc.ProposeResponse{Refusal: shardrpc.RefusalNoReplica}, nil
	case request.Command == nil:
		return nil, errors.New("propose request has no command")
	case !s.canServe(group, status):
		return &shardrpc.ProposeResponse{Refusal: shardrpc.RefusalNotLeader, Route: buildRoute(group)}, nil
	case s.lacksSpace(status.Membership, request):
		if s.hasQuorumBelowLevel(status.Membership, freespace.LevelLow) {
			// Only this node lacks space, and runSpaceReports is transferring its leadership.
			return &shardrpc.ProposeResponse{Refusal: shardrpc.RefusalNotLeader, Route: buildRoute(group)}, nil
		}
		return &shardrpc.ProposeResponse{Route: buildRoute(group), Result: &object.Result{Error: buildSpaceRefusal(request.Command)}}, nil
	case !s.admitDelete(status.Membership, request.Command):
		return &shardrpc.ProposeResponse{Route: buildRoute(group), Result: &object.Result{Error: object.ErrNoSpaceForDeletes}}, nil
	}
	startTime := time.Now()
	result, err := s.proposeAtShardTime(ctx, group, gateway, request)
	if unixMilli, isUntimely := errors.AsType[untimelyError](err); isUntimely {
		return &shardrpc.ProposeResponse{Route: buildRoute(group), UntimelyUnixMilli: int64(unixMilli)}, nil
	} else if errors.Is(err, multiraft.ErrNotLeader) {
		return &shardrpc.ProposeResponse{Refusal: shardrpc.RefusalNotLeader, Route: buildRoute(group)}, nil
	} else if err != nil {
		return nil, err
	}
	s.config.Repair.RecordClientOperation(pace.Commit, startTime)
	return &shardrpc.ProposeResponse{Route: buildRoute(group), Result: result}, nil
}

func (s *Service) handleQuery(ctx context.Context, _ cluster.NodeID, request *shardrpc.QueryRequest) (*shardrpc.QueryResponse, error) {
	return s.answerQuery(ctx, request, nil)
}

// answerQuery needs no ReadIndex on the replica confirmed, which may be nil.
func (s *Service) answerQuery(ctx context.Context, request *shardrpc.QueryRequest, confirmed *multiraft.Group) (*shardrpc.QueryResponse, error) {
	group, status := s.getShard(request.Shard)
	switch {
	case group == nil:
		return &shardrpc.QueryResponse{Refusal: shardrpc.RefusalNoReplica}, nil
	case request.Query == nil:
		return nil, errors.New("query request has no query")
	case !s.canServe(group, status):
		return &shardrpc.QueryResponse{Refusal: shardrpc.RefusalNotLeader, Route: buildRoute(group)}, nil
	}
	// The route precedes the view, because the membership of a later term says nothing about a quorum of this one.
	route := buildRoute(group)
	var unconfirmedTerm uint64
	if view := group.GetTermView(); view.IsLeading && request.AcceptsUnconfirmed {
		unconfirmedTerm = view.Term
	} else if group != confirmed {
		if _, err := group.ReadIndex(ctx); errors.Is(err, multiraft.ErrNotLeader) {
			return &shardrpc.QueryResponse{Refusal: shardrpc.RefusalNotLeader, Route: buildRoute(group)}, nil
		} else if err != nil {
			return nil, err
		}
	}
	result, err := s.runQuery(group, request.Query)
	if errors.Is(err, multiraft.ErrNotLeader) {
		return &shardrpc.QueryResponse{Refusal: shardrpc.RefusalNotLeader, Route: buildRoute(group)}, nil
	} else if err != nil {
		return nil, err
	}
	if group.Context().Err() != nil {
		// The replica was removed, and the query may have seen its rows deleted.
		return &shardrpc.QueryResponse{Refusal: shardrpc.RefusalNoReplica}, nil
	}
	if request.Query.Get != nil {
		s.config.Repair.RecordClientRequest()
	}
	return &shardrpc.QueryResponse{Route: route, Result: result, UnconfirmedTerm: unconfirmedTerm}, nil
}

func (s *Service) handleQueryWithBody(ctx context.Context, from cluster.NodeID, request *shardrpc.QueryRequest, _ []*buffer.Buffer) (*shardrpc.QueryResponse, []*buffer.Buffer, error) {
	response, err := s.handleQuery(ctx, from, request)
	if err != nil || response.Result == nil || len(response.Result.Extents) == 0 {
		return response, nil, err
	}
	window := response.Result.GetFirstWindow()
	read := &shardrpc.ReadRequest{Shard: request.Shard, ID: window.Reference.ID, IsSealed: window.Reference.IsSealed()}
	if !window.CanAccompanyQuery() || request.CachedChunk != nil && *request.CachedChunk == read.ID {
		return response, nil, nil
	}
	if read.IsSealed {
		read.Ranges = window.ListRanges(window.NeedsTable())
	}
	// Without the body, the gateway reads it from another replica.
	bodies, _ := s.readBody(ctx, read)
	return response, bodies, nil
}

func (s *Service) handleQueryMany(ctx context.Context, _ cluster.NodeID, request *shardrpc.QueryManyRequest) (*shardrpc.QueryManyResponse, error) {
	groups, responses := make([]*multiraft.Group, len(request.Requests)), make([]shardrpc.QueryResponse, len(request.Requests))
	for index, query := range request.Requests {
		if group := s.config.Host.GetGroup(query.Shard); group != nil && group.GetTermView().IsLeading {
			groups[index] = group
		}
	}
	answer := func(index int, confirmed *multiraft.Group) {
		response, err := s.answerQuery(ctx, &request.Requests[index], confirmed)
		if err != nil {
			// The gateway retries this shard alone.
			response = &shardrpc.QueryResponse{Refusal: shardrpc.RefusalNoReplica}
		} else if response.Refusal == shardrpc.RefusalNone {
			response.Route = nil
		}
		responses[index] = *response
	}
	var workers sync.WaitGroup
	var confirmedIndexes []int
	for index, readIndex := range s.config.Host.ReadIndexes(ctx, groups) {
		if readIndex != 0 {
			confirmedIndexes = append(confirmedIndexes, index)
		} else {
			workers.Go(func() { answer(index, nil) })
		}
	}
	for indexes := range slices.Chunk(confirmedIndexes, queriesPerWorker) {
		workers.Go(func() {
			for _, index := range indexes {
				answer(index, groups[index])
			}
		})
	}
	workers.Wait()
	return &shardrpc.QueryManyResponse{Responses: responses}, nil
}
