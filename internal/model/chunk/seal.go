package chunk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"lukechampine.com/blake3/guts"
)

// Key is the AES-256-GCM key of one sealed body.
type Key [32]byte

// Format keeps the key out of logs and error messages.
func (Key) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "[redacted]") }

// MarshalJSON keeps the key out of JSON logs and admin responses, which do not call Format.
func (Key) MarshalJSON() ([]byte, error) { return []byte(`"[redacted]"`), nil }

// Seal is what a reader needs, beyond the hash, to open a sealed body. It is never written to a body disk.
type Seal struct {
	_           struct{} `cbor:",toarray"`
	ContentSize uint32
	Key         Key
	// FirstTag is needed for a body of one block, which has no block table.
	FirstTag [tagSize]byte
}

// scratchBlock holds a block followed by its tag, which is the form that cipher.AEAD uses.
type scratchBlock [BlockSize + tagSize]byte

var scratchBlocks = sync.Pool{New: func() any { return new(scratchBlock) }}

func newBlockCipher(key *Key) cipher.Block {
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("create AES cipher: %v", err))
	}
	return blockCipher
}

func newAEAD(blockCipher cipher.Block) cipher.AEAD {
	aead, err := cipher.NewGCM(blockCipher)
	if err != nil {
		panic(fmt.Sprintf("create GCM cipher: %v", err))
	}
	return aead
}

// makeNonce returns the nonce of the block at offset, which is its index.
func makeNonce(offset int) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 8, aes.BlockSize), uint32(offset/BlockSize))
}

// Sealer seals the content of one chunk under a random key of its own. It cannot seal an offset twice, so no nonce
// repeats: a retry resends the sealed bytes or uses a new Sealer.
type Sealer struct {
	aead                 cipher.AEAD
	seal                 Seal
	chainingValues, tags []byte
	firstBlockRoot       guts.Node
}

// NewSealer returns a Sealer with a new key.
func NewSealer() *Sealer {
	s := &Sealer{}
	rand.Read(s.seal.Key[:])
	s.aead = newAEAD(newBlockCipher(&s.seal.Key))
	return s
}

// SealBlocks writes the ciphertext of the next bytes of content to the first len(content) bytes of output, which is
// content itself or does not overlap it. Only the last call may pass a size that is not a multiple of BlockSize.
// The remainder of an output that does not overlap content is undefined afterwards.
func (s *Sealer) SealBlocks(output, content []byte) {
	scratch := scratchBlocks.Get().(*scratchBlock)
	defer scratchBlocks.Put(scratch)
	for block := range slices.Chunk(content, BlockSize) {
		offset := int(s.seal.ContentSize)
		if offset%BlockSize != 0 {
			panic(fmt.Sprintf("seal block at offset %d, expected a multiple of %d", offset, BlockSize))
		}
		destination := scratch[:0]
		if &output[0] != &block[0] && len(output) >= len(block)+tagSize {
			// The tag overwrites no content, so the ciphertext needs no copy.
			destination = output[:0]
		}
		sealed := s.aead.Seal(destination, makeNonce(offset), block, nil)
		ciphertext := sealed[:len(block)]
		if offset == 0 {
			s.firstBlockRoot = compressSubtree(ciphertext, 0)
			s.chainingValues = appendChainingValue(s.chainingValues, s.firstBlockRoot)
		} else {
			for root := range compressBlock(ciphertext, offset) {
				s.chainingValues = appendChainingValue(s.chainingValues, root)
			}
		}
		s.tags = append(s.tags, sealed[len(block):]...)
		s.seal.ContentSize += uint32(len(block))
		output = output[copy(output[:len(block)], ciphertext):]
	}
}

// Finish returns the reference of the body, and the bytes that follow the ciphertext in it. The content must not be
// empty. The body does not depend on id, so it can be stored again under another ID.
func (s *Sealer) Finish(id ID) (reference Reference, trailer []byte) {
	contentSize := int(s.seal.ContentSize)
	reference = Reference{ID: id, Size: uint32(GetSealedSize(contentSize)), Seal: s.seal}
	reference.Seal.FirstTag = [tagSize]byte(s.tags)
	if contentSize <= BlockSize {
		reference.Hash = finishHash(s.firstBlockRoot)
		return reference, nil
	}
	paddingSize := getTableOffset(contentSize) - contentSize
	trailer = slices.Concat(make([]byte, paddingSize), s.chainingValues, s.tags)
	reference.Hash = computeHashFromValues(s.chainingValues, contentSize+paddingSize, trailer[paddingSize:])
	return reference, trailer
}

// SealBody writes the sealed body of content, which is not empty, to body and returns its reference. body has
// GetSealedSize(len(content)) bytes, and starts with content itself or does not overlap it.
func SealBody(id ID, body, content []byte) Reference {
	sealer := NewSealer()
	sealer.SealBlocks(body, content)
	reference, trailer := sealer.Finish(id)
	copy(body[len(content):reference.Size], trailer)
	return reference
}
