package chunk

import (
	"crypto/cipher"
	"fmt"
	"slices"

	"lukechampine.com/blake3/guts"
)

// Opener verifies and decrypts any blocks of one sealed body. It is safe for concurrent use.
type Opener struct {
	reference            Reference
	aead                 cipher.AEAD
	chainingValues, tags []byte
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
	tagOffset := 0
	if len(table) > 0 {
		if err := reference.checkHash(computeHashFromTable(table, tableOffset)); err != nil {
			return nil, err
		}
		tagOffset = countSubtrees(contentSize) * chainingValueSize
	}
	table = slices.Concat(table, reference.Seal.LastTag[:])
	return &Opener{reference, newAEAD(&reference.Seal.Key), table[:tagOffset], table[tagOffset:]}, nil
}

// OpenBlocks replaces blocks, the ciphertext of whole blocks from offset on, with their content. If a block does not
// match the reference's hash, the error wraps ErrCorrupt and blocks is undefined.
func (o *Opener) OpenBlocks(blocks []byte, offset int) error {
	end, contentSize := offset+len(blocks), o.reference.GetContentSize()
	if offset < 0 || offset%BlockSize != 0 || end > contentSize || end < contentSize && end%BlockSize != 0 {
		return fmt.Errorf("chunk %s: range [%d, %d) of %d bytes, expected whole blocks: %w", o.reference.ID, offset, end, contentSize, ErrCorrupt)
	}
	scratch := scratchBlocks.Get().(*scratchBlock)
	defer scratchBlocks.Put(scratch)
	for block := range slices.Chunk(blocks, BlockSize) {
		sealed := append(append(scratch[:0], block...), o.tags[offset/BlockSize*tagSize:][:tagSize]...)
		if err := o.verifyBlock(sealed[:len(block)], offset); err != nil {
			return err
		}
		if _, err := o.aead.Open(block[:0], makeNonce(offset), sealed, nil); err != nil {
			return fmt.Errorf("chunk %s: decrypt block at offset %d: %w: %w", o.reference.ID, offset, err, ErrCorrupt)
		}
		offset += len(block)
	}
	return nil
}

func (o *Opener) verifyBlock(block []byte, offset int) error {
	if len(o.chainingValues) == 0 {
		return o.reference.Verify(block)
	}
	expected := o.chainingValues[offset/BlockSize*chainingValueSize:]
	for root := range compressBlock(block, offset) {
		if guts.ChainingValue(root) != parseChainingValue(expected) {
			return fmt.Errorf("chunk %s: block at offset %d does not match the block table: %w", o.reference.ID, offset, ErrCorrupt)
		}
		expected = expected[chainingValueSize:]
	}
	return nil
}

// OpenBody verifies a whole body of either format, and replaces its first GetContentSize bytes with the content.
// An error wraps ErrCorrupt.
func (r Reference) OpenBody(body []byte) error {
	if !r.IsSealed() || len(body) != int(r.Size) {
		return r.Verify(body)
	}
	opener, err := NewOpener(r, body[r.GetTableOffset():])
	if err != nil {
		return err
	}
	return opener.OpenBlocks(body[:r.GetContentSize()], 0)
}
