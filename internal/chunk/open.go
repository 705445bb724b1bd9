package chunk

import (
	"crypto/cipher"
	"fmt"
	"slices"

	"lukechampine.com/blake3/guts"
)

// Opener verifies blocks of one body, and decrypts them if it is sealed. It is safe for concurrent use.
type Opener struct {
	reference Reference
	// aead and tags are nil for format 1.
	aead                 *bodyCipher
	chainingValues, tags []byte
}

// GetTableOffset returns where the block table of a sealed body starts. It ends with the body, and may be empty.
func (r Reference) GetTableOffset() int { return getTableOffset(r.GetContentSize()) }

// NewFirstBlockOpener returns an Opener for only the first block of a sealed body, which needs no block table.
func NewFirstBlockOpener(reference Reference) *Opener {
	o := &Opener{reference: reference}
	seal := &o.reference.Seal
	o.aead, o.chainingValues, o.tags = newAEAD(&seal.Key), seal.FirstChainingValue[:], seal.FirstTag[:]
	return o
}

// NewOpener returns an error wrapping ErrCorrupt unless table, which it copies, is the block table of the sealed
// body of reference.
func NewOpener(reference Reference, table []byte) (*Opener, error) {
	contentSize, tableOffset := reference.GetContentSize(), reference.GetTableOffset()
	if expectedSize := GetSealedSize(contentSize) - tableOffset; len(table) != expectedSize {
		return nil, fmt.Errorf("chunk %s: block table has %d bytes, expected %d: %w", reference.ID, len(table), expectedSize, ErrCorrupt)
	}
	if len(table) == 0 {
		return NewFirstBlockOpener(reference), nil
	}
	if err := reference.checkHash(computeHashFromValues(table, tableOffset, table)); err != nil {
		return nil, err
	}
	table, tagOffset := slices.Clone(table), countSubtrees(contentSize)*chainingValueSize
	return &Opener{reference, newAEAD(&reference.Seal.Key), table[:tagOffset], table[tagOffset:]}, nil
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
	if offset < 0 || offset%BlockSize != 0 || end > contentSize || end < contentSize && end%BlockSize != 0 ||
		end > max(len(o.chainingValues)/chainingValueSize, 1)*BlockSize {
		return fmt.Errorf("chunk %s: range [%d, %d) of %d bytes, expected whole blocks of the block table: %w", o.reference.ID, offset, end, contentSize, ErrCorrupt)
	}
	for block := range slices.Chunk(blocks, BlockSize) {
		if !o.isBlockValid(block, offset) {
			return fmt.Errorf("chunk %s: block at offset %d does not match the hash: %w", o.reference.ID, offset, ErrCorrupt)
		}
		if err := o.decryptBlock(block, offset, offset+len(block) == end); err != nil {
			return fmt.Errorf("chunk %s: decrypt block at offset %d: %w: %w", o.reference.ID, offset, err, ErrCorrupt)
		}
		offset += len(block)
	}
	return nil
}

func (o *Opener) isBlockValid(block []byte, offset int) bool {
	expected := o.chainingValues[offset/BlockSize*chainingValueSize:]
	switch {
	case o.reference.Size <= BlockSize:
		return ComputeHash(block) == o.reference.Hash
	case o.aead == nil:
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

// decryptBlock decrypts a block that has matched the hash. Its tag can then reveal only a wrong key, so one tag per
// OpenBlocks is checked. The other blocks take GCM's key stream, which starts at counter 2, at half the cost.
func (o *Opener) decryptBlock(block []byte, offset int, checksTag bool) error {
	if o.aead == nil {
		return nil
	}
	if !checksTag {
		cipher.NewCTR(o.aead.blockCipher, append(makeNonce(offset), 0, 0, 0, 2)).XORKeyStream(block, block)
		return nil
	}
	scratch := scratchBlocks.Get().(*scratchBlock)
	defer scratchBlocks.Put(scratch)
	sealed := append(append(scratch[:0], block...), o.tags[offset/BlockSize*tagSize:][:tagSize]...)
	_, err := o.aead.Open(block[:0], makeNonce(offset), sealed, nil)
	return err
}
