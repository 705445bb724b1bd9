package shard

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// deletionSlotCount bounds the rows of tableDeletion.
	deletionSlotCount = 4096
	// maxRecordedAge is the age up to which a deleted version is recorded in tableDeletion.
	maxRecordedAge = 7 * 24 * time.Hour
)

// deletionRow has the latest commit of a deleted version for the keys of one slot.
type deletionRow struct {
	_ struct{} `cbor:",toarray"`
	// UnixMilli is for the key with KeyHash, which had the last deletion, and OtherUnixMilli for all other keys.
	KeyHash                   uint64
	UnixMilli, OtherUnixMilli int64
}

// findDeletionRow returns the row of the slot of n as if n had had its last deletion.
func (t *transaction) findDeletionRow(n name) (key []byte, row deletionRow) {
	keyHash := xxhash.Sum64String(n.key) ^ uint64(n.bucket)
	key = tableDeletion.makeKey(t.shard, keyHash%deletionSlotCount)
	if t.get(key, &row); row.KeyHash != keyHash {
		row = deletionRow{KeyHash: keyHash, UnixMilli: row.OtherUnixMilli, OtherUnixMilli: max(row.UnixMilli, row.OtherUnixMilli)}
	}
	return key, row
}

// recordDeletion keeps a version of n that is being uploaded from being taken for version, which is being removed.
func (t *transaction) recordDeletion(n name, version *versionRow) {
	commitUnixMilli := version.GetCommitUnixMilli()
	t.state.DeletedUnixMilli = max(t.state.DeletedUnixMilli, commitUnixMilli)
	if t.state.Version >= cluster.Version4 && !version.IsDeleteMarker && t.command.UnixMilli-commitUnixMilli <= maxRecordedAge.Milliseconds() {
		key, row := t.findDeletionRow(n)
		row.UnixMilli = max(row.UnixMilli, commitUnixMilli)
		t.set(key, &row)
	}
}

// dateAtUploadStart moves the date of row, which is that of its commit, to the start of its upload. Sync tools need that,
// since they upload a file again only if it is newer than its object. Date conditions need a second that no other version
// of the key has had, so the date is weak if a write of the key has overlapped the upload.
func (t *transaction) dateAtUploadStart(write versionWrite, row *versionRow) {
	unixMilli, usedUnixMilli := write.dates.startUnixMilli, t.state.DeletedUnixMilli
	if usedUnixMilli/1000 >= unixMilli/1000 && t.command.UnixMilli-unixMilli/1000*1000 <= maxRecordedAge.Milliseconds() {
		_, deletion := t.findDeletionRow(write.name)
		usedUnixMilli = min(usedUnixMilli, deletion.UnixMilli)
	}
	if write.current != nil {
		usedUnixMilli = max(usedUnixMilli, write.current.GetCommitUnixMilli())
	}
	if usedUnixMilli/1000 == unixMilli/1000 {
		unixMilli = (unixMilli/1000 + 1) * 1000
	}
	if unixMilli < row.ModifiedUnixMilli {
		row.ModifiedUnixMilli, row.CompletedUnixMilli, row.IsDateWeak = unixMilli, row.ModifiedUnixMilli, usedUnixMilli/1000 >= unixMilli/1000
	}
}
