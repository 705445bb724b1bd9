package shard

import (
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// attemptIdleEpochs is the number of epochs without an append after which a pending attempt expires.
const attemptIdleEpochs = 60

// attemptRow describes a pending attempt. Committing the attempt deletes this row and keeps its extent rows,
// which then belong to a version or part.
type attemptRow struct {
	Bucket    cluster.BucketID `cbor:"1,keyasint,omitempty"`
	Key       string           `cbor:"2,keyasint,omitempty"`
	Size      int64            `cbor:"3,keyasint,omitempty"`
	LastEpoch chunk.Epoch      `cbor:"4,keyasint,omitempty"`
	// TransferID needs cluster.Version5.
	TransferID object.TransferID `cbor:"222,keyasint,omitempty"`
}

func (r *attemptRow) isIdle(epoch chunk.Epoch) bool { return epoch-r.LastEpoch >= attemptIdleEpochs }

func (v *view) makeAttemptKey(id object.AttemptID) []byte {
	return tableAttempt.makeKey(v.shard, uint64(id))
}

// checkContent returns the size that the object or part has after content, or the reason to refuse content.
func (t *transaction) checkContent(content *object.Content) (int64, *object.Error) {
	var attempt attemptRow
	if content.Attempt != 0 {
		if !t.get(t.makeAttemptKey(content.Attempt), &attempt) || (name{attempt.Bucket, attempt.Key}) != t.name || attempt.TransferID != content.TransferID {
			return 0, object.ErrNoSuchAttempt
		}
	}
	if content.Offset != attempt.Size && content.TransferID != 0 {
		return 0, object.ErrTransferOffset
	} else if content.Offset != attempt.Size {
		return 0, object.ErrInvalidArgument.WithMessage("The chunks start at offset %d, expected %d.", content.Offset, attempt.Size)
	}
	size, failure := t.checkChunks(content.Chunks)
	if size += attempt.Size; failure == nil && size > object.MaxObjectSize {
		failure = object.ErrEntityTooLarge
	}
	return size, failure
}

// addExtents references the chunks of content, which has passed checkContent, and returns their attempt.
func (t *transaction) addExtents(content *object.Content) object.AttemptID {
	id := content.Attempt
	if id == 0 {
		id = object.AttemptID(t.allocateSequence())
	}
	endOffset := uint64(content.Offset)
	for index := range content.Chunks {
		reference := content.Chunks[index].Reference
		endOffset += uint64(reference.GetContentSize())
		t.addChunk(reference, id)
		t.set(tableExtent.makeKey(t.shard, uint64(id), endOffset), &reference)
	}
	return id
}

// commitAttempt adds the final chunks of an attempt, whose extents the caller then owns.
func (t *transaction) commitAttempt(content *object.Content) object.AttemptID {
	if content.Attempt != 0 {
		t.delete(t.makeAttemptKey(content.Attempt))
	}
	return t.addExtents(content)
}

func (t *transaction) appendChunks(content *object.Content) *object.Result {
	size, failure := t.checkContent(content)
	if failure != nil {
		return newFailure(failure)
	}
	id := t.addExtents(content)
	t.set(t.makeAttemptKey(id), attemptRow{Bucket: t.name.bucket, Key: t.name.key, Size: size, LastEpoch: t.state.Epoch, TransferID: content.TransferID})
	return &object.Result{Attempt: id}
}

// queryTransfer reads all pending attempts of the shard, which are those of its running and recently interrupted uploads.
func (v *view) queryTransfer(n name, id object.TransferID) *object.QueryResult {
	longest := &object.Transfer{ID: id}
	for key, value := range v.scan(tableAttempt.makeKey(v.shard), nil) {
		var attempt attemptRow
		if v.decode(value, &attempt) && attempt.TransferID == id && (name{attempt.Bucket, attempt.Key}) == n && attempt.Size > longest.Offset {
			longest.Attempt, longest.Offset = object.AttemptID(parseNumber(key, 0)), attempt.Size
		}
	}
	return &object.QueryResult{Transfer: longest}
}

// abortAttempt releases an attempt if it is still pending.
func (t *transaction) abortAttempt(id object.AttemptID) {
	if key := t.makeAttemptKey(id); t.get(key, nil) {
		t.delete(key)
		t.releaseAttempts(id)
	}
}

func (t *transaction) expireAttempts(operation *object.ExpireAttempts) *object.Result {
	if failure := checkItemCount(len(operation.Attempts), object.MaxPageSize); failure != nil {
		return newFailure(failure)
	}
	for _, id := range operation.Attempts {
		var attempt attemptRow
		if t.get(t.makeAttemptKey(id), &attempt) && attempt.isIdle(t.state.Epoch) {
			t.abortAttempt(id)
		}
	}
	return &object.Result{}
}
