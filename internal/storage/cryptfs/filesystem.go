// Package cryptfs encrypts the files of a vfs.FS with AES-256-CTR.
//
// It hides content, and neither names nor sizes. It does not authenticate: damaged ciphertext decrypts to damaged
// content at the same offsets, which the checksums of Pebble's formats detect.
//
// No keystream is used twice. A file is written once, sequentially, under a key that derives from a new random salt.
// That includes a recycled log, and no file can be opened for further writes.
package cryptfs

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrWrongKey means that a file needs a key that was not given. It wraps fs.ErrPermission, and never means corruption.
var ErrWrongKey error = wrongKeyError{}

type wrongKeyError struct{}

func (wrongKeyError) Error() string { return "missing or wrong key" }

func (wrongKeyError) Unwrap() error { return fs.ErrPermission }

// FileSystem encrypts what it writes. EncryptDirectories returns one. It is safe for concurrent use.
type FileSystem struct {
	vfs.FS
	// keys has the current key first.
	keys []Key
	// hasPlainFiles is set if a plain file may remain. A file without a header is then read as it is.
	hasPlainFiles bool
}

// NewReader returns a file system that reads plain files and those of keys, for the inspection of a directory that is not in use.
func NewReader(fileSystem vfs.FS, keys []Key) *FileSystem {
	return &FileSystem{FS: fileSystem, keys: keys, hasPlainFiles: true}
}

// Unwrap implements vfs.FS.
func (f *FileSystem) Unwrap() vfs.FS { return f.FS }

// Create implements vfs.FS. The result can only be written sequentially.
func (f *FileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.wrapOutput(path, file, err)
}

// ReuseForWrite implements vfs.FS. The earlier content becomes unreadable with the first write.
func (f *FileSystem) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldPath, newPath, category)
	return f.wrapOutput(newPath, file, err)
}

func (f *FileSystem) wrapOutput(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &outputFile{contentFile: contentFile{file}, fileSystem: f, directory: f.PathDir(path)}, nil
}

// OpenReadWrite fails, because an overwrite would reuse the keystream.
func (f *FileSystem) OpenReadWrite(path string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return nil, fmt.Errorf("open the encrypted file %s for further writes: %w", path, errors.ErrUnsupported)
}

// Open implements vfs.FS. The error wraps pebble.ErrCorruption if both copies of the header are damaged.
func (f *FileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	input, err := f.wrapInput(path, file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), file.Close())
	}
	return input, nil
}

func (f *FileSystem) wrapInput(path string, file vfs.File) (vfs.File, error) {
	h, err := readHeader(file, f.keys)
	if err == nil {
		key, err := findKey(f.keys, h.keyID)
		if err != nil {
			return nil, err
		}
		return &inputFile{contentFile: contentFile{file}, block: key.newFileCipher(h)}, nil
	} else if !errors.Is(err, errNoHeader) {
		return nil, err
	} else if f.mayBePlain(path) {
		return file, nil
	}
	// The header is durable before any content is written, so only a file without content may lack it.
	if info, err := file.Stat(); err != nil {
		return nil, err
	} else if info.Size() > ContentOffset {
		return nil, fmt.Errorf("%w: %w", pebble.ErrCorruption, errNoHeader)
	}
	return vfs.NewMemFile(nil), file.Close()
}

// mayBePlain excludes the logs of a complete directory, because Pebble would take their ciphertext for an unfinished write.
func (f *FileSystem) mayBePlain(path string) bool {
	if !f.hasPlainFiles || !strings.HasSuffix(path, logSuffix) {
		return f.hasPlainFiles
	}
	_, err := f.FS.Stat(f.PathJoin(f.PathDir(path), partialMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = f.FS.Stat(f.PathJoin(f.PathDir(path), completeMarkerName))
		return err != nil
	}
	return true
}

func findKey(keys []Key, id KeyID) (Key, error) {
	ids := make([]KeyID, len(keys))
	for index, key := range keys {
		if ids[index] = key.GetID(); ids[index] == id {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%w: the file needs the key with ID %s, and the given keys have the IDs %s", ErrWrongKey, id, ids)
}

// Stat implements vfs.FS. The size is that of the content.
func (f *FileSystem) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	if err != nil || info.IsDir() {
		return info, err
	}
	if f.mayBePlain(path) {
		if _, err := readFileHeader(f.FS, path, f.keys); errors.Is(err, errNoHeader) {
			return info, nil
		} else if err != nil {
			return nil, err
		}
	}
	return contentInfo{info}, nil
}

// Link implements vfs.FS.
func (f *FileSystem) Link(oldPath, newPath string) error {
	if err := f.markDirectory(f.PathDir(newPath)); err != nil {
		return err
	}
	return f.FS.Link(oldPath, newPath)
}

// List implements vfs.FS. It omits the markers, which Pebble refuses.
func (f *FileSystem) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, isMarkerName), err
}

func readFileHeader(fileSystem vfs.FS, path string, keys []Key) (header, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return header{}, err
	}
	defer file.Close()
	return readHeader(file, keys)
}
