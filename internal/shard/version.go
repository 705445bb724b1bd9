package shard

import (
	"iter"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// versionRow is a version and the location of its chunks: Chunks for a few, and Pin otherwise.
// Of the rows of a key, exactly the one with the highest sequence is current, and at most one is a null version.
type versionRow struct {
	object.Version
	Chunks []chunk.Reference `cbor:"11,keyasint,omitempty"`
	Pin    object.Pin        `cbor:"12,keyasint,omitempty"`
	// Epoch is not below the epoch of any chunk of the version.
	Epoch chunk.Epoch `cbor:"13,keyasint,omitempty"`
	// Revision counts the changes of the row, so that a lifecycle decision can name what it has seen.
	Revision            uint32 `cbor:"14,keyasint,omitempty"`
	NoncurrentUnixMilli int64  `cbor:"15,keyasint,omitempty"`
	// FeedPosition is that of the version's latest change in the queue of a replication. IsFeedDeferred means that
	// the change has no event there, and waits for a scan.
	FeedPosition   uint64 `cbor:"215,keyasint,omitempty"`
	IsFeedDeferred bool   `cbor:"216,keyasint,omitempty"`
	// UnqueuedTarget, unless zero, is that of a queue which has deferred the version's creation and has no event for it yet.
	UnqueuedTarget uint64 `cbor:"217,keyasint,omitempty"`
	// IsImported means that another site or store has created the version. Stamp is that of the latest object.Import.
	IsImported bool         `cbor:"222,keyasint,omitempty"`
	Stamp      object.Stamp `cbor:"223,keyasint,omitzero"`
	// HiddenUnixMilli is set in tableHidden. IsTombstone means that the deletion has arrived without its version.
	HiddenUnixMilli int64 `cbor:"224,keyasint,omitempty"`
	IsTombstone     bool  `cbor:"225,keyasint,omitempty"`
	// Updates need cluster.Version5. DeletionTerm, in the same unit, is set in the tombstone of an unreplicated deletion.
	Updates      object.UpdateTerms `cbor:"226,keyasint,omitzero"`
	DeletionTerm uint32             `cbor:"227,keyasint,omitempty"`
	// ExpiredSequence, in a lifecycle rule's delete marker, is that of the version which has expired. It needs cluster.Version5.
	ExpiredSequence object.Sequence `cbor:"228,keyasint,omitempty"`
	// DeletedDigest, which is set with DeletionTerm, is the object.DeletedState.Digest of that deletion.
	DeletedDigest uint64 `cbor:"229,keyasint,omitempty"`
}

func (r *versionRow) isInHistory() bool { return r.IsNoncurrent || r.IsDeleteMarker }

func (v *view) getVersion(key []byte) (row *versionRow) {
	v.read(key, func(value []byte) { row = v.decodeVersion(value) })
	return row
}

func (v *view) decodeVersion(value []byte) *versionRow {
	if row := new(versionRow); v.decode(value, row) {
		return row
	}
	return nil
}

// findObject returns the current version of n, or nil if there is none or it is a delete marker.
func (v *view) findObject(n name) *versionRow {
	return v.getVersion(tableObject.makeNameKey(v.shard, n))
}

// scanHistory yields, newest first, the delete markers and noncurrent versions of n with a sequence below limit.
// A zero limit yields all of them.
func (v *view) scanHistory(n name, limit object.Sequence) iter.Seq[*versionRow] {
	return func(yield func(*versionRow) bool) {
		for _, value := range v.scan(tableHistory.makeNameKey(v.shard, n), makeHistoryKey(v.shard, n, limit-1)) {
			if row := v.decodeVersion(value); row == nil || !yield(row) {
				return
			}
		}
	}
}

// findInHistory returns the first row that scanHistory yields, or nil.
func (v *view) findInHistory(n name, limit object.Sequence) *versionRow {
	if v.historyGaps != nil {
		return v.findAcrossGaps(n, limit-1)
	}
	for row := range v.scanHistory(n, limit) {
		return row
	}
	return nil
}

// findBySequence returns the version or delete marker of n with the given sequence, or nil.
func (v *view) findBySequence(n name, sequence object.Sequence) *versionRow {
	if row := v.findObject(n); row != nil && row.Sequence == sequence {
		return row
	}
	return v.getVersion(makeHistoryKey(v.shard, n, sequence))
}

// findByID returns the version or delete marker of n that id names, or nil. A zero id names the current one.
func (v *view) findByID(n name, id object.VersionID) *versionRow {
	if row := v.findObject(n); row != nil && (id == 0 || row.GetVersionID() == id) {
		return row
	}
	if id == 0 {
		return v.findInHistory(n, 0)
	}
	sequence := object.Sequence(id)
	if id == object.NullVersionID && !v.get(tableNull.makeNameKey(v.shard, n), &sequence) {
		return nil
	}
	if row := v.getVersion(makeHistoryKey(v.shard, n, sequence)); row != nil && row.GetVersionID() == id {
		return row
	}
	return nil
}

// checkReadable returns the error for a request that named id and found row, unless row has data.
func checkReadable(row *versionRow, id object.VersionID) *object.Error {
	switch {
	case row != nil && !row.IsDeleteMarker:
		return nil
	case id == 0:
		return object.ErrNoSuchKey
	case row == nil:
		return object.ErrNoSuchVersion
	}
	return object.ErrMethodNotAllowed
}

// findCurrent returns the current version or delete marker of n, which is in the command's bucket, or nil.
func (t *transaction) findCurrent(n name) *versionRow {
	if t.isNewKey {
		return nil
	}
	if t.bucket.Versioning == cluster.VersioningOff {
		return t.findObject(n)
	}
	return t.findByID(n, 0)
}

// ignoresHistory reports whether a delete may assume that the command's bucket has no row in tableHistory. A shard that
// has lost its bucketRow can have one, and the releases before cluster.Version5 then make it current.
func (t *transaction) ignoresHistory() bool {
	return t.bucket.Versioning == cluster.VersioningOff && t.state.Version >= cluster.Version5
}

// findNamedVersion is findByID for a key of the command's bucket.
func (t *transaction) findNamedVersion(n name, id object.VersionID) *versionRow {
	if id == 0 && t.ignoresHistory() {
		return t.findCurrent(n)
	}
	return t.findByID(n, id)
}

// setNoncurrent makes a stored row noncurrent or current again.
func (t *transaction) setNoncurrent(n name, row *versionRow, isNoncurrent bool, sinceUnixMilli int64) {
	previous := *row
	row.IsNoncurrent, row.NoncurrentUnixMilli = isNoncurrent, sinceUnixMilli
	row.Revision++
	t.changeVersion(versionChange{name: n, before: &previous, after: row})
}

// discardVersion removes row and has its chunks collected in dueEpoch.
func (t *transaction) discardVersion(n name, row *versionRow, dueEpoch chunk.Epoch) {
	t.changeVersion(versionChange{name: n, before: row})
	t.releaseContent(row, dueEpoch)
}

// removeRow discards row and records its date. It is removeVersion for a key without other versions.
func (t *transaction) removeRow(n name, row *versionRow, dueEpoch chunk.Epoch) {
	t.discardVersion(n, row, dueEpoch)
	t.excludeDateFromUploads(n, row)
	t.recordDeletion(n, row)
}

// removeVersion discards row and, if it was current, makes the next older version current.
func (t *transaction) removeVersion(n name, row *versionRow, dueEpoch chunk.Epoch) {
	t.removeRow(n, row, dueEpoch)
	if row.IsNoncurrent && row.HasVersionID {
		return
	}
	older, nullKey := t.findInHistory(n, row.Sequence), tableNull.makeNameKey(t.shard, n)
	if older != nil && !row.HasVersionID {
		t.set(nullKey, row.Sequence)
	}
	switch {
	case row.IsNoncurrent:
	case older != nil:
		t.setNoncurrent(n, older, false, 0)
	case t.get(nullKey, nil):
		t.delete(nullKey)
	}
}

// versionWrite holds the rows that a new version of a key affects. Either may be nil, and they may be the same.
type versionWrite struct {
	name    name
	current *versionRow
	// replaced is the null version, if the new version is a null version too.
	replaced *versionRow
	// dates, unless nil, holds the candidates for the modification time of the new version.
	dates *dateCandidates
}

// prepareWrite returns what a new version of n would affect, or the reason to refuse it.
func (t *transaction) prepareWrite(n name, current *versionRow) (versionWrite, *object.Error) {
	write := versionWrite{name: n, current: current}
	if t.bucket.Versioning == cluster.VersioningEnabled || current == nil {
		return write, nil
	}
	if write.replaced = current; current.HasVersionID {
		write.replaced = t.findByID(n, object.NullVersionID)
	}
	if write.replaced != nil && !write.replaced.Attributes.Lock.AllowsDeletion(t.getReachedUnixMilli(), false) {
		return write, errLocked
	}
	return write, nil
}

// addVersion completes row and makes it the current version.
func (t *transaction) addVersion(write versionWrite, row *versionRow) *object.Result {
	result := t.completeVersion(write, row)
	if write.current != nil {
		t.excludeDateFromUploads(write.name, write.current)
	}
	if write.replaced != nil {
		t.discardVersion(write.name, write.replaced, t.getRetentionEnd(write.replaced))
	}
	if write.current != nil && write.current != write.replaced {
		t.setNoncurrent(write.name, write.current, true, row.GetCommitUnixMilli())
	}
	t.changeVersion(versionChange{name: write.name, after: row})
	return result
}

// completeVersion sets the version ID, modification time and default retention of a new row, and its sequence if
// that is zero.
func (t *transaction) completeVersion(write versionWrite, row *versionRow) *object.Result {
	if row.Sequence == 0 {
		row.Sequence = t.allocateVersionSequence()
	}
	row.HasVersionID = t.bucket.Versioning == cluster.VersioningEnabled
	row.ModifiedUnixMilli, row.CompletedUnixMilli, row.IsDateWeak = max(t.command.UnixMilli, t.state.DeletedUnixMilli), 0, false
	if t.state.Version >= cluster.Version2 && !row.IsDeleteMarker {
		row.Attributes.Lock = row.Attributes.Lock.WithDefaultRetention(t.command.ObjectLock, time.UnixMilli(t.command.UnixMilli))
	}
	if write.current != nil {
		row.ModifiedUnixMilli = max(row.ModifiedUnixMilli, write.current.GetCommitUnixMilli())
	}
	if write.dates != nil && t.state.Version >= cluster.Version4 {
		t.dateAtUploadStart(write, row)
	} else if write.dates != nil && t.state.Version == cluster.Version3 {
		if unixMilli := write.dates.selectDate(write.current); unixMilli < row.ModifiedUnixMilli {
			row.ModifiedUnixMilli, row.CompletedUnixMilli = unixMilli, row.ModifiedUnixMilli
		}
	}
	result := &object.Result{ModifiedUnixMilli: row.GetCommitUnixMilli()}
	if row.HasVersionID {
		result.VersionID = row.GetVersionID()
	}
	return result
}
