package control

import (
	"crypto/sha256"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// trackPredecessors stores the routing of the bucket that change deletes from m, and sets Predecessors in each bucket that
// it adds. The routing is stored as a call record, so it is kept for at least object.GenerationRetention.
func (c *command) trackPredecessors(batch *pebble.Batch, m *cluster.Map, change *delta) error {
	if m == nil || m.ClusterVersion < cluster.Version3 || len(change.Buckets) == 0 {
		return nil
	}
	var state callWindowRow
	if _, err := metastore.GetRow(batch, makeCallWindowKey(), &state); err != nil {
		return err
	}
	for name, next := range change.Buckets {
		digest := sha256.Sum256([]byte(name))
		key, previous, row := object.CallKey{ID: [16]byte(digest[:])}, m.Buckets[name], &callRow{}
		switch {
		case next == nil:
			// A deletion changes no other bucket.
			row.Result.Predecessors = append(slices.Clone(previous.Predecessors), previous.MakePredecessor(c.UnixMilli))
			return state.storeCall(batch, m, c, []object.CallKey{key}, row, min(c.UnixMilli, state.Window.LatestUnixMilli))
		case previous == nil:
			if _, err := state.getCall(batch, key, row); err != nil {
				return err
			}
			for _, predecessor := range row.Result.Predecessors {
				if predecessor != next.MakePredecessor(predecessor.DeletedUnixMilli) {
					next.Predecessors = append(next.Predecessors, predecessor)
				}
			}
		}
	}
	return nil
}
