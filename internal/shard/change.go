package shard

// versionChange is the addition, the removal or an update of one version or delete marker.
// An update keeps the sequence and the size.
type versionChange struct {
	name name
	// before is nil for an addition, and after is nil for a removal.
	before, after *versionRow
	// isSilent makes the change no event of the feed.
	isSilent bool
}

// changeVersion is the only writer of the tables of versions. Whatever is derived from versions is updated here,
// in the batch of the change.
func (t *transaction) changeVersion(change versionChange) {
	t.recordEvents(change)
	if change.before != nil && (change.after == nil || change.after.isInHistory() != change.before.isInHistory()) {
		t.unlinkVersion(change.name, change.before)
	}
	if change.after != nil {
		change.after.StorageClass = change.after.Attributes.StorageClass
		t.storeVersion(change.name, change.after)
	}
	t.updateUsage(change)
	t.updateCodingQueue(change)
}

// storeVersion writes row into the table that its flags select.
func (t *transaction) storeVersion(n name, row *versionRow) {
	if !row.isInHistory() {
		t.set(tableObject.makeNameKey(t.shard, n), row)
		return
	}
	t.set(makeHistoryKey(t.shard, n, row.Sequence), row)
	t.historyGaps.excludeSequence(n, row.Sequence)
	if !row.HasVersionID {
		t.set(tableNull.makeNameKey(t.shard, n), row.Sequence)
	}
}

// unlinkVersion is the inverse of storeVersion.
func (t *transaction) unlinkVersion(n name, row *versionRow) {
	if !row.isInHistory() {
		t.delete(tableObject.makeNameKey(t.shard, n))
		return
	}
	t.delete(makeHistoryKey(t.shard, n, row.Sequence))
	if !row.HasVersionID {
		t.delete(tableNull.makeNameKey(t.shard, n))
	}
}
