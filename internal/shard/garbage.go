package shard

import (
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// A removed version stays readable for OpenEpochCount epochs and one more for each retentionBytesPerEpoch of
	// its size, up to maxRetentionEpochs. So a download at 280 kB/s outlasts the removal of a version of 1.9 GB.
	retentionBytesPerEpoch = 16 << 20
	maxRetentionEpochs     = 120

	// collectionBudget is roughly the number of rows that one CollectGarbage entry deletes.
	collectionBudget = 512
)

// garbageRow holds what a removed version, part or attempt still owns. It is due no earlier than the closing
// of its chunks' epochs.
type garbageRow struct {
	Chunks   []chunk.Reference  `cbor:"1,keyasint,omitempty"`
	Attempts []object.AttemptID `cbor:"2,keyasint,omitempty"`
	// CollectedOffset is the end of the last extent of Attempts[0] that was collected.
	CollectedOffset uint64 `cbor:"3,keyasint,omitempty"`
	// ManifestID names a manifest whose pages are moved into Attempts one by one.
	ManifestID uint64 `cbor:"4,keyasint,omitempty"`
	// CompletionKey is the key of a row in tableCompletion, without the table prefix.
	CompletionKey []byte `cbor:"5,keyasint,omitempty"`
	// PinID is the content ID of a row in tablePin.
	PinID uint64 `cbor:"6,keyasint,omitempty"`
}

// getRetentionEnd returns the epoch in which the chunks of row are due if it is removed now.
func (t *transaction) getRetentionEnd(row *versionRow) chunk.Epoch {
	return t.state.Epoch + chunk.Epoch(min(OpenEpochCount+row.Size/retentionBytesPerEpoch, maxRetentionEpochs))
}

// addGarbage schedules row for dueEpoch, which must not be below the current epoch.
func (t *transaction) addGarbage(dueEpoch chunk.Epoch, row *garbageRow) {
	t.set(tableGarbage.makeKey(t.shard, uint64(dueEpoch-t.state.SkippedEpochs), t.allocateSequence()), row)
}

func (t *transaction) releaseContent(row *versionRow, dueEpoch chunk.Epoch) {
	switch {
	case row.Pin.IsMultipart:
		t.addGarbage(dueEpoch, &garbageRow{PinID: row.Pin.ContentID, ManifestID: row.Pin.ContentID})
	case row.Pin.ContentID != 0:
		t.addGarbage(dueEpoch, &garbageRow{PinID: row.Pin.ContentID, Attempts: []object.AttemptID{object.AttemptID(row.Pin.ContentID)}})
	case len(row.Chunks) > 0:
		t.addGarbage(dueEpoch, &garbageRow{Chunks: row.Chunks})
	}
}

// releaseAttempts schedules the collection of extents that no reader can have pinned.
func (t *transaction) releaseAttempts(attempts ...object.AttemptID) {
	if len(attempts) > 0 {
		t.addGarbage(t.state.Epoch+OpenEpochCount, &garbageRow{Attempts: attempts})
	}
}

// scanDueGarbage calls visit for each due row, oldest first, until visit returns false.
func (v *view) scanDueGarbage(state *stateRow, visit func(key, value []byte) bool) {
	start := tableGarbage.makeKey(v.shard, state.GarbageEpoch, state.GarbageSequence)
	for key, value := range v.scan(tableGarbage.makeKey(v.shard), start) {
		if parseNumber(key, 0) > uint64(state.Epoch-state.SkippedEpochs) || !visit(key, value) {
			return
		}
	}
}

func (t *transaction) collectGarbage() {
	budget := collectionBudget
	t.scanDueGarbage(&t.state, func(key, value []byte) bool {
		t.state.GarbageEpoch, t.state.GarbageSequence = parseNumber(key, 0), parseNumber(key, 1)
		var row garbageRow
		if !t.decode(value, &row) {
			return false
		}
		if !t.collectRow(&row, &budget) {
			t.set(key, &row)
			return false
		}
		t.delete(key)
		return budget > 0
	})
}

// collectRow deletes what row owns until the budget is spent, and reports whether nothing is left in row.
func (t *transaction) collectRow(row *garbageRow, budget *int) bool {
	for _, reference := range row.Chunks {
		t.removeChunk(reference)
	}
	if len(row.CompletionKey) > 0 {
		t.delete(append(tableCompletion.makeKey(t.shard), row.CompletionKey...))
	}
	if row.PinID != 0 {
		t.delete(tablePin.makeKey(t.shard, row.PinID))
	}
	*budget -= 1 + len(row.Chunks)
	row.Chunks, row.CompletionKey, row.PinID = nil, nil, 0
	for len(row.Attempts) > 0 || row.ManifestID != 0 {
		if *budget <= 0 {
			return false
		}
		*budget--
		if len(row.Attempts) == 0 {
			t.takeManifestPage(row)
		} else if t.collectExtents(row, budget) {
			row.Attempts, row.CollectedOffset = row.Attempts[1:], 0
		}
	}
	return true
}

// takeManifestPage moves the first page of the row's manifest into row.Attempts, or clears row.ManifestID.
func (t *transaction) takeManifestPage(row *garbageRow) {
	for page := range t.scanManifest(row.ManifestID, 0) {
		for _, part := range page.parts {
			if part.AttemptOffset == 0 {
				row.Attempts = append(row.Attempts, part.Attempt)
			}
		}
		t.delete(page.key)
		return
	}
	row.ManifestID = 0
}

// collectExtents deletes the chunks of row.Attempts[0] until the budget is spent, and reports whether none is left.
func (t *transaction) collectExtents(row *garbageRow, budget *int) bool {
	id := row.Attempts[0]
	for extent := range t.scanExtents(id, int64(row.CollectedOffset)) {
		if *budget < 0 {
			return false
		}
		*budget -= 2
		row.CollectedOffset = uint64(extent.GetEnd())
		t.delete(tableExtent.makeKey(t.shard, uint64(id), row.CollectedOffset))
		t.removeChunk(extent.Reference)
	}
	return true
}
