package inventory

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// VerifyBody is chunkstore.Store.Verify, except that the copy of an ancestor counts.
func (i Inventory) VerifyBody(ctx context.Context, id chunk.ID) error {
	err := i.Bodies.Verify(ctx, i.Space, id)
	if !chunkstore.IsAbsentOrCorrupt(err) {
		return err
	}
	if ancestorErr := i.VerifyAncestorCopies(ctx, id); !chunkstore.IsAbsentOrCorrupt(ancestorErr) {
		return ancestorErr
	}
	return err
}

// VerifyAncestorCopies links an intact copy of an ancestor. One that is quarantined there cannot be linked until a read of it succeeds.
// The error is chunk.ErrMissing if no ancestor may have an intact copy.
func (i Inventory) VerifyAncestorCopies(ctx context.Context, id chunk.ID) error {
	ancestors, _ := i.listAncestors()
	for _, ancestor := range ancestors {
		err := i.Bodies.Verify(ctx, ancestor.Space, id)
		if err == nil {
			i.InheritBody(id)
			err = i.Bodies.Verify(ctx, i.Space, id)
		}
		if !chunkstore.IsAbsentOrCorrupt(err) {
			return err
		}
	}
	return chunk.ErrMissing
}

// MayHaveIntactCopy is chunkstore.Store.MayHaveIntactCopy for this space and those of the ancestors.
func (i Inventory) MayHaveIntactCopy(ctx context.Context, id chunk.ID) bool {
	ancestors, _ := i.listAncestors()
	return slices.ContainsFunc(append(ancestors, i), func(owner Inventory) bool { return i.Bodies.MayHaveIntactCopy(ctx, owner.Space, id) })
}
