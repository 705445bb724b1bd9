package shard

import (
	"cmp"
	"encoding/binary"
	"iter"
	"strings"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// completionEpochs is the number of epochs for which a repeated CompleteUpload returns the first result.
const completionEpochs = 120

// uploadRow is a multipart upload in progress. Its CBOR field numbers continue those of object.Upload.
type uploadRow struct {
	object.Upload
	Attributes object.Attributes `cbor:"5,keyasint,omitempty"`
	// LastEpoch is the epoch of the creation or of the latest part.
	LastEpoch chunk.Epoch `cbor:"6,keyasint,omitempty"`
	// The next three fields are those of object.CreateUpload, and are zero before cluster.Version3.
	Conditions      object.Conditions `cbor:"30,keyasint,omitempty"`
	OwnerKeyID      string            `cbor:"31,keyasint,omitempty"`
	InheritsPrivate bool              `cbor:"32,keyasint,omitempty"`
	// UsedSecondMask is that of the upload's dateCandidates. It is zero before cluster.Version3.
	UsedSecondMask uint64 `cbor:"33,keyasint,omitempty"`
	// IsTracked means that UsedSecondMask has recorded every write of the key since the creation of the upload.
	IsTracked bool `cbor:"34,keyasint,omitempty"`
}

var errForeignUpload = object.ErrAccessDenied.WithMessage("A key that cannot delete can change only the uploads that it has created.")

// hasOtherOwner reports whether both access key IDs are known and differ.
func (u *uploadRow) hasOtherOwner(keyID string) bool {
	return keyID != "" && u.OwnerKeyID != "" && u.OwnerKeyID != keyID
}

// partRow is a part of an upload in progress. Its CBOR field numbers continue those of object.Part.
type partRow struct {
	object.Part
	Attempt object.AttemptID `cbor:"6,keyasint,omitempty"`
}

func (v *view) findUpload(n name, id object.UploadID) *uploadRow {
	if row := new(uploadRow); v.get(tableUpload.makeNameKey(v.shard, n, id[:]...), row) {
		return row
	}
	return nil
}

func (v *view) makePartKey(id object.UploadID, number int) []byte {
	return appendNumbers(makePartPrefix(v.shard, id), uint64(number))
}

// scanUploadParts yields the parts of an upload whose number is above afterNumber, which must not be negative.
func (v *view) scanUploadParts(id object.UploadID, afterNumber int) iter.Seq[partRow] {
	return func(yield func(partRow) bool) {
		for _, value := range v.scan(makePartPrefix(v.shard, id), v.makePartKey(id, afterNumber+1)) {
			var part partRow
			if !v.decode(value, &part) || !yield(part) {
				return
			}
		}
	}
}

func (t *transaction) storeUpload(upload *uploadRow) {
	upload.LastEpoch = t.state.Epoch
	t.updateUpload(t.name, upload)
}

// updateUpload stores upload without counting that as its activity.
func (t *transaction) updateUpload(n name, upload *uploadRow) {
	t.set(tableUpload.makeNameKey(t.shard, n, upload.ID[:]...), upload)
}

func (t *transaction) createUpload(operation *object.CreateUpload) *object.Result {
	algorithm := operation.ChecksumAlgorithm
	if operation.IsFullObjectChecksum && !algorithm.IsCRC() {
		return newFailure(object.ErrInvalidRequest.WithMessage("A full-object checksum requires a CRC, not %q.", algorithm))
	}
	upload := &uploadRow{Attributes: operation.Attributes, Upload: object.Upload{
		InitiatedUnixMilli:   t.command.UnixMilli,
		ChecksumAlgorithm:    algorithm,
		StorageClass:         operation.Attributes.StorageClass,
		IsFullObjectChecksum: operation.IsFullObjectChecksum || algorithm == object.ChecksumCRC64NVME,
	}}
	upload.Conditions, upload.OwnerKeyID, upload.InheritsPrivate = operation.Conditions, operation.OwnerKeyID, operation.InheritsPrivate
	if failure := t.checkUploadConditions(upload); failure != nil {
		return newFailure(failure)
	}
	if t.state.Version >= cluster.Version3 {
		t.startDateTracking(upload)
	}
	// The sequence makes the ID unique in the shard, and the request ID makes it differ between shards.
	binary.BigEndian.PutUint64(upload.ID[:], t.allocateSequence())
	copy(upload.ID[numberSize:], t.command.RequestID[:])
	t.storeUpload(upload)
	return &object.Result{Upload: &upload.Upload}
}

func (t *transaction) checkUploadConditions(upload *uploadRow) (failure *object.Error) {
	if upload.Conditions != (object.Conditions{}) {
		_, failure = t.prepareConditionalWrite(&upload.Conditions)
	}
	return failure
}

func (t *transaction) putPart(operation *object.PutPart) *object.Result {
	upload, algorithm := t.findUpload(t.name, operation.UploadID), operation.Checksum.Algorithm
	switch {
	case operation.Number < 1 || operation.Number > object.MaxPartCount:
		return newFailure(object.ErrInvalidArgument.WithMessage(
			"The part number is %d, expected 1 to %d.", operation.Number, object.MaxPartCount))
	case upload == nil:
		return newFailure(object.ErrNoSuchUpload)
	case upload.hasOtherOwner(operation.RequiredOwnerKeyID):
		return newFailure(errForeignUpload)
	case algorithm != 0 && upload.ChecksumAlgorithm != 0 && algorithm != upload.ChecksumAlgorithm:
		return newFailure(object.ErrInvalidRequest.WithMessage(
			"The part has a %s checksum, expected %s.", algorithm, upload.ChecksumAlgorithm))
	}
	size, failure := t.checkContent(&operation.Content)
	if failure != nil {
		return newFailure(failure)
	}
	key := t.makePartKey(upload.ID, operation.Number)
	var replaced partRow
	if t.get(key, &replaced) {
		if t.isPartOvertaken(&replaced.Part) {
			return newFailure(object.ErrUploadOvertaken)
		}
		t.releaseAttempts(replaced.Attempt)
		t.countParts(t.name, upload.ID, -1, -replaced.Size)
	}
	t.countParts(t.name, upload.ID, 1, size)
	t.set(key, &partRow{Attempt: t.commitAttempt(&operation.Content), Part: object.Part{
		Number:            operation.Number,
		Size:              size,
		ETag:              operation.ETag,
		Checksum:          operation.Checksum,
		ModifiedUnixMilli: t.command.UnixMilli,
	}})
	becomesPrivate := operation.IsSourcePrivate && upload.InheritsPrivate
	if upload.LastEpoch != t.state.Epoch || becomesPrivate {
		upload.Attributes.IsPrivate = upload.Attributes.IsPrivate || becomesPrivate
		t.storeUpload(upload)
	}
	return &object.Result{ModifiedUnixMilli: t.command.UnixMilli}
}

func (t *transaction) abortUpload(operation *object.AbortUpload) *object.Result {
	upload := t.findUpload(t.name, operation.UploadID)
	if upload == nil {
		return newFailure(object.ErrNoSuchUpload)
	}
	if operation.RequiredOwnerKeyID != "" && operation.RequiredOwnerKeyID != upload.OwnerKeyID {
		return newFailure(errForeignUpload)
	}
	t.removeUpload(t.name, upload)
	return &object.Result{}
}

// removeUpload deletes an upload, releases its parts and returns their number.
func (t *transaction) removeUpload(n name, upload *uploadRow) int {
	var attempts []object.AttemptID
	var size int64
	for part := range t.scanUploadParts(upload.ID, 0) {
		attempts, size = append(attempts, part.Attempt), size+part.Size
		t.delete(t.makePartKey(upload.ID, part.Number))
	}
	t.releaseAttempts(attempts...)
	t.countParts(n, upload.ID, -int64(len(attempts)), -size)
	t.delete(tableUpload.makeNameKey(t.shard, n, upload.ID[:]...))
	return len(attempts)
}

// completeUpload does work for each part, but none for each chunk: the version refers to the parts' extent rows.
func (t *transaction) completeUpload(operation *object.CompleteUpload) *object.Result {
	completionKey := tableCompletion.makeNameKey(t.shard, t.name, operation.UploadID[:]...)
	listed, failure := normalizeParts(operation.Parts)
	upload := t.findUpload(t.name, operation.UploadID)
	if upload == nil {
		var first object.Result
		if failure == nil && t.get(completionKey, &first) && first.ETag == object.ComputeMultipartETag(listed) {
			return &first
		}
		return newFailure(object.ErrNoSuchUpload)
	}
	if upload.hasOtherOwner(operation.RequiredOwnerKeyID) {
		return newFailure(errForeignUpload)
	}
	if failure = cmp.Or(failure, t.checkUploadConditions(upload)); failure != nil {
		return newFailure(failure)
	}
	manifest, failure := t.resolveParts(upload.ID, listed)
	if failure != nil {
		return newFailure(failure)
	}
	row, failure := t.newMultipartVersion(operation, upload, listed, sumPartSizes(manifest))
	if failure != nil {
		return newFailure(failure)
	}
	write, failure := t.prepareConditionalWrite(&operation.Conditions)
	if failure != nil {
		return newFailure(failure)
	}
	// With the rows of the listed parts gone, removeUpload releases only the parts that were not listed.
	for index := range listed {
		t.delete(t.makePartKey(upload.ID, listed[index].Number))
	}
	t.countParts(t.name, upload.ID, -int64(len(listed)), -row.Size)
	t.removeUpload(t.name, upload)
	row.Pin, row.Epoch = t.storeManifest(manifest), upload.LastEpoch
	write.dates = t.getUploadDateCandidates(upload, write.current)
	result := t.addVersion(write, row)
	result.ETag, result.Checksum, result.Size, result.IsEncrypted = row.ETag, row.Checksum, row.Size, row.Attributes.IsEncrypted
	t.set(completionKey, result)
	t.addGarbage(t.state.Epoch+completionEpochs, &garbageRow{CompletionKey: completionKey[tablePrefixSize:]})
	return result
}

// normalizeParts checks the order of the parts that a client listed and returns a copy with unquoted ETags.
func normalizeParts(parts []object.Part) ([]object.Part, *object.Error) {
	if len(parts) == 0 || len(parts) > object.MaxPartCount {
		return nil, object.ErrInvalidRequest.WithMessage(
			"The request lists %d parts, expected 1 to %d.", len(parts), object.MaxPartCount)
	}
	normalized := make([]object.Part, len(parts))
	for index, part := range parts {
		if index > 0 && part.Number <= parts[index-1].Number {
			return nil, object.ErrInvalidPartOrder
		}
		part.ETag = strings.Trim(part.ETag, `"`)
		normalized[index] = part
	}
	return normalized, nil
}

// resolveParts replaces each listed part with the stored part that matches it, and returns their manifest.
func (v *view) resolveParts(id object.UploadID, listed []object.Part) ([]manifestPart, *object.Error) {
	manifest := make([]manifestPart, 0, len(listed))
	for stored := range v.scanUploadParts(id, 0) {
		part := &listed[len(manifest)]
		if stored.Number < part.Number {
			continue
		}
		hasWrongChecksum := part.Checksum.Algorithm != 0 && !part.Checksum.HasSameValue(stored.Checksum)
		if stored.Number != part.Number || stored.ETag != part.ETag || hasWrongChecksum {
			break
		}
		*part = stored.Part
		manifest = append(manifest, manifestPart{Attempt: stored.Attempt, Size: stored.Size, Checksum: stored.Checksum})
		if len(manifest) == len(listed) {
			return manifest, nil
		}
	}
	return nil, object.ErrInvalidPart.WithMessage(
		"Part %d does not exist, or its ETag or checksum does not match.", listed[len(manifest)].Number)
}

// newMultipartVersion returns the row, without its content, of the version that parts with a total of size bytes make.
func (t *transaction) newMultipartVersion(
	operation *object.CompleteUpload, upload *uploadRow, parts []object.Part, size int64,
) (*versionRow, *object.Error) {
	for _, part := range parts[:len(parts)-1] {
		if part.Size < object.MinPartSize {
			return nil, object.ErrEntityTooSmall.WithMessage(
				"Part %d has %d bytes, expected at least %d.", part.Number, part.Size, object.MinPartSize)
		}
	}
	if size > object.MaxObjectSize {
		return nil, object.ErrEntityTooLarge
	}
	if expected := operation.ExpectedSize; expected != nil && *expected != size {
		return nil, object.ErrInvalidRequest.WithMessage("The parts have %d bytes, expected %d.", size, *expected)
	}
	expected, settings := operation.ExpectedChecksum, upload.Upload
	if settings.ChecksumAlgorithm == 0 {
		settings.ChecksumAlgorithm, settings.IsFullObjectChecksum = expected.Algorithm, expected.PartCount == 0
	}
	row := &versionRow{Version: object.Version{Attributes: upload.Attributes, PartCount: len(parts)}}
	row.Size, row.ETag = size, object.ComputeMultipartETag(parts)
	row.Checksum = object.ComputeMultipartChecksum(settings, parts)
	if expected.Algorithm != 0 && expected.Algorithm != row.Checksum.Algorithm && t.state.Version >= cluster.Version3 {
		return nil, object.ErrInvalidRequest.WithMessage(
			"Not every part has a %s checksum. Name that algorithm in CreateMultipartUpload, or omit the checksum.", expected.Algorithm)
	}
	if expected.Algorithm != 0 && !expected.HasSameValue(row.Checksum) {
		return nil, object.ErrBadDigest.WithMessage(
			"The parts have the %s checksum %q, expected %q.", expected.Algorithm, row.Checksum, expected)
	}
	if lock := &row.Attributes.Lock; lock.Retention.Mode == "" {
		lock.Retention = operation.DefaultRetention
	}
	return row, nil
}
