package chunk

import (
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// leafSize is the input that one SIMD call compresses.
const leafSize = guts.MaxSIMD * guts.ChunkSize

// Hash is the BLAKE3-256 digest of a body.
type Hash [32]byte

// ComputeHash returns the digest of body. It runs on the calling goroutine, because the library's
// parallel Sum256 costs more CPU (journal/body-hash.md).
func ComputeHash(body []byte) Hash {
	root := compressSubtree(body, 0)
	root.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(root))
	return Hash(output[:])
}

// compressSubtree returns the root of the BLAKE3 subtree over data, which starts at the given 1 KiB chunk.
func compressSubtree(data []byte, firstChunk uint64) guts.Node {
	if len(data) <= leafSize {
		return guts.CompressSlice(data, &guts.IV, firstChunk, 0)
	}
	leftSize := 1 << (bits.Len(uint(len(data)-1)) - 1)
	left := guts.ChainingValue(compressSubtree(data[:leftSize], firstChunk))
	right := guts.ChainingValue(compressSubtree(data[leftSize:], firstChunk+uint64(leftSize/guts.ChunkSize)))
	return guts.ParentNode(left, right, &guts.IV, 0)
}
