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

	// A sync of blocks that were written before needs no update of the file's metadata. So a writer whose
	// mean batch has at most maxPrefilledBatchSize bytes extends a write with zeros, to at most prefillSize.
	maxPrefilledBatchSize = 256 << 10
	prefillSize           = iosched.MaxPieceSize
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
	writtenEnd    int64
	meanBatchSize int64
	// entries becomes the footer.
	entries []blockEntry
	batch   []pendingBody
}

// run writes batches until the queue is empty.
func (w *writer) run() {
	v, queue := w.volume, w.volume.getQueue(w.class)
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
		w.batch = queue.takeBatch(w.batch[:0], v.getMaxBatchBytes(w.class))
		if len(w.batch) == 0 {
			queue.idleWriters = append(queue.idleWriters, w)
			v.mutex.Unlock()
			return
		}
		v.mutex.Unlock()
		// A few urgent bodies do not raise the priority of a whole batch.
		w.class = w.batch[len(w.batch)/2].call.class
		if err = w.storeBatch(); errors.Is(err, errSegmentDamaged) {
			err = w.storeBatch()
		}
	}
}

// storeBatch makes w.batch durable and indexes it.
func (w *writer) storeBatch() error {
	size := int64(getHeaderCount(len(w.batch))) * blockSize
	for _, body := range w.batch {
		size += getStoredSize(body.Reference.Size)
	}
	if err := w.prepareSegment(size); err != nil {
		return w.handleError(err)
	}
	startTime := time.Now()
	entries, newestRecord, err := w.writeRecords()
	if err != nil {
		// Part of the batch may be in the file, and a location is never written twice.
		defer w.retireSegment()
		return w.handleError(err)
	}
	w.volume.metrics.syncDuration[w.class].Observe(time.Since(startTime).Seconds())
	w.volume.writeTimes.recordBatch(w.class, time.Since(startTime))
	if err := w.indexBatch(entries[len(w.entries):], newestRecord, w.end+size); err != nil {
		w.retireSegment()
		return err
	}
	w.entries, w.end = entries, w.end+size
	w.volume.metrics.writtenBytes[w.class].Add(float64(size))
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

// prepareSegment leaves w with a segment that has more than size bytes allocated after w.end.
// The excess makes any truncation visible in the file size, even after a write.
func (w *writer) prepareSegment(size int64) error {
	w.volume.mutex.Lock()
	isWritable := w.volume.isWritable()
	sizeLimit := min(max(w.volume.usage.CapacityBytes/128, minSegmentSize), maxSegmentSize)
	shouldRetire := w.segment != nil &&
		(!w.isAppendable() || w.end+size >= sizeLimit || len(w.entries)+len(w.batch) > maxSegmentBodyCount)
	w.volume.mutex.Unlock()
	if !isWritable {
		return ErrNoDisk
	}
	if shouldRetire {
		w.retireSegment()
	}
	if w.end+size < w.fileSize {
		return nil
	}
	usage, err := w.volume.refreshUsage(w.class)
	if err != nil {
		return err
	}
	required, available := w.end+size+blockSize-w.fileSize, w.volume.getAvailableBytes(usage, w.class)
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
	if err := w.file.allocate(w.fileSize, growth); err != nil {
		// A failed allocation may have extended the file.
		w.retireSegment()
		return err
	}
	w.fileSize += growth
	return nil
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
}

// writeRecords durably writes w.batch at w.end without copying it. It returns w.entries followed by
// the batch's entries, and the offset of the last header.
func (w *writer) writeRecords() (entries []blockEntry, newestRecord int64, err error) {
	headers := buffer.Get(getHeaderCount(len(w.batch)) * blockSize)
	defer headers.Release()
	vectors := make([][]byte, 0, len(w.batch)+headers.Len()/blockSize)
	owners := append(make([]*buffer.Buffer, 0, len(w.batch)+1), headers)
	entries, offset, unusedHeaders := w.entries, w.end, headers.Bytes()
	for bodies := range slices.Chunk(w.batch, maxEntriesPerBlock) {
		newestRecord = offset
		offset += blockSize
		vectors = append(vectors, unusedHeaders[:blockSize])
		for _, body := range bodies {
			entries = append(entries, blockEntry{body.Space, body.Reference, offset})
			vectors, owners = append(vectors, body.Data.AlignedBytes()), append(owners, body.Data)
			offset += getStoredSize(body.Reference.Size)
		}
		indexBlock{kindHeader, w.segment.id, newestRecord, offset, entries[len(entries)-len(bodies):]}.encode(unusedHeaders)
		unusedHeaders = unusedHeaders[blockSize:]
	}
	w.meanBatchSize += (offset - w.end - w.meanBatchSize) / 16
	isOverwrite := offset <= w.writtenEnd
	if !isOverwrite {
		w.writtenEnd = max(offset, w.getPrefillEnd())
		vectors = append(vectors, getZeros()[:w.writtenEnd-offset])
	}
	w.file.class = w.class
	return entries, newestRecord, w.checkFile(w.file.writeDurably(w.end, vectors, isOverwrite, owners...))
}

// getPrefillEnd returns the offset up to which a write at w.end is extended with zeros.
func (w *writer) getPrefillEnd() int64 {
	if w.class != ClassClient || w.meanBatchSize > maxPrefilledBatchSize {
		return 0
	}
	return min(2*w.end, w.end+prefillSize, w.fileSize-blockSize)
}

// indexBatch commits the rows of w.batch together with the segment's new end, from which recovery scans.
func (w *writer) indexBatch(entries []blockEntry, newestRecord, end int64) error {
	return w.volume.catalog.update(func(t *transaction) {
		w.volume.mutex.Lock()
		isAppendable := w.isAppendable()
		w.volume.mutex.Unlock()
		if !isAppendable {
			t.recordError(fmt.Errorf("%s: %w", w.volume.device.getPath(w.segment.getName().String()), errSegmentDamaged))
			return
		}
		segmentRow := t.editRow(w.segment)
		segmentRow.NewestRecord, segmentRow.End = newestRecord, end
		for index, entry := range entries {
			row, body := w.segment.makeIndexRow(entry), w.batch[index]
			if !body.call.isSuperseded.Load() && (body.source == nil || t.hasRow(tableIndex, indexRow{row.key, *body.source})) {
				t.putBody(row)
			} else {
				t.addGarbage(row.entry)
			}
		}
	})
}

// retireIdleWriters retires the segment of each idle writer of v that matches. isMatch runs under v.mutex.
func (v *volume) retireIdleWriters(isMatch func(*segment) bool) {
	var retired []writer
	v.mutex.Lock()
	for _, queue := range v.queues {
		for _, w := range queue.idleWriters {
			if w.segment != nil && (!w.isAppendable() || isMatch(w.segment)) {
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
