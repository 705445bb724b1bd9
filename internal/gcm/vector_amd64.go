//go:build !purego

package gcm

import (
	"crypto/fips140"
	"crypto/subtle"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

const blockSize = 16

// FIPS 140 mode needs the validated module of the standard library.
var isVectorCipherUsable = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ && cpu.X86.HasBMI2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
	cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ && !fips140.Enabled()

// vectorCipher processes 16 blocks at a time. No branch or address depends on the key or the data.
// It computes GHASH as POLYVAL of the byte-reversed blocks (RFC 8452, appendix A).
type vectorCipher struct {
	roundKeys [15][blockSize]byte //nolint:unused // The assembly code uses it.
	// hashKeyPowers holds the POLYVAL key to the powers 16 down to 1, each with its low half first.
	hashKeyPowers [16][2]uint64
}

// expandKey sets c.roundKeys, and hashKey to the encryption of a zero block.
//
//go:noescape
func expandKey(c *vectorCipher, key *[KeySize]byte, hashKey *[blockSize]byte)

// computeHashKeyPowers fills c.hashKeyPowers from its last element.
//
//go:noescape
func computeHashKeyPowers(c *vectorCipher)

// transformMessage encrypts or decrypts input, and sets tag to that of the ciphertext.
//
//go:noescape
func transformMessage(c *vectorCipher, output, input []byte, nonce *[NonceSize]byte, tag *[TagSize]byte, isSealing bool)

// newVectorCipher returns nil unless isVectorCipherUsable.
func newVectorCipher(key [KeySize]byte) Cipher {
	if !isVectorCipherUsable {
		return nil
	}
	c := &vectorCipher{}
	var hashKey [blockSize]byte
	expandKey(c, &key, &hashKey)
	// The POLYVAL key is the byte-reversed GHASH key times x, modulo x^128 + x^127 + x^126 + x^121 + 1.
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carry := high >> 63
	c.hashKeyPowers[len(c.hashKeyPowers)-1] = [2]uint64{low<<1 | carry, (high<<1 | low>>63) ^ (-carry & (0xc2 << 56))}
	computeHashKeyPowers(c)
	return c
}

func (c *vectorCipher) Seal(output, input []byte, nonce [NonceSize]byte) (tag [TagSize]byte) {
	checkSizes(output, input)
	transformMessage(c, output, input, &nonce, &tag, true)
	return tag
}

func (c *vectorCipher) Open(output, input []byte, nonce [NonceSize]byte, tag [TagSize]byte) bool {
	checkSizes(output, input)
	var actualTag [TagSize]byte
	transformMessage(c, output, input, &nonce, &actualTag, false)
	isValid := subtle.ConstantTimeCompare(actualTag[:], tag[:]) == 1
	if !isValid {
		clear(output[:len(input)])
	}
	return isValid
}
