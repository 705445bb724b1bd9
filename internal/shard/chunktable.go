package shard

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Offsets of the fields in the value of a chunk table row, which starts with the chunk's size.
const (
	chunkHashOffset    = 4
	chunkBucketOffset  = chunkHashOffset + len(chunk.Hash{})
	chunkAttemptOffset = chunkBucketOffset + numberSize
	chunkKeyOffset     = chunkAttemptOffset + numberSize
)

// chunkSealedFlag is set in the size field of the row of a sealed body. Its content size then precedes the key.
const chunkSealedFlag = 1 << 31

// ChunkRow is a committed reference, without its seal, and the object key that it was uploaded for.
type ChunkRow struct {
	chunk.Reference
	// IsCiphertext means that the body is sealed. Its key is only in the row of its version or extent.
	IsCiphertext bool
	Bucket       cluster.BucketID
	Key          string
	// attempt is zero for a chunk that its version's row lists.
	attempt object.AttemptID
	// contentSize is zero unless IsCiphertext.
	contentSize uint32
}

func newChunkRow(reference chunk.Reference, owner name, attempt object.AttemptID) *ChunkRow {
	return &ChunkRow{reference.RemoveSeal(), reference.IsSealed(), owner.bucket, owner.key, attempt, reference.Seal.ContentSize}
}

// GetContentSize replaces the method of the reference, which lacks its seal.
func (r *ChunkRow) GetContentSize() int { return int(cmp.Or(r.contentSize, r.Size)) }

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
	keyOffset, contentSize := chunkKeyOffset, uint32(0)
	if len(value) >= keyOffset && binary.BigEndian.Uint32(value)&chunkSealedFlag != 0 {
		keyOffset += 4
	}
	if len(value) < keyOffset {
		return ChunkRow{}, fmt.Errorf("row of chunk %s has %d bytes, expected at least %d", id, len(value), keyOffset)
	}
	if keyOffset > chunkKeyOffset {
		contentSize = binary.BigEndian.Uint32(value[chunkKeyOffset:])
	}
	sizeField := binary.BigEndian.Uint32(value)
	return ChunkRow{
		Reference:    chunk.Reference{ID: id, Size: sizeField &^ chunkSealedFlag, Hash: chunk.Hash(value[chunkHashOffset:])},
		IsCiphertext: sizeField&chunkSealedFlag != 0,
		Bucket:       cluster.BucketID(binary.BigEndian.Uint64(value[chunkBucketOffset:])),
		attempt:      object.AttemptID(binary.BigEndian.Uint64(value[chunkAttemptOffset:])),
		Key:          string(value[keyOffset:]),
		contentSize:  contentSize,
	}, nil
}

func (r *ChunkRow) encodeValue() []byte {
	sizeField := r.Size
	if r.IsCiphertext {
		sizeField |= chunkSealedFlag
	}
	value := binary.BigEndian.AppendUint32(make([]byte, 0, chunkKeyOffset+4+len(r.Key)), sizeField)
	value = appendNumbers(append(value, r.Hash[:]...), uint64(r.Bucket), uint64(r.attempt))
	if r.IsCiphertext {
		value = binary.BigEndian.AppendUint32(value, r.contentSize)
	}
	return append(value, r.Key...)
}

// checkChunks returns the total size of chunks, or the reason why they must not be referenced.
func (t *transaction) checkChunks(chunks []chunk.Stored) (totalSize int64, failure *object.Error) {
	if failure := checkItemCount(len(chunks), object.MaxChunksPerCommand); failure != nil {
		return 0, failure
	}
	for index := range chunks {
		reference := &chunks[index].Reference
		switch size := reference.GetContentSize(); {
		case size == 0 || size > chunk.MaxSize:
			return 0, object.ErrInvalidArgument.WithMessage(
				"Chunk %s has size %d, expected 1 to %d.", reference.ID, size, chunk.MaxSize)
		case reference.IsSealed() && t.state.Version < cluster.Version2:
			return 0, object.ErrServiceUnavailable.WithMessage("Chunk %s is sealed, which needs cluster version 2.", reference.ID)
		case reference.IsSealed() && int(reference.Size) != chunk.GetSealedSize(size):
			return 0, object.ErrInvalidArgument.WithMessage(
				"Sealed chunk %s has size %d, expected %d.", reference.ID, reference.Size, chunk.GetSealedSize(size))
		case !t.state.IsEpochOpen(reference.ID.Epoch()):
			return 0, object.ErrChunkEpoch
		case !t.membership.HasQuorum(chunks[index].Receipts):
			return 0, object.ErrNoReceiptQuorum
		case containsChunk(chunks[:index], reference.ID),
			t.isChunkReferenced(reference.ID):
			return 0, object.ErrChunkReferenced
		}
		totalSize += int64(reference.GetContentSize())
	}
	return totalSize, nil
}

// isChunkReferenced takes an ID of an open epoch, whose filter keeps the key of a chunk that has been coded since.
func (t *transaction) isChunkReferenced(id chunk.ID) bool {
	key := makeChunkKey(t.shard, id)
	return t.getInEpoch(id.Epoch(), key, nil) ||
		t.state.Coding.CommitCount > 0 && t.filters[id.Epoch()].mayContain(key) && t.get(tableCodedChunk.makeIDKey(t.shard, id), nil)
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
	t.setInEpoch(reference.ID.Epoch(), makeChunkKey(t.shard, reference.ID), newChunkRow(reference, t.name, attempt).encodeValue())
	t.state.ChunkCount++
	t.state.ChunkBytes += int64(reference.GetContentSize())
	t.changes.Added = append(t.changes.Added, reference)
}

func (t *transaction) removeChunk(reference chunk.Reference) {
	t.unlinkChunk(reference.ID, reference.GetContentSize())
}

// unlinkChunk removes a chunk from its stripe or, if it has none, from the chunk table, which releases its copies.
func (t *transaction) unlinkChunk(id chunk.ID, contentSize int) {
	if t.removeMember(id) {
		return
	}
	t.delete(makeChunkKey(t.shard, id))
	t.state.ChunkCount--
	t.state.ChunkBytes -= int64(contentSize)
	t.changes.Removed = append(t.changes.Removed, id)
}
