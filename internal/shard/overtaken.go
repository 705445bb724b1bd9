package shard

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// An upload with object.Command.UnwatchedMillis must undo no write of that period. A new version has its own date.
// A deletion, an update or a version that an earlier upload has replaced leaves none, so the open epochs keep the time of each.

func (t *transaction) makeChangeKey(epoch chunk.Epoch, n name) []byte {
	return tableRequest.makeKey(t.shard, uint64(epoch), xxhash.Sum64String(n.key)^uint64(n.bucket))
}

// recordChange follows a client's deletion or update of n, even of an absent key.
func (t *transaction) recordChange(n name) { t.recordChangeAt(n, t.command.UnixMilli) }

func (t *transaction) recordChangeAt(n name, unixMilli int64) {
	if t.state.Version < cluster.Version5 {
		return
	}
	var previousUnixMilli int64
	key := t.makeChangeKey(t.state.Epoch, n)
	t.getInEpoch(t.state.Epoch, key, &previousUnixMilli)
	t.setInEpoch(t.state.Epoch, key, codec.Marshal(max(previousUnixMilli, unixMilli)))
}

// getChangeUnixMilli returns the time of version for mayFollowAbandonment. A PUT that began before a client's close is
// concurrent with that client's upload, whenever it commits. The last request of a multipart upload begins after its date.
func getChangeUnixMilli(version *versionRow) int64 {
	if version.PartCount > 0 || version.IsImported {
		return version.GetCommitUnixMilli()
	}
	return min(version.GetCommitUnixMilli(), version.ModifiedUnixMilli+object.OvertakeMargin.Milliseconds())
}

// recordReplacedChange keeps the time of previous, which may be nil, if its successor row has an earlier one.
func (t *transaction) recordReplacedChange(previous, row *versionRow) {
	if previous != nil && getChangeUnixMilli(previous) > getChangeUnixMilli(row) {
		t.recordChangeAt(t.name, getChangeUnixMilli(previous))
	}
}

// hasEqualEncoding treats nil and empty fields as equal, as a stored row does.
func hasEqualEncoding[T any](first, second *T) bool {
	return bytes.Equal(codec.Marshal(first), codec.Marshal(second))
}

// mayFollowAbandonment reports whether a write at unixMilli can have followed the close of the command's client.
func (t *transaction) mayFollowAbandonment(unixMilli int64) bool {
	return t.command.UnwatchedMillis > 0 && unixMilli > t.getReachedUnixMilli()-t.command.UnwatchedMillis
}

// isPartOvertaken reports whether the command's PutPart would undo replaced, which can have followed the close of its client.
func (t *transaction) isPartOvertaken(replaced *object.Part) bool {
	operation := t.command.PutPart
	return t.mayFollowAbandonment(replaced.ModifiedUnixMilli) &&
		(replaced.ETag != operation.ETag || !hasEqualEncoding(&replaced.Checksum, &operation.Checksum))
}

// isKeyOvertaken reports whether the command's Put would undo a write that can have followed the close of its client.
func (t *transaction) isKeyOvertaken() bool {
	if t.command.UnwatchedMillis == 0 {
		return false
	}
	current, operation := t.findCurrent(t.name), t.command.Put
	if current != nil && !current.IsDeleteMarker && current.ETag == operation.ETag &&
		hasEqualEncoding(&current.Checksum, &operation.Checksum) && hasEqualEncoding(&current.Attributes, &operation.Attributes) {
		return false
	}
	for epoch := t.state.OldestOpenEpoch; epoch <= t.state.Epoch; epoch++ {
		var unixMilli int64
		if t.getInEpoch(epoch, t.makeChangeKey(epoch, t.name), &unixMilli) && t.mayFollowAbandonment(unixMilli) {
			return true
		}
	}
	return current != nil && t.mayFollowAbandonment(getChangeUnixMilli(current))
}
