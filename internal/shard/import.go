package shard

import (
	"cmp"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// importGapShift makes bucketRow.SequenceBase change rarely while versions are imported.
const importGapShift = 40

// allocateVersionSequence returns a sequence above that of each version which the command's bucket has had in the shard.
func (t *transaction) allocateVersionSequence() object.Sequence {
	return object.Sequence(t.bucket.SequenceBase + t.allocateSequence())
}

func (t *transaction) raiseSequenceBase(base uint64) {
	if base > t.bucket.SequenceBase {
		t.bucket.SequenceBase = base
		t.storeBucket()
	}
}

// importVersion executes operation. put is nil, or has the content of the version.
func (t *transaction) importVersion(operation *object.Import, put *object.Put) *object.Result {
	incoming := &operation.Version
	switch {
	case incoming.Sequence <= object.Sequence(object.NullVersionID) || incoming.Sequence > object.MaxImportedSequence:
		return newFailure(object.ErrInvalidArgument.WithMessage("The sequence is %d, expected 2 to %d.", incoming.Sequence, object.MaxImportedSequence))
	case t.bucket.Versioning == cluster.VersioningOff && (incoming.HasVersionID || incoming.IsDeleteMarker || operation.IsDeletion):
		return newFailure(object.ErrInvalidRequest.WithMessage("The bucket needs versioning for a version ID or a delete marker."))
	}
	if operation.Stamp.Approval != 0 {
		// The settings that have preceded the version at its source may not have been delivered here yet.
		t.refuseEarlierRevisions()
	}
	visible, hidden := t.findBySequence(t.name, incoming.Sequence), t.findHidden(t.name, incoming.Sequence)
	stored := cmp.Or(visible, hidden)
	isObsolete := stored != nil && !operation.Stamp.Supersedes(stored.Stamp)
	hasContent := stored != nil && !stored.IsTombstone
	isDeletionKept := t.isDeletionKept(hidden, operation)
	switch {
	case visible == nil && t.mayLackTombstone(operation):
		return newFailure(object.ErrServiceUnavailable.WithMessage("The bucket is recording its unreplicated deletions."))
	case put != nil && (isObsolete || hasContent || isDeletionKept || operation.IsDeletion):
		return newFailure(object.ErrContentUnneeded)
	case isObsolete:
	case operation.IsDeletion:
		t.importDeletion(operation, visible, hidden)
	case isDeletionKept:
		hidden.Stamp = operation.Stamp
		t.set(makeHiddenKey(t.shard, t.name, hidden.Sequence), hidden)
	case hasContent && !stored.HasSameContent(incoming):
		return newFailure(object.ErrVersionConflict)
	case visible != nil:
		previous := *visible
		isChanged := !operation.KeepsState && t.adoptState(visible, operation)
		if incoming.HasVersionID && !visible.HasVersionID {
			// The null version has got an ID at another site, which may have a second null version.
			visible.HasVersionID, isChanged = true, true
			t.unlinkVersion(t.name, &previous)
		}
		visible.Stamp, visible.Revision = operation.Stamp, visible.Revision+1
		t.changeVersion(versionChange{name: t.name, before: &previous, after: visible, isSilent: !isChanged})
	default:
		return t.importAbsentVersion(operation, put, hidden)
	}
	return &object.Result{}
}

// adoptState gives row the mutable parts of operation.Version. A replication does not undo a change of this site's
// clients that is later than its own, and an operator's import counts as such a change unless row is an unreplicated copy.
func (t *transaction) adoptState(row *versionRow, operation *object.Import) (isChanged bool) {
	previous, incoming := row.Attributes, &operation.Version.Attributes
	if operation.Stamp.Approval != 0 {
		incoming = row.Updates.MergeState(&row.Attributes, *incoming, operation.Updates)
	} else {
		row.Updates.InheritFrom(operation.Updates)
	}
	isChanged = row.Attributes.AdoptState(incoming, t.getReachedUnixMilli())
	if operation.Stamp.Approval == 0 && !t.isUnreplicatedCopy(row) {
		// The import has taken the term after that of its remote. The state dates from the remote's, whose next change must replace it.
		row.Updates.RecordDifferences(&previous, &row.Attributes, max(t.getUpdateTerm()-1, 1))
	}
	return isChanged
}

// isUnreplicatedCopy reports whether an operator has added row, and no replication sends or has queued it. A later
// import then only refreshes the copy, so its state yields to a source as that of the first import does.
func (t *transaction) isUnreplicatedCopy(row *versionRow) bool {
	return row.Updates.Restoration != 0 && t.bucket.ReplicationID == 0 && row.FeedPosition == 0
}

func (t *transaction) importDeletion(operation *object.Import, visible, hidden *versionRow) {
	if visible != nil {
		switch previous := *visible; {
		case !visible.MatchesContentDigest(operation.Deleted.Digest):
		case visible.hasUnreplicatedLock(operation.Deleted, t.getReachedUnixMilli()):
			// The source may grant public access because the version is gone. A private ACL overrides every such grant.
			visible.Attributes.IsPrivate, visible.Attributes.IsPublic = true, false
			visible.Updates.ACL, visible.Revision = t.getUpdateTerm(), visible.Revision+1
			t.changeVersion(versionChange{name: t.name, before: &previous, after: visible, isSilent: previous.Attributes.IsPrivate})
		default:
			visible.Stamp = operation.Stamp
			t.hideVersion(t.name, visible)
		}
		return
	}
	// The source never sends the version again, so the tombstone of an unreplicated deletion becomes an ordinary one.
	if hidden == nil || hidden.DeletionTerm != 0 {
		hidden = &versionRow{IsTombstone: true, HiddenUnixMilli: t.command.UnixMilli}
		hidden.Sequence = operation.Version.Sequence
	}
	hidden.Stamp = operation.Stamp
	t.set(makeHiddenKey(t.shard, t.name, hidden.Sequence), hidden)
}

// importAbsentVersion adds a version that is not visible. hidden is its row in tableHidden, or nil.
func (t *transaction) importAbsentVersion(operation *object.Import, put *object.Put, hidden *versionRow) *object.Result {
	row := &versionRow{Version: operation.Version, Epoch: t.state.Epoch}
	replaced, failure := t.findReplacedNull(operation)
	switch {
	case failure != nil:
		return newFailure(failure)
	case replaced != nil && !operation.Stamp.Supersedes(replaced.Stamp):
		return newFailure(object.ErrVersionConflict.WithMessage("The source has sent another null version of the key since."))
	case hidden != nil && !hidden.IsTombstone:
		row, hidden.HasVersionID = hidden, operation.Version.HasVersionID
		t.adoptState(row, operation)
	case put != nil:
		size, failure := t.checkPutContent(put)
		if failure == nil && (size != row.Size || len(put.Parts) != row.PartCount || row.IsDeleteMarker) {
			failure = object.ErrInvalidArgument.WithMessage("The content has %d bytes in %d parts, expected %d in %d.", size, len(put.Parts), row.Size, row.PartCount)
		}
		if failure != nil {
			return newFailure(failure)
		}
		t.storePutContent(put, row)
	case row.Size != 0 || row.PartCount != 0:
		return newFailure(object.ErrContentRequired)
	}
	if hidden != nil {
		t.delete(makeHiddenKey(t.shard, t.name, row.Sequence))
	}
	if replaced != nil && operation.Stamp.Approval != 0 {
		t.replaceNullVersion(replaced)
	} else if replaced != nil {
		t.removeVersion(t.name, replaced, t.getRetentionEnd(replaced))
	}
	if operation.Stamp.Approval == 0 {
		row.Updates.Restoration = t.getUpdateTerm()
	}
	row.Updates.InheritFrom(operation.Updates)
	row.Stamp, row.IsImported, row.NoncurrentUnixMilli = operation.Stamp, true, operation.NoncurrentUnixMilli
	t.insertVersion(t.name, row)
	return &object.Result{}
}

// replaceNullVersion frees the null version ID of row for a replicated version. It hides row only if a source
// has sent it and no client of this site has locked it. Otherwise row gets an ID, and only its deletion can hide it.
// row keeps its Stamp, because its deletion, or its state with an ID, may follow with a stamp that is not above the new version's.
func (t *transaction) replaceNullVersion(row *versionRow) {
	if row.Stamp.Approval != 0 && !row.hasUnreplicatedLock(object.DeletedState{}, t.getReachedUnixMilli()) {
		t.hideVersion(t.name, row)
		return
	}
	previous := *row
	row.HasVersionID, row.Revision = true, row.Revision+1
	t.unlinkVersion(t.name, &previous)
	t.changeVersion(versionChange{name: t.name, before: &previous, after: row, isSilent: true})
}

// findReplacedNull returns the null version that operation replaces, or nil. An operator's import never replaces or
// outranks what a client of this cluster has written since the imported version's date.
func (t *transaction) findReplacedNull(operation *object.Import) (replaced *versionRow, _ *object.Error) {
	incoming := &operation.Version
	if !incoming.HasVersionID {
		replaced = t.findByID(t.name, object.NullVersionID)
	}
	if operation.Stamp.Approval != 0 {
		return replaced, nil
	}
	if replaced != nil && (!replaced.IsImported || replaced.Sequence > incoming.Sequence || !replaced.Attributes.Lock.AllowsDeletion(t.getReachedUnixMilli(), false)) {
		return nil, object.ErrVersionConflict.WithMessage("The key has another null version, which is newer, locked or not imported.")
	}
	return replaced, checkImportOrder(incoming, t.findByID(t.name, 0))
}

// checkImportOrder refuses a version of an operator's import if the wrong one of it and current, which may be nil, would be current.
func checkImportOrder(incoming *object.Version, current *versionRow) *object.Error {
	switch {
	case current == nil:
	case current.Sequence < incoming.Sequence:
		if !current.IsImported && current.GetCommitUnixMilli() > incoming.GetCommitUnixMilli() {
			return object.ErrVersionConflict.WithMessage("The version would become current in place of a newer one that preceded the import.")
		}
	case incoming.IsNoncurrent || incoming.IsDeleteMarker && current.IsDeleteMarker:
	case !incoming.IsDeleteMarker && current.IsImported && current.Sequence>>object.TermShift == 0 && current.GetCommitUnixMilli() <= incoming.GetCommitUnixMilli():
		// No promotion has ordered the two, so the sequence of current is from another store, or derived from its date.
		return object.ErrVersionConflict.WithMessage("The version would sort below an imported one that is not newer. Delete version %s here, or import into a new bucket.", current.GetVersionID())
	case current.ExpiredSequence != 0 && current.ExpiredSequence < incoming.Sequence:
		return object.ErrVersionConflict.WithMessage("A lifecycle rule has expired an older version, and its delete marker would hide this one. Delete the marker with version ID %s.", current.GetVersionID())
	case incoming.IsDeleteMarker && current.IsImported && current.GetCommitUnixMilli() < incoming.GetCommitUnixMilli():
		return object.ErrVersionConflict.WithMessage("The delete marker would sort below an older imported version. Delete the key here.")
	}
	return nil
}

// insertVersion adds row at the position of its sequence. If row is a null version, n has no other.
func (t *transaction) insertVersion(n name, row *versionRow) {
	current := t.findByID(n, 0)
	if row.IsNoncurrent = current != nil && current.Sequence > row.Sequence; row.IsNoncurrent {
		row.NoncurrentUnixMilli = cmp.Or(row.NoncurrentUnixMilli, current.GetCommitUnixMilli())
	} else if row.NoncurrentUnixMilli = 0; current != nil {
		t.setNoncurrent(n, current, true, row.GetCommitUnixMilli())
	}
	row.HiddenUnixMilli, row.Revision = 0, row.Revision+1
	row.setFeedEvent(0)
	t.changeVersion(versionChange{name: n, after: row})
	t.raiseSequenceBase((uint64(row.Sequence)>>importGapShift + 2) << importGapShift)
}

func (t *transaction) storeCompleteTime() {
	t.bucket.CompleteTime = *t.command.SetCompleteTime
	t.storeBucket()
}
