package shard

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
)

// Offsets of the fields in the value of a chunk table row, which starts with the chunk's size.
const (
	chunkHashOffset    = 4
	chunkBucketOffset  = chunkHashOffset + len(chunk.Hash{})
	chunkAttemptOffset = chunkBucketOffset + numberSize
	chunkKeyOffset     = chunkAttemptOffset + numberSize
)

// ChunkRow is a committed reference and the object key that it was uploaded for.
type ChunkRow struct {
	chunk.Reference
	Bucket cluster.BucketID
	Key    string
	// attempt is zero for a chunk that its version's row lists.
	attempt object.AttemptID
}

// MakeChunkTablePrefix returns the prefix of the chunk table of shard. A row's key is the prefix and the chunk ID.
func MakeChunkTablePrefix(shard cluster.GroupID) []byte { return tableChunk.makeKey(shard) }

func makeChunkKey(shard cluster.GroupID, id chunk.ID) []byte {
	return append(MakeChunkTablePrefix(shard), id[:]...)
}

// GetChunk returns the row of chunk id and reports whether shard references that chunk.
func GetChunk(reader pebble.Reader, shard cluster.GroupID, id chunk.ID) (ChunkRow, bool, error) {
	v := view{reader: reader, shard: shard}
	row, isFound := v.getChunk(id)
	return row, isFound, v.err
}

func (v *view) getChunk(id chunk.ID) (row ChunkRow, isFound bool) {
	isFound = v.read(makeChunkKey(v.shard, id), func(value []byte) {
		var err error
		row, err = ParseChunkRow(id, value)
		v.check(err)
	})
	return row, isFound
}

// ParseChunkRow decodes the value of the chunk table row of id. The row does not alias value.
func ParseChunkRow(id chunk.ID, value []byte) (ChunkRow, error) {
	if len(value) < chunkKeyOffset {
		return ChunkRow{}, fmt.Errorf("row of chunk %s has %d bytes, expected at least %d", id, len(value), chunkKeyOffset)
	}
	return ChunkRow{
		Reference: chunk.Reference{ID: id, Size: binary.BigEndian.Uint32(value), Hash: chunk.Hash(value[chunkHashOffset:])},
		Bucket:    cluster.BucketID(binary.BigEndian.Uint64(value[chunkBucketOffset:])),
		attempt:   object.AttemptID(binary.BigEndian.Uint64(value[chunkAttemptOffset:])),
		Key:       string(value[chunkKeyOffset:]),
	}, nil
}

func (r *ChunkRow) encodeValue() []byte {
	value := binary.BigEndian.AppendUint32(make([]byte, 0, chunkKeyOffset+len(r.Key)), r.Size)
	return append(appendNumbers(append(value, r.Hash[:]...), uint64(r.Bucket), uint64(r.attempt)), r.Key...)
}

// checkChunks returns the total size of chunks, or the reason why they must not be referenced.
func (t *transaction) checkChunks(chunks []chunk.Stored) (totalSize int64, failure *object.Error) {
	if failure := checkItemCount(len(chunks), object.MaxChunksPerCommand); failure != nil {
		return 0, failure
	}
	for index := range chunks {
		reference := &chunks[index].Reference
		switch {
		case reference.Size == 0 || reference.Size > chunk.MaxSize:
			return 0, object.ErrInvalidArgument.WithMessage(
				"Chunk %s has size %d, expected 1 to %d.", reference.ID, reference.Size, chunk.MaxSize)
		case !t.state.IsEpochOpen(reference.ID.Epoch()):
			return 0, object.ErrChunkEpoch
		case !t.membership.HasQuorum(chunks[index].Receipts):
			return 0, object.ErrNoReceiptQuorum
		case containsChunk(chunks[:index], reference.ID),
			t.getInEpoch(reference.ID.Epoch(), makeChunkKey(t.shard, reference.ID), nil):
			return 0, object.ErrChunkReferenced
		}
		totalSize += int64(reference.Size)
	}
	return totalSize, nil
}

func containsChunk(chunks []chunk.Stored, id chunk.ID) bool {
	for index := range chunks {
		if chunks[index].Reference.ID == id {
			return true
		}
	}
	return false
}

// addChunk references a chunk that has passed checkChunks.
func (t *transaction) addChunk(reference chunk.Reference, attempt object.AttemptID) {
	row := ChunkRow{Reference: reference, Bucket: t.name.bucket, Key: t.name.key, attempt: attempt}
	t.setInEpoch(reference.ID.Epoch(), makeChunkKey(t.shard, reference.ID), row.encodeValue())
	t.state.ChunkCount++
	t.state.ChunkBytes += int64(reference.Size)
	t.changes.Added = append(t.changes.Added, reference)
}

func (t *transaction) removeChunk(reference chunk.Reference) {
	t.delete(makeChunkKey(t.shard, reference.ID))
	t.state.ChunkCount--
	t.state.ChunkBytes -= int64(reference.Size)
	t.changes.Removed = append(t.changes.Removed, reference.ID)
}
