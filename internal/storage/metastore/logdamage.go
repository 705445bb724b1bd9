package metastore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A write-ahead log consists of blocks of chunks. A chunk's header has, in little-endian order, a checksum (4 bytes), the
// payload's length (2), a type (1), the log's number (4) and the sync offset (8). Zeros fill a block's end if no header fits.
const (
	logBlockBytes       = 32 << 10
	logChunkHeaderBytes = 19
	// The types from minSyncChunkType to maxSyncChunkType have that header.
	minSyncChunkType, maxSyncChunkType = 9, 12
	logChecksumDelta                   = 0xa282ead8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// openVerifiedLog returns ErrCorrupt if findSyncedDamage finds any.
func openVerifiedLog(fileSystem vfs.FS, path string, number wal.NumWAL) (vfs.File, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	if offset, isFound := findSyncedDamage(content, uint32(number)); isFound {
		return nil, fmt.Errorf("%s has an invalid chunk at offset %d, which was synced: %w", path, offset, ErrCorrupt)
	}
	return vfs.NewMemFile(content), nil
}

// findSyncedDamage returns the offset of the first invalid chunk if later chunks prove that it was synced.
//
// Pebble takes many such chunks for an unfinished write: it ignores the rest of their block, and its sync offsets omit the
// write that completes each block. But an offset changes only after a sync. If the later chunks have three values,
// the sync of the third began after that of the second had ended, and so after the invalid chunk was written.
func findSyncedDamage(content []byte, logNumber uint32) (invalidOffset int, isFound bool) {
	invalidOffset = -1
	laterSyncOffsets := map[uint64]bool{}
	for offset := 0; offset < len(content); {
		blockEnd := min(offset-offset%logBlockBytes+logBlockBytes, len(content))
		switch size, syncOffset := parseLogChunk(content[offset:blockEnd], logNumber); {
		case blockEnd-offset < logChunkHeaderBytes:
			offset = blockEnd
		case size == 0:
			if invalidOffset < 0 {
				invalidOffset = offset
			}
			offset++
		case invalidOffset < 0:
			offset += size
		default:
			if laterSyncOffsets[syncOffset] = true; syncOffset > uint64(invalidOffset) || len(laterSyncOffsets) == 3 {
				return invalidOffset, true
			}
			offset += size
		}
	}
	return 0, false
}

// parseLogChunk returns size zero unless data starts with a valid chunk of the log.
func parseLogChunk(data []byte, logNumber uint32) (size int, syncOffset uint64) {
	if len(data) < logChunkHeaderBytes || data[6] < minSyncChunkType || data[6] > maxSyncChunkType || binary.LittleEndian.Uint32(data[7:]) != logNumber {
		return 0, 0
	}
	size = logChunkHeaderBytes + int(binary.LittleEndian.Uint16(data[4:]))
	if size > len(data) || bits.RotateLeft32(crc32.Checksum(data[6:size], castagnoliTable), 17)+logChecksumDelta != binary.LittleEndian.Uint32(data) {
		return 0, 0
	}
	return size, binary.LittleEndian.Uint64(data[11:])
}
