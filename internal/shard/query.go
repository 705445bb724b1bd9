package shard

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Query answers query from one state of shard, even if reader is written concurrently.
// A refusal is reported in the result. An error means that storage failed.
func Query(reader pebble.Reader, shard cluster.GroupID, query *object.Query) (*object.QueryResult, error) {
	result, err := answerQuery(reader, shard, query)
	if err != nil {
		return nil, err
	}
	return (&view{reader: reader, shard: shard}).checkBucketRevision(query, result)
}

// checkBucketRevision returns result, unless query was authorized under outdated settings of its bucket.
func (v *view) checkBucketRevision(query *object.Query, result *object.QueryResult) (*object.QueryResult, error) {
	if query.BucketRevision == 0 {
		return result, nil
	}
	// DeliveredRevision only grows, so a later read of it covers the state that result is from.
	bucket, _ := v.getBucket(query.Bucket)
	if bucket.ReplicationID != 0 && query.Get != nil && result.Version != nil {
		v.addReplicationStatus(name{query.Bucket, query.Key}, bucket, result)
	}
	if v.err != nil {
		return nil, v.err
	} else if query.BucketRevision < bucket.DeliveredRevision {
		return &object.QueryResult{Error: object.ErrStaleBucket}, nil
	}
	return result, nil
}

func answerQuery(reader pebble.Reader, shard cluster.GroupID, query *object.Query) (*object.QueryResult, error) {
	n := name{query.Bucket, query.Key}
	if get := query.Get; get != nil && get.VersionID == 0 {
		// A current version that lists its own chunks needs one point lookup, and so no consistent view.
		v := view{reader: reader, shard: shard}
		if row := v.findObject(n); v.err != nil {
			return nil, v.err
		} else if row != nil && (row.Pin.ContentID == 0 || (get.IsHead && get.PartNumber <= 0)) {
			// A location is a hint, so it may be from a later state.
			result := v.readVersion(row, get)
			return result, v.err
		}
	}
	var result *object.QueryResult
	err := readConsistently(reader, shard, func(v *view) {
		// A sealed bucket has no version, so finding one excludes a seal.
		if result = v.runQuery(n, query); result.Version == nil && query.Extents == nil {
			bucket, _ := v.getBucket(query.Bucket)
			result.IsBucketSealed = bucket.isSealed()
			if query.IncludesBucketState {
				result.Bucket = &object.BucketState{ID: query.Bucket, Revision: bucket.Revision, Versioning: bucket.Versioning}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (v *view) runQuery(n name, query *object.Query) *object.QueryResult {
	// These answers depend on the range of this very state. The caller checks that of any other query after the read.
	if query.List != nil || query.Usage != nil || query.Feed != nil {
		state := v.getState()
		if v.loadOwnership(&state.Split); !state.Split.Admits(query.Position) {
			return &object.QueryResult{Error: object.ErrWrongShard}
		}
	}
	switch {
	case query.Get != nil:
		return v.readVersion(v.findByID(n, query.Get.VersionID), query.Get)
	case query.Extents != nil:
		return v.queryExtents(query.Extents)
	case query.List != nil:
		return v.queryList(query.Bucket, query.List)
	case query.Parts != nil:
		return v.queryParts(n, query.Parts)
	case query.ChunkStripe != nil:
		return v.queryChunkStripe(*query.ChunkStripe)
	case query.Feed != nil:
		return v.queryFeed(query.Bucket)
	case query.Usage != nil:
		return v.queryUsage(query.Bucket, query.Usage)
	case query.Hidden != nil:
		return v.queryHidden(query.Bucket, query.Hidden)
	case query.Transfer != nil:
		return v.queryTransfer(n, *query.Transfer)
	case query.CallID != nil:
		return &object.QueryResult{HasCallEffect: v.hasCallEffect(*query.CallID)}
	case query.ReadsCompleteTime:
		bucket, _ := v.getBucket(query.Bucket)
		return &object.QueryResult{CompleteTime: bucket.CompleteTime}
	case query.ChunkOwner != nil:
		return v.queryChunkOwner(*query.ChunkOwner)
	}
	return &object.QueryResult{Error: object.ErrInvalidRequest.WithMessage("The query has no known operation.")}
}

// hasCallEffect reports whether a call with id has succeeded, whatever its content, or may be among too many records to read.
func (v *view) hasCallEffect(id [16]byte) bool {
	state, recordCount := v.getState(), 0
	for _, generation := range state.Calls.ListGenerations() {
		for _, value := range v.scan(v.makeCallPrefix(generation, object.CallKey{ID: id}), nil) {
			var row callRow
			if recordCount++; recordCount > maxRenewedRecordCount || v.decode(value, &row) && row.Result.Error == nil {
				return true
			}
		}
	}
	return false
}

// newVersionResult describes row, which is what id names and may be nil.
func newVersionResult(row *versionRow, id object.VersionID) *object.QueryResult {
	result := &object.QueryResult{Error: checkReadable(row, id)}
	if row != nil {
		result.Version = &row.Version
	}
	return result
}

func (v *view) readVersion(row *versionRow, query *object.GetQuery) *object.QueryResult {
	result := newVersionResult(row, query.VersionID)
	if result.Error != nil {
		return result
	}
	if query.IncludesUpdates {
		result.Updates = &row.Updates
	}
	if query.PartNumber > 0 {
		result.Offset, result.Length, result.Error = v.locatePart(row, query.PartNumber)
	} else if offset, length, isSatisfiable := query.Range.Resolve(row.Size); isSatisfiable {
		result.Offset, result.Length = offset, length
	} else {
		result.Error = object.ErrInvalidRange
	}
	if result.Error == nil && !query.IsHead {
		result.Extents, result.Pin = v.listExtents(row, result.Offset, result.Length), row.Pin
		if row.StorageClass == object.ClassCoded {
			v.addLocations(result.Extents)
		}
	}
	return result
}

// locatePart returns the bytes of a part. A version that was not made by a multipart upload has one part.
func (v *view) locatePart(row *versionRow, number int) (offset, length int64, failure *object.Error) {
	if row.Pin.IsMultipart {
		for part := range v.scanPartsByNumber(row.Pin.ContentID, number-1) {
			return part.offset, part.Size, nil
		}
	} else if number == 1 {
		return 0, row.Size, nil
	}
	return 0, 0, object.ErrInvalidPart.WithMessage("The part number is %d, expected 1 to %d.", number, max(row.PartCount, 1))
}

func (v *view) queryExtents(query *object.ExtentsQuery) *object.QueryResult {
	if query.Offset < 0 || query.Length <= 0 || query.Length > object.MaxObjectSize-query.Offset {
		return &object.QueryResult{Error: object.ErrInvalidRange}
	}
	extents := v.listExtents(&versionRow{Pin: query.Pin}, query.Offset, query.Length)
	if len(extents) == 0 || !v.isPinValid(query.Pin) {
		return &object.QueryResult{Error: object.ErrContentCollected}
	}
	if v.getState().Coding.CommitCount > 0 {
		v.addLocations(extents)
	}
	return &object.QueryResult{Offset: query.Offset, Length: query.Length, Extents: extents, Pin: query.Pin}
}

func (v *view) queryParts(n name, query *object.PartsQuery) *object.QueryResult {
	afterNumber := min(max(query.AfterNumber, 0), object.MaxPartCount)
	if query.UploadID != (object.UploadID{}) {
		upload := v.findUpload(n, query.UploadID)
		if upload == nil {
			return &object.QueryResult{Error: object.ErrNoSuchUpload}
		}
		result := &object.QueryResult{Upload: &upload.Upload}
		if query.IncludesAttributes {
			result.Version = &object.Version{Attributes: upload.Attributes}
		}
		addParts(result, v.scanUploadParts(upload.ID, afterNumber), query.Limit, func(row partRow) object.Part { return row.Part })
		return result
	}
	row := v.findByID(n, query.VersionID)
	result := newVersionResult(row, query.VersionID)
	if result.Error == nil && row.Pin.IsMultipart {
		addParts(result, v.scanPartsByNumber(row.Pin.ContentID, afterNumber), query.Limit, func(part locatedPart) object.Part {
			return object.Part{Number: part.number, Size: part.Size, Checksum: part.Checksum}
		})
	}
	return result
}

// addParts adds one page of rows to result.
func addParts[Row any](result *object.QueryResult, rows iter.Seq[Row], limit int, convert func(Row) object.Part) {
	for row := range rows {
		if result.IsTruncated = len(result.Parts) >= min(limit, object.MaxPageSize); result.IsTruncated {
			return
		}
		result.Parts = append(result.Parts, convert(row))
	}
}
