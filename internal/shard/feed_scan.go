package shard

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// ScanPageSize is the number of versions that one step of a replication's scan passes.
const ScanPageSize = 256

// startScan begins at the first key. It keeps the duties of a scan that it replaces.
func (t *transaction) startScan(queue *object.FeedQueue, isFull bool) {
	previous := queue.Scan
	queue.Scan = object.FeedScan{IsRunning: true, IsFull: isFull || previous.IsRunning && previous.IsFull, EndPosition: previous.EndPosition}
	if !queue.HasDelivered(0) || previous.IsRunning && previous.IsRequired {
		queue.Scan.IsRequired, queue.Scan.SinceUnixMilli = true, previous.SinceUnixMilli
	}
	queue.Scan.StartPosition = t.allocatePosition(queue)
}

// requireFullScan is for a destination that may lack any version.
func (t *transaction) requireFullScan(queue *object.FeedQueue) {
	t.startScan(queue, true)
	queue.Scan.IsRequired, queue.Scan.SinceUnixMilli = true, 0
}

// deferVersion leaves row to a scan, which is started unless one has yet to pass it.
func (t *transaction) deferVersion(queue *object.FeedQueue, n name, row *versionRow) {
	if !isAheadOfScan(&queue.Scan, n, row) {
		t.startScan(queue, false)
	}
	if !queue.Scan.IsRequired {
		queue.Scan.IsRequired, queue.Scan.SinceUnixMilli = true, t.getReachedUnixMilli()
	}
	row.FeedPosition, row.IsFeedDeferred = t.allocatePosition(queue), true
}

func isAheadOfScan(scan *object.FeedScan, n name, row *versionRow) bool {
	return scan.IsRunning && cmp.Or(cmp.Compare(n.key, scan.Cursor.Key), cmp.Compare(row.Sequence, scan.Cursor.Sequence)) > 0
}

// mayFollowUnscannedVersion reports whether an event for change could precede that of an older version of its key.
// A destination that orders versions by their arrival would then have the wrong current one.
func (t *transaction) mayFollowUnscannedVersion(queue *object.FeedQueue, change versionChange) bool {
	return queue.Scan.IsRequired && isAheadOfScan(&queue.Scan, change.name, change.after) && t.findInHistory(change.name, change.after.Sequence) != nil
}

// needsComparison reports whether scan, when it passes row, queues it unless the destination has it.
func needsComparison(scan *object.FeedScan, row *versionRow) bool {
	return scan.IsFull && !row.IsFeedDeferred && row.FeedPosition < scan.StartPosition
}

func (t *transaction) continueScan(queue *object.FeedQueue, step *object.FeedScanStep) {
	scan := &queue.Scan
	// The child, or the shard itself if the cut is undone, must still pass the versions that this step would skip.
	if !scan.IsRunning || scan.StartPosition != step.StartPosition || scan.Cursor != step.Cursor || t.state.Split.Phase == PhaseCut {
		return
	}
	page := t.readScanPage(queue.ID.Bucket, scan.Cursor)
	for _, version := range page {
		row := version.row
		scan.Cursor = object.VersionName{Key: version.name.key, Sequence: row.Sequence}
		scan.ScannedCount++
		if t.isForeign(version.name) || !row.IsFeedDeferred && (!needsComparison(scan, row) || slices.Contains(step.EqualVersions, scan.Cursor)) {
			continue
		}
		if !row.IsFeedDeferred {
			t.recordDifference(queue, row)
		}
		// The limit of the feed does not apply, because the consumer continues a scan only while its queue is short.
		previous := *row
		event := &object.FeedEvent{Kind: cluster.EventScan, UnixMilli: t.getReachedUnixMilli(), Key: version.name.key, Sequence: row.Sequence}
		row.setFeedEvent(t.appendEvent(queue, event))
		scan.EndPosition, scan.QueuedCount = row.FeedPosition, scan.QueuedCount+1
		t.changeVersion(versionChange{name: version.name, before: &previous, after: row, isSilent: true})
	}
	if scan.IsRunning = len(page) == ScanPageSize; !scan.IsRunning {
		scan.Cursor = object.VersionName{}
	}
}

// recordDifference precedes the event that a scan appends for row, which differs at the destination. An earlier event
// does not replace it, because that may be delivered already, to a destination that has lost the version since.
func (t *transaction) recordDifference(queue *object.FeedQueue, row *versionRow) {
	earlier, _ := t.getEvent(queue.ID, row.FeedPosition)
	switch scan := &queue.Scan; {
	case earlier == nil:
		// A requested scan has found what the reported lag denied.
		scan.IsRequired, scan.SinceUnixMilli = true, 0
		return
	case queue.HasDelivered(0):
		scan.SinceUnixMilli = earlier.UnixMilli
	default:
		scan.SinceUnixMilli = min(scan.SinceUnixMilli, earlier.UnixMilli)
	}
	if earlier.IsFailed {
		// Each scan would otherwise add a failed event.
		t.acknowledgeEvents(queue, []uint64{earlier.Position}, nil)
	}
}

type namedVersion struct {
	name name
	row  *versionRow
}

// readScanPage returns up to ScanPageSize versions and delete markers after cursor, by key and then oldest first.
func (v *view) readScanPage(bucket cluster.BucketID, cursor object.VersionName) (page []namedVersion) {
	objects, history := v.newIterator(tableObject.makeKey(v.shard, uint64(bucket))), v.newIterator(tableHistory.makeKey(v.shard, uint64(bucket)))
	defer v.closeIterators(objects, history)
	if v.err != nil {
		return nil
	}
	addRow := func(n name, value []byte) {
		if row := v.decodeVersion(value); row != nil && len(page) < ScanPageSize && (n.key != cursor.Key || row.Sequence > cursor.Sequence) {
			page = append(page, namedVersion{n, row})
		}
	}
	n := name{bucket, cursor.Key}
	for isObjectValid, after := objects.SeekGE(tableObject.makeNameKey(v.shard, n)), cursor.Sequence; len(page) < ScanPageSize && v.err == nil; after = 0 {
		// The history of a key is stored newest first.
		for isValid := history.SeekLT(makeHistoryKey(v.shard, n, after)); isValid && len(page) < ScanPageSize && parseName(history.Key()) == n; isValid = history.Prev() {
			addRow(n, history.Value())
		}
		v.check(history.Error())
		if isObjectValid && parseName(objects.Key()) == n {
			addRow(n, objects.Value())
			isObjectValid = objects.Next()
		}
		var nextKeys []string
		if history.SeekGE(metastore.GetPrefixEnd(tableHistory.makeNameKey(v.shard, n))) {
			nextKeys = append(nextKeys, parseName(history.Key()).key)
		}
		if isObjectValid {
			nextKeys = append(nextKeys, parseName(objects.Key()).key)
		}
		if !v.check(cmp.Or(objects.Error(), history.Error())) || len(nextKeys) == 0 {
			break
		}
		n.key = slices.Min(nextKeys)
	}
	return page
}

// getReplicationStatus accepts a nil queue, which a shard has lost. Unless the view is consistent, queue is read before row.
func (v *view) getReplicationStatus(queue *object.FeedQueue, n name, row *versionRow) object.ReplicationStatus {
	if queue == nil || row.IsFeedDeferred || queue.Scan.IsRequired && isAheadOfScan(&queue.Scan, n, row) && needsComparison(&queue.Scan, row) {
		return object.ReplicationPending
	}
	switch event, _ := v.getEvent(queue.ID, row.FeedPosition); {
	case event == nil:
		return object.ReplicationCompleted
	case event.IsFailed:
		return object.ReplicationFailed
	}
	return object.ReplicationPending
}

// awaitsReplication reports whether the destination of the command's bucket may lack row.
func (t *transaction) awaitsReplication(n name, row *versionRow) bool {
	return t.bucket.ReplicationID != 0 &&
		t.getReplicationStatus(t.findQueue(t.bucket.getReplicationQueueID(n.bucket)), n, row) != object.ReplicationCompleted
}

func (r bucketRow) getReplicationQueueID(bucket cluster.BucketID) object.FeedQueueID {
	return object.FeedQueueID{Bucket: bucket, Target: uint64(r.ReplicationID)}
}
