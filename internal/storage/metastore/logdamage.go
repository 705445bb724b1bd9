package metastore

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// A write-ahead log consists of blocks of chunks. A chunk's header has, in little-endian order, a checksum (4 bytes), the
// payload's length (2), a type (1), the log's number (4) and the sync offset (8). Zeros fill a block's end if no header fits.
//
// A payload has bytes that clients chose, and they can form a valid chunk. Only the start of a block and the end of
// another chunk are certain to be outside a payload, and the latter only in a file that no earlier log has used.
const (
	logBlockBytes       = 32 << 10
	logChunkHeaderBytes = 19
	// shortHeaderBytes omits the sync offset, as in the first log of a database that cluster versions 1 to 3 created.
	shortHeaderBytes = 11
	// Each form of header has four consecutive types: a whole record, and its first, middle and last part.
	minShortChunkType, minSyncChunkType, chunkTypeCount = 5, 9, 4
	chunkTypeOffset                                     = 6
	logChecksumDelta                                    = 0xa282ead8
	// sectorBytes is the unit that a power loss keeps or drops.
	sectorBytes = 512
	// maxSequenceGap exceeds the tables that are ingested between two records. Each takes a sequence number.
	maxSequenceGap = 1 << 16
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// logImage is the content of a write-ahead log.
type logImage struct {
	content []byte
	number  uint32
	// mayBeRecycled means that an earlier release wrote the log, possibly over the content of another.
	mayBeRecycled bool
	// syncedSize is a lower bound of the bytes that were durable.
	syncedSize int
}

// logChunk describes a header that has its log's number.
type logChunk struct {
	end              int
	startsRecord     bool
	endsRecord       bool
	payload          []byte
	syncOffset       uint64
	hasValidChecksum bool
}

func (l logImage) getBlockEnd(offset int) int {
	return min(offset-offset%logBlockBytes+logBlockBytes, len(l.content))
}

// getHeaderForm depends on the log's first chunk, which no client can have chosen.
func (l logImage) getHeaderForm() (minType byte, headerBytes int) {
	if len(l.content) >= shortHeaderBytes && l.content[chunkTypeOffset]-minShortChunkType < chunkTypeCount {
		return minShortChunkType, shortHeaderBytes
	}
	return minSyncChunkType, logChunkHeaderBytes
}

// parseChunk reports whether the header at offset is one that Pebble could have written there.
func (l logImage) parseChunk(offset int) (chunk logChunk, hasHeader bool) {
	minType, headerBytes := l.getHeaderForm()
	data := l.content[offset:l.getBlockEnd(offset)]
	if len(data) < headerBytes || data[chunkTypeOffset]-minType >= chunkTypeCount || binary.LittleEndian.Uint32(data[7:]) != l.number {
		return chunk, false
	}
	size, part := headerBytes+int(binary.LittleEndian.Uint16(data[4:])), data[chunkTypeOffset]-minType
	chunk = logChunk{end: offset + size, startsRecord: part <= 1, endsRecord: part == 0 || part == 3}
	if headerBytes == logChunkHeaderBytes {
		chunk.syncOffset = binary.LittleEndian.Uint64(data[shortHeaderBytes:])
	}
	if size > len(data) || chunk.syncOffset > uint64(offset) ||
		!chunk.startsRecord && offset%logBlockBytes != 0 || !chunk.endsRecord && chunk.end%logBlockBytes != 0 {
		return chunk, false
	}
	chunk.payload = data[headerBytes:size]
	chunk.hasValidChecksum = bits.RotateLeft32(crc32.Checksum(data[chunkTypeOffset:size], castagnoliTable), 17)+logChecksumDelta == binary.LittleEndian.Uint32(data)
	return chunk, true
}

// hasTrailer reports whether Pebble closed the log at offset. It then writes an empty chunk with the next number.
func (l logImage) hasTrailer(offset int) bool {
	trailer := binary.LittleEndian.AppendUint32([]byte{chunkTypeOffset: minShortChunkType}, l.number+1)
	return slices.Equal(l.content[offset:min(offset+len(trailer), l.getBlockEnd(offset))], trailer)
}

// skipPadding returns the start of the next block if no header fits at offset, and only zeros precede that block.
func (l logImage) skipPadding(offset int) int {
	_, headerBytes := l.getHeaderForm()
	padding := l.content[offset:l.getBlockEnd(offset)]
	if logBlockBytes-offset%logBlockBytes >= headerBytes || slices.ContainsFunc(padding, func(value byte) bool { return value != 0 }) {
		return offset
	}
	return offset + len(padding)
}

// measureIntactChunks returns the size of the valid chunks with which the log starts, including any trailer.
func (l logImage) measureIntactChunks() (size int, isClosed bool) {
	var previous logChunk
	// nextSequence is zero while it is unknown.
	var nextSequence uint64
	for ; !l.hasTrailer(size); size = l.skipPadding(previous.end) {
		chunk, hasHeader := l.parseChunk(size)
		if !hasHeader || !chunk.hasValidChecksum || chunk.syncOffset < previous.syncOffset {
			return size, false
		}
		if chunk.startsRecord {
			batch, isComplete := batchrepr.ReadHeader(chunk.payload)
			sequence := uint64(batch.SeqNum)
			// In a recycled file, the payload of an earlier log follows the last chunk.
			if !isComplete && chunk.endsRecord || l.mayBeRecycled && isComplete && nextSequence > 0 && sequence > nextSequence+maxSequenceGap {
				return size, false
			}
			nextSequence = sequence + uint64(batch.Count)
		}
		previous = chunk
	}
	return size + shortHeaderBytes, true
}

// findSyncedDamage returns the end of the intact chunks, and whether the bytes there are known to have been synced.
//
// Pebble takes many such chunks for an unfinished write: it ignores the rest of their block, and its sync offsets omit the
// write that completes each block. But an offset changes only after a sync. If the later chunks have three values,
// the sync of the third began after that of the second had ended, and so after the invalid chunk was written.
func (l logImage) findSyncedDamage() (intactSize int, isFound bool) {
	intactSize, isClosed := l.measureIntactChunks()
	if isClosed || intactSize < l.syncedSize {
		return intactSize, !isClosed
	}
	laterSyncOffsets := map[uint64]bool{}
	for offset := intactSize; offset < len(l.content); {
		chunk, hasHeader := l.parseChunk(offset)
		if hasHeader && chunk.hasValidChecksum && offset > intactSize {
			if laterSyncOffsets[chunk.syncOffset] = true; chunk.syncOffset > uint64(intactSize) || len(laterSyncOffsets) == 3 {
				return intactSize, true
			}
		}
		// A length is intact after a power loss if it shares a sector with the type.
		switch isLengthIntact := (offset+4)/sectorBytes == (offset+chunkTypeOffset)/sectorBytes; {
		case hasHeader && (chunk.hasValidChecksum || isLengthIntact && !l.mayBeRecycled):
			offset = chunk.end
		case l.mayBeRecycled:
			// Without syncedSize, only these chunks reveal damage in the last block. One that a client chose cannot be
			// told from them, so the log counts as damaged and a recovery reads its intact chunks.
			offset++
		default:
			offset = l.getBlockEnd(offset)
		}
	}
	return intactSize, false
}

// eraseAfter overwrites the content from offset on, so that Pebble finds neither a chunk nor a regular end there.
func (l logImage) eraseAfter(offset int) []byte {
	for index := offset; index < len(l.content); index++ {
		l.content[index] = 0xff
	}
	return l.content
}
