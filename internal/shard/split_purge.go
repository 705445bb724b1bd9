package shard

import (
	"bytes"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// MaxPurgeRowCount bounds object.Split.RowCount.
const MaxPurgeRowCount = 1024

// splitRule says how the two sides of a split come to keep their own rows of a table. The child first copies them all.
type splitRule uint8

const (
	// splitKeeps leaves every row on both sides. The rows describe the shard or a bucket, or are deleted with their epoch.
	splitKeeps splitRule = iota + 1
	// splitFollowsOwner removes or updates a row with the version, upload or attempt that owns it. A stripe stays on each side that has a member.
	splitFollowsOwner
	// splitRecounts keeps the rows that count the side's range. See countHalves.
	splitRecounts
	// splitPurges removes each row of a foreign key, in purgeRow.
	splitPurges
)

// purgeForeignRows continues at PurgeCursor, and ends PhasePurging after the last table. It records no event and no deletion date.
func (t *transaction) purgeForeignRows(rowCount int) {
	budget, prefix := min(max(rowCount, 1), MaxPurgeRowCount), metastore.SpaceState.MakeGroupKey(t.shard)
	start := append(slices.Clip(prefix), t.state.PurgeCursor...)
	for _, purged := range listTables(func(descriptor tableDescriptor) bool { return descriptor.splitRule == splitPurges }) {
		if bytes.Compare(start, metastore.GetPrefixEnd(purged.makeKey(t.shard))) >= 0 {
			continue
		}
		for key, value := range t.scan(purged.makeKey(t.shard), start) {
			if budget <= 0 {
				t.state.PurgeCursor = string(key[len(prefix):])
				return
			}
			budget -= 1 + t.purgeRow(purged, key, value)
		}
	}
	t.state.Split.Phase, t.state.PurgeCursor = 0, ""
}

// purgeRow removes the row if it is foreign, and returns the number of further rows that it has removed.
func (t *transaction) purgeRow(source table, key, value []byte) (rowCount int) {
	switch source {
	case tableAttempt:
		if attempt := new(attemptRow); t.decode(value, attempt) && t.isForeign(name{attempt.Bucket, attempt.Key}) {
			t.abortAttempt(object.AttemptID(parseNumber(key, 0)))
		}
		return 0
	case tableEvent:
		id := object.FeedQueueID{Bucket: cluster.BucketID(parseNumber(key, 0)), Target: parseNumber(key, 1)}
		if event := new(object.FeedEvent); t.decode(value, event) && t.isForeignEvent(id.Bucket, event) {
			t.updateQueue(id, func(queue *object.FeedQueue) { t.acknowledgeEvents(queue, []uint64{event.Position}, nil) })
		}
		return 0
	}
	n := parseName(key)
	if !t.isForeign(n) {
		return 0
	}
	t.tracker.RecordValue(key, value)
	switch {
	case source == tableUpload:
		if upload := new(uploadRow); t.decode(value, upload) {
			return t.removeUpload(n, upload)
		}
	case !tableDescriptors[source].hasVersions:
		t.delete(key)
	default:
		if row := t.decodeVersion(value); row != nil {
			t.purgeVersion(source, n, row)
			return len(row.Chunks)
		}
	}
	return 0
}

// purgeVersion releases the content at once, because its readers and writers are at the other side.
func (t *transaction) purgeVersion(source table, n name, row *versionRow) {
	if source == tableHidden {
		t.delete(makeHiddenKey(t.shard, n, row.Sequence))
	} else {
		t.changeVersion(versionChange{name: n, before: row, isSilent: true})
	}
	if row.Pin.ContentID != 0 {
		t.releaseContent(row, t.state.Epoch)
	}
	for _, reference := range row.Chunks {
		t.removeChunk(reference)
	}
}
