package chunk

import (
	"iter"
	"math/bits"

	"lukechampine.com/blake3/guts"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

// A body of format 1 is its content. A body of format 2 is sealed (docs/body-format.md):
//
//	ciphertext, zero padding to a multiple of 1 KiB, block table
//
// The ciphertext has the size and the offsets of the content. The block table holds the chaining value of each
// subtree of the padded ciphertext, and then the tag of each block. A body of one block is only its ciphertext.
const (
	// BlockSize is the size of each block of a sealed body but the last.
	BlockSize = 64 << 10
	// MaxStoredSize bounds the size of a body whose content has at most MaxSize bytes.
	MaxStoredSize = MaxSize + BlockSize

	tagSize           = 16
	chainingValueSize = 32
)

// GetSealedSize returns the size of the sealed body of contentSize bytes.
func GetSealedSize(contentSize int) int {
	if contentSize <= BlockSize {
		return contentSize
	}
	return getTableOffset(contentSize) + countSubtrees(contentSize)*chainingValueSize + (contentSize+BlockSize-1)/BlockSize*tagSize
}

// getTableOffset returns the size of the padded ciphertext of contentSize bytes.
func getTableOffset(contentSize int) int {
	if contentSize <= BlockSize {
		return contentSize
	}
	return (contentSize + guts.ChunkSize - 1) &^ (guts.ChunkSize - 1)
}

func countSubtrees(contentSize int) int {
	paddedSize := getTableOffset(contentSize)
	return paddedSize/BlockSize + bits.OnesCount(uint(paddedSize%BlockSize))
}

// compressBlock yields the roots of the largest BLAKE3 subtrees that cover the ciphertext of the block at offset and
// its padding. A full block is one subtree.
func compressBlock(block []byte, offset int) iter.Seq[guts.Node] {
	return func(yield func(guts.Node) bool) {
		for len(block) > 0 {
			paddedSize := (len(block) + guts.ChunkSize - 1) &^ (guts.ChunkSize - 1)
			size := 1 << (bits.Len(uint(paddedSize)) - 1)
			if size > len(block) {
				padded := buffer.Copy(block)
				defer padded.Release()
				block = padded.AlignedBytes()[:size]
			}
			if !yield(compressSubtree(block[:size], uint64(offset/guts.ChunkSize))) {
				return
			}
			block, offset = block[size:], offset+size
		}
	}
}

// computeHashFromValues returns the hash of a body whose bytes before tableOffset have the chaining values that
// unreadValues starts with, and whose remaining bytes are table.
func computeHashFromValues(unreadValues []byte, tableOffset int, table []byte) Hash {
	var compressParent func(offset, size int) guts.Node
	getValue := func(offset, size int) chainingValue {
		switch {
		case offset >= tableOffset:
			return guts.ChainingValue(compressSubtree(table[offset-tableOffset:][:size], uint64(offset/guts.ChunkSize)))
		case offset+size <= tableOffset && size <= BlockSize:
			value := parseChainingValue(unreadValues)
			unreadValues = unreadValues[chainingValueSize:]
			return value
		}
		return guts.ChainingValue(compressParent(offset, size))
	}
	compressParent = func(offset, size int) guts.Node {
		leftSize := getLeftSize(size)
		left := getValue(offset, leftSize)
		return guts.ParentNode(left, getValue(offset+leftSize, size-leftSize), &guts.IV, 0)
	}
	return finishHash(compressParent(0, tableOffset+len(table)))
}
