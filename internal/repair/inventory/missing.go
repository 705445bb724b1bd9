package inventory

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// PageSize is the number of rows of the missing set that one page examines.
	PageSize = 512
	// MaxInFlightCount is the most missing bodies that can be on their way from gateways. More are a backlog.
	MaxInFlightCount = 64
	// A body that may be in flight is fetched after inFlightFetchDelay, and waited for until inFlightTimeout.
	// Most arrive within milliseconds, so the polls start at minPollInterval.
	inFlightFetchDelay = 50 * time.Millisecond
	inFlightTimeout    = 600 * time.Millisecond
	minPollInterval    = 2 * time.Millisecond
)

// LogRange is an inclusive range of log indexes.
type LogRange struct{ First, Last uint64 }

// AddMissing writes a row of the missing set. It holds the log index that referenced the chunk, as a varint.
// The index is zero if the body is known not to be in flight. A row may be stale, so readers check it.
func (i Inventory) AddMissing(writer pebble.Writer, id chunk.ID, logIndex uint64) error {
	return writer.Set(metastore.SpaceMissing.MakeChunkKey(i.Group, id), binary.AppendUvarint(nil, logIndex), pebble.NoSync)
}

// RecordMissing adds a body that is not in flight to the missing set, and calls OnMissing.
func (i Inventory) RecordMissing(id chunk.ID) error {
	defer i.OnMissing(i.Group)
	return i.AddMissing(i.Metadata, id, 0)
}

// RecordReferences adds the references that lack a body to the missing set, in the batch that applies them.
// It reports whether there was one.
func (i Inventory) RecordReferences(batch *pebble.Batch, logIndex uint64, references []chunk.Reference) (hasMissing bool, err error) {
	if len(references) >= minCursorReferenceCount {
		return i.recordManyReferences(batch, logIndex, references)
	}
	for _, reference := range references {
		hasBody, err := i.Bodies.HasCountedBody(i.Space, reference.ID)
		if err == nil && !hasBody {
			hasMissing = true
			err = i.AddMissing(batch, reference.ID, logIndex)
		}
		if err != nil {
			return hasMissing, err
		}
	}
	return hasMissing, nil
}

// minCursorReferenceCount is the number of references from which one iterator costs less than a lookup of each.
const minCursorReferenceCount = 64

func (i Inventory) recordManyReferences(batch *pebble.Batch, logIndex uint64, references []chunk.Reference) (hasMissing bool, err error) {
	ids := make([]chunk.ID, len(references))
	for index, reference := range references {
		ids[index] = reference.ID
	}
	hasBody, err := i.Bodies.HasCountedBodies(i.Space, ids)
	for index := 0; index < len(ids) && err == nil; index++ {
		if !hasBody[index] {
			hasMissing, err = true, i.AddMissing(batch, ids[index], logIndex)
		}
	}
	return hasMissing, err
}

// GetMissingIndex returns the log index in the missing set's row of id, or math.MaxUint64 if it cannot read such a row.
func (i Inventory) GetMissingIndex(id chunk.ID) uint64 {
	value, closer, err := i.Metadata.Get(metastore.SpaceMissing.MakeChunkKey(i.Group, id))
	if err != nil {
		return math.MaxUint64
	}
	defer closer.Close()
	logIndex, _ := binary.Uvarint(value)
	return logIndex
}

// ClearMissing deletes the rows of bodies that were seen to be stored.
// It restores the row of a body that was lost again meanwhile, whose new row it may have deleted.
func (i Inventory) ClearMissing(ids []chunk.ID) error {
	if err := i.deleteMissingRows(ids); err != nil {
		return err
	}
	hasBody, err := i.Bodies.HasCountedBodies(i.Space, ids)
	for index := 0; index < len(ids) && err == nil; index++ {
		if !hasBody[index] {
			err = i.RecordMissing(ids[index])
		}
	}
	return err
}

func (i Inventory) deleteMissingRows(ids []chunk.ID) error {
	if len(ids) == 0 {
		return nil
	}
	batch := i.Metadata.NewBatch()
	defer batch.Close()
	for _, id := range ids {
		if err := batch.Delete(metastore.SpaceMissing.MakeChunkKey(i.Group, id), nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// ReadMissingPage checks the rows after the given ID that were referenced within indexes, returns the bodies that are
// still missing, and deletes the rows that are no longer needed. The page ends early once it has maxBodyCount bodies.
func (i Inventory) ReadMissingPage(after chunk.ID, indexes LogRange, maxBodyCount int) (page Page, err error) {
	v := i.openView(after)
	defer func() { err = errors.Join(err, v.close()) }()
	var storedIDs, obsoleteIDs []chunk.ID
	rows := v.openCursor(metastore.SpaceMissing.MakeGroupKey(i.Group))
	for count := 0; rows.IsValid() && count < PageSize && len(page.Bodies) < maxBodyCount; count++ {
		id := rows.GetID()
		logIndex, _ := binary.Uvarint(rows.GetValue())
		switch {
		case logIndex < indexes.First || logIndex > indexes.Last:
		case v.getBodies().AdvanceTo(id) && v.getBodies().IsCounted():
			storedIDs = append(storedIDs, id)
		case v.getReferences().AdvanceTo(id):
			body, err := i.Expected.ParseRow(id, v.getReferences().GetValue())
			if err != nil {
				return page, err
			}
			page.Bodies = append(page.Bodies, body)
		case v.isEpochClosed(id):
			// In an open epoch, the reference of a lost body may still arrive.
			obsoleteIDs = append(obsoleteIDs, id)
		}
		page.Last = id
		rows.Next()
	}
	page.IsDone = !rows.IsValid()
	if err := v.getError(); err != nil {
		return page, err
	}
	inherited, err := i.InheritBodies(ListIDs(page.Bodies))
	if err != nil {
		return page, err
	}
	for id := range inherited {
		storedIDs = append(storedIDs, id)
	}
	slices.SortFunc(storedIDs, chunk.ID.Compare)
	page.Bodies = slices.DeleteFunc(page.Bodies, func(body Body) bool { return inherited[body.ID] })
	return page, errors.Join(i.ClearMissing(storedIDs), i.deleteMissingRows(obsoleteIDs))
}

// ErrStopWalk ends WalkMissing early without an error.
var ErrStopWalk = errors.New("stop")

// WalkMissing passes the missing bodies to visit in ID order, a page at a time.
func (i Inventory) WalkMissing(ctx context.Context, indexes LogRange, visit func([]Body) error) (err error) {
	for page := (Page{}); !page.IsDone && err == nil; {
		if err = ctx.Err(); err == nil {
			page, err = i.ReadMissingPage(page.Last, indexes, PageSize)
		}
		if err == nil && len(page.Bodies) > 0 {
			err = visit(page.Bodies)
		}
	}
	if errors.Is(err, ErrStopWalk) {
		return nil
	}
	return err
}

// IsMissingSetEmpty reports whether no chunk that was referenced within indexes lacks its body. It is false after an error.
// It starts after *resumeID and wraps around. If it finds a body, it leaves *resumeID near it, so that the next call
// does not step over the deletions of all the rows that backfill has cleared.
func (i Inventory) IsMissingSetEmpty(ctx context.Context, indexes LogRange, resumeID *chunk.ID) bool {
	for _, after := range slices.Compact([]chunk.ID{*resumeID, {}}) {
		for page := (Page{Last: after}); !page.IsDone; {
			var err error
			if page, err = i.ReadMissingPage(page.Last, indexes, 1); err != nil || ctx.Err() != nil {
				return false
			}
			if len(page.Bodies) > 0 {
				*resumeID = page.Last
				return false
			}
		}
	}
	return true
}

// WaitForBodies returns those of bodies that are still missing after a short wait.
// It calls startFetch, unless that is nil, if one has not arrived after inFlightFetchDelay.
func (i Inventory) WaitForBodies(ctx context.Context, bodies []Body, startFetch func()) (_ []Body, err error) {
	for start := time.Now(); len(bodies) > 0 && err == nil; {
		if startFetch != nil && time.Since(start) >= inFlightFetchDelay {
			startFetch()
			startFetch = nil
		}
		if !async.Sleep(ctx, max(time.Since(start)/4, minPollInterval)) {
			return bodies, ctx.Err()
		}
		// The wait continues while any body is missing, so only the last round reads beyond the first such one.
		isLastRound, hasMissing := time.Since(start) >= inFlightTimeout, false
		bodies = slices.DeleteFunc(bodies, func(body Body) bool {
			if hasMissing && !isLastRound {
				return false
			}
			_, isMissing, readErr := i.FindMissing(body.ID)
			err, hasMissing = errors.Join(err, readErr), hasMissing || isMissing
			return !isMissing && readErr == nil
		})
		if isLastRound {
			break
		}
	}
	return bodies, err
}
