package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// maxVectorCount is IOV_MAX.
const maxVectorCount = 1024

const createFlags = unix.O_RDWR | unix.O_CREAT | unix.O_EXCL

// OS is the FileSystem of the operating system.
type OS struct{}

// MakeDirectory implements FileSystem.
func (o OS) MakeDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	opened, err := o.OpenDirectory(parent)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// List implements FileSystem.
func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// GetUsage implements FileSystem.
func (OS) GetUsage(directory string) (Usage, error) {
	var status unix.Statfs_t
	var fileStatus unix.Stat_t
	err := runSystemCall("statfs", directory, func() error { return cmp.Or(unix.Statfs(directory, &status), unix.Stat(directory, &fileStatus)) })
	blockSize := getBlockSize(&status)
	return Usage{
		CapacityBytes: int64(status.Blocks * blockSize), FreeBytes: int64(status.Bavail * blockSize),
		PrivilegedBytes: max(int64(status.Bfree*blockSize)-int64(status.Bavail*blockSize), 0),
		InodeCount:      int64(status.Files), FreeInodeCount: int64(status.Ffree), IsInMemory: isInMemory(&status),
		DeviceNumber: uint64(fileStatus.Dev), //nolint:unconvert // Dev is an int32 on macOS.
	}, err
}

// Create implements FileSystem.
func (OS) Create(path string) (File, error) {
	var descriptor int
	err := runSystemCall("open", path, func() (err error) {
		descriptor, err = unix.Open(path, createFlags|unix.O_CLOEXEC, 0o640)
		return err
	})
	if err != nil {
		return nil, err
	}
	return newFile(descriptor, path, func() (unix.Stat_t, error) { return statPath(path) })
}

// Remove implements FileSystem.
func (OS) Remove(path string) error { return os.Remove(path) }

// runSystemCall repeats call while a signal interrupts it, and adds operation and path to its error.
func runSystemCall(operation, path string, call func() error) error {
	err := call()
	for errors.Is(err, unix.EINTR) {
		err = call()
	}
	if err == nil {
		return nil
	}
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		err = fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

func statPath(path string) (status unix.Stat_t, err error) {
	err = runSystemCall("stat", path, func() error { return unix.Stat(path, &status) })
	return status, err
}

type osFile struct {
	descriptor int
	path       string
	inode      uint64
	// statName describes the file that has this one's name now.
	statName func() (unix.Stat_t, error)
	// staging is nil unless the file uses direct I/O on a device.
	staging *stagingArea
}

// newFile closes descriptor after an error.
func newFile(descriptor int, path string, statName func() (unix.Stat_t, error)) (File, error) {
	file := &osFile{descriptor: descriptor, path: path, statName: statName}
	var status unix.Stat_t
	if err := runSystemCall("fstat", path, func() error { return unix.Fstat(file.descriptor, &status) }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	file.inode = status.Ino
	// A volume that refuses direct I/O, such as tmpfs before Linux 6.6, works through the page cache.
	var volumeStatus unix.Statfs_t
	if enableDirectIO(file.descriptor) == nil && unix.Fstatfs(file.descriptor, &volumeStatus) == nil && !isInMemory(&volumeStatus) {
		file.staging = getStagingArea()
	}
	return file, nil
}

func (f *osFile) ReadAt(offset int64, buffers ...[]byte) error {
	return f.transfer("read", f.staging.wrapCall(unix.Preadv, false), offset, buffers)
}

func (f *osFile) WriteAt(offset int64, buffers ...[]byte) error {
	return f.transfer("write", f.staging.wrapCall(unix.Pwritev, true), offset, buffers)
}

// transfer repeats call until all of buffers is transferred.
func (f *osFile) transfer(operation string, call vectorCall, offset int64, buffers [][]byte) error {
	byteCount := 0
	for {
		for len(buffers) > 0 && byteCount >= len(buffers[0]) {
			byteCount -= len(buffers[0])
			buffers = buffers[1:]
		}
		if len(buffers) == 0 {
			return nil
		}
		if byteCount > 0 {
			buffers = append([][]byte{buffers[0][byteCount:]}, buffers[1:]...)
		}
		err := runSystemCall(operation, f.path, func() (err error) {
			byteCount, err = call(f.descriptor, buffers[:min(len(buffers), maxVectorCount)], offset)
			return err
		})
		if err != nil {
			return err
		}
		if byteCount == 0 || byteCount%512 != 0 {
			return &fs.PathError{Op: operation, Path: f.path, Err: io.ErrUnexpectedEOF}
		}
		offset += int64(byteCount)
	}
}

func (f *osFile) Sync() error {
	return runSystemCall("sync", f.path, func() error { return syncData(f.descriptor) })
}

func (f *osFile) Allocate(offset, length int64) error {
	err := runSystemCall("allocate", f.path, func() error { return allocate(f.descriptor, offset, length) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.Truncate(offset + length)
	}
	return err
}

func (f *osFile) Truncate(size int64) error {
	return runSystemCall("truncate", f.path, func() error { return unix.Ftruncate(f.descriptor, size) })
}

func (f *osFile) PunchHole(offset, length int64) error {
	err := runSystemCall("punch", f.path, func() error { return punchHole(f.descriptor, offset, length) })
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (f *osFile) FindData(offset int64) (int64, error) {
	return f.seek(offset, unix.SEEK_DATA, math.MaxInt64)
}

func (f *osFile) FindHole(offset int64) (int64, error) { return f.seek(offset, unix.SEEK_HOLE, offset) }

func (f *osFile) seek(offset int64, whence int, resultAtEnd int64) (result int64, err error) {
	err = runSystemCall("seek", f.path, func() (err error) {
		result, err = unix.Seek(f.descriptor, offset, whence)
		return err
	})
	if errors.Is(err, unix.ENXIO) {
		return resultAtEnd, nil
	}
	return result, err
}

func (f *osFile) GetSize() (int64, error) {
	status, err := f.statName()
	if err == nil && status.Ino != f.inode {
		return 0, fmt.Errorf("%s has inode %d, expected %d: %w", f.path, status.Ino, f.inode, fs.ErrNotExist)
	}
	return status.Size, err
}

func (f *osFile) Close() error { return unix.Close(f.descriptor) }
