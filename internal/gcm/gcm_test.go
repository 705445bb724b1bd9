package gcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type constructor func([KeySize]byte) Cipher

// listConstructors returns the implementations that this processor can run, by name.
func listConstructors() map[string]constructor {
	constructors := map[string]constructor{"standard": newStandardCipher}
	if newVectorCipher([KeySize]byte{}) != nil {
		constructors["vector"] = newVectorCipher
	}
	return constructors
}

type message struct {
	key       [KeySize]byte
	nonce     [NonceSize]byte
	plaintext []byte
}

func drawMessage(random *rand.ChaCha8, size int) message {
	m := message{plaintext: make([]byte, size)}
	for _, field := range [][]byte{m.key[:], m.nonce[:], m.plaintext} {
		_, _ = random.Read(field)
	}
	return m
}

// compareWithStandardLibrary seals and opens m, both in place and into another slice with a sentinel after it.
func compareWithStandardLibrary(t *testing.T, newCipher constructor, m message) {
	blockCipher, err := aes.NewCipher(m.key[:])
	require.NoError(t, err)
	aead, err := cipher.NewGCM(blockCipher)
	require.NoError(t, err)
	size, sealed := len(m.plaintext), aead.Seal(nil, m.nonce[:], m.plaintext, nil)
	ciphertext, tag := sealed[:size], [TagSize]byte(sealed[size:])

	c, sentinel := newCipher(m.key), bytes.Repeat([]byte{0xa5}, 256)
	output := slices.Concat(make([]byte, size), sentinel)
	for _, inputs := range [][2][]byte{{m.plaintext, ciphertext}, {output[:size], output[:size]}} {
		require.Equal(t, tag, c.Seal(output, inputs[0], m.nonce), "size %d", size)
		require.Equal(t, slices.Concat(ciphertext, sentinel), output, "size %d", size)
		require.True(t, c.Open(output, inputs[1], m.nonce, tag), "size %d", size)
		require.Equal(t, slices.Concat(m.plaintext, sentinel), output, "size %d", size)
	}
}

func TestCipherMatchesTheStandardLibraryAtEveryRemainder(t *testing.T) {
	for name, newCipher := range listConstructors() {
		t.Run(name, func(t *testing.T) {
			random := rand.NewChaCha8([32]byte{})
			for size := range 800 {
				compareWithStandardLibrary(t, newCipher, drawMessage(random, size))
				compareWithStandardLibrary(t, newCipher, drawMessage(random, MaxMessageSize-size))
			}
		})
	}
}

func FuzzCipherMatchesTheStandardLibrary(f *testing.F) {
	f.Add([]byte{}, []byte{}, make([]byte, 300))
	f.Add(bytes.Repeat([]byte{0xff}, KeySize), bytes.Repeat([]byte{0xff}, NonceSize), bytes.Repeat([]byte{0xff}, 4100))
	f.Fuzz(func(t *testing.T, key, nonce, plaintext []byte) {
		m := message{plaintext: plaintext[:min(len(plaintext), MaxMessageSize)]}
		copy(m.key[:], key)
		copy(m.nonce[:], nonce)
		compareWithStandardLibrary(t, NewCipher, m)
	})
}

func TestOpenRefusesEveryFlippedBitAndWritesZeros(t *testing.T) {
	for name, newCipher := range listConstructors() {
		t.Run(name, func(t *testing.T) {
			const size = 2*256 + 16 + 5
			m := drawMessage(rand.NewChaCha8([32]byte{}), size)
			ciphertext := make([]byte, size)
			tag := newCipher(m.key).Seal(ciphertext, m.plaintext, m.nonce)
			for _, field := range [][]byte{m.key[:], m.nonce[:], ciphertext, tag[:]} {
				for bit := range 8 * len(field) {
					field[bit/8] ^= 1 << (bit % 8)
					output := slices.Clone(ciphertext)
					require.False(t, newCipher(m.key).Open(output, output, m.nonce, tag), "bit %d of %d bytes", bit, len(field))
					require.Equal(t, make([]byte, size), output)
					field[bit/8] ^= 1 << (bit % 8)
				}
			}
		})
	}
}

func TestInvalidSizesPanic(t *testing.T) {
	for name, newCipher := range listConstructors() {
		c, data := newCipher([KeySize]byte{}), make([]byte, MaxMessageSize+1)
		for _, sizes := range [][2]int{{9, 10}, {len(data), len(data)}} {
			output, input := data[:sizes[0]], data[:sizes[1]]
			require.Panics(t, func() { c.Seal(output, input, [NonceSize]byte{}) }, name)
			require.Panics(t, func() { c.Open(output, input, [NonceSize]byte{}, [TagSize]byte{}) }, name)
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	for name, newCipher := range listConstructors() {
		b.Run(name, func(b *testing.B) {
			data := make([]byte, MaxMessageSize)
			b.SetBytes(MaxMessageSize)
			for b.Loop() {
				newCipher([KeySize]byte{}).Seal(data, data, [NonceSize]byte{})
			}
		})
	}
}
