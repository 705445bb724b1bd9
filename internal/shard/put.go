package shard

import (
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// maxInlineChunks is the largest number of references in a version's own row. Listings read past them.
const maxInlineChunks = 8

var (
	errLocked          = object.ErrAccessDenied.WithMessage("The version is protected by object lock.")
	errOverwriteDenied = object.ErrAccessDenied.WithMessage("A key that cannot delete can overwrite an object only while versioning is enabled.")
)

// prepareConditionalWrite is prepareWrite for the command's key, after a check of conditions.
func (t *transaction) prepareConditionalWrite(conditions *object.Conditions) (versionWrite, *object.Error) {
	current := t.findCurrent(t.name)
	if current == nil || current.IsDeleteMarker {
		if conditions.IfMatch != "" {
			return versionWrite{}, object.ErrNoSuchKey
		}
	} else if !conditions.Match(&current.Summary) {
		return versionWrite{}, object.ErrPreconditionFailed
	}
	write, failure := t.prepareWrite(t.name, current)
	if conditions.IsOverwriteDenied && write.replaced != nil && !write.replaced.IsDeleteMarker {
		return versionWrite{}, errOverwriteDenied
	}
	return write, failure
}

func (t *transaction) put(operation *object.Put) *object.Result {
	content := &operation.Content
	size, failure := t.checkContent(content)
	if failure != nil {
		return newFailure(failure)
	}
	isSelfCopy := operation.SourceSequence != 0 && t.state.Version >= cluster.Version2
	if isSelfCopy {
		if source := t.findObject(t.name); source == nil || source.Sequence != operation.SourceSequence {
			return newFailure(object.ErrVersionChanged)
		}
	}
	write, failure := t.prepareConditionalWrite(&operation.Conditions)
	if failure != nil {
		return newFailure(failure)
	}
	if operation.TransferMillis > 0 {
		write.dates = t.newDateCandidates(t.command.UnixMilli-operation.TransferMillis, write.current)
	}
	row := &versionRow{Epoch: t.state.Epoch}
	if row.Sequence = object.Sequence(operation.ReservedID); row.Sequence != 0 && !t.isReservationValid(row.Sequence, write.current) {
		return newFailure(object.ErrVersionChanged)
	}
	row.Size, row.ETag, row.Checksum, row.Attributes = size, operation.ETag, operation.Checksum, operation.Attributes
	row.Attributes.IsPrivate = row.Attributes.IsPrivate || isSelfCopy && operation.KeepsPrivate && write.current.Attributes.IsPrivate
	if isSelfCopy && operation.KeepsTags {
		row.Attributes.Tags = write.current.Attributes.Tags
	}
	if content.Attempt != 0 || len(content.Chunks) > maxInlineChunks {
		row.Pin = t.storePin(object.Pin{ContentID: uint64(t.commitAttempt(content))})
		return t.addVersion(write, row)
	}
	row.Chunks = make([]chunk.Reference, len(content.Chunks))
	for index := range content.Chunks {
		row.Chunks[index] = content.Chunks[index].Reference
		t.addChunk(row.Chunks[index], 0)
	}
	return t.addVersion(write, row)
}

func (t *transaction) reserveVersion() *object.Result {
	if t.bucket.Versioning != cluster.VersioningEnabled {
		return &object.Result{}
	}
	return &object.Result{VersionID: object.VersionID(t.allocateSequence())}
}

// isReservationValid reports whether a new version can have sequence as its ID and still follow current, which may be nil.
func (t *transaction) isReservationValid(sequence object.Sequence, current *versionRow) bool {
	return t.bucket.Versioning == cluster.VersioningEnabled && uint64(sequence) < t.lastSequence &&
		(current == nil || current.Sequence < sequence)
}

func (t *transaction) replaceMetadata(operation *object.ReplaceMetadata) *object.Result {
	write, failure := t.prepareConditionalWrite(&operation.Conditions)
	switch {
	case failure != nil:
		return newFailure(failure)
	case write.current == nil || write.current.IsDeleteMarker || write.current.Sequence != operation.Sequence:
		return newFailure(object.ErrVersionChanged)
	case write.current != write.replaced:
		return newFailure(object.ErrCopyRequired)
	}
	row := *write.current
	row.Sequence, row.Attributes = 0, operation.Attributes
	if operation.KeepsTags && t.state.Version >= cluster.Version2 {
		row.Attributes.Tags = write.current.Attributes.Tags
	}
	row.Attributes.IsPrivate = row.Attributes.IsPrivate || operation.KeepsPrivate && write.current.Attributes.IsPrivate
	// The new row now owns the content, so discarding the old row must not release it.
	write.replaced.Chunks, write.replaced.Pin = nil, object.Pin{}
	result := t.addVersion(write, &row)
	result.ETag, result.Checksum = row.ETag, row.Checksum
	return result
}

func (t *transaction) updateVersion(operation *object.UpdateVersion) *object.Result {
	row := t.findByID(t.name, operation.VersionID)
	if failure := checkReadable(row, operation.VersionID); failure != nil {
		return newFailure(failure)
	}
	if operation.Conditions != nil && !operation.Conditions.Match(&row.Summary) {
		return newFailure(object.ErrPreconditionFailed)
	}
	previous, lock := *row, &row.Attributes.Lock
	if next := operation.Retention; next != nil {
		if !lock.Retention.AllowsChange(*next, t.getReachedUnixMilli(), operation.BypassesGovernance) {
			return newFailure(errLocked)
		}
		lock.Retention = *next
	}
	if operation.LegalHold != "" {
		lock.LegalHold = operation.LegalHold
	}
	if operation.ReplacesTags {
		row.Attributes.Tags = operation.Tags
	}
	if operation.IsPrivate != nil {
		row.Attributes.IsPrivate, row.Attributes.IsPublic = *operation.IsPrivate, operation.IsPublic
	}
	row.Revision++
	t.changeVersion(versionChange{name: t.name, before: &previous, after: row})
	if t.bucket.Versioning == cluster.VersioningOff {
		return &object.Result{}
	}
	return &object.Result{VersionID: row.GetVersionID()}
}
