package chunkstore

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func makeEntries(count int) (entries []blockEntry) {
	for index := range count {
		reference := chunk.Reference{ID: chunk.ID{byte(index)}, Size: 100, Hash: chunk.Hash{9}}
		entries = append(entries, blockEntry{testSpace, reference, int64(index+1) * blockSize})
	}
	return entries
}

// padBlocks returns data as whole blocks with correct checksums, so that a fuzzer reaches the fields.
func padBlocks(data []byte) []byte {
	padded := make([]byte, max(getStoredSize(uint32(len(data))), blockSize))
	copy(padded, data)
	for block := padded; len(block) > 0; block = block[blockSize:] {
		binary.BigEndian.PutUint32(block[4:], computeBlockChecksum(block))
	}
	return padded
}

func FuzzParseHeader(f *testing.F) {
	seed := make([]byte, blockSize)
	indexBlock{kindHeader, 1, 0, 3 * blockSize, makeEntries(2)}.encode(seed)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		block := padBlocks(data)
		header, isValid := parseIndexBlock(block, kindHeader, 1, 0)
		if !isValid {
			return
		}
		require.Positive(t, header.link)
		_, isValid = parseIndexBlock(block, kindHeader, 2, 0)
		require.False(t, isValid, "valid in another segment")
		_, isValid = parseIndexBlock(block, kindHeader, 1, blockSize)
		require.False(t, isValid, "valid at another offset")
		header.encode(block)
		reparsed, _ := parseIndexBlock(block, kindHeader, 1, 0)
		require.Equal(t, header, reparsed)
	})
}

func FuzzParseFooter(f *testing.F) {
	const offset = 1000 * blockSize
	f.Add(encodeFooter(1, offset, makeEntries(70)).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := parseFooter(padBlocks(data), 1, offset)
		for _, entry := range entries {
			require.LessOrEqual(t, entry.getEnd(), int64(offset))
		}
	})
}

func FuzzParseIndexValue(f *testing.F) {
	f.Add(IndexEntry{DiskID: 1, Size: 2, segment: 3, offset: blockSize}.encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if entry, err := ParseIndexValue(value); err == nil {
			require.Equal(t, value, entry.encode())
		}
	})
}

func FuzzParseLabel(f *testing.F) {
	seed, err := label{formatVersion, 1, 2, "node", 5}.encode()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, isValid := parseLabel(data)
		if encoded, err := parsed.encode(); isValid && err == nil {
			reparsed, _ := parseLabel(encoded)
			require.Equal(t, parsed, reparsed)
		}
	})
}

func TestFooterRoundTripsAndEndsOnOddBlock(t *testing.T) {
	for _, count := range []int{0, 1, 62, 63, 64, 200} {
		offset := int64(count+1) * blockSize
		footer := encodeFooter(1, offset, makeEntries(count))
		entries, isValid := parseFooter(footer.Bytes(), 1, offset)
		require.True(t, isValid)
		require.Equal(t, makeEntries(count), entries)
		require.EqualValues(t, 1, (offset+int64(footer.Len()))/blockSize%2)
	}
}
