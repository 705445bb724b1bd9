package shard

import (
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// getUpdateTerm returns the value of object.UpdateTerms for a change by the current command.
func (t *transaction) getUpdateTerm() uint32 { return t.bucket.Term + 1 }

// isFailbackDeletion reports whether change, of the given kind, is a client's or a lifecycle rule's removal of a version
// that the former source of the bucket may have. The scan of a failback finds every other change.
func (t *transaction) isFailbackDeletion(change versionChange, kind cluster.EventKind) bool {
	if change.after != nil || !change.before.IsImported && uint32(change.before.Sequence>>object.TermShift) >= t.bucket.Term {
		return false
	}
	command := t.command
	// While versioning is suspended, a write removes the null version.
	isOverwrite := command.Put != nil && command.Put.Import == nil || command.CompleteUpload != nil || command.ReplaceMetadata != nil
	return isOverwrite || kind.IsDeletion() && command.Import == nil
}

// fenceQueue ends the replication of a bucket that has become a replica. Its new source still has the versions whose
// deletions are in the queue, and would send them back.
func (t *transaction) fenceQueue(id object.FeedQueueID) {
	t.bucket.FencedReplicationID = uint32(id.Target)
	t.unsubscribe(id, false)
	t.updateQueue(id, func(queue *object.FeedQueue) {
		queue.IsFenced, queue.Scan = true, object.FeedScan{}
		t.keepDeletions(queue)
	})
}

// mayLackTombstone reports whether the command's bucket may have an unreplicated deletion without a tombstone.
func (t *transaction) mayLackTombstone(operation *object.Import) bool {
	// A replica has no replication, so a call of its source has preceded the SyncBucket that fences the queue.
	if operation.Stamp.Approval != 0 && t.bucket.ReplicationID != 0 {
		return true
	}
	return t.state.FeedQueueCount > 0 && t.findQueue(object.FeedQueueID{Bucket: t.name.bucket, Target: uint64(t.bucket.FencedReplicationID)}) != nil
}

// keepDeletions removes up to object.MaxPageSize events from queue, and stores a tombstone for each deletion among them.
func (t *transaction) keepDeletions(queue *object.FeedQueue) {
	var positions []uint64
	for _, value := range t.scan(t.makeEventPrefix(queue.ID), t.makeEventKey(queue.ID, queue.HeadPosition)) {
		var event object.FeedEvent
		if len(positions) == object.MaxPageSize || !t.decode(value, &event) {
			break
		}
		positions = append(positions, event.Position)
		n := name{queue.ID.Bucket, event.Key}
		// An import may have restored the version since.
		if event.Kind.IsDeletion() && t.findBySequence(n, event.Sequence) == nil && t.findHidden(n, event.Sequence) == nil {
			tombstone := &versionRow{IsTombstone: true, HiddenUnixMilli: t.command.UnixMilli, DeletionTerm: event.Term + 1, DeletedDigest: event.Deleted.Digest}
			tombstone.Sequence = event.Sequence
			t.set(makeHiddenKey(t.shard, n, event.Sequence), tombstone)
		}
	}
	t.acknowledgeEvents(queue, positions, nil)
}

// isDeletionKept reports whether hidden, which may be nil, is the tombstone of an unreplicated deletion that outranks
// operation. That of an earlier failback does not: the version has been an extra one of the other site since.
func (t *transaction) isDeletionKept(hidden *versionRow, operation *object.Import) bool {
	return hidden != nil && operation.Stamp.Approval != 0 && hidden.DeletionTerm > max(operation.Updates.IncludeInherited().GetLatest(), t.bucket.ReplicationTerm) &&
		operation.Version.MatchesContentDigest(hidden.DeletedDigest)
}

// hasUnreplicatedLock reports whether a client of this site has given r an active lock that the site of deleted has
// neither received nor replaced. As in adoptState, no later write replaces a compliance retention.
func (r *versionRow) hasUnreplicatedLock(deleted object.DeletedState, nowUnixMilli int64) bool {
	deleted.Updates = deleted.Updates.IncludeInherited()
	lock, isRetentionReplaced := r.Attributes.Lock, r.Updates.Retention <= deleted.Updates.Retention
	isHeld := lock.LegalHold == object.LegalHoldOn && r.Updates.LegalHold > deleted.Updates.LegalHold
	isRetentionUnknown := r.Updates.Retention != 0 && lock.Retention != deleted.Retention
	return isHeld || isRetentionUnknown && !lock.Retention.AllowsChange(object.Retention{}, nowUnixMilli, isRetentionReplaced)
}

// mayArriveAgain reports whether r is the tombstone of an unreplicated deletion whose version the source of replica,
// which may be nil, may have. A source sends such a version in each comparison, and its first one sets r.Stamp.
func (r *versionRow) mayArriveAgain(replica *cluster.Replica) bool {
	return r.DeletionTerm != 0 && replica != nil && (replica.AwaitsComparison || r.Stamp.Approval != 0)
}
