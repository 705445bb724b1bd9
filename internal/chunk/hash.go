package chunk

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// leafSize is the input that one SIMD call compresses.
const leafSize = guts.MaxSIMD * guts.ChunkSize

// Hash is the BLAKE3-256 digest of a body.
type Hash [32]byte

// ComputeHash returns the digest of body. It runs on the calling goroutine, because the library's
// parallel Sum256 costs more CPU (journal/body-hash.md).
func ComputeHash(body []byte) Hash { return finishHash(compressSubtree(body, 0)) }

func finishHash(root guts.Node) Hash {
	root.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(root))
	return Hash(output[:])
}

// compressSubtree returns the root of the BLAKE3 subtree over data, which starts at the given 1 KiB chunk.
func compressSubtree(data []byte, firstChunk uint64) guts.Node {
	if len(data) <= leafSize {
		return guts.CompressSlice(data, &guts.IV, firstChunk, 0)
	}
	leftSize := getLeftSize(len(data))
	left := guts.ChainingValue(compressSubtree(data[:leftSize], firstChunk))
	right := guts.ChainingValue(compressSubtree(data[leftSize:], firstChunk+uint64(leftSize/guts.ChunkSize)))
	return guts.ParentNode(left, right, &guts.IV, 0)
}

// getLeftSize returns the size of the left child of a subtree of size bytes.
func getLeftSize(size int) int { return 1 << (bits.Len(uint(size-1)) - 1) }

// chainingValue is the digest of a subtree. It depends on the subtree's offset.
type chainingValue = [8]uint32

func appendChainingValue(output []byte, root guts.Node) []byte {
	for _, word := range guts.ChainingValue(root) {
		output = binary.LittleEndian.AppendUint32(output, word)
	}
	return output
}

func parseChainingValue(encoded []byte) (value chainingValue) {
	for index := range value {
		value[index] = binary.LittleEndian.Uint32(encoded[4*index:])
	}
	return value
}
