package shard

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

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
	v.check(store.DeleteRange(tableUsage.makeKey(shard), metastore.GetPrefixEnd(tableUsage.makeKey(shard)), pebble.NoSync))
	for _, versions := range []table{tableHistory, tableObject} {
		for key, value := range v.scan(versions.makeKey(shard), nil) {
			row, n := v.decodeVersion(value), parseName(key)
			if row == nil || row.IsDeleteMarker {
				continue
			}
			state.ObjectCount, state.ObjectBytes = state.ObjectCount+1, state.ObjectBytes+row.Size
			for _, reference := range row.Chunks {
				setIfAbsent(makeChunkKey(shard, reference.ID), newChunkRow(reference, n, 0).encodeValue())
			}
			for _, attempt := range v.listAttempts(row.Pin) {
				for extent := range v.scanExtents(attempt, 0) {
					setIfAbsent(makeChunkKey(shard, extent.Reference.ID), newChunkRow(extent.Reference, n, attempt).encodeValue())
				}
			}
			if row.Pin.ContentID != 0 {
				setIfAbsent(tablePin.makeKey(shard, row.Pin.ContentID), codec.Marshal(row.Pin))
			}
		}
	}
	v.check(writer.Commit())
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
			attempts = append(attempts, part.Attempt)
		}
	} else if pin.ContentID != 0 {
		attempts = append(attempts, object.AttemptID(pin.ContentID))
	}
	return attempts
}

// DescribeKey returns, for an operator, the position of key among the rows of shard. key need not be that of a row.
func DescribeKey(m *cluster.Map, shard cluster.GroupID, key []byte) string {
	if len(key) < tablePrefixSize {
		if string(key) <= string(metastore.SpaceState.MakeGroupKey(shard)) {
			return "the first row"
		}
		return "the last row"
	}
	t := table(key[tablePrefixSize-1])
	tableName := cmp.Or(map[table]string{
		tableAttempt: "pending writes", tableBucket: "bucket settings", tableChunk: "chunks", tableCompletion: "completed uploads",
		tableExtent: "extents", tableGarbage: "garbage", tableHistory: "noncurrent versions", tablePin: "pins",
		tableManifest: "manifests", tableNull: "null versions", tableObject: "objects", tablePart: "parts",
		tableRequest: "request results", tableState: "counters", tableUpload: "uploads", tableUsage: "bucket usage",
		tableIntent: "undecided writes",
	}[t], fmt.Sprintf("table %q", t))
	if t != tableObject && t != tableHistory && t != tableUpload || len(key) < tablePrefixSize+numberSize {
		return tableName
	}
	n, bucketName := parseName(key), "(deleted bucket)"
	for _, bucket := range m.Buckets {
		if bucket.ID == n.bucket {
			bucketName = bucket.Name
		}
	}
	return fmt.Sprintf("%s at %q", tableName, bucketName+"/"+n.key)
}
