package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// missingPageSize is the number of rows of the missing set that one page examines.
const missingPageSize = 512

// A row of the missing set holds the log index that referenced the chunk, as a varint.
// The index is zero if the body is known not to be in flight. A row may be stale, so readers check it.
func setMissing(writer pebble.Writer, shardID cluster.GroupID, id chunk.ID, logIndex uint64) error {
	return writer.Set(metastore.SpaceMissing.MakeChunkKey(shardID, id), binary.AppendUvarint(nil, logIndex), pebble.NoSync)
}

// recordMissing adds a body that is not in flight to the missing set, and wakes its replica.
func (s *Service) recordMissing(shardID cluster.GroupID, id chunk.ID) error {
	defer s.Wake(shardID)
	return setMissing(s.config.Metadata, shardID, id, 0)
}

// RecordReferences adds the references that lack a body to the missing set, in the batch that applies them.
func (s *Service) RecordReferences(batch *pebble.Batch, shardID cluster.GroupID, logIndex uint64, references []chunk.Reference) error {
	for _, reference := range references {
		hasBody, err := s.bodies.HasCountedBody(shardID, reference.ID)
		if err == nil && !hasBody {
			err = setMissing(batch, shardID, reference.ID, logIndex)
			if w := s.getWorker(shardID); w != nil {
				w.beginGracePeriod(logIndex)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RecordLostBody is the chunk store's OnBodyLost hook.
func (s *Service) RecordLostBody(batch *pebble.Batch, shardID cluster.GroupID, id chunk.ID) {
	s.metrics.lostBodies.Inc()
	s.logError("record a bad body", errors.Join(setMissing(batch, shardID, id, 0), s.scrubber.suspectDiskOf(shardID, id)))
	s.Wake(shardID)
}

// RecordLostBodies is the chunk store's OnBodiesLost hook. It makes every replica require a scan.
func (s *Service) RecordLostBodies(batch *pebble.Batch) {
	s.logError("record lost bodies", batch.Set(makeLossTokenKey(), codec.Marshal(rand.Uint64()), nil))
	for _, w := range s.listWorkers() {
		async.Signal(w.wakeup)
	}
}

// clearMissing deletes the rows of bodies that were seen to be stored.
// It restores the row of a body that was lost again meanwhile, whose new row it may have deleted.
func (s *Service) clearMissing(shardID cluster.GroupID, ids []chunk.ID) error {
	if err := s.deleteMissingRows(shardID, ids); err != nil {
		return err
	}
	for _, id := range ids {
		hasBody, err := s.bodies.HasCountedBody(shardID, id)
		if err == nil && !hasBody {
			err = s.recordMissing(shardID, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) deleteMissingRows(shardID cluster.GroupID, ids []chunk.ID) error {
	if len(ids) == 0 {
		return nil
	}
	batch := s.config.Metadata.NewBatch()
	defer batch.Close()
	for _, id := range ids {
		if err := batch.Delete(metastore.SpaceMissing.MakeChunkKey(shardID, id), nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// missingPage is the checked content of consecutive rows of the missing set.
type missingPage struct {
	// chunks are referenced and have no body.
	chunks []shard.ChunkRow
	last   chunk.ID
	isDone bool
}

// logRange is an inclusive range of log indexes.
type logRange struct{ first, last uint64 }

// readMissingPage checks the rows after the given ID that were referenced within indexes,
// and deletes those that are no longer needed. The page ends early once it has maxChunkCount chunks.
func (s *Service) readMissingPage(shardID cluster.GroupID, after chunk.ID, indexes logRange, maxChunkCount int) (page missingPage, err error) {
	view, err := s.openShardView(shardID, after)
	if err != nil {
		return page, err
	}
	defer func() { err = errors.Join(err, view.close()) }()
	var storedIDs, obsoleteIDs []chunk.ID
	rows := view.openCursor(metastore.SpaceMissing.MakeGroupKey(shardID))
	for count := 0; rows.IsValid() && count < missingPageSize && len(page.chunks) < maxChunkCount; count++ {
		id := rows.GetID()
		logIndex, _ := binary.Uvarint(rows.GetValue())
		switch {
		case logIndex < indexes.first || logIndex > indexes.last:
		case view.getBodies().AdvanceTo(id) && view.getBodies().IsCounted():
			storedIDs = append(storedIDs, id)
		case view.getReferences().AdvanceTo(id):
			row, err := shard.ParseChunkRow(id, view.getReferences().GetValue())
			if err != nil {
				return page, err
			}
			page.chunks = append(page.chunks, row)
		case view.isEpochClosed(id):
			// In an open epoch, the reference of a lost body may still arrive.
			obsoleteIDs = append(obsoleteIDs, id)
		}
		page.last = id
		rows.Next()
	}
	page.isDone = !rows.IsValid()
	if err := view.getError(); err != nil {
		return page, err
	}
	return page, errors.Join(s.clearMissing(shardID, storedIDs), s.deleteMissingRows(shardID, obsoleteIDs))
}

// errStopWalk ends walkMissing early without an error.
var errStopWalk = errors.New("stop")

// walkMissing passes the missing chunks of a shard to visit in ID order, a page at a time.
func (s *Service) walkMissing(ctx context.Context, shardID cluster.GroupID, indexes logRange, visit func([]shard.ChunkRow) error) (err error) {
	for page := (missingPage{}); !page.isDone && err == nil; {
		if err = ctx.Err(); err == nil {
			page, err = s.readMissingPage(shardID, page.last, indexes, missingPageSize)
		}
		if err == nil && len(page.chunks) > 0 {
			err = visit(page.chunks)
		}
	}
	if errors.Is(err, errStopWalk) {
		return nil
	}
	return err
}

// isMissingSetEmpty reports whether no chunk that was referenced within indexes lacks its body. It is false after an error.
func (s *Service) isMissingSetEmpty(ctx context.Context, shardID cluster.GroupID, indexes logRange) bool {
	for page := (missingPage{}); !page.isDone; {
		var err error
		if page, err = s.readMissingPage(shardID, page.last, indexes, 1); err != nil || len(page.chunks) > 0 || ctx.Err() != nil {
			return false
		}
	}
	return true
}

func isCancellation(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
}
