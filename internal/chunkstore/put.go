package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/chunk"
)

// policy holds the I/O limits of one class on one disk. journal/segment-io.md has the measurements.
type policy struct {
	// writerCount is the number of batches in flight, each in its own segment.
	writerCount int
	// maxBatchBytes bounds the bytes per sync. A larger body is a batch by itself.
	maxBatchBytes int64
	// maxWriteBytes bounds the bytes per system call.
	maxWriteBytes   int
	readConcurrency int
}

func getPolicy(class Class) policy {
	if class == ClassRepair {
		return policy{writerCount: 1, maxBatchBytes: 2 << 20, maxWriteBytes: 512 << 10, readConcurrency: 4}
	}
	return policy{writerCount: 2, maxBatchBytes: 8 << 20, maxWriteBytes: 32 << 20, readConcurrency: 128}
}

// writeQueue holds the bodies that wait for a writer. Its length is bounded by the callers of Put,
// which block and withdraw their bodies when cancelled.
type writeQueue struct {
	pending []pendingBody
	// unfinishedBytes counts the pending bodies and those being written.
	unfinishedBytes int64
	// idleWriters is a stack, so that light load uses one segment.
	idleWriters []*writer
}

// pendingBody owns one reference to its Data.
type pendingBody struct {
	Body
	call *putCall
	// source, if set, is the copy that is being moved. The new copy is indexed only if that one still is.
	source *IndexEntry
}

// putCall collects the results of one attempt on one disk. Guarded by Store.mutex until done is closed.
type putCall struct {
	remainingCount int
	err            error
	done           chan struct{}
}

// Put stores bodies, which are durable and indexed when it returns nil. It borrows their Data and does not
// hash it. A body that is already stored is replaced. After an error any of the bodies may be stored.
func (s *Store) Put(ctx context.Context, class Class, bodies ...Body) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	for _, body := range bodies {
		if size := body.Data.Len(); size != int(body.Reference.Size) || size > chunk.MaxSize {
			return fmt.Errorf("put chunk %s: size %d, expected %d and at most %d",
				body.Reference.ID, size, body.Reference.Size, chunk.MaxSize)
		}
	}
	return s.storeBodies(ctx, class, bodies, nil)
}

// storeBodies tries each writable disk in sequence. sources is nil or holds the moved copy of each body.
func (s *Store) storeBodies(ctx context.Context, class Class, bodies []Body, sources []IndexEntry) error {
	if len(bodies) == 0 {
		return nil
	}
	var triedVolumes []*volume
	result := ErrNoDisk
	for ctx.Err() == nil {
		v, call := s.enqueue(class, bodies, sources, triedVolumes)
		if v == nil {
			return result
		}
		select {
		case <-call.done:
		case <-ctx.Done():
			s.withdraw(&v.queues[class], call)
			return ctx.Err()
		}
		if call.err == nil {
			return nil
		}
		if !errors.Is(result, ErrFull) {
			result = call.err
		}
		triedVolumes = append(triedVolumes, v)
	}
	return ctx.Err()
}

// enqueue queues bodies on the disk with the least unfinished work per free byte, or returns nil if there is none.
func (s *Store) enqueue(class Class, bodies []Body, sources []IndexEntry, excluded []*volume) (*volume, *putCall) {
	call := &putCall{remainingCount: len(bodies), done: make(chan struct{})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	getCost := func(v *volume) float64 {
		return float64(v.queues[class].unfinishedBytes+blockSize) / float64(max(v.getAvailableBytes(v.usage, class), 1))
	}
	var best *volume
	for _, v := range s.volumes {
		if v.isWritable() && !slices.Contains(excluded, v) && (best == nil || getCost(v) < getCost(best)) {
			best = v
		}
	}
	if best == nil {
		return nil, nil
	}
	queue := &best.queues[class]
	for index, body := range bodies {
		body.Data.Retain()
		pending := pendingBody{Body: body, call: call}
		if sources != nil {
			pending.source = &sources[index]
		}
		queue.pending = append(queue.pending, pending)
		queue.unfinishedBytes += int64(body.Reference.Size)
	}
	if last := len(queue.idleWriters) - 1; last >= 0 {
		s.operations.Go(queue.idleWriters[last].run)
		queue.idleWriters = queue.idleWriters[:last]
	}
	return best, call
}

// withdraw removes the bodies of call that no writer has taken.
func (s *Store) withdraw(queue *writeQueue, call *putCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue.pending = slices.DeleteFunc(queue.pending, func(body pendingBody) bool {
		if body.call == call {
			queue.finish(body, context.Canceled)
		}
		return body.call == call
	})
}

// finish records the result of one body. The caller holds Store.mutex.
func (q *writeQueue) finish(body pendingBody, err error) {
	body.Data.Release()
	q.unfinishedBytes -= int64(body.Reference.Size)
	if body.call.err == nil {
		body.call.err = err
	}
	if body.call.remainingCount--; body.call.remainingCount == 0 {
		close(body.call.done)
	}
}

// takeBatch moves the oldest pending bodies to batch. The caller holds Store.mutex.
func (q *writeQueue) takeBatch(batch []pendingBody, maxBytes int64) []pendingBody {
	const maxBodyCount = 8 * maxEntriesPerBlock
	for _, body := range q.pending {
		maxBytes -= getStoredSize(body.Reference.Size)
		if len(batch) > 0 && (maxBytes < 0 || len(batch) == maxBodyCount) {
			break
		}
		batch = append(batch, body)
	}
	q.pending = slices.Delete(q.pending, 0, len(batch))
	return batch
}
