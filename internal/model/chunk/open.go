package chunk

import (
	"crypto/cipher"
	"fmt"
	"slices"
	"sync/atomic"

	"lukechampine.com/blake3/guts"
)

// Opener verifies blocks of one body, and decrypts them if it is sealed. It is safe for concurrent use.
type Opener struct {
	reference Reference
	// blockCipher and tags are nil for format 1, and chainingValues for a body of one block.
	blockCipher          cipher.Block
	chainingValues, tags []byte
	// isKeyConfirmed means that a block has matched its tag. The hash covers the ciphertext, but not the key.
	isKeyConfirmed atomic.Bool
}

// GetTableOffset returns where the block table of a sealed body starts. It ends with the body, and may be empty.
func (r Reference) GetTableOffset() int { return getTableOffset(r.GetContentSize()) }

// NewOpener returns an error wrapping ErrCorrupt unless table, which it copies, is the block table of the sealed
// body of reference.
func NewOpener(reference Reference, table []byte) (*Opener, error) {
	contentSize, tableOffset := reference.GetContentSize(), reference.GetTableOffset()
	if expectedSize := GetSealedSize(contentSize) - tableOffset; len(table) != expectedSize {
		return nil, fmt.Errorf("chunk %s: block table has %d bytes, expected %d: %w", reference.ID, len(table), expectedSize, ErrCorrupt)
	}
	if len(table) == 0 {
		return &Opener{reference: reference, blockCipher: newBlockCipher(&reference.Seal.Key), tags: reference.Seal.FirstTag[:]}, nil
	}
	if err := reference.checkHash(computeHashFromValues(table, tableOffset, table)); err != nil {
		return nil, err
	}
	table, tagOffset := slices.Clone(table), countSubtrees(contentSize)*chainingValueSize
	return &Opener{reference: reference, blockCipher: newBlockCipher(&reference.Seal.Key), chainingValues: table[:tagOffset], tags: table[tagOffset:]}, nil
}

// NewOpenerFromBody verifies a whole body of format 1, which has no block table, and keeps the chaining values of
// its blocks. An error wraps ErrCorrupt.
func NewOpenerFromBody(reference Reference, body []byte) (*Opener, error) {
	o := &Opener{reference: reference}
	var err error
	if len(body) <= BlockSize || len(body) != int(reference.Size) {
		err = reference.Verify(body)
	} else {
		for offset := 0; offset < len(body); offset += BlockSize {
			block := body[offset:min(offset+BlockSize, len(body))]
			o.chainingValues = appendChainingValue(o.chainingValues, compressSubtree(block, uint64(offset/guts.ChunkSize)))
		}
		err = reference.checkHash(computeHashFromValues(o.chainingValues, len(body), nil))
	}
	if err != nil {
		return nil, err
	}
	return o, nil
}

// GetTableSize returns the bytes of chaining values and tags that o holds.
func (o *Opener) GetTableSize() int { return len(o.chainingValues) + len(o.tags) }

// OpenBlocks replaces blocks, the stored bytes of whole blocks from offset on, with their content. If a block does
// not match the reference, the error wraps ErrCorrupt and blocks is undefined.
func (o *Opener) OpenBlocks(blocks []byte, offset int) error {
	end, contentSize := offset+len(blocks), o.reference.GetContentSize()
	if offset < 0 || offset%BlockSize != 0 || end > contentSize || end < contentSize && end%BlockSize != 0 {
		return fmt.Errorf("chunk %s: range [%d, %d) of %d bytes, expected whole blocks: %w", o.reference.ID, offset, end, contentSize, ErrCorrupt)
	}
	for block := range slices.Chunk(blocks, BlockSize) {
		// The last block is the shortest, so its tag is the cheapest one.
		checksTag := offset+len(block) == end && !o.isKeyConfirmed.Load()
		if !o.openBlock(block, offset, checksTag) {
			return fmt.Errorf("chunk %s: block at offset %d does not match the reference: %w", o.reference.ID, offset, ErrCorrupt)
		}
		offset += len(block)
	}
	return nil
}

// openBlock reports whether block matches the reference, and decrypts it if it is sealed.
func (o *Opener) openBlock(block []byte, offset int, checksTag bool) bool {
	if isValid := o.matchHash(block, offset); !isValid || o.blockCipher == nil {
		return isValid
	}
	if !checksTag {
		// GCM encrypts in counter mode, from the nonce followed by 2 (NIST SP 800-38D, section 7.1).
		cipher.NewCTR(o.blockCipher, append(makeNonce(offset), 0, 0, 0, 2)).XORKeyStream(block, block)
		return true
	}
	scratch := scratchBlocks.Get().(*scratchBlock)
	defer scratchBlocks.Put(scratch)
	sealed := append(append(scratch[:0], block...), o.tags[offset/BlockSize*tagSize:][:tagSize]...)
	if _, err := newAEAD(o.blockCipher).Open(block[:0], makeNonce(offset), sealed, nil); err != nil {
		return false
	}
	o.isKeyConfirmed.Store(true)
	return true
}

// matchHash reports whether the committed hash covers block. A tag cannot tell, because the chunk's key can forge it.
func (o *Opener) matchHash(block []byte, offset int) bool {
	if o.reference.Size <= BlockSize {
		return ComputeHash(block) == o.reference.Hash
	}
	expected := o.chainingValues[offset/BlockSize*chainingValueSize:]
	if o.blockCipher == nil {
		return guts.ChainingValue(compressSubtree(block, uint64(offset/guts.ChunkSize))) == parseChainingValue(expected)
	}
	for root := range compressBlock(block, offset) {
		if guts.ChainingValue(root) != parseChainingValue(expected) {
			return false
		}
		expected = expected[chainingValueSize:]
	}
	return true
}
