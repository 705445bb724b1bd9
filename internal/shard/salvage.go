package shard

import (
	"errors"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// RebuildDerivedRows restores what the remaining rows of a shard imply after some were lost: the chunk rows and pins
// of its versions, its counters, and an epoch that is not below that of any chunk. No Machine runs on the shard.
func RebuildDerivedRows(store *metastore.Store, shard cluster.GroupID) error {
	v, writer := &view{reader: store, shard: shard}, store.NewPagedWriter()
	setIfAbsent := func(key, value []byte) {
		if !v.get(key, nil) {
			v.check(writer.Set(key, value))
		}
	}
	state := v.getState()
	state.ObjectCount, state.ObjectBytes, state.ChunkCount, state.ChunkBytes = 0, 0, 0, 0
	// The leader counts the usage again.
	state.CountedObjectCount, state.UsageCursor = 0, ""
	// It also subscribes again, and reports a gap to each consumer of the feed.
	state.FeedQueueCount, state.FeedBytes = 0, 0
	state.Coding.QueuedVersionCount, state.Coding.QueuedBytes = 0, 0
	for _, recounted := range listTables(func(descriptor tableDescriptor) bool { return descriptor.isRecounted }) {
		v.check(metastore.DeletePrefix(store, recounted.makeKey(shard)))
	}
	for _, versions := range listVersionTables() {
		for key, value := range v.scan(versions.makeKey(shard), nil) {
			row, n := v.decodeVersion(value), parseName(key)
			if row == nil || row.IsDeleteMarker {
				continue
			}
			if versions != tableHidden {
				state.ObjectCount, state.ObjectBytes = state.ObjectCount+1, state.ObjectBytes+row.Size
			}
			for _, reference := range row.Chunks {
				setIfAbsent(makeChunkKey(shard, reference.ID), newChunkRow(reference, n, 0).encodeValue())
			}
			for _, attempt := range v.listAttempts(row.Pin) {
				for extent := range v.scanExtents(attempt, 0) {
					setIfAbsent(makeChunkKey(shard, extent.Reference.ID), newChunkRow(extent.Reference, n, attempt).encodeValue())
				}
			}
			if row.needsCoding() && versions != tableHidden {
				setIfAbsent(makeQueueKey(shard, n, row.Sequence), codec.Marshal(&queueRow{}))
				state.Coding.QueuedVersionCount, state.Coding.QueuedBytes = state.Coding.QueuedVersionCount+1, state.Coding.QueuedBytes+row.Size
			}
			if row.Pin.ContentID != 0 {
				setIfAbsent(tablePin.makeKey(shard, row.Pin.ContentID), codec.Marshal(row.Pin))
			}
		}
	}
	v.check(writer.Commit())
	v.rebuildCodingRows(store, &state)
	for key, value := range v.scan(MakeChunkTablePrefix(shard), nil) {
		row, err := ParseChunkRow(metastore.ParseChunkID(key), value)
		v.check(err)
		state.ChunkCount, state.ChunkBytes = state.ChunkCount+1, state.ChunkBytes+int64(row.GetContentSize())
		state.Epoch = max(state.Epoch, row.ID.Epoch())
	}
	state.OldestOpenEpoch = max(state.OldestOpenEpoch, state.Epoch-min(state.Epoch, OpenEpochCount-1))
	return errors.Join(v.err, writer.Set(tableState.makeKey(shard), codec.Marshal(&state)), writer.Commit())
}

// listAttempts returns the attempts whose extents are the content of pin.
func (v *view) listAttempts(pin object.Pin) (attempts []object.AttemptID) {
	if pin.IsMultipart {
		for part := range v.scanPartsByOffset(pin.ContentID, 0) {
			if part.AttemptOffset == 0 {
				attempts = append(attempts, part.Attempt)
			}
		}
	} else if pin.ContentID != 0 {
		attempts = append(attempts, object.AttemptID(pin.ContentID))
	}
	return attempts
}
