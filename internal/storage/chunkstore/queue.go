package chunkstore

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

// journal/segment-io.md and journal/disk-scheduler.md have the measurements.
const (
	// maxClientBatchBytes bounds the bytes per sync. A larger body is a batch by itself.
	maxClientBatchBytes = 8 << 20
	maxBatchBodyCount   = 8 * maxEntriesPerBlock
	// No client write is expected on any disk of a node that has had none for clientWriteTimeout.
	clientWriteTimeout = time.Minute
	// minBytesPerWriter is the unfinished background work per busy writer beyond which another one starts.
	minBytesPerWriter = 2 << 20
)

// A disk has one queue for clients and one for all background classes, which share their syncs.
const (
	clientQueue = iota
	backgroundQueue
	queueCount
)

// writerCounts holds the number of batches in flight, each in its own segment.
var writerCounts = [queueCount]int{clientQueue: 2, backgroundQueue: 4}

// shouldStartWriter reports whether an idle writer should take the pending bodies of class. The caller holds v.mutex.
func (v *volume) shouldStartWriter(class Class) bool {
	queue := v.getQueue(class)
	if len(queue.idleWriters) == 0 {
		return false
	}
	busyCount := int64(writerCounts[backgroundQueue] - len(queue.idleWriters))
	return class == ClassClient || busyCount == 0 ||
		queue.unfinishedBytes > busyCount*minBytesPerWriter && v.device.admission.getWritePolicy().AllowsParallelWriters
}

// shouldStopWriter reports whether a busy writer of class should leave the pending bodies to another. The caller holds v.mutex.
func (v *volume) shouldStopWriter(class Class) bool {
	return class != ClassClient && len(v.getQueue(class).idleWriters) < writerCounts[backgroundQueue]-1 &&
		!v.device.admission.getWritePolicy().AllowsParallelWriters
}

func (v *volume) getQueue(class Class) *writeQueue {
	if class == ClassClient {
		return &v.queues[clientQueue]
	}
	return &v.queues[backgroundQueue]
}

func (v *volume) expectsClientWrites() bool {
	return time.Since(time.Unix(v.lastClientWriteSeconds.Load(), 0)) <= clientWriteTimeout
}

// getMaxBatchBytes requires v.mutex.
func (v *volume) getMaxBatchBytes(class Class) int64 {
	if class == ClassClient {
		return maxClientBatchBytes
	}
	policy := v.device.admission.getWritePolicy()
	size := policy.MaxBackgroundBatchSize
	if !v.expectsClientWrites() {
		size = policy.MaxExclusiveBatchSize
	}
	// A batch that does not fit fails as a whole.
	return min(size, v.getAvailableBytes(v.usage, class)/2)
}

// writeQueue holds the bodies that wait for a writer. Its length is bounded by the callers of Put,
// which block and withdraw their bodies when cancelled.
type writeQueue struct {
	// pending is ordered by class, then by age.
	pending []pendingBody
	// unfinishedBytes and unfinishedCount cover the pending bodies and those being written.
	// stagedBytes is the part that only waits for the sync of a stream.
	unfinishedBytes, stagedBytes int64
	unfinishedCount              int
	// idleWriters is a stack, so that light load uses one segment.
	idleWriters     []*writer
	lastEnqueueTime time.Time
}

// pendingBody owns one reference to its Data, which is nil once a stream has written it.
type pendingBody struct {
	Body
	call *putCall
	// source, if set, is the copy that is being moved. The new copy is indexed only if that one still is.
	source *IndexEntry
}

type putRequest struct {
	class  Class
	bodies []Body
	// sources is nil or holds the moved copy of each body.
	sources []IndexEntry
	// isStaged means that the caller uses putCall.waitForSync.
	isStaged bool
}

// putCall is one attempt to store bodies on one disk.
type putCall struct {
	volume *volume
	class  Class
	// finished receives the call once all its bodies have a result or are staged. It has capacity for that.
	finished chan<- *putCall
	// remainingCount and err are guarded by volume.mutex until then.
	remainingCount int
	err            error
	// isSuperseded means that another disk has stored the bodies, so that these copies are garbage.
	isSuperseded atomic.Bool

	// synced is nil unless a stream may take the bodies. It is closed once all have a result.
	synced chan struct{}
	// unsyncedCount and syncErr are guarded by volume.mutex until then.
	unsyncedCount int
	syncErr       error
}

// enqueue queues the bodies of request. isExclusive is the result of chooseVolume.
func (v *volume) enqueue(request putRequest, isExclusive bool, finished chan<- *putCall) *putCall {
	class, bodies, sources := request.class, request.bodies, request.sources
	call := &putCall{volume: v, class: class, finished: finished, remainingCount: len(bodies), unsyncedCount: len(bodies)}
	if request.isStaged && v.allowsStream(isExclusive) {
		call.synced = make(chan struct{})
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isWritable() {
		call.err = ErrNoDisk
		finished <- call
		return call
	}
	queue := v.getQueue(class)
	queue.lastEnqueueTime, queue.unfinishedCount = time.Now(), queue.unfinishedCount+len(bodies)
	position := sort.Search(len(queue.pending), func(index int) bool { return queue.pending[index].call.class > class })
	queue.pending = slices.Grow(queue.pending, len(bodies))
	if class == ClassClient {
		v.lastClientWriteSeconds.Store(queue.lastEnqueueTime.Unix())
	}
	for index, body := range bodies {
		body.Data.Retain()
		pending := pendingBody{Body: body, call: call}
		if sources != nil {
			pending.source = &sources[index]
		}
		queue.pending = slices.Insert(queue.pending, position+index, pending)
		queue.unfinishedBytes += int64(body.Reference.Size)
	}
	if last := len(queue.idleWriters) - 1; v.shouldStartWriter(class) {
		v.tasks.Add(1)
		v.workers.Go(queue.idleWriters[last].run)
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
	call := body.call
	q.unfinishedCount--
	q.unfinishedBytes -= int64(body.Reference.Size)
	if body.Data == nil {
		q.stagedBytes -= int64(body.Reference.Size)
		call.syncErr = cmp.Or(call.syncErr, err)
	} else {
		body.returnData(err)
	}
	if call.unsyncedCount--; call.unsyncedCount == 0 && call.synced != nil {
		close(call.synced)
	}
}

// returnData lets the caller of storeBodies continue after its last body. The caller holds volume.mutex.
func (b *pendingBody) returnData(err error) {
	b.Data.Release()
	b.Data, b.call.err = nil, cmp.Or(b.call.err, err)
	if b.call.remainingCount--; b.call.remainingCount == 0 {
		b.call.finished <- b.call
	}
}

// takeBatch moves the first pending bodies to batch. The caller holds volume.mutex.
func (q *writeQueue) takeBatch(batch []pendingBody, maxBytes int64) []pendingBody {
	for _, body := range q.pending {
		maxBytes -= getStoredSize(body.Reference.Size)
		if len(batch) > 0 && (maxBytes < 0 || len(batch) == maxBatchBodyCount) {
			break
		}
		batch = append(batch, body)
	}
	q.pending = slices.Delete(q.pending, 0, len(batch))
	return batch
}
