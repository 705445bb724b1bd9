package spool

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Entry is an append-only byte sequence, encrypted with AES-CTR under a random key of its own. Its owner calls its
// methods sequentially, and only Release after an error, so that no offset is encrypted twice.
type Entry struct {
	spool       *Spool
	extents     []extent
	blockCipher cipher.Block
	length      int
	// checksum covers the appended bytes before their encryption.
	checksum uint32
}

// NewEntry allocates capacity bytes, so that an upload is refused at its start rather than near its end.
// The error of a full spool wraps disk.ErrNoSpace.
func (s *Spool) NewEntry(ctx context.Context, capacity int) (*Entry, error) {
	var key [32]byte
	rand.Read(key[:])
	blockCipher, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	extents, err := s.allocateExtents(ctx, (capacity+extentSize-1)/extentSize)
	if err != nil {
		s.releaseExtents(extents)
		return nil, err
	}
	return &Entry{spool: s, extents: extents, blockCipher: blockCipher}, nil
}

// Append adds data, whose size is a multiple of buffer.Alignment and within the remaining capacity.
func (e *Entry) Append(ctx context.Context, data []byte) error {
	for len(data) > 0 {
		size := min(len(data), extentSize-e.length%extentSize)
		if err := e.appendToExtent(ctx, data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func (e *Entry) appendToExtent(ctx context.Context, data []byte) error {
	return e.runOperation(ctx, e.length, func(f *file, fileOffset int64) error {
		ciphertext := buffer.Get(len(data))
		defer ciphertext.Release()
		e.applyKeyStream(ciphertext.Bytes(), data, e.length)
		e.length, e.checksum = e.length+len(data), crc32.Update(e.checksum, checksumTable, data)
		return f.WriteAt(fileOffset, ciphertext.Bytes())
	})
}

// ReadAll copies the appended bytes to the start of destination, and verifies them.
func (e *Entry) ReadAll(ctx context.Context, destination *buffer.Buffer) error {
	offset, checksum := 0, uint32(0)
	for data := range slices.Chunk(destination.Bytes()[:e.length], extentSize) {
		if err := e.runOperation(ctx, offset, func(f *file, fileOffset int64) error { return f.ReadAt(fileOffset, data) }); err != nil {
			return err
		}
		e.applyKeyStream(data, data, offset)
		offset, checksum = offset+len(data), crc32.Update(checksum, checksumTable, data)
	}
	if checksum != e.checksum {
		return fmt.Errorf("%d spooled bytes have checksum %08x, expected %08x", e.length, checksum, e.checksum)
	}
	return nil
}

// Release frees the extents. It does nothing if e is nil.
func (e *Entry) Release() {
	if e != nil {
		e.spool.releaseExtents(e.extents)
		e.extents = nil
	}
}

// runOperation calls operation with the location of the entry's byte at offset.
func (e *Entry) runOperation(ctx context.Context, offset int, operation func(f *file, fileOffset int64) error) error {
	if err := e.spool.operations.Acquire(ctx, 1); err != nil {
		return err
	}
	defer e.spool.operations.Release(1)
	location := e.extents[offset/extentSize]
	return operation(location.file, int64(location.index*extentSize+offset%extentSize))
}

func (e *Entry) applyKeyStream(destination, source []byte, offset int) {
	counter := binary.BigEndian.AppendUint64(make([]byte, 8, aes.BlockSize), uint64(offset/aes.BlockSize))
	cipher.NewCTR(e.blockCipher, counter).XORKeyStream(destination, source)
}
