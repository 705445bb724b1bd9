package shard

import (
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func (t *transaction) deleteItems(operation *object.Delete) *object.Result {
	if failure := checkItemCount(len(operation.Items), object.MaxPageSize); failure != nil {
		return newFailure(failure)
	}
	if len(operation.Items) > 1 {
		t.historyGaps = historyGaps{}
	}
	results := make([]object.DeleteResult, len(operation.Items))
	for index := range operation.Items {
		results[index] = t.deleteItem(&operation.Items[index], operation.BypassesGovernance)
		if results[index].Error == nil {
			t.recordChange(name{t.name.bucket, operation.Items[index].Key})
		}
	}
	return &object.Result{Deleted: results, OmittedCount: operation.OmittedCount, Range: t.state.Split.Range}
}

func (t *transaction) deleteItem(item *object.DeleteItem, bypassesGovernance bool) object.DeleteResult {
	if !isValidKey(item.Key) {
		return object.DeleteResult{Error: newKeyError(item.Key)}
	}
	n := name{t.name.bucket, item.Key}
	row := t.findNamedVersion(n, item.VersionID)
	switch {
	case row != nil && !item.Conditions.Match(&row.Summary):
		return object.DeleteResult{Error: object.ErrPreconditionFailed, VersionID: item.VersionID}
	case row != nil && row.IsDeleteMarker && item.VersionID == 0 && item.Conditions.IfMatch != "" && t.state.Version >= cluster.Version2:
		return object.DeleteResult{Error: object.ErrPreconditionFailed}
	case item.VersionID == 0 && (row != nil || item.Conditions == object.Conditions{}):
		return t.deleteCurrent(n, row, bypassesGovernance)
	case row == nil:
		return object.DeleteResult{VersionID: item.VersionID}
	}
	failure := t.deleteVersion(n, row, bypassesGovernance)
	return object.DeleteResult{Error: failure, VersionID: item.VersionID, IsDeleteMarker: row.IsDeleteMarker}
}

// deleteVersion removes row permanently, unless object lock protects it.
func (t *transaction) deleteVersion(n name, row *versionRow, bypassesGovernance bool) *object.Error {
	if !row.Attributes.Lock.AllowsDeletion(t.getReachedUnixMilli(), bypassesGovernance) {
		return errLocked
	}
	if t.ignoresHistory() {
		t.removeRow(n, row, t.getRetentionEnd(row))
	} else {
		t.removeVersion(n, row, t.getRetentionEnd(row))
	}
	return nil
}

// deleteCurrent deletes key n, whose current row may be nil, as the bucket's versioning mode requires.
func (t *transaction) deleteCurrent(n name, current *versionRow, bypassesGovernance bool) object.DeleteResult {
	if t.bucket.Versioning == cluster.VersioningOff {
		if current == nil {
			return object.DeleteResult{}
		}
		return object.DeleteResult{Error: t.deleteVersion(n, current, bypassesGovernance)}
	}
	write, failure := t.prepareWrite(n, current)
	if failure != nil {
		return object.DeleteResult{Error: failure}
	}
	marker := &versionRow{}
	marker.IsDeleteMarker = true
	if t.command.Expire != nil && t.state.Version >= cluster.Version5 {
		marker.ExpiredSequence = current.Sequence
	}
	t.addVersion(write, marker)
	return object.DeleteResult{VersionID: marker.GetVersionID(), IsDeleteMarker: true}
}

func (t *transaction) expire(operation *object.Expire) *object.Result {
	if failure := checkItemCount(len(operation.Versions)+len(operation.Uploads), object.MaxPageSize); failure != nil {
		return newFailure(failure)
	}
	if t.bucket.Revision > t.command.Bucket.Revision {
		return newFailure(object.ErrStaleCommand)
	}
	var noncurrent noncurrentCursor
	result := &object.Result{}
	for _, version := range operation.Versions {
		n := name{t.name.bucket, version.Key}
		switch row := t.findBySequence(n, version.Sequence); {
		case row == nil || row.Revision != version.Revision || t.isForeign(n):
		case t.awaitsReplication(n, row):
		case !t.hasNewerNoncurrent(&noncurrent, n, row.Sequence, version.KeptNoncurrentCount):
		case !row.isInHistory():
			if t.deleteCurrent(n, row, false).Error == nil {
				result.AddExpiry(object.Expiry{Key: n.key, VersionID: row.GetVersionID()})
			}
		case row.IsNoncurrent || t.findInHistory(n, row.Sequence) == nil:
			// A version that object lock protects stays, and a later scan selects it again.
			if t.deleteVersion(n, row, false) == nil {
				result.AddExpiry(object.Expiry{Key: n.key, VersionID: row.GetVersionID()})
			}
		}
	}
	budget := object.MaxPartCount
	for _, expired := range operation.Uploads {
		n := name{t.name.bucket, expired.Key}
		if upload := t.findUpload(n, expired.ID); budget > 0 && upload != nil && upload.LastEpoch == expired.LastEpoch && !t.isForeign(n) {
			budget -= t.removeUpload(n, upload)
			result.AddExpiry(object.Expiry{Key: n.key, IsUpload: true})
		}
	}
	return result
}
