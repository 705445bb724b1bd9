package bodyscrub

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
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
			isDecided, err := s.verifyAdoptedBody(ctx, bodies, id)
			if err == nil && isDecided {
				err = bodies.ClearUnverified(id)
			}
			if err != nil {
				return err
			}
		}
		after = ids[len(ids)-1]
	}
}

// verifyAdoptedBody reports whether the body is good, or can never count as a copy without being hashed.
func (s *Scrubber) verifyAdoptedBody(ctx context.Context, bodies inventory.Inventory, id chunk.ID) (isDecided bool, err error) {
	if err := s.adoptedReads.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.adoptedReads.Release(1)
	ctx, cancel := context.WithTimeout(ctx, adoptedReadTimeout)
	defer cancel()
	// The chunk store removes a bad copy from the index and records it as missing.
	if isCounted, err := bodies.Bodies.HasCountedBody(bodies.Space, id); err != nil || isCounted && bodies.Bodies.Verify(ctx, bodies.Space, id) == nil {
		return true, err
	}
	if isIndexed, err := chunkstore.HasBody(bodies.Metadata, bodies.Space, id); err != nil || !isIndexed {
		return true, err
	}
	// Backfill replaces the copy on a failed disk unless it is an orphan.
	states, err := bodies.ReadReferenceStates([]chunk.ID{id})
	return err == nil && states[0].IsOrphan(), err
}
