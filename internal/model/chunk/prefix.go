package chunk

import (
	"slices"

	"lukechampine.com/blake3/guts"
)

// PrefixHasher hashes the leading blocks of a body of either format in any order, before its reference is known.
type PrefixHasher struct{ chainingValues []byte }

// NewPrefixHasher returns a PrefixHasher for a body of at most maxSize bytes.
func NewPrefixHasher(maxSize int) PrefixHasher {
	return PrefixHasher{make([]byte, maxSize/BlockSize*chainingValueSize)}
}

// AddBlocks hashes the bytes at offset. Their offset and size are multiples of BlockSize.
func (h PrefixHasher) AddBlocks(blocks []byte, offset int) {
	for block := range slices.Chunk(blocks, BlockSize) {
		appendChainingValue(h.chainingValues[:offset/BlockSize*chainingValueSize], compressSubtree(block, uint64(offset/guts.ChunkSize)))
		offset += BlockSize
	}
}

// Verify is Reference.Verify for the body that consists of the added blocks and then remainder. Neither is empty,
// and remainder starts at a multiple of BlockSize.
func (h PrefixHasher) Verify(reference Reference, remainder []byte) error {
	return reference.checkHash(computeHashFromValues(h.chainingValues, int(reference.Size)-len(remainder), remainder))
}
