package shard

import (
	"bytes"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// outcome is what decides the effect and the result of a command, apart from the key of its call. If it is equal after
// one command and before another with that key, the second would leave the state that it finds and get the same result.
type outcome struct {
	Bucket     cluster.BucketID   `cbor:"1,keyasint,omitempty"`
	Versioning cluster.Versioning `cbor:"2,keyasint,omitempty"`
	// Rows identifies the state of each version, upload and part that the command concerns.
	Rows []uint64 `cbor:"3,keyasint,omitempty"`
	// Written replaces Rows for a successful Put. It is the current version without its ID and dates.
	Written *object.Version `cbor:"10,keyasint,omitzero"`
	// The remaining fields are what the gateway has derived from a read, such as that of a copy's source.
	FailureCode     string                `cbor:"4,keyasint,omitempty"`
	ETag            string                `cbor:"5,keyasint,omitempty"`
	Checksum        object.Checksum       `cbor:"6,keyasint,omitempty"`
	Attributes      object.Attributes     `cbor:"7,keyasint,omitempty"`
	IsSourcePrivate bool                  `cbor:"8,keyasint,omitempty"`
	Update          *object.UpdateVersion `cbor:"9,keyasint,omitzero"`
}

// computeOutcomeDigest returns the digest of the command's outcome in the current state, given that its call has result.
// It returns zero if the call's ID is unique, or if a repetition would have an effect or another result in any state.
func (t *transaction) computeOutcomeDigest(result *object.Result) (digest [16]byte) {
	var o outcome
	switch {
	case t.command.Call.Kind == object.AttemptOfUniqueCall || t.command.RenewCall != nil:
		return digest
	case t.command.FailCall != nil:
		o.FailureCode = t.command.FailCall.Code
	case !t.describeOutcome(&o, result):
		return digest
	}
	hash := chunk.ComputeHash(codec.Marshal(&o))
	return [16]byte(hash[:])
}

// describeOutcome completes o, and reports whether the command is repeatable. An operation that is not listed is not.
func (t *transaction) describeOutcome(o *outcome, result *object.Result) (isRepeatable bool) {
	command, isRefused := t.command, result.Error != nil
	if isRefused && !isDecidedByRows(result.Error) {
		return false
	}
	if t.loadBucket(); t.bucket.isSealed() || command.Bucket.Revision < t.bucket.DeliveredRevision {
		return false
	}
	o.Bucket, o.Versioning = command.Bucket.ID, t.bucket.Versioning
	// Only one of two calls can win a condition, and each needs its own version ID.
	canRepeatWrite := func(conditions *object.Conditions) bool {
		return isRefused || *conditions == object.Conditions{} && t.bucket.Versioning != cluster.VersioningEnabled
	}
	switch {
	case command.Put != nil:
		if current := t.findCurrent(t.name); isRefused || current == nil {
			o.addVersion(current)
		} else {
			o.setWritten(current.Version)
		}
		o.ETag, o.Checksum, o.Attributes = command.Put.ETag, command.Put.Checksum, command.Put.Attributes
		return canRepeatWrite(&command.Put.Conditions) || t.isVersionedDirectoryPut()
	case command.ReplaceMetadata != nil:
		o.addVersion(t.findCurrent(t.name))
		o.Attributes = command.ReplaceMetadata.Attributes
		return canRepeatWrite(&command.ReplaceMetadata.Conditions)
	case command.Delete != nil:
		for _, item := range command.Delete.Items {
			if item.VersionID == 0 && !canRepeatWrite(&item.Conditions) {
				return false
			}
			o.addVersion(t.findNamedVersion(name{t.name.bucket, item.Key}, item.VersionID))
		}
		return !slices.ContainsFunc(result.Deleted, func(deleted object.DeleteResult) bool { return deleted.Error != nil })
	case command.UpdateVersion != nil:
		o.addVersion(t.findByID(t.name, command.UpdateVersion.VersionID))
		o.Update = command.UpdateVersion
		return true
	case command.PutPart != nil:
		var part partRow
		t.get(t.makePartKey(command.PutPart.UploadID, command.PutPart.Number), &part)
		o.Rows = append(o.Rows, uint64(part.Attempt), uint64(part.ModifiedUnixMilli))
		o.ETag, o.Checksum, o.IsSourcePrivate = command.PutPart.ETag, command.PutPart.Checksum, command.PutPart.IsSourcePrivate
		return true
	case command.CompleteUpload != nil, command.AbortUpload != nil:
		// An upload ends only once, so equal calls on it have one effect between them.
		if isRefused {
			o.addVersion(t.findCurrent(t.name))
		}
		return true
	}
	return false
}

// isVersionedDirectoryPut reports whether the command adds a version of a directory marker without a condition. Equal calls
// may share that version: it has no data, and forked workers of a file system library all write it at once.
func (t *transaction) isVersionedDirectoryPut() bool {
	put := t.command.Put
	return put != nil && t.bucket.Versioning == cluster.VersioningEnabled && strings.HasSuffix(t.name.key, "/") &&
		put.Content.Attempt == 0 && len(put.Content.Chunks) == 0 && put.Conditions.IfMatch == "" && put.Conditions.IfNoneMatch == ""
}

// isSameAnswer reports whether two repeatable results of equal calls differ only in their dates, or a directory marker's version.
func (t *transaction) isSameAnswer(first, second *object.Result) bool {
	undated := *second
	if undated.ModifiedUnixMilli = first.ModifiedUnixMilli; t.isVersionedDirectoryPut() {
		undated.VersionID = first.VersionID
	}
	return bytes.Equal(codec.Marshal(first), codec.Marshal(&undated))
}

// isDecidedByRows reports whether failure depends only on the rows of an outcome, and not on the time, for example.
func isDecidedByRows(failure *object.Error) bool {
	return failure.Is(object.ErrPreconditionFailed) || failure.Is(object.ErrNoSuchKey) || failure.Is(object.ErrNoSuchVersion) || failure.Is(object.ErrNoSuchUpload)
}

// setWritten sets o.Written, so that another write of the same data and attributes leaves the outcome as it is.
func (o *outcome) setWritten(version object.Version) {
	version.Sequence, version.ModifiedUnixMilli, version.CompletedUnixMilli, version.IsDateWeak = 0, 0, 0, false
	o.Written = &version
}

// addVersion adds the state of row, which may be nil.
func (o *outcome) addVersion(row *versionRow) {
	if row == nil {
		row = &versionRow{}
	}
	o.Rows = append(o.Rows, uint64(row.Sequence), uint64(row.Revision))
}
