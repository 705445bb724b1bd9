package repair

import (
	"context"
	"os"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
)

// experiment selects one of the alternatives that journal/repair-pacing.md compares.
var experiment = os.Getenv("REPAIR_EXPERIMENT")

// FetchInline makes apply wait for each missing body.
func (s *Service) FetchInline(shard cluster.GroupID, references []chunk.Reference) {
	if w := s.getWorker(shard); w != nil && experiment == "inline" {
		for _, reference := range references {
			_ = w.fetchOne(context.Background(), reference.ID)
		}
	}
}
