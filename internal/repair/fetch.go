package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/chunkstore"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/transport"
)

const (
	// fetchTimeout allows for the wait behind other receivers at a source's rate limit.
	fetchTimeout   = 2 * time.Minute
	recheckTimeout = 10 * time.Second
	// sourceReadTimeout bounds the time that a source spends on its disks for one fetch.
	sourceReadTimeout = 5 * time.Second
)

var (
	fetchMethod = peer.Method[fetchRequest, fetchResponse]{Name: "repair.fetch", Class: transport.ClassRepair}
	// RecheckBody makes the holder of a body verify its copy and replace it if it is bad.
	RecheckBody = peer.Method[BodyRequest, peer.Empty]{Name: "repair.recheck", Class: transport.ClassMetadata}
)

// BodyRequest names one body.
type BodyRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	ID    chunk.ID        `cbor:"2,keyasint"`
}

type fetchRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	IDs   []chunk.ID      `cbor:"2,keyasint,omitempty"`
	// CommitLatency passes the value of a fetchResponse on to the sources that lead no shard.
	CommitLatency time.Duration `cbor:"3,keyasint,omitempty"`
}

// fetchResponse comes with one body per requested ID, which is empty if the source lacks it or cannot read it.
type fetchResponse struct {
	// Slowdown is the source's LatencyMonitor.GetSlowdown.
	Slowdown float64 `cbor:"1,keyasint,omitempty"`
	// CommitLatency is the source's latency of a commit without repair, or zero if it commits nothing.
	CommitLatency time.Duration `cbor:"2,keyasint,omitempty"`
	// UnreadableIDs are the bodies that the source may have but could not read. ReadError is one of the errors.
	UnreadableIDs []chunk.ID `cbor:"3,keyasint,omitempty"`
	ReadError     string     `cbor:"4,keyasint,omitempty"`
}

// handleFetch serves any body that the node has, with or without a replica. The transport paces the response.
func (s *Service) handleFetch(ctx context.Context, _ cluster.NodeID, request *fetchRequest, _ []*buffer.Buffer) (*fetchResponse, []*buffer.Buffer, error) {
	if len(request.IDs) > maxBatchBodyCount {
		return nil, nil, fmt.Errorf("fetch of %d bodies exceeds the limit of %d", len(request.IDs), maxBatchBodyCount)
	}
	response, bodies, err := s.readForFetch(ctx, request)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: the body disks did not answer within %s: %w", transport.ErrOverloaded, sourceReadTimeout, err)
	}
	if slices.ContainsFunc(bodies, func(body *buffer.Buffer) bool { return body != nil }) {
		s.Foreground.recordRepairActivity(request.CommitLatency)
	}
	response.Slowdown = s.Foreground.GetSlowdown()
	response.CommitLatency, _ = s.Foreground.getCommitLatencies()
	return response, bodies, nil
}

// readForFetch returns within sourceReadTimeout even if a disk hangs, so that the receiver turns to another source.
func (s *Service) readForFetch(ctx context.Context, request *fetchRequest) (*fetchResponse, []*buffer.Buffer, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceReadTimeout)
	defer cancel()
	if err := s.reads.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer s.reads.Release(1)
	bodies, errs := s.bodies.GetMany(ctx, chunkstore.ClassRepair, request.Shard, request.IDs)
	if err := ctx.Err(); err != nil {
		buffer.ReleaseAll(bodies)
		return nil, nil, err
	}
	response := &fetchResponse{}
	for index, err := range errs {
		if err != nil && !chunkstore.IsAbsentOrCorrupt(err) {
			response.UnreadableIDs, response.ReadError = append(response.UnreadableIDs, request.IDs[index]), err.Error()
		}
	}
	return response, bodies, nil
}

// handleRecheck trusts only its own verification, against its committed reference if it has one.
func (s *Service) handleRecheck(ctx context.Context, _ cluster.NodeID, request *BodyRequest) (*peer.Empty, error) {
	row, isReferenced, err := shard.GetChunk(s.config.Metadata, request.Shard, request.ID)
	if isReferenced && err == nil {
		err = s.rehashBody(ctx, request.Shard, row.Reference)
	} else if err == nil {
		err = s.bodies.Verify(ctx, request.Shard, request.ID)
	}
	if errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrMissing) {
		s.Prioritize(request.Shard, request.ID)
		err = nil
	}
	return &peer.Empty{}, err
}

type fetchOutcome struct {
	storedCount, storedBytes int64
	// unavailable are the chunks that no source supplied.
	unavailable []shard.ChunkRow
	// readFailures has the chunks that a source may have but could not read.
	readFailures map[chunk.ID]*ReadFailure
	// hasSilentSource means that a source did not say whether it has them.
	hasSilentSource bool
	// isFutile means that further fetches would fail too.
	isFutile bool
	err      error
}

// fetchBatch asks the sources in turn, each for the bodies that the earlier ones did not supply.
// The last source is this node, which may have a copy in quarantine or on a disk that is out of service.
func (w *worker) fetchBatch(ctx context.Context, chunks []shard.ChunkRow) (outcome fetchOutcome) {
	s := w.service
	self := s.config.Endpoint.Node()
	candidates, goneNodes := s.listSources(w.group.ID(), w.group.GetStatus().Membership)
	fallbacks := append(s.listLaterIncarnations(goneNodes), self)
	hasAnswer := false
	outcome.readFailures = map[chunk.ID]*ReadFailure{}
	for len(chunks) > 0 && len(candidates)+len(fallbacks) > 0 && ctx.Err() == nil {
		if len(candidates) == 0 {
			candidates, fallbacks = fallbacks[:1], fallbacks[1:]
		}
		source := w.sources.acquire(candidates)
		candidates = slices.DeleteFunc(candidates, func(node cluster.NodeID) bool { return node == source })
		start := time.Now()
		verified, remaining, err := s.fetchFrom(ctx, source, w.group.ID(), chunks, outcome.readFailures)
		w.sources.release(source, time.Since(start), len(verified) > 0)
		if err != nil {
			outcome.hasSilentSource, outcome.err = true, fmt.Errorf("fetch from node %s: %w", source, err)
			continue
		}
		storedBytes := sumSizes(chunks) - sumSizes(remaining)
		if err := s.storeFetched(ctx, w.group.ID(), verified, storedBytes); err != nil {
			outcome.isFutile, outcome.err = true, fmt.Errorf("store fetched bodies: %w", err)
			return outcome
		}
		outcome.storedCount, outcome.storedBytes = outcome.storedCount+int64(len(verified)), outcome.storedBytes+storedBytes
		chunks, hasAnswer = remaining, hasAnswer || source != self || len(verified) > 0
	}
	// A source that has applied more of the log may have collected a chunk that this replica has dropped since.
	for _, row := range chunks {
		if _, isMissing, err := s.findMissingChunk(w.group.ID(), row.ID); isMissing || err != nil {
			outcome.unavailable = append(outcome.unavailable, row)
		}
	}
	outcome.isFutile = !hasAnswer && outcome.hasSilentSource && !errors.Is(outcome.err, transport.ErrOverloaded)
	if outcome.err == nil && len(outcome.unavailable) > 0 {
		outcome.err = errors.New("no node can supply a good copy")
	}
	return outcome
}

// listSources returns the other nodes that may hold bodies of the shard, and separately those that are gone.
func (s *Service) listSources(shardID cluster.GroupID, membership cluster.Membership) (nodes, goneNodes []cluster.NodeID) {
	clusterMap := s.config.Maps.GetMap()
	for _, node := range s.host.ListPeers(shardID, membership) {
		if clusterMap != nil && clusterMap.IsGone(node) {
			goneNodes = append(goneNodes, node)
		} else {
			nodes = append(nodes, node)
		}
	}
	return nodes, goneNodes
}

// listLaterIncarnations returns the other nodes that now have the names of goneNodes.
// One that lost only its metadata still has the bodies, even if it has no replica of their shard.
func (s *Service) listLaterIncarnations(goneNodes []cluster.NodeID) (nodes []cluster.NodeID) {
	clusterMap := s.config.Maps.GetMap()
	for _, node := range goneNodes {
		if record := clusterMap.Nodes[node]; record != nil {
			if later := clusterMap.FindNode(record.Name); later != nil && later.ID != s.config.Endpoint.Node() {
				nodes = append(nodes, later.ID)
			}
		}
	}
	return nodes
}

// fetchFrom returns the bodies that match this replica's own references, and the chunks that remain missing.
// It adds those that source could not read to readFailures.
func (s *Service) fetchFrom(
	ctx context.Context, source cluster.NodeID, shardID cluster.GroupID, chunks []shard.ChunkRow, readFailures map[chunk.ID]*ReadFailure,
) (verified []chunkstore.Body, remaining []shard.ChunkRow, err error) {
	_, commitLatency := s.Foreground.getCommitLatencies()
	request := &fetchRequest{Shard: shardID, IDs: make([]chunk.ID, len(chunks)), CommitLatency: commitLatency}
	for index, row := range chunks {
		request.IDs[index] = row.ID
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response, bodies, err := fetchMethod.CallWithBodies(ctx, s.config.Endpoint, source, request)
	if err != nil {
		return nil, nil, err
	}
	defer buffer.ReleaseAll(bodies)
	if len(bodies) != len(chunks) {
		return nil, nil, fmt.Errorf("response has %d bodies, expected %d", len(bodies), len(chunks))
	}
	s.pacer.observeSlowdown(source, response.Slowdown)
	for _, id := range response.UnreadableIDs {
		readFailures[id] = &ReadFailure{Node: source, Error: response.ReadError}
	}
	for index, row := range chunks {
		if body := bodies[index]; body == nil || body.Len() == 0 {
			remaining = append(remaining, row)
		} else if err := row.Verify(body.Bytes()); err != nil {
			remaining = append(remaining, row)
			s.reportBadBody(source, BodyRequest{Shard: shardID, ID: row.ID}, err)
		} else {
			verified = append(verified, chunkstore.Body{Shard: shardID, Reference: row.Reference, Data: body.Retain()})
		}
	}
	if len(verified) > 0 {
		s.Foreground.recordRepairActivity(response.CommitLatency)
	}
	return verified, remaining, nil
}

// reportBadBody tells the holder. If the message is lost, the holder's scrub finds the copy.
func (s *Service) reportBadBody(holder cluster.NodeID, body BodyRequest, cause error) {
	s.metrics.rejectedBodies.Inc()
	s.config.Logger.Warn("refused a bad body from a peer", "peer", holder.String(), "shard", body.Shard.String(), "error", cause)
	ctx, cancel := context.WithTimeout(s.ctx, recheckTimeout)
	defer cancel()
	_, _ = RecheckBody.Call(ctx, s.config.Endpoint, holder, &body)
}

// storeFetched stores and releases bodies.
func (s *Service) storeFetched(ctx context.Context, shardID cluster.GroupID, bodies []chunkstore.Body, byteCount int64) error {
	if len(bodies) == 0 {
		return nil
	}
	err := s.bodies.Put(ctx, chunkstore.ClassRepair, bodies...)
	ids := make([]chunk.ID, len(bodies))
	for index, body := range bodies {
		ids[index] = body.Reference.ID
		body.Data.Release()
	}
	if err != nil {
		return err
	}
	s.metrics.fetchedBodies.Add(float64(len(bodies)))
	s.metrics.fetchedBytes.Add(float64(byteCount))
	_, backlogBytes := s.sumBacklogs()
	s.pacer.recordProgress(len(bodies), byteCount, backlogBytes, s.getUploadLimit(), s.Foreground.GetSlowdown())
	return s.clearMissing(shardID, ids)
}

// findMissingChunk returns the reference of id and reports whether it exists and has no body.
func (s *Service) findMissingChunk(shardID cluster.GroupID, id chunk.ID) (shard.ChunkRow, bool, error) {
	row, isReferenced, err := shard.GetChunk(s.config.Metadata, shardID, id)
	if err != nil || !isReferenced {
		return row, false, err
	}
	hasBody, err := s.bodies.HasCountedBody(shardID, id)
	return row, !hasBody && err == nil, err
}
