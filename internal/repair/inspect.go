package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	inspectPageSize  = 4096
	inspectPageBytes = 128 << 20
	rehashReadCount  = 4
	// A body that may be in flight is fetched after inFlightFetchDelay, and waited for until inFlightTimeout.
	// Most arrive within milliseconds, so the polls start at minPollInterval.
	inFlightFetchDelay = 50 * time.Millisecond
	inFlightTimeout    = 600 * time.Millisecond
	minPollInterval    = 2 * time.Millisecond
)

// GetBacklog returns the missing work of the node's replica of a shard.
func (s *Service) GetBacklog(group *multiraft.Group) (backlog Backlog) {
	if w := s.getWorker(group.ID()); w != nil {
		backlog = w.getFailures()
		backlog.BodyCount, backlog.ByteCount = max(w.missingBodies.Load(), 0), max(w.missingBytes.Load(), 0)
	}
	_, backlog.IsScanRequired, _ = s.readScanBasis(group)
	// The unverified set is filled before a scan ends.
	backlog.HasUnverifiedBodies = s.hasUnverifiedBodies(group.ID())
	return backlog
}

// HasAllBodies reports whether the replica requires no scan and has the body of every chunk that was referenced
// at or before logIndex, which it has applied. It waits briefly for bodies that are in flight.
func (s *Service) HasAllBodies(ctx context.Context, group *multiraft.Group, logIndex uint64) bool {
	// The order matters: resolving damage requires a scan before it ends, and a scan adds its rows before it ends.
	if s.bodies.HasUnresolvedDamage() || !s.bodies.IsUsable() {
		return false
	}
	backlog := s.GetBacklog(group)
	if backlog.IsScanRequired || backlog.HasUnverifiedBodies {
		return false
	}
	if backlog.BodyCount > urgentQueueLength {
		// No wait would be brief, but the whole backlog may have been referenced after logIndex.
		return s.isMissingSetEmpty(ctx, group.ID(), logRange{last: logIndex})
	}
	endGracePeriod := func() {
		if w := s.getWorker(group.ID()); w != nil {
			w.endGracePeriod(logIndex)
		}
	}
	hasAll := true
	err := s.walkMissing(ctx, group.ID(), logRange{last: logIndex}, func(chunks []shard.ChunkRow) (err error) {
		if len(chunks) <= urgentQueueLength {
			chunks, err = s.waitForBodies(ctx, group.ID(), chunks, endGracePeriod)
		} else {
			// So many bodies are not in flight: the replica has caught up on entries whose uploads skipped it.
			endGracePeriod()
		}
		if hasAll = len(chunks) == 0; !hasAll && err == nil {
			return errStopWalk
		}
		return err
	})
	return hasAll && err == nil
}

// waitForBodies returns those of chunks that are still missing after a short wait.
// It calls startFetch, unless that is nil, if one has not arrived after inFlightFetchDelay.
func (s *Service) waitForBodies(ctx context.Context, shardID cluster.GroupID, chunks []shard.ChunkRow, startFetch func()) (_ []shard.ChunkRow, err error) {
	for start := time.Now(); len(chunks) > 0 && time.Since(start) < inFlightTimeout && err == nil; {
		if startFetch != nil && time.Since(start) >= inFlightFetchDelay {
			startFetch()
			startFetch = nil
		}
		if !async.Sleep(ctx, max(time.Since(start)/4, minPollInterval)) {
			return chunks, ctx.Err()
		}
		chunks = slices.DeleteFunc(chunks, func(row shard.ChunkRow) bool {
			_, isMissing, readErr := s.findMissingChunk(shardID, row.ID)
			err = errors.Join(err, readErr)
			return !isMissing && readErr == nil
		})
	}
	return chunks, err
}

// Inspect examines one page of a replica's chunks.
func (s *Service) Inspect(ctx context.Context, request *InspectRequest) (*InspectResult, error) {
	var page missingPage
	var err error
	if request.IsRehash {
		page, err = s.readReferencePage(request)
	} else {
		page, err = s.readMissingPage(request.Shard, request.After, logRange{last: math.MaxUint64}, missingPageSize)
	}
	if err != nil {
		return nil, err
	}
	absent := slices.DeleteFunc(page.chunks, func(row shard.ChunkRow) bool { return request.Bucket != 0 && row.Bucket != request.Bucket })
	result := &InspectResult{ChunkCount: int64(len(absent)), ByteCount: sumSizes(absent), Last: page.last, IsDone: page.isDone}
	if request.IsRehash {
		if absent, result.Damaged, err = s.rehashBodies(ctx, request.Shard, absent); err != nil {
			return nil, err
		}
	}
	// A page with more absent bodies than can be in flight belongs to a backlog.
	// Nor is a body in flight after its grace period, so a list of lost chunks does not wait on each shard.
	if len(absent) <= urgentQueueLength && (request.IsRehash || len(s.listNewReferences(request.Shard, absent)) > 0) {
		if request.IsRehash {
			// A write that skipped this replica a moment ago is not damage.
			for _, id := range s.listNewReferences(request.Shard, absent) {
				s.Prioritize(request.Shard, id)
			}
		}
		if absent, err = s.waitForBodies(ctx, request.Shard, absent, nil); err != nil {
			return nil, err
		}
	}
	for _, row := range absent {
		cause := chunk.ErrMissing
		if request.IsRehash {
			err = errors.Join(err, s.recordMissing(request.Shard, row.ID))
		} else if s.bodies.MayHaveIntactCopy(ctx, request.Shard, row.ID) {
			cause = chunk.ErrUnreadable
		}
		result.Damaged = append(result.Damaged, describeDamage(row, cause))
	}
	if err == nil && len(result.Damaged) > 0 {
		// Reported damage must stay known after a crash.
		err = s.config.Metadata.Sync()
	}
	return result, err
}

// listNewReferences returns those of chunks that are in their grace period, which outlasts waitForBodies.
func (s *Service) listNewReferences(shardID cluster.GroupID, chunks []shard.ChunkRow) (ids []chunk.ID) {
	w := s.getWorker(shardID)
	if w == nil {
		return nil
	}
	for _, row := range chunks {
		value, closer, err := s.config.Metadata.Get(metastore.SpaceMissing.MakeChunkKey(shardID, row.ID))
		if err != nil {
			// waitForBodies drops a chunk that has arrived, and reports an error of the database.
			ids = append(ids, row.ID)
			continue
		}
		logIndex, _ := binary.Uvarint(value)
		if closer.Close() == nil && logIndex > w.settledIndex.Load() {
			ids = append(ids, row.ID)
		}
	}
	return ids
}

// readReferencePage returns the next references, whether or not they have a body.
func (s *Service) readReferencePage(request *InspectRequest) (page missingPage, err error) {
	view, err := s.openShardView(request.Shard, request.After)
	if err != nil {
		return page, err
	}
	references := view.getReferences()
	for byteCount := 0; references.IsValid() && len(page.chunks) < inspectPageSize && byteCount < inspectPageBytes; references.Next() {
		page.last = references.GetID()
		row, parseErr := shard.ParseChunkRow(page.last, references.GetValue())
		err = errors.Join(err, parseErr)
		page.chunks, byteCount = append(page.chunks, row), byteCount+int(row.Size)
	}
	page.isDone = !references.IsValid()
	return page, errors.Join(err, view.getError(), view.close())
}

// rehashBodies reads each body from the device and compares it with its reference.
func (s *Service) rehashBodies(ctx context.Context, shardID cluster.GroupID, chunks []shard.ChunkRow) (absent []shard.ChunkRow, damaged []Damage, err error) {
	outcomes := make([]error, len(chunks))
	var reads errgroup.Group
	reads.SetLimit(rehashReadCount)
	for index, row := range chunks {
		reads.Go(func() error {
			outcomes[index] = s.rehashBody(ctx, shardID, row.Reference)
			return nil
		})
	}
	_ = reads.Wait()
	for index, outcome := range outcomes {
		switch {
		case errors.Is(outcome, chunk.ErrMissing):
			// The chunk may have been collected since its reference was read.
			_, isReferenced, err := shard.GetChunk(s.config.Metadata, shardID, chunks[index].ID)
			if err != nil {
				return nil, nil, err
			}
			if isReferenced {
				absent = append(absent, chunks[index])
			}
		case errors.Is(outcome, chunk.ErrCorrupt), errors.Is(outcome, chunk.ErrUnreadable):
			damaged = append(damaged, describeDamage(chunks[index], outcome))
		case outcome != nil:
			return nil, nil, outcome
		}
	}
	return absent, damaged, nil
}

// rehashBody relies on the chunk store's verification, which also notices a deleted file,
// and then checks that the store verified against the hash of the committed reference.
func (s *Service) rehashBody(ctx context.Context, shardID cluster.GroupID, reference chunk.Reference) error {
	if err := s.bodies.Verify(ctx, shardID, reference.ID); err != nil {
		return err
	}
	entry, err := chunkstore.GetIndexEntry(s.config.Metadata, shardID, reference.ID)
	if err != nil || entry.Size == reference.Size && entry.Hash == reference.Hash {
		return err
	}
	return errors.Join(chunk.ErrCorrupt, s.bodies.DeleteNow(ctx, shardID, reference.ID), s.recordMissing(shardID, reference.ID))
}
