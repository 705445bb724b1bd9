package md5batch

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"sync"
)

// state is MD5's chaining value.
type state [4]uint32

// scalarKernel reaches the compression function of crypto/md5 through the encoding of its state, which is a magic
// number followed by the big-endian words.
type scalarKernel struct {
	digest  hash.Hash
	encoded []byte
}

var scalarKernels = sync.Pool{New: func() any {
	k := &scalarKernel{digest: md5.New()}
	k.encoded, _ = k.digest.(encoding.BinaryAppender).AppendBinary(nil)
	return k
}}

func (s *state) compress(blocks []byte) {
	k := scalarKernels.Get().(*scalarKernel)
	defer scalarKernels.Put(k)
	for index, word := range s {
		binary.BigEndian.PutUint32(k.encoded[4+4*index:], word)
	}
	decodeError := k.digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(k.encoded)
	k.digest.Write(blocks)
	encoded, encodeError := k.digest.(encoding.BinaryAppender).AppendBinary(k.encoded[:0])
	if err := errors.Join(decodeError, encodeError); err != nil {
		panic(fmt.Sprintf("transfer the state of crypto/md5: %v", err))
	}
	for index := range s {
		s[index] = binary.BigEndian.Uint32(encoded[4+4*index:])
	}
}

// digest implements hash.Hash.
type digest struct {
	job
	hasher *Hasher
	length uint64
	// partialBlock starts with the last length%md5.BlockSize bytes, which are not in the state yet.
	partialBlock [md5.BlockSize]byte
}

func newDigest(hasher *Hasher) *digest {
	return &digest{hasher: hasher, job: job{state: state{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476}}}
}

func (d *digest) Reset() { *d = *newDigest(d.hasher) }

func (d *digest) Size() int { return md5.Size }

func (d *digest) BlockSize() int { return md5.BlockSize }

func (d *digest) Write(data []byte) (int, error) {
	size, partialSize := len(data), int(d.length%md5.BlockSize)
	d.length += uint64(size)
	if partialSize > 0 {
		if data = data[copy(d.partialBlock[partialSize:], data):]; partialSize+size >= md5.BlockSize {
			d.state.compress(d.partialBlock[:])
		}
	}
	d.blocks = data[:len(data)&^(md5.BlockSize-1)]
	copy(d.partialBlock[:], data[len(d.blocks):])
	if len(d.blocks) >= stepSize {
		d.hasher.runJob(&d.job)
	} else if len(d.blocks) > 0 {
		d.state.compress(d.blocks)
	}
	d.blocks = nil
	return size, nil
}

func (d *digest) Sum(output []byte) []byte {
	final := *d
	padding := [md5.BlockSize + 8]byte{0x80}
	_, _ = final.Write(binary.LittleEndian.AppendUint64(padding[:1+(55-d.length)%md5.BlockSize], 8*d.length))
	for _, word := range final.state {
		output = binary.LittleEndian.AppendUint32(output, word)
	}
	return output
}
