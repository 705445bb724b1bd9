package repair

import (
	"context"

	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// GetStore returns the node's storage, which holders of fragments share with repair.
func (s *Service) GetStore() *inventory.Store { return s.store }

// VerifyAdoptedFragments walks the unverified set of fragments once.
func (s *Service) VerifyAdoptedFragments(ctx context.Context, fragments inventory.Fragments) error {
	return s.scrubber.VerifyAdoptedBodies(ctx, fragments.Inventory)
}
