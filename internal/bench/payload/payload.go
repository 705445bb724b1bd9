// Package payload generates and verifies incompressible object bodies without storing them.
//
// A body is a function of seed, key, version and size. It starts with a header that holds the version and a hash
// of all four, which makes it unique. Each following block is the XOR of two slices of a fixed random pool, at
// offsets derived from that hash, so generation and verification run at cache bandwidth.
package payload

import (
	"bytes"
	"crypto/md5"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	// MinSize is the size of the header, and so of the smallest body.
	MinSize = 16

	blockSize       = 16 << 10
	poolOffsetCount = 256 << 10
	readBufferSize  = 256 << 10
)

// ErrMismatch means that an answer differs from what was written.
var ErrMismatch = errors.New("wrong answer")

// Generator creates the bodies of one seed. It is safe for concurrent use.
type Generator struct {
	// ReadBufferSize is the memory of each verification in progress. It may be changed before the first.
	ReadBufferSize int

	seed        uint64
	pool        []byte
	readBuffers sync.Pool
}

// NewGenerator returns the generator of seed.
func NewGenerator(seed uint64) *Generator {
	var poolSeed [32]byte
	binary.LittleEndian.PutUint64(poolSeed[:], seed)
	generator := &Generator{ReadBufferSize: readBufferSize, seed: seed, pool: make([]byte, poolOffsetCount+blockSize)}
	_, _ = rand.NewChaCha8(poolSeed).Read(generator.pool) // ChaCha8.Read never fails.
	generator.readBuffers.New = func() any { return new(make([]byte, generator.ReadBufferSize)) }
	return generator
}

// Mix returns a uniformly distributed hash of its arguments.
func Mix(first, second uint64) uint64 {
	var input [8]byte
	binary.LittleEndian.PutUint64(input[:], second)
	return xxh3.HashSeed(input[:], first)
}

// Body is an io.ReaderAt over one generated body.
type Body struct {
	generator *Generator
	version   uint64
	identity  uint64
	size      int64
}

// NewBody returns the body of one version of key. size must be at least MinSize.
func (g *Generator) NewBody(key string, version uint64, size int64) *Body {
	identity := Mix(Mix(xxh3.HashStringSeed(key, g.seed), version), uint64(size))
	return &Body{generator: g, version: version, identity: identity, size: size}
}

// Size returns the body's length in bytes.
func (b *Body) Size() int64 { return b.size }

// Version returns the version that the header holds.
func (b *Body) Version() uint64 { return b.version }

// ReadAt implements io.ReaderAt.
func (b *Body) ReadAt(output []byte, offset int64) (count int, err error) {
	if remaining := max(b.size-offset, 0); remaining < int64(len(output)) {
		output, err = output[:remaining], io.EOF
	}
	for count < len(output) {
		first, second := b.getOperands(offset+int64(count), len(output)-count)
		count += subtle.XORBytes(output[count:], first, second)
	}
	return count, err
}

// ComputeETag returns the body's MD5 in hexadecimal, without quotes.
func (b *Body) ComputeETag() string {
	digest := md5.New()
	_, _ = io.Copy(digest, io.NewSectionReader(b, 0, b.size)) // Neither side can fail.
	return hex.EncodeToString(digest.Sum(nil))
}

func (b *Body) encodeHeader() (header [MinSize]byte) {
	binary.LittleEndian.PutUint64(header[:], b.version)
	binary.LittleEndian.PutUint64(header[8:], b.identity)
	return header
}

// getOperands returns the slices whose XOR is the body from offset to the end of its block or header, at most limit bytes.
func (b *Body) getOperands(offset int64, limit int) (first, second []byte) {
	if offset < MinSize {
		header, length := b.encodeHeader(), min(limit, MinSize-int(offset))
		return header[offset:][:length], make([]byte, length)
	}
	hash, offsetInBlock := Mix(b.identity, uint64(offset/blockSize)), int(offset%blockSize)
	length := min(limit, blockSize-offsetInBlock)
	// One offset is even and one is odd, because equal offsets would give a block of zeros.
	firstOffset, secondOffset := int(hash%poolOffsetCount)&^1, int(hash>>32%poolOffsetCount)|1
	pool := b.generator.pool
	return pool[firstOffset+offsetInBlock:][:length], pool[secondOffset+offsetInBlock:][:length]
}

// Verify reads size bytes and returns the body of key that they equal. If there is none, the error wraps
// ErrMismatch. Errors of reader, including io.ErrUnexpectedEOF, are returned unchanged.
func (g *Generator) Verify(reader io.Reader, key string, size int64) (*Body, error) {
	if size < MinSize {
		return nil, fmt.Errorf("key %q has size %d, expected at least %d: %w", key, size, MinSize, ErrMismatch)
	}
	header := make([]byte, MinSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, err
	}
	body := g.NewBody(key, binary.LittleEndian.Uint64(header), size)
	if expected := body.encodeHeader(); !bytes.Equal(header, expected[:]) {
		return nil, fmt.Errorf("key %q of size %d has header %x, expected %x: %w", key, size, header, expected, ErrMismatch)
	}
	if err := body.VerifyRange(reader, MinSize, size); err != nil {
		return nil, err
	}
	return body, nil
}

// VerifyRange reads the body's bytes from offset up to, but excluding, end. Its errors are those of Generator.Verify.
func (b *Body) VerifyRange(reader io.Reader, offset, end int64) error {
	buffer := b.generator.readBuffers.Get().(*[]byte)
	defer b.generator.readBuffers.Put(buffer)
	for offset < end {
		count, err := reader.Read((*buffer)[:min(int64(len(*buffer)), end-offset)])
		for received := (*buffer)[:count]; len(received) > 0; {
			first, second := b.getOperands(offset, len(received))
			if length := subtle.XORBytes(received, received, first); !bytes.Equal(received[:length], second) {
				return fmt.Errorf("version %d differs within %d bytes of offset %d: %w", b.version, length, offset, ErrMismatch)
			}
			received, offset = received[len(first):], offset+int64(len(first))
		}
		if err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		if err != nil && offset < end {
			return err
		}
	}
	return nil
}
