package shard

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// defaultMaxFeedBytes applies until the leader has set State.MaxFeedBytes.
	defaultMaxFeedBytes = 32 << 20
	// feedRowOverheadBytes is added to the value of an event for its key.
	feedRowOverheadBytes = tablePrefixSize + 3*numberSize
)

// recordEvents adds change to the queues of its bucket. It precedes the write of change.after, which it may modify.
// It never refuses anything: a full queue gets a gap, defers the version to a scan, or takes a deletion as excess.
func (t *transaction) recordEvents(change versionChange) {
	if t.state.FeedQueueCount == 0 || change.isSilent {
		return
	}
	subscriptions := t.getSubscriptions(change.name.bucket)
	kind := t.classifyChange(change)
	for index := range subscriptions {
		subscription := &subscriptions[index]
		id := object.FeedQueueID{Bucket: change.name.bucket, Target: subscription.Target}
		if subscription.IsPaused && t.isFailbackDeletion(change, kind) {
			t.updateQueue(id, func(queue *object.FeedQueue) { t.queueForReplication(queue, change, cluster.EventDelete) })
		}
		if subscription.IsPaused || kind == 0 {
			continue
		}
		if id.IsReplication() {
			t.updateQueue(id, func(queue *object.FeedQueue) { t.queueForReplication(queue, change, kind) })
			continue
		}
		ruleIndex := slices.IndexFunc(subscription.Rules, func(rule cluster.NotificationRule) bool {
			return rule.MatchesKey(change.name.key) && (kind == cluster.EventGap || slices.ContainsFunc(rule.Events, kind.Matches))
		})
		if ruleIndex >= 0 {
			t.updateQueue(id, func(queue *object.FeedQueue) {
				t.queueNotification(queue, change, kind, subscription.Rules[ruleIndex].ID)
			})
		}
	}
}

// classifyChange returns the event that change is in the current command, or zero.
// Only a client's Delete, an Expire, and their import by a replica make a deletion. Whatever else removes a version deletes nothing at a second site.
func (t *transaction) classifyChange(change versionChange) cluster.EventKind {
	command, isAddition, isRemoval := t.command, change.before == nil, change.after == nil
	switch {
	case isRemoval && (command.Delete != nil && !command.Delete.IsPurge || command.Import != nil && command.Import.IsDeletion):
		return cluster.EventDelete
	case isRemoval && command.Expire != nil:
		return cluster.EventExpiration
	case isRemoval && command.WriteOff != nil:
		return cluster.EventGap
	case isRemoval || !isAddition && change.before.IsNoncurrent != change.after.IsNoncurrent:
		return 0
	case !isAddition && change.before.Attributes.StorageClass != change.after.Attributes.StorageClass:
		return cluster.EventTransition
	case !isAddition && (command.Import != nil || command.UpdateVersion != nil && command.UpdateVersion.ACLRule != 0):
		return classifyUpdate(describeUpdate(&change.before.Attributes, &change.after.Attributes))
	case !isAddition:
		return classifyUpdate(command.UpdateVersion)
	case change.after.IsDeleteMarker && command.Expire != nil:
		return cluster.EventExpirationMarker
	case change.after.IsDeleteMarker:
		return cluster.EventDeleteMarker
	case command.CompleteUpload != nil:
		return cluster.EventCompleteUpload
	case command.ReplaceMetadata != nil:
		return cluster.EventCopy
	case command.Origin != nil:
		return cmp.Or(command.Origin.PutKind, cluster.EventPut)
	}
	return cluster.EventPut
}

// describeUpdate returns the operation that changes the tags and the ACL from before to after.
func describeUpdate(before, after *object.Attributes) *object.UpdateVersion {
	operation := &object.UpdateVersion{ReplacesTags: !slices.Equal(before.Tags, after.Tags), Tags: after.Tags}
	if before.IsPrivate != after.IsPrivate || before.IsPublic != after.IsPublic {
		operation.IsPrivate = &after.IsPrivate
	}
	return operation
}

// classifyUpdate accepts nil, for an update by another operation.
func classifyUpdate(operation *object.UpdateVersion) cluster.EventKind {
	switch {
	case operation == nil:
	case operation.ReplacesTags && len(operation.Tags) > 0:
		return cluster.EventPutTags
	case operation.ReplacesTags:
		return cluster.EventDeleteTags
	case operation.IsPrivate != nil:
		return cluster.EventPutACL
	}
	return cluster.EventUpdate
}

func (t *transaction) queueNotification(queue *object.FeedQueue, change versionChange, kind cluster.EventKind, ruleID string) {
	if !t.hasFeedSpace(queue) {
		queue.DroppedCount++
		t.appendGap(queue, object.GapOverflow)
		return
	}
	row := cmp.Or(change.after, change.before)
	event := &object.FeedEvent{
		Kind: kind, UnixMilli: t.getReachedUnixMilli(), Key: change.name.key, Sequence: row.Sequence,
		Size: row.Size, ETag: row.ETag, RuleID: ruleID, Origin: t.command.Origin,
	}
	if row.HasVersionID || t.bucket.Versioning != cluster.VersioningOff {
		event.VersionID = row.GetVersionID()
	}
	if kind == cluster.EventGap {
		event.GapReason, event.GapEndUnixMilli, queue.GapReason = object.GapWriteOff, event.UnixMilli, object.GapWriteOff
	}
	t.appendEvent(queue, event)
}

func (t *transaction) queueForReplication(queue *object.FeedQueue, change versionChange, kind cluster.EventKind) {
	n, row := change.name, cmp.Or(change.after, change.before)
	event := &object.FeedEvent{Kind: kind, UnixMilli: t.getReachedUnixMilli(), Key: n.key, Sequence: row.Sequence}
	switch {
	case kind == cluster.EventTransition:
		// Each site chooses its own storage class.
	case kind == cluster.EventGap:
		if t.getReplicationStatus(queue, n, row) != object.ReplicationCompleted {
			queue.GapReason = object.GapWriteOff
		}
		t.allocatePosition(queue)
	case kind.IsDeletion() && !t.hasFeedSpace(queue) && row.isUnqueued(queue.ID):
		t.allocatePosition(queue)
	case kind.IsDeletion():
		// No scan can find a deletion later. The event is smaller than the rows that it replaces, and a full queue
		// admits no new version, so the versions that the destination may have bound the excess.
		event.Term, event.IsExcess = t.bucket.Term, !t.hasFeedSpace(queue)
		event.Deleted = object.DeletedState{Digest: row.ComputeContentDigest(), Retention: row.Attributes.Lock.Retention, Updates: row.Updates}
		t.appendEvent(queue, event)
	case t.hasFeedSpace(queue) && !t.mayFollowUnscannedVersion(queue, change):
		row.setFeedEvent(t.appendEvent(queue, event))
	default:
		t.deferVersion(queue, n, row)
		// The destination may have a version that an operator has imported or undeleted.
		if change.before == nil && !row.IsImported && row.Updates.Restoration == 0 {
			row.UnqueuedTarget = queue.ID.Target
		}
	}
}

// setFeedEvent records that the event at position sends r.
func (r *versionRow) setFeedEvent(position uint64) {
	r.FeedPosition, r.IsFeedDeferred, r.UnqueuedTarget = position, false, 0
}

// isUnqueued reports whether r was created during the replication of queue id, which cannot have sent it yet.
func (r *versionRow) isUnqueued(id object.FeedQueueID) bool { return r.UnqueuedTarget == id.Target }

// appendGap extends the last event of queue if that is a gap with the same reason. The extended gap has a new position,
// because its consumer may be delivering the old one.
func (t *transaction) appendGap(queue *object.FeedQueue, reason object.GapReason) {
	gap := &object.FeedEvent{Kind: cluster.EventGap, GapReason: reason, UnixMilli: t.getReachedUnixMilli(), GapEndUnixMilli: t.command.UnixMilli}
	if last, size := t.getEvent(queue.ID, queue.LastPosition); last != nil && last.GapReason == reason {
		gap.UnixMilli = min(gap.UnixMilli, last.UnixMilli)
		t.deleteEvent(queue, last, size)
	}
	queue.GapReason = reason
	t.appendEvent(queue, gap)
}

// hasFeedSpace lets a queue have as many bytes as all queues together leave free. So n queues without a consumer
// take n/(n+1) of the limit, and the others still have room.
func (t *transaction) hasFeedSpace(queue *object.FeedQueue) bool {
	return queue.EventBytes < cmp.Or(t.state.MaxFeedBytes, defaultMaxFeedBytes)-t.state.FeedBytes
}

// allocatePosition returns a position above those of earlier entries in any queue, and of the histories that a recovery has discarded.
func (t *transaction) allocatePosition(queue *object.FeedQueue) uint64 {
	queue.LastPosition = max(queue.LastPosition+1, t.lastSequence)
	return queue.LastPosition
}

// appendEvent sets and returns the position of event.
func (t *transaction) appendEvent(queue *object.FeedQueue, event *object.FeedEvent) uint64 {
	if event.Position = t.allocatePosition(queue); queue.EventCount == 0 {
		queue.HeadPosition, queue.HeadUnixMilli = event.Position, event.UnixMilli
	}
	t.storeEvent(queue, event)
	return event.Position
}

func (t *transaction) storeEvent(queue *object.FeedQueue, event *object.FeedEvent) {
	value := codec.Marshal(event)
	t.setBytes(t.makeEventKey(queue.ID, event.Position), value)
	t.countEvent(queue, event, len(value), 1)
}

// deleteEvent takes the results of getEvent. It leaves the head of queue to its caller.
func (t *transaction) deleteEvent(queue *object.FeedQueue, event *object.FeedEvent, size int) {
	t.delete(t.makeEventKey(queue.ID, event.Position))
	t.countEvent(queue, event, size, -1)
}

func (t *transaction) countEvent(queue *object.FeedQueue, event *object.FeedEvent, size int, delta int64) {
	byteCount := delta * int64(size+feedRowOverheadBytes)
	queue.EventCount, queue.EventBytes = queue.EventCount+delta, queue.EventBytes+byteCount
	if event.IsExcess {
		queue.ExcessBytes += byteCount
	} else {
		t.state.FeedBytes += byteCount
	}
	if event.IsFailed {
		queue.FailedCount += delta
	}
}

// updateFeed executes an object.UpdateFeed. A queue that no longer exists is no error.
func (t *transaction) updateFeed(operation *object.UpdateFeed) *object.Result {
	if failure := checkItemCount(max(len(operation.Delivered), len(operation.Failed)), object.MaxPageSize); failure != nil {
		return newFailure(failure)
	}
	t.state.MaxFeedBytes = cmp.Or(operation.MaxBytes, t.state.MaxFeedBytes)
	if operation.IsDiscarded {
		t.discardQueue(operation.Queue)
	}
	t.updateQueue(operation.Queue, func(queue *object.FeedQueue) {
		t.acknowledgeEvents(queue, operation.Delivered, operation.Failed)
		if operation.Error != nil {
			queue.Error = *operation.Error
		}
		if operation.StartsScan && queue.ID.IsReplication() {
			queue.GapReason, queue.IsDestinationRecovered = "", false
			t.startScan(queue, true)
		}
		if operation.RequiresScan && queue.ID.IsReplication() {
			queue.IsDestinationRecovered = queue.IsDestinationRecovered || operation.IsDestinationRecovered
			t.requireFullScan(queue)
		}
		if operation.KeepsDeletions && queue.IsFenced {
			t.keepDeletions(queue)
		}
		if operation.ScanStep != nil {
			t.continueScan(queue, operation.ScanStep)
		}
	})
	return &object.Result{}
}

func (t *transaction) acknowledgeEvents(queue *object.FeedQueue, delivered, failed []uint64) {
	for _, position := range failed {
		if event, size := t.getEvent(queue.ID, position); event != nil && !event.IsFailed {
			t.countEvent(queue, event, size, -1)
			event.IsFailed = true
			t.storeEvent(queue, event)
		}
	}
	for _, position := range delivered {
		if event, size := t.getEvent(queue.ID, position); event != nil {
			t.deleteEvent(queue, event, size)
		}
	}
	var head object.FeedEvent
	if len(delivered) > 0 && queue.EventCount > 0 && t.getFirst(t.makeEventPrefix(queue.ID), t.makeEventKey(queue.ID, queue.HeadPosition), &head) {
		queue.HeadPosition, queue.HeadUnixMilli = head.Position, head.UnixMilli
	}
}
