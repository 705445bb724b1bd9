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
	if operation.Import != nil && t.state.Version >= cluster.Version5 {
		return t.importVersion(operation.Import, operation)
	}
	size, failure := t.checkPutContent(operation)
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
	if t.isKeyOvertaken() {
		return newFailure(object.ErrUploadOvertaken)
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
	t.storePutContent(operation, row)
	result := t.addVersion(write, row)
	t.recordReplacedChange(write.current, row)
	return result
}

// checkPutContent returns the size of the content of operation, or the reason to refuse it.
func (t *transaction) checkPutContent(operation *object.Put) (int64, *object.Error) {
	size, failure := t.checkContent(&operation.Content)
	if failure == nil && len(operation.Parts) > 0 {
		failure = t.checkPartSizes(operation.Parts, size)
	}
	return size, failure
}

// storePutContent makes row the owner of content that has passed checkPutContent.
func (t *transaction) storePutContent(operation *object.Put, row *versionRow) {
	content := &operation.Content
	if row.PartCount = len(operation.Parts); row.PartCount > 0 {
		row.Pin = t.storeManifest(divideAttempt(t.commitAttempt(content), operation.Parts))
		return
	}
	if content.Attempt != 0 || len(content.Chunks) > maxInlineChunks {
		row.Pin = t.storePin(object.Pin{ContentID: uint64(t.commitAttempt(content))})
		return
	}
	row.Chunks = make([]chunk.Reference, len(content.Chunks))
	for index := range content.Chunks {
		row.Chunks[index] = content.Chunks[index].Reference
		t.addChunk(row.Chunks[index], 0)
	}
}

// checkPartSizes returns the reason why parts cannot divide content of size bytes, or nil. Only the last may be empty.
func (t *transaction) checkPartSizes(parts []object.Part, size int64) *object.Error {
	if t.state.Version < cluster.Version5 {
		return object.ErrServiceUnavailable.WithMessage("A Put with parts needs cluster version 5.")
	}
	for index := range parts {
		partSize := parts[index].Size
		if isLast := index == len(parts)-1; isLast && partSize != size || !isLast && (partSize <= 0 || partSize > size) {
			return object.ErrInvalidArgument.WithMessage("Part %d of %d has %d bytes, and %d remain.", index+1, len(parts), partSize, size)
		}
		size -= partSize
	}
	return checkItemCount(len(parts), object.MaxPartCount)
}

// divideAttempt returns the manifest of parts, which are consecutive in attempt.
func divideAttempt(attempt object.AttemptID, parts []object.Part) []manifestPart {
	manifest, offset := make([]manifestPart, len(parts)), int64(0)
	for index, part := range parts {
		manifest[index] = manifestPart{Attempt: attempt, Size: part.Size, Checksum: part.Checksum, AttemptOffset: offset}
		offset += part.Size
	}
	return manifest
}

func (t *transaction) reserveVersion() *object.Result {
	if t.bucket.Versioning != cluster.VersioningEnabled {
		return &object.Result{}
	}
	return &object.Result{VersionID: object.VersionID(t.allocateVersionSequence())}
}

// isReservationValid reports whether a new version can have sequence as its ID and still follow current, which may be nil.
func (t *transaction) isReservationValid(sequence object.Sequence, current *versionRow) bool {
	return t.bucket.Versioning == cluster.VersioningEnabled && uint64(sequence) < t.bucket.SequenceBase+t.lastSequence &&
		(current == nil || current.Sequence < sequence)
}

func (t *transaction) replaceMetadata(operation *object.ReplaceMetadata) *object.Result {
	write, failure := t.prepareConditionalWrite(&operation.Conditions)
	switch {
	case failure != nil:
		return newFailure(failure)
	case write.current == nil || write.current.IsDeleteMarker || write.current.Sequence != operation.Sequence:
		return newFailure(object.ErrVersionChanged)
	case write.current != write.replaced, write.current.StorageClass == object.ClassCoded && operation.Attributes.StorageClass != object.ClassCoded:
		return newFailure(object.ErrCopyRequired)
	}
	row := *write.current
	row.Sequence, row.Attributes, row.IsImported, row.Stamp, row.Updates = 0, operation.Attributes, false, object.Stamp{}, object.UpdateTerms{}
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
	operation, failure := operation.ResolveACLRule(&row.Attributes)
	if failure != nil {
		return newFailure(failure)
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
	if t.state.Version >= cluster.Version5 {
		row.Updates.RecordUpdate(operation, t.getUpdateTerm())
	}
	row.Revision++
	t.changeVersion(versionChange{name: t.name, before: &previous, after: row})
	t.recordChange(t.name)
	if t.bucket.Versioning == cluster.VersioningOff {
		return &object.Result{}
	}
	return &object.Result{VersionID: row.GetVersionID()}
}
