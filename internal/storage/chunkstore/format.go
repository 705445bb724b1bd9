package chunkstore

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// docs/storage.md describes the layout of a segment.
const (
	formatVersion      = 1
	blockSize          = buffer.Alignment
	blockMagic         = "KVSG"
	blockPrefixSize    = 32
	blockEntrySize     = 64
	maxEntriesPerBlock = (blockSize - blockPrefixSize) / blockEntrySize
)

type blockKind uint8

const (
	// kindHeader starts a record and describes the bodies that follow it.
	kindHeader blockKind = iota + 1
	// kindFooter repeats the entries of a sealed segment's headers.
	kindFooter
)

// segmentID is random, so the contents of a body cannot predict it.
type segmentID uint64

// blockEntry describes one body in a segment.
type blockEntry struct {
	space     SpaceID
	reference chunk.Reference
	offset    int64
}

func (e blockEntry) getKey() bodyKey { return bodyKey{e.space, e.reference.ID} }

func (e blockEntry) getEnd() int64 { return e.offset + getStoredSize(e.reference.Size) }

// getStoredSize returns the bytes that a body of the given size occupies.
func getStoredSize(size uint32) int64 { return int64(buffer.AlignUp(int(size))) }

// indexBlock is a record header or one block of a footer. It is valid only in its segment and at its offset.
type indexBlock struct {
	kind    blockKind
	segment segmentID
	offset  int64
	// link is the end of the record for kindHeader, and the start of the footer for kindFooter.
	link    int64
	entries []blockEntry
}

func computeBlockChecksum(block []byte) uint32 { return crc32.ChecksumIEEE(block[8:blockSize]) }

// encode overwrites the first blockSize bytes of block.
func (b indexBlock) encode(block []byte) {
	clear(block[:blockSize])
	copy(block, blockMagic)
	block[8], block[9] = formatVersion, byte(b.kind)
	binary.BigEndian.PutUint16(block[10:], uint16(len(b.entries)))
	binary.BigEndian.PutUint64(block[12:], uint64(b.segment))
	binary.BigEndian.PutUint32(block[20:], uint32(b.offset/blockSize))
	binary.BigEndian.PutUint32(block[24:], uint32(b.link/blockSize))
	for index, entry := range b.entries {
		field := block[blockPrefixSize+index*blockEntrySize:]
		binary.BigEndian.PutUint32(field, uint32(entry.space))
		copy(field[4:], entry.reference.ID[:])
		binary.BigEndian.PutUint32(field[24:], entry.reference.Size)
		binary.BigEndian.PutUint32(field[28:], uint32(entry.offset/blockSize))
		copy(field[32:], entry.reference.Hash[:])
	}
	binary.BigEndian.PutUint32(block[4:], computeBlockChecksum(block))
}

// parseIndexBlock decodes block, which was read from segment at offset, and reports whether it is valid there.
// The entries of a valid block are in offset order, do not overlap, and end at or before its link.
func parseIndexBlock(block []byte, kind blockKind, segment segmentID, offset int64) (indexBlock, bool) {
	readOffset := func(field []byte) int64 { return int64(binary.BigEndian.Uint32(field)) * blockSize }
	if len(block) < blockSize || string(block[:4]) != blockMagic ||
		binary.BigEndian.Uint32(block[4:]) != computeBlockChecksum(block) ||
		block[8] != formatVersion || blockKind(block[9]) != kind ||
		segmentID(binary.BigEndian.Uint64(block[12:])) != segment || readOffset(block[20:]) != offset {
		return indexBlock{}, false
	}
	parsed := indexBlock{kind: kind, segment: segment, offset: offset, link: readOffset(block[24:])}
	entryCount, end := int(binary.BigEndian.Uint16(block[10:])), int64(0)
	if kind == kindHeader {
		end = offset + blockSize
	}
	if entryCount > maxEntriesPerBlock || (kind == kindFooter && parsed.link > offset) {
		return indexBlock{}, false
	}
	for index := range entryCount {
		field := block[blockPrefixSize+index*blockEntrySize:]
		entry := blockEntry{
			space: SpaceID(binary.BigEndian.Uint32(field)),
			reference: chunk.Reference{
				ID: chunk.ID(field[4:24]), Size: binary.BigEndian.Uint32(field[24:]), Hash: chunk.Hash(field[32:64]),
			},
			offset: readOffset(field[28:]),
		}
		if entry.offset < end || entry.reference.Size > chunk.MaxStoredSize {
			return indexBlock{}, false
		}
		end = entry.getEnd()
		parsed.entries = append(parsed.entries, entry)
	}
	return parsed, end <= parsed.link
}

// encodeFooter returns the footer that starts at offset. It pads the segment to an odd number of blocks.
// An open segment has an even number, so the size alone distinguishes a sealed segment from its old image.
func encodeFooter(segment segmentID, offset int64, entries []blockEntry) *buffer.Buffer {
	blockCount := len(entries)/maxEntriesPerBlock + 1
	blockCount += 1 - (int(offset/blockSize)+blockCount)%2
	footer := buffer.Get(blockCount * blockSize)
	for position := 0; position < footer.Len(); position += blockSize {
		entryCount := min(len(entries), maxEntriesPerBlock)
		block := indexBlock{kindFooter, segment, offset + int64(position), offset, entries[:entryCount]}
		block.encode(footer.Bytes()[position:])
		entries = entries[entryCount:]
	}
	return footer
}

// parseFooter decodes a whole footer that was read from segment at offset, and reports whether it is valid.
func parseFooter(footer []byte, segment segmentID, offset int64) (entries []blockEntry, isValid bool) {
	for position := 0; position < len(footer); position += blockSize {
		block, isValid := parseIndexBlock(footer[position:], kindFooter, segment, offset+int64(position))
		if !isValid || block.link != offset {
			return nil, false
		}
		entries = append(entries, block.entries...)
	}
	return entries, true
}
