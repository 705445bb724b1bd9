package shard

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// undeleteBudget is the number of rows that one Undelete entry passes.
const undeleteBudget = 256

func makeHiddenKey(shard cluster.GroupID, n name, sequence object.Sequence) []byte {
	return appendNumbers(tableHidden.makeNameKey(shard, n), uint64(sequence))
}

func (v *view) findHidden(n name, sequence object.Sequence) *versionRow {
	return v.getVersion(makeHiddenKey(v.shard, n, sequence))
}

// hideVersion moves row and the ownership of its content to tableHidden.
func (t *transaction) hideVersion(n name, row *versionRow) {
	hidden := *row
	hidden.HiddenUnixMilli = t.command.UnixMilli
	t.set(makeHiddenKey(t.shard, n, row.Sequence), &hidden)
	row.Chunks, row.Pin = nil, object.Pin{}
	t.removeVersion(n, row, 0)
}

func (t *transaction) discardHidden(n name, row *versionRow, dueEpoch chunk.Epoch) {
	t.delete(makeHiddenKey(t.shard, n, row.Sequence))
	t.releaseContent(row, dueEpoch)
}

func (t *transaction) undelete(operation *object.Undelete) *object.Result {
	result, bucket := &object.UndeleteResult{}, t.name.bucket
	prefix := tableHidden.makeNamePrefix(t.shard, name{bucket, operation.Prefix})
	start := prefix
	if operation.After.Key != "" {
		start = makeHiddenKey(t.shard, name{bucket, operation.After.Key}, operation.After.Sequence+1)
	}
	budget := undeleteBudget
	for key, value := range t.scan(prefix, start) {
		n, row := parseName(key), t.decodeVersion(value)
		if row == nil {
			break
		}
		if !row.IsTombstone && row.HiddenUnixMilli >= operation.SinceUnixMilli && !t.isForeign(n) {
			// A key has one null version, so a second one gets an ID.
			row.HasVersionID = row.HasVersionID || t.findByID(n, object.NullVersionID) != nil
			row.Updates.Restoration = t.getUpdateTerm()
			t.delete(key)
			t.insertVersion(n, row)
			result.RestoredCount++
		}
		if budget--; budget == 0 {
			result.Next = object.VersionName{Key: n.key, Sequence: row.Sequence}
			break
		}
	}
	return &object.Result{Undeleted: result}
}

// isPurgeable takes the two times of an object.PurgeHidden. The source may have bypassed any lock but compliance.
func (r *versionRow) isPurgeable(untilUnixMilli, nowUnixMilli int64) bool {
	return r.HiddenUnixMilli < untilUnixMilli && r.Attributes.Lock.Retention.AllowsChange(object.Retention{}, nowUnixMilli, true)
}

func (t *transaction) purgeHidden(operation *object.PurgeHidden) *object.Result {
	if failure := checkItemCount(len(operation.Versions), object.MaxPageSize); failure != nil {
		return newFailure(failure)
	}
	if t.bucket.Revision > t.command.Bucket.Revision {
		return newFailure(object.ErrStaleCommand)
	}
	result := &object.Result{}
	for _, version := range operation.Versions {
		n := name{t.name.bucket, version.Key}
		row, failure := t.findHidden(n, version.Sequence), errLocked
		if row == nil {
			continue
		}
		if row.isPurgeable(operation.UntilUnixMilli, t.getReachedUnixMilli()) && !t.isForeign(n) {
			t.discardHidden(n, row, t.getRetentionEnd(row))
			failure = nil
		}
		if operation.ReportsResults && !row.IsTombstone {
			result.Deleted = append(result.Deleted, object.DeleteResult{Error: failure})
		}
	}
	return result
}

func (v *view) queryHidden(bucket cluster.BucketID, query *object.HiddenQuery) *object.QueryResult {
	result := &object.QueryResult{}
	if bucket == 0 {
		result.HiddenBuckets = v.listHiddenBuckets()
		return result
	}
	for key := range v.scan(tableHidden.makeKey(v.shard, uint64(bucket)), makeHiddenKey(v.shard, name{bucket, query.After.Key}, query.After.Sequence+1)) {
		if result.IsTruncated = len(result.Entries) >= min(query.Limit, object.MaxPageSize); result.IsTruncated {
			break
		}
		result.Entries = append(result.Entries, object.ListEntry{Key: parseName(key).key, Version: object.Summary{Sequence: object.Sequence(parseLastNumber(key))}})
	}
	return result
}

// listHiddenBuckets reads one row of each bucket in tableHidden.
func (v *view) listHiddenBuckets() (buckets []cluster.BucketID) {
	prefix := tableHidden.makeKey(v.shard)
	for start := prefix; start != nil; {
		rows := v.scan(prefix, start)
		start = nil
		for key := range rows {
			buckets, start = append(buckets, parseName(key).bucket), metastore.GetPrefixEnd(key[:tablePrefixSize+numberSize])
			break
		}
	}
	return buckets
}

func (p *plan) visitHidden(key, value []byte) scanStep {
	n := parseName(key)
	bucket := p.findBucket(n.bucket)
	if bucket == nil {
		return stepNextBucket
	}
	untilUnixMilli := p.nowUnixMilli - int64(bucket.GetUndeleteDays())*(24*time.Hour).Milliseconds()
	if row := p.decodeVersion(value); row != nil && row.isPurgeable(untilUnixMilli, p.nowUnixMilli) && !row.mayArriveAgain(bucket.Replica) {
		if p.deletedKeyBytes+len(n.key) > p.planner.MaxDeletedKeyBytes {
			return stepWait
		}
		p.deletedKeyBytes += len(n.key)
		command, state := p.getLastCommand(), object.NewBucketState(bucket)
		if command.PurgeHidden == nil || command.Bucket != state {
			command = p.addCommand(&object.Command{Bucket: state, PurgeHidden: &object.PurgeHidden{UntilUnixMilli: untilUnixMilli}})
		}
		command.PurgeHidden.Versions = append(command.PurgeHidden.Versions, object.VersionName{Key: n.key, Sequence: row.Sequence})
	}
	return stepNextRow
}

func getPurgeSpaceUse(command *object.Command) (use SpaceUse) {
	for _, version := range command.PurgeHidden.Versions {
		use.DeletedKeyBytes += len(version.Key)
	}
	return use
}
