package chunkstore

import (
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/storage/iosched"
)

// journal/segment-io.md and journal/disk-scheduler.md have the measurements.
const (
	// maxClientBatchBytes bounds the bytes per sync. A larger body is a batch by itself.
	maxClientBatchBytes = 8 << 20
	// piecesPerBatch bounds a background batch, because a client's sync also flushes it from the disk's cache.
	piecesPerBatch = 8
)

// A disk has one queue for clients and one for all background classes, which share their syncs.
const (
	clientQueue = iota
	backgroundQueue
	queueCount
)

// writerCounts holds the number of batches in flight, each in its own segment.
var writerCounts = [queueCount]int{clientQueue: 2, backgroundQueue: 1}

func (v *volume) getQueue(class Class) *writeQueue {
	if class == ClassClient {
		return &v.queues[clientQueue]
	}
	return &v.queues[backgroundQueue]
}

// getMaxBatchBytes requires v.mutex.
func (v *volume) getMaxBatchBytes(class Class) int64 {
	if class == ClassClient {
		return maxClientBatchBytes
	}
	// A batch that does not fit fails as a whole.
	return min(piecesPerBatch*v.device.admission.getPieceSize(iosched.Write), v.getAvailableBytes(v.usage, class)/2)
}

// writeQueue holds the bodies that wait for a writer. Its length is bounded by the callers of Put,
// which block and withdraw their bodies when cancelled.
type writeQueue struct {
	// pending is ordered by class, then by age.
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

// putCall is one attempt to store bodies on one disk.
type putCall struct {
	volume *volume
	class  Class
	// finished receives the call once all its bodies have a result. It has capacity for that.
	finished chan<- *putCall
	// remainingCount and err are guarded by volume.mutex until then.
	remainingCount int
	err            error
	// isSuperseded means that another disk has stored the bodies, so that these copies are garbage.
	isSuperseded atomic.Bool
}

// getWriteLoad returns the unfinished work of class per free byte, and whether it exceeds two client batches.
func (v *volume) getWriteLoad(class Class) (cost float64, hasBacklog bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	unfinishedBytes := v.getQueue(class).unfinishedBytes
	return float64(unfinishedBytes+blockSize) / float64(max(v.getAvailableBytes(v.usage, class), 1)),
		unfinishedBytes > 2*maxClientBatchBytes
}

// enqueue queues bodies. sources is nil or holds the moved copy of each body.
func (v *volume) enqueue(class Class, bodies []Body, sources []IndexEntry, finished chan<- *putCall) *putCall {
	call := &putCall{volume: v, class: class, finished: finished, remainingCount: len(bodies)}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isWritable() {
		call.err = ErrNoDisk
		finished <- call
		return call
	}
	queue := v.getQueue(class)
	position := sort.Search(len(queue.pending), func(index int) bool { return queue.pending[index].call.class > class })
	for index, body := range bodies {
		body.Data.Retain()
		pending := pendingBody{Body: body, call: call}
		if sources != nil {
			pending.source = &sources[index]
		}
		queue.pending = slices.Insert(queue.pending, position+index, pending)
		queue.unfinishedBytes += int64(body.Reference.Size)
	}
	if last := len(queue.idleWriters) - 1; last >= 0 {
		v.tasks.Go(queue.idleWriters[last].run)
		queue.idleWriters = queue.idleWriters[:last]
	}
	return call
}

// withdraw removes the bodies of call that no writer has taken.
func (v *volume) withdraw(call *putCall) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	queue := v.getQueue(call.class)
	queue.pending = slices.DeleteFunc(queue.pending, func(body pendingBody) bool {
		if body.call == call {
			queue.finish(body, context.Canceled)
		}
		return body.call == call
	})
}

// finish records the result of one body. The caller holds volume.mutex.
func (q *writeQueue) finish(body pendingBody, err error) {
	body.Data.Release()
	q.unfinishedBytes -= int64(body.Reference.Size)
	if body.call.err == nil {
		body.call.err = err
	}
	if body.call.remainingCount--; body.call.remainingCount == 0 {
		body.call.finished <- body.call
	}
}

// takeBatch moves the first pending bodies to batch. The caller holds volume.mutex.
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
