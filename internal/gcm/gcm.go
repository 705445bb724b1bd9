// Package gcm is AES-256-GCM with detached tags and no associated data. It uses VAES and AVX-512 where the processor
// has them, which the standard library does not, and the standard library elsewhere or with the purego build tag.
package gcm

import "fmt"

// Sizes in bytes.
const (
	KeySize   = 32
	NonceSize = 12
	TagSize   = 16
	// MaxMessageSize bounds the input of Seal and Open.
	MaxMessageSize = 64 << 10
)

// Cipher encrypts and decrypts under one key, and is safe for concurrent use. Both methods write the first
// len(input) bytes of output, which starts at input or does not overlap it.
type Cipher interface {
	// Seal encrypts input and returns its tag.
	Seal(output, input []byte, nonce [NonceSize]byte) [TagSize]byte
	// Open decrypts input and reports whether it matches tag. If not, it writes zeros.
	Open(output, input []byte, nonce [NonceSize]byte, tag [TagSize]byte) bool
}

// NewCipher returns the fastest Cipher for this processor.
func NewCipher(key [KeySize]byte) Cipher {
	if c := newVectorCipher(key); c != nil {
		return c
	}
	return newStandardCipher(key)
}

func checkSizes(output, input []byte) {
	if len(input) > min(len(output), MaxMessageSize) {
		panic(fmt.Sprintf("input has %d bytes, expected at most %d and at most the %d of output", len(input), MaxMessageSize, len(output)))
	}
}
