package chunkstore

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

// A sync costs a hard disk three seeks. A stream is a batch that grows while it is written, and that returns the memory
// of each step before its one sync. journal/hard-disks.md has the measurements.
const (
	maxStreamBytes    = 256 << 20
	maxStreamDuration = 2 * time.Second
	maxStepBytes      = 4 << 20
	// Other background work of the disk gets a turn after every adjacentStepCount steps.
	adjacentStepCount = 4
	// A stream waits for its next step for about the duration of a sync.
	streamTimeout, streamPollInterval = 24 * time.Millisecond, 2 * time.Millisecond
)

// allowsStream reports whether a stream would gain time, and no client's sync is expected to wait for it.
func (v *volume) allowsStream(isExclusive bool) bool {
	policy := v.device.admission.getWritePolicy()
	return policy.PrefersRareSyncs && (isExclusive || !policy.DelaysSyncs)
}

func (b *pendingBody) canBeStaged() bool { return b.call.synced != nil }

// waitForSync returns the result of the bodies that were staged. c may be nil.
func (c *putCall) waitForSync(ctx context.Context) error {
	if c == nil || c.synced == nil {
		return nil
	}
	select {
	case <-c.synced:
		return c.syncErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// getMaxStepBytes bounds the bodies that w takes from its queue, which is not empty. The caller holds volume.mutex.
func (w *writer) getMaxStepBytes() int64 {
	size := w.volume.getMaxBatchBytes(w.class)
	if w.volume.getQueue(w.class).pending[0].canBeStaged() {
		return min(size, maxStepBytes)
	}
	return size
}

// writeStream is a durable writeRecords of w.batch and of the steps that it appends to w.batch.
func (w *writer) writeStream() (entries []blockEntry, err error) {
	entries = w.entries
	for index, offset, step := 0, w.end, w.batch; len(step) > 0; index++ {
		mode := writeNextStep
		if index%adjacentStepCount == 0 {
			mode = writeFirstStep
		}
		if entries, err = w.writeRecords(entries, offset, step, mode); err != nil {
			return nil, err
		}
		w.stageBodies(step)
		offset = entries[len(entries)-1].getEnd()
		if step, err = w.takeStep(offset); err != nil {
			return nil, err
		}
	}
	if err := w.file.sync(); err != nil {
		return nil, err
	}
	return entries, w.checkFile(w.file.getSize())
}

func (w *writer) stageBodies(step []pendingBody) {
	w.volume.mutex.Lock()
	defer w.volume.mutex.Unlock()
	for index := range step {
		if body := &step[index]; body.canBeStaged() {
			w.volume.getQueue(w.class).stagedBytes += int64(body.Reference.Size)
			body.returnData(nil)
		}
	}
}

// takeStep appends the next bodies to w.batch, and allocates their space at offset. It returns none at the end of the stream.
func (w *writer) takeStep(offset int64) ([]pendingBody, error) {
	v, queue, length := w.volume, w.volume.getQueue(w.class), len(w.batch)
	v.mutex.Lock()
	sizeLimit := v.getSegmentSizeLimit()
	// Near the end of the segment or of the free space, ordinary batches decide what still fits.
	spareBytes := min(maxStreamBytes-(offset-w.end), sizeLimit-offset, v.getAvailableBytes(v.usage, w.class)/2)
	hasCapacity := spareBytes > chunk.MaxStoredSize && len(w.entries)+length+maxBatchBodyCount <= maxSegmentBodyCount &&
		time.Since(w.lastBatchTime) < maxStreamDuration
	for waited := time.Duration(0); hasCapacity && len(queue.pending) == 0 && waited < streamTimeout; waited += streamPollInterval {
		v.mutex.Unlock()
		time.Sleep(streamPollInterval)
		v.mutex.Lock()
	}
	if hasCapacity && len(queue.pending) > 0 && queue.pending[0].canBeStaged() && w.isAppendable() {
		w.batch = append(w.batch, queue.takeBatch(nil, maxStepBytes)...)
	}
	v.mutex.Unlock()
	step := w.batch[length:]
	if len(step) == 0 {
		return nil, nil
	}
	return step, w.allocate(offset+getRecordBytes(step), sizeLimit)
}
