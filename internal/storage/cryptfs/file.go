package cryptfs

import (
	"crypto/cipher"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// contentFile converts offsets in the content to offsets in the file, and refuses reads and writes.
type contentFile struct{ vfs.File }

func (contentFile) Read([]byte) (int, error)           { return 0, errors.ErrUnsupported }
func (contentFile) ReadAt([]byte, int64) (int, error)  { return 0, errors.ErrUnsupported }
func (contentFile) Write([]byte) (int, error)          { return 0, errors.ErrUnsupported }
func (contentFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func (f contentFile) Preallocate(offset, length int64) error {
	return f.File.Preallocate(ContentOffset+offset, length)
}

func (f contentFile) Prefetch(offset, length int64) error {
	return f.File.Prefetch(ContentOffset+offset, length)
}

func (f contentFile) SyncTo(length int64) (bool, error) { return f.File.SyncTo(ContentOffset + length) }

func (f contentFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return contentInfo{info}, nil
}

type contentInfo struct{ vfs.FileInfo }

func (i contentInfo) Size() int64 { return max(i.FileInfo.Size()-ContentOffset, 0) }

// inputFile allows concurrent calls of ReadAt.
type inputFile struct {
	contentFile
	block cipher.Block
	// offset is that of the next Read.
	offset int64
}

func (f *inputFile) ReadAt(output []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(output, ContentOffset+offset)
	newKeystream(f.block, offset).XORKeyStream(output[:count], output[:count])
	return count, err
}

func (f *inputFile) Read(output []byte) (int, error) {
	count, err := f.ReadAt(output, f.offset)
	if f.offset += int64(count); count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

// outputFile stays empty until its first write, because many files of a database carry only a name.
type outputFile struct {
	contentFile
	fileSystem *FileSystem
	directory  string
	// keystream is nil before the first write.
	keystream cipher.Stream
	buffer    []byte
	// failure refuses every write after a failed one, which has advanced keystream beyond the end of the file.
	failure error
}

func (f *outputFile) Write(content []byte) (count int, err error) {
	if f.keystream == nil && f.failure == nil {
		f.failure = f.writeHeader()
	}
	if f.failure != nil {
		return 0, f.failure
	}
	f.buffer = slices.Grow(f.buffer[:0], len(content))[:len(content)]
	f.keystream.XORKeyStream(f.buffer, content)
	count, f.failure = f.File.Write(f.buffer)
	return count, f.failure
}

// writeHeader syncs, so that no power loss leaves content without a header. That state is always damage.
func (f *outputFile) writeHeader() error {
	key := f.fileSystem.keys[0]
	h := generateHeader(key)
	if err := f.fileSystem.markDirectory(f.directory); err != nil {
		return err
	}
	if _, err := f.File.Write(h.encodeSectors()); err != nil {
		return err
	}
	f.keystream = newKeystream(key.newFileCipher(h), 0)
	return f.SyncData()
}
