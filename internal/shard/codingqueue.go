package shard

import (
	"bytes"
	"iter"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// advanceBudget is the number of chunks that one AdvanceCoding entry looks up, beyond one for each version.
const advanceBudget = 1024

// queueRow belongs to a version of object.ClassCoded that may still have a chunk with copies.
type queueRow struct {
	// Epoch is the one in which the version got its class.
	Epoch chunk.Epoch `cbor:"1,keyasint,omitempty"`
	// Offset is the end of the leading chunks that are known to be coded.
	Offset int64 `cbor:"2,keyasint,omitempty"`
}

func makeQueueKey(shard cluster.GroupID, n name, sequence object.Sequence) []byte {
	return appendNumbers(tableCodingQueue.makeNameKey(shard, n), uint64(sequence))
}

func (r *versionRow) needsCoding() bool {
	return r != nil && r.Attributes.StorageClass == object.ClassCoded && r.Size > 0
}

// updateCodingQueue keeps tableCodingQueue in step with change.
func (t *transaction) updateCodingQueue(change versionChange) {
	var queued queueRow
	switch before, after := change.before, change.after; {
	case after.needsCoding() && !before.needsCoding():
		t.set(makeQueueKey(t.shard, change.name, after.Sequence), &queueRow{Epoch: t.state.Epoch})
		t.state.Coding.QueuedVersionCount++
		t.state.Coding.QueuedBytes += after.Size
	case after == nil && before.needsCoding() && t.get(makeQueueKey(t.shard, change.name, before.Sequence), &queued):
		t.dequeueVersion(change.name, before, queued)
	}
}

func (t *transaction) dequeueVersion(n name, row *versionRow, queued queueRow) {
	t.delete(makeQueueKey(t.shard, n, row.Sequence))
	t.state.Coding.QueuedVersionCount--
	t.state.Coding.QueuedBytes -= row.Size - queued.Offset
}

// scanVersionExtents yields the extents of row that end after offset.
func (v *view) scanVersionExtents(row *versionRow, offset int64) iter.Seq[object.Extent] {
	return func(yield func(object.Extent) bool) {
		for extents := v.listExtents(row, offset, row.Size-offset); len(extents) > 0; extents = v.listExtents(row, offset, row.Size-offset) {
			for _, extent := range extents {
				if offset = extent.GetEnd(); !yield(extent) {
					return
				}
			}
		}
	}
}

func (t *transaction) advanceCoding(operation *object.AdvanceCoding) *object.Result {
	if failure := checkItemCount(len(operation.Versions), object.MaxPageSize); failure != nil {
		return newFailure(failure)
	}
	budget := advanceBudget
	for _, version := range operation.Versions {
		n := name{version.Bucket, version.Key}
		row, key := t.findBySequence(n, version.Sequence), makeQueueKey(t.shard, n, version.Sequence)
		var queued queueRow
		if row == nil || !t.get(key, &queued) {
			continue
		}
		next := queued
		for extent := range t.scanVersionExtents(row, queued.Offset) {
			if t.get(makeChunkKey(t.shard, extent.Reference.ID), nil) {
				break
			}
			if next.Offset, budget = extent.GetEnd(), budget-1; budget <= 0 {
				break
			}
		}
		if next.Offset == row.Size {
			t.dequeueVersion(n, row, queued)
		} else if next != queued {
			t.set(key, &next)
			t.state.Coding.QueuedBytes -= next.Offset - queued.Offset
		}
	}
	return &object.Result{}
}

// QueuedChunk is a chunk of a version of object.ClassCoded that still has its copies.
type QueuedChunk struct {
	ChunkRow
	// QueuedEpoch is the one in which its version got that class.
	QueuedEpoch chunk.Epoch
}

// QueuePage is a part of the work of a shard's encoder.
type QueuePage struct {
	Chunks []QueuedChunk
	// Advanceable are the versions whose first queued chunk is coded, which an object.AdvanceCoding should name.
	Advanceable []object.QueuedVersion
	// Next is the position of the next page, or nil at the end of the queue.
	Next []byte
}

// ReadQueue examines about maxChunkCount chunks from a position, which is nil at the start. The remainder of a longer
// version is left to a later walk.
func (r StripeReader) ReadQueue(position []byte, maxChunkCount int) (page QueuePage) {
	v := r.v
	for key, value := range v.scan(tableCodingQueue.makeKey(v.shard), position) {
		if maxChunkCount <= 0 {
			page.Next = bytes.Clone(key)
			break
		}
		var queued queueRow
		n, sequence := parseName(key), object.Sequence(parseLastNumber(key))
		row := v.findBySequence(n, sequence)
		if maxChunkCount--; row == nil || !v.decode(value, &queued) {
			continue
		}
		for extent := range v.scanVersionExtents(row, queued.Offset) {
			if copied, hasCopies := v.getChunk(extent.Reference.ID); hasCopies {
				page.Chunks = append(page.Chunks, QueuedChunk{copied, queued.Epoch})
			} else if extent.Offset == queued.Offset {
				page.Advanceable = append(page.Advanceable, object.QueuedVersion{Bucket: n.bucket, Key: n.key, Sequence: sequence})
			}
			if extent.GetEnd() < row.Size {
				if maxChunkCount--; maxChunkCount <= 0 {
					break
				}
			}
		}
	}
	return page
}
