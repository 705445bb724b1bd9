package chunkstore

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// maxPendingDeleteCount bounds the queue of DeleteLater, which drops the excess.
const maxPendingDeleteCount = 1 << 17

// DeleteLater queues bodies for deletion and never blocks. It is a hint: a full queue or a restart drops it.
func (s *Store) DeleteLater(space SpaceID, ids ...chunk.ID) { s.catalog.queueDeletes(space, ids) }

// DeleteNow removes bodies from the index before it returns. Their space is freed in the background.
// The removal is durable with the next metadata sync.
func (s *Store) DeleteNow(ctx context.Context, space SpaceID, ids ...chunk.ID) error {
	if err := s.beginTask(); err != nil {
		return err
	}
	defer s.tasks.Done()
	return s.catalog.deleteBodies(ctx, appendBodyKeys(nil, space, ids))
}

func appendBodyKeys(keys []bodyKey, space SpaceID, ids []chunk.ID) []bodyKey {
	for _, id := range ids {
		keys = append(keys, bodyKey{space, id})
	}
	return keys
}

func (c *catalog) queueDeletes(space SpaceID, ids []chunk.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	acceptedCount := min(len(ids), maxPendingDeleteCount-len(c.pendingDeletes))
	c.pendingDeletes = appendBodyKeys(c.pendingDeletes, space, ids[:acceptedCount])
	c.metrics.droppedDeletes.Add(float64(len(ids) - acceptedCount))
	if acceptedCount > 0 {
		async.Signal(c.wakeup)
	}
}

func (c *catalog) deleteBodies(ctx context.Context, keys []bodyKey) error {
	for page := range slices.Chunk(keys, deletesPerTransaction) {
		if err := ctx.Err(); err != nil {
			return err
		}
		err := c.update(func(t *transaction) {
			for _, key := range page {
				t.freeBody(key)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) applyPendingDeletes() error {
	c.mutex.Lock()
	keys := c.pendingDeletes
	c.pendingDeletes = nil
	c.mutex.Unlock()
	return c.deleteBodies(c.lifetime, keys)
}
