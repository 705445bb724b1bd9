package chunkstore

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/iosched"
)

const (
	// minAllocationSize is the granularity of preallocation. It is an even number of blocks (see encodeFooter).
	minAllocationSize = 256 << 10
	maxAllocationSize = 64 << 20
	minSegmentSize    = 1 << 20
	maxSegmentSize    = 1 << 30
	// freeingReserveDivisor gives the part of the last reserve for Body.FreesSpace. A metadata volume is low below half of it.
	freeingReserveDivisor = 4

	// A sync of blocks that were written before needs no update of the file's metadata. So on a disk where that is
	// expensive, a writer whose mean batch has at most maxPrefilledBatchSize bytes extends a write with zeros, to at most prefillSize.
	maxPrefilledBatchSize = 256 << 10
	prefillSize           = iosched.MaxPieceSize

	// A segment with more than maxIdleUnusedBytes of preallocated or deleted space is sealed after writerIdleTimeout without a batch.
	maxIdleUnusedBytes = 512 << 10
	writerIdleTimeout  = time.Minute
)

var getZeros = sync.OnceValue(func() []byte { return buffer.Copy(make([]byte, prefillSize)).Bytes() })

// errSegmentDamaged means that a batch must be repeated in a new segment.
var errSegmentDamaged = errors.New("segment was removed or truncated during a write")

// writer appends batches to its own segment, one at a time. It has a goroutine only while its queue has work.
type writer struct {
	volume *volume
	// class is that of the current batch.
	class Class

	// segment is nil before the first batch and after retireSegment.
	segment       *segment
	file          *deviceFile
	end, fileSize int64
	// writtenEnd is the end of the records and of the zeros that follow them.
	writtenEnd int64
	// preallocatedBytes is this writer's part of volume.preallocatedBytes.
	preallocatedBytes int64
	meanBatchSize     int64
	lastBatchTime     time.Time
	// entries becomes the footer.
	entries []blockEntry
	batch   []pendingBody
	// recordLengths holds the number of bodies in each record of batch that has been written.
	recordLengths []int
}

// run writes batches until the queue is empty, and then ends one of the store's tasks.
func (w *writer) run() {
	v, queue := w.volume, w.volume.getQueue(w.class)
	defer v.tasks.Done()
	var err error
	// Handlers that are ready to run may add their bodies to the first batch.
	runtime.Gosched()
	for {
		v.mutex.Lock()
		for _, body := range w.batch {
			queue.finish(body, err)
		}
		clear(w.batch)
		if w.class == ClassClient && len(queue.pending) > 0 {
			if delay := v.device.admission.getBatchDelay(); delay > 0 {
				v.mutex.Unlock()
				time.Sleep(delay)
				v.mutex.Lock()
			}
		}
		if w.batch = w.batch[:0]; len(queue.pending) > 0 && !v.shouldStopWriter(w.class) {
			w.batch = queue.takeBatch(w.batch, w.getMaxStepBytes())
		}
		if len(w.batch) == 0 {
			queue.idleWriters = append(queue.idleWriters, w)
			v.mutex.Unlock()
			return
		}
		v.mutex.Unlock()
		// A few urgent bodies do not raise the priority of a whole batch.
		w.class = w.batch[len(w.batch)/2].call.class
		if err = w.storeBatch(); errors.Is(err, errSegmentDamaged) && w.batch[0].Data != nil {
			err = w.storeBatch()
		}
	}
}

// getRecordBytes returns the space that bodies take with their headers.
func getRecordBytes(bodies []pendingBody) int64 {
	size := int64(getHeaderCount(len(bodies))) * blockSize
	for _, body := range bodies {
		size += getStoredSize(body.Reference.Size)
	}
	return size
}

// storeBatch makes w.batch durable and indexes it. A stream extends w.batch meanwhile.
func (w *writer) storeBatch() (err error) {
	if err := w.prepareSegment(getRecordBytes(w.batch)); err != nil {
		return w.handleError(err)
	}
	w.lastBatchTime, w.recordLengths = time.Now(), w.recordLengths[:0]
	var entries []blockEntry
	if w.batch[0].canBeStaged() {
		entries, err = w.writeStream()
	} else {
		entries, err = w.writeRecords(w.entries, w.end, w.batch, writeDurable)
	}
	if err != nil {
		// Part of the batch may be in the file, and a location is never written twice.
		defer w.retireSegment()
		return w.handleError(err)
	}
	w.volume.metrics.syncDuration[w.class].Observe(time.Since(w.lastBatchTime).Seconds())
	w.volume.writeTimes.recordBatch(w.class, time.Since(w.lastBatchTime))
	// One transaction per record bounds how long a client waits behind a background batch.
	startOffset, bodies := w.end, w.batch
	for _, length := range w.recordLengths {
		added := entries[len(w.entries):][:length]
		if err := w.indexRecord(bodies[:length], added); err != nil {
			w.retireSegment()
			return err
		}
		w.entries, w.end, bodies = entries[:len(w.entries)+length], added[length-1].getEnd(), bodies[length:]
	}
	w.volume.metrics.writtenBytes[w.class].Add(float64(w.end - startOffset))
	return nil
}

// handleError translates an I/O error for Put, and takes the disk out of service if it is the cause.
func (w *writer) handleError(err error) error {
	switch {
	case errors.Is(err, disk.ErrNoSpace):
		return fmt.Errorf("%w: %w", ErrFull, err)
	case errors.Is(err, errSegmentDamaged):
		w.volume.reportDamage(w.segment)
		w.retireSegment()
		return err
	case errors.Is(err, ErrNoDisk), isResourceError(err):
		return err
	}
	w.volume.leaveService(err)
	return fmt.Errorf("%w: %w", ErrNoDisk, err)
}

func getHeaderCount(bodyCount int) int {
	return (bodyCount + maxEntriesPerBlock - 1) / maxEntriesPerBlock
}

// checkFile returns errSegmentDamaged if the file was removed, replaced or truncated, given the result of getSize.
func (w *writer) checkFile(size int64, err error) error {
	if errors.Is(err, fs.ErrNotExist) || (err == nil && size != w.fileSize) {
		return fmt.Errorf("%s: %w", w.volume.device.getPath(w.segment.getName().String()), errSegmentDamaged)
	}
	return err
}

// isAppendable reports whether the segment may take another record. The caller holds volume.mutex.
func (w *writer) isAppendable() bool {
	return w.volume.isIntact(w.segment) && !w.segment.getRow().IsSealed && w.volume.isWritable()
}

// getSegmentSizeLimit requires v.mutex.
func (v *volume) getSegmentSizeLimit() int64 {
	return min(max(v.usage.CapacityBytes/128, minSegmentSize), maxSegmentSize)
}

// prepareSegment leaves w with a segment that has more than size bytes allocated after w.end.
func (w *writer) prepareSegment(size int64) error {
	w.volume.mutex.Lock()
	isWritable := w.volume.isWritable()
	sizeLimit := w.volume.getSegmentSizeLimit()
	shouldRetire := w.segment != nil &&
		(!w.isAppendable() || w.end+size >= sizeLimit || len(w.entries)+len(w.batch) > maxSegmentBodyCount)
	w.volume.mutex.Unlock()
	if !isWritable {
		return ErrNoDisk
	}
	if shouldRetire {
		w.retireSegment()
	}
	return w.allocate(w.end+size, sizeLimit)
}

// allocate creates or extends the segment's file, so that it is longer than end.
// The excess makes any truncation visible in the file size, even after a write.
func (w *writer) allocate(end, sizeLimit int64) error {
	defer w.recordPreallocation(end)
	if end < w.fileSize {
		return nil
	}
	usage, err := w.volume.refreshUsage(w.class)
	if err != nil {
		return err
	}
	required, available := end+blockSize-w.fileSize, w.volume.getAvailableBytes(usage, w.class)
	if !slices.ContainsFunc(w.batch, func(body pendingBody) bool { return !body.FreesSpace }) {
		available += w.volume.config.Reserve.GetBytes(usage.CapacityBytes) / freeingReserveDivisor
	}
	if required > available {
		return fmt.Errorf("%s has %d bytes above its reserve, expected %d: %w",
			w.volume.device.directory, max(available, 0), required, disk.ErrNoSpace)
	}
	if w.segment == nil {
		err = w.createSegment()
	} else {
		err = w.checkFile(w.file.getSize())
	}
	if err != nil {
		return err
	}
	growth := max(required, min(w.fileSize, maxAllocationSize, sizeLimit-w.fileSize, available/8))
	growth = (growth + minAllocationSize - 1) / minAllocationSize * minAllocationSize
	if usage.IsInMemory {
		// An allocation would take the pages in a pass of its own, for which the batch would wait.
		err = w.file.truncate(w.fileSize + growth)
	} else {
		err = w.file.allocate(w.fileSize, growth)
	}
	if err != nil {
		// A failed allocation may have extended the file.
		w.retireSegment()
		return err
	}
	w.fileSize += growth
	return nil
}

// recordPreallocation publishes how much of the segment's file follows end.
func (w *writer) recordPreallocation(end int64) {
	byteCount := max(w.fileSize-end, 0)
	w.volume.preallocatedBytes.Add(byteCount - w.preallocatedBytes)
	w.preallocatedBytes = byteCount
}

func (w *writer) createSegment() error {
	v, name := w.volume, w.volume.makeSegmentName(segmentID(generateID()))
	if err := v.requireDirectory(); err != nil {
		return err
	}
	file, err := v.device.createFile(w.class, name.String())
	if err != nil {
		return err
	}
	w.segment, w.file = v.catalog.addSegment(name, v.getDiskID(), true), file
	if err := v.device.syncDirectory(w.class); err != nil {
		w.retireSegment()
		return err
	}
	return nil
}

// retireSegment passes the segment, if there is one, to maintenance.
func (w *writer) retireSegment() {
	if w.segment == nil {
		return
	}
	w.file.release()
	w.volume.retireSegment(w.segment, w.entries)
	w.segment, w.file, w.end, w.writtenEnd, w.fileSize, w.entries = nil, nil, 0, 0, 0, nil
	w.recordPreallocation(0)
}

// writeRecords writes batch at startOffset without copying it, and appends its entries to entries.
func (w *writer) writeRecords(entries []blockEntry, startOffset int64, batch []pendingBody, mode writeMode) ([]blockEntry, error) {
	headers := buffer.Get(getHeaderCount(len(batch)) * blockSize)
	defer headers.Release()
	vectors := make([][]byte, 0, len(batch)+headers.Len()/blockSize)
	owners := append(make([]*buffer.Buffer, 0, len(batch)+1), headers)
	offset, unusedHeaders := startOffset, headers.Bytes()
	for bodies := range slices.Chunk(batch, maxEntriesPerBlock) {
		w.recordLengths = append(w.recordLengths, len(bodies))
		recordOffset := offset
		offset += blockSize
		vectors = append(vectors, unusedHeaders[:blockSize])
		for _, body := range bodies {
			entries = append(entries, blockEntry{body.Space, body.Reference, offset})
			vectors, owners = append(vectors, body.Data.AlignedBytes()), append(owners, body.Data)
			offset += getStoredSize(body.Reference.Size)
		}
		indexBlock{kindHeader, w.segment.id, recordOffset, offset, entries[len(entries)-len(bodies):]}.encode(unusedHeaders)
		unusedHeaders = unusedHeaders[blockSize:]
	}
	w.meanBatchSize += (offset - startOffset - w.meanBatchSize) / 16
	isOverwrite := offset <= w.writtenEnd
	if !isOverwrite {
		w.writtenEnd = max(offset, w.getPrefillEnd())
		vectors = append(vectors, getZeros()[:w.writtenEnd-offset])
	}
	w.file.class = w.class
	fileSize, err := w.file.write(startOffset, vectors, mode, isOverwrite, owners)
	if mode != writeDurable {
		fileSize = w.fileSize
	}
	return entries, w.checkFile(fileSize, err)
}

// getPrefillEnd returns the offset up to which a write at w.end is extended with zeros.
func (w *writer) getPrefillEnd() int64 {
	if w.class != ClassClient || w.meanBatchSize > maxPrefilledBatchSize || !w.volume.device.admission.getWritePolicy().PrefersOverwrites {
		return 0
	}
	return min(2*w.end, w.end+prefillSize, w.fileSize-blockSize)
}

// indexRecord commits the rows of the record at w.end together with the segment's new end, from which recovery scans.
func (w *writer) indexRecord(bodies []pendingBody, entries []blockEntry) error {
	return w.volume.catalog.update(func(t *transaction) {
		w.volume.mutex.Lock()
		isAppendable := w.isAppendable()
		w.volume.mutex.Unlock()
		if !isAppendable {
			t.recordError(fmt.Errorf("%s: %w", w.volume.device.getPath(w.segment.getName().String()), errSegmentDamaged))
			return
		}
		segmentRow := t.editRow(w.segment)
		segmentRow.NewestRecord, segmentRow.End = w.end, entries[len(entries)-1].getEnd()
		if w.class != ClassClient {
			t.findAbsentKeys(entries)
		}
		for index, entry := range entries {
			row, body := w.segment.makeIndexRow(entry), bodies[index]
			if !body.call.isSuperseded.Load() && (body.source == nil || t.hasRow(tableIndex, indexRow{row.key, *body.source})) {
				t.putBody(row)
			} else {
				t.addGarbage(row.entry)
			}
		}
	})
}

// holdsUnusedSpace reports whether an idle writer should give up its segment, since only sealing returns that space.
func (w *writer) holdsUnusedSpace() bool {
	return time.Since(w.lastBatchTime) >= writerIdleTimeout && w.fileSize-w.segment.getRow().getOccupiedBytes() > maxIdleUnusedBytes
}

// retireIdleWriters retires the segment of each idle writer of v that matches. isMatch runs under v.mutex.
func (v *volume) retireIdleWriters(isMatch func(*segment) bool) {
	var retired []writer
	v.mutex.Lock()
	for _, queue := range v.queues {
		for _, w := range queue.idleWriters {
			if w.segment != nil && (!w.isAppendable() || w.holdsUnusedSpace() || isMatch(w.segment)) {
				retired = append(retired, *w)
				*w = writer{volume: v, class: w.class}
			}
		}
	}
	v.mutex.Unlock()
	for _, w := range retired {
		w.retireSegment()
	}
}

func (v *volume) areWritersIdle() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index, queue := range v.queues {
		if len(queue.idleWriters) < writerCounts[index] {
			return false
		}
	}
	return true
}
