package bodyscrub

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

const (
	maxAdoptedReadCount = 8
	// adoptedReadTimeout keeps a hung disk from stopping the verification of the others.
	adoptedReadTimeout = time.Minute
)

// VerifyAdoptedBodies walks the unverified set once, whatever the scrub's settings are.
// A body stays in the set if it could be neither hashed nor ruled out as a copy.
func (s *Scrubber) VerifyAdoptedBodies(ctx context.Context, bodies inventory.Inventory) error {
	for after := (chunk.ID{}); ; {
		ids, err := bodies.ListUnverified(after, inventory.PageSize)
		if err != nil || len(ids) == 0 {
			return err
		}
		for _, id := range ids {
			if err := s.verifyAdoptedBody(ctx, bodies, id); err != nil {
				return err
			}
		}
		after = ids[len(ids)-1]
	}
}

// verifyAdoptedBody removes the body from the unverified set if it is good, or can never count as a copy without being hashed.
func (s *Scrubber) verifyAdoptedBody(ctx context.Context, bodies inventory.Inventory, id chunk.ID) error {
	if err := s.adoptedReads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.adoptedReads.Release(1)
	ctx, cancel := context.WithTimeout(ctx, adoptedReadTimeout)
	defer cancel()
	isCounted, err := bodies.Bodies.HasCountedBody(bodies.Space, id)
	if err != nil {
		return err
	}
	// The chunk store removes a bad copy from the index and records it as missing.
	if isCounted && isIntactAndExpected(ctx, bodies, id) {
		return bodies.ClearUnverified(bodies.Metadata, id)
	}
	// Another copy may be linked or adopted at any time, and needs the row.
	isAbsent, err := bodies.Bodies.UpdateIfAbsent(bodies.Space, id, func(batch *pebble.Batch) error { return bodies.ClearUnverified(batch, id) })
	if err != nil || isAbsent {
		return err
	}
	// Backfill replaces the copy on a failed disk unless it is an orphan.
	states, err := bodies.ReadReferenceStates([]chunk.ID{id})
	if err != nil || !states[0].IsOrphan() {
		return err
	}
	return bodies.ClearUnverified(bodies.Metadata, id)
}

// isIntactAndExpected hashes the copy of id, and compares it with its reference if there is one.
func isIntactAndExpected(ctx context.Context, bodies inventory.Inventory, id chunk.ID) bool {
	if bodies.Bodies.Verify(ctx, bodies.Space, id) != nil {
		return false
	}
	expected, isReferenced, err := bodies.Expected.FindBody(bodies.Metadata, id)
	return err == nil && (!isReferenced || bodies.Bodies.QuarantineIfMismatched(bodies.Space, expected.Reference) == nil)
}
