package chunk

import (
	"encoding/binary"
	"io"
	"math/bits"

	"lukechampine.com/blake3/guts"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

const (
	// leafSize is the input that one SIMD call compresses.
	leafSize      = guts.MaxSIMD * guts.ChunkSize
	cacheLineSize = 64
)

// Hash is the BLAKE3-256 digest of a body.
type Hash [32]byte

// ComputeHash returns the digest of body. It runs on the calling goroutine, because the library's
// parallel Sum256 costs more CPU (journal/body-hash.md).
func ComputeHash(body []byte) Hash { return finishHash(compressSubtree(body, 0)) }

// ReadAndHash fills body from source and records its hash for VerifyBuffer. It hashes each piece while that is still
// in the processor's cache.
func ReadAndHash(source io.Reader, body *buffer.Buffer) error {
	root, err := readSubtree(source, body.Bytes(), 0)
	if err == nil {
		body.SetHash(finishHash(root))
	}
	return err
}

// readSubtree is compressSubtree for data that it reads from source.
func readSubtree(source io.Reader, data []byte, firstChunk uint64) (guts.Node, error) {
	if len(data) <= MaxPieceSize {
		_, err := io.ReadFull(source, data)
		return compressSubtree(data, firstChunk), err
	}
	leftSize := getLeftSize(len(data))
	left, err := readSubtree(source, data[:leftSize], firstChunk)
	if err != nil {
		return left, err
	}
	right, err := readSubtree(source, data[leftSize:], firstChunk+uint64(leftSize/guts.ChunkSize))
	return guts.ParentNode(guts.ChainingValue(left), guts.ChainingValue(right), &guts.IV, 0), err
}

func finishHash(root guts.Node) Hash {
	root.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(root))
	return Hash(output[:])
}

// compressSubtree returns the root of the BLAKE3 subtree over data, which starts at the given 1 KiB chunk.
func compressSubtree(data []byte, firstChunk uint64) guts.Node {
	if len(data) <= leafSize {
		prefetchLines(data)
		return guts.CompressSlice(data, &guts.IV, firstChunk, 0)
	}
	leftSize := getLeftSize(len(data))
	left := guts.ChainingValue(compressSubtree(data[:leftSize], firstChunk))
	right := guts.ChainingValue(compressSubtree(data[leftSize:], firstChunk+uint64(leftSize/guts.ChunkSize)))
	return guts.ParentNode(left, right, &guts.IV, 0)
}

// prefetchLines loads data into the cache in address order. The SIMD call reads with a stride of 1 KiB, which the
// processor does not prefetch (journal/repair-cpu.md). The result keeps the compiler from removing the loads.
//
//go:noinline
func prefetchLines(data []byte) (sum byte) {
	for offset := 0; offset < len(data); offset += cacheLineSize {
		sum += data[offset]
	}
	return sum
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
