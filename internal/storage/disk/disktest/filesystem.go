// Package disktest provides an in-memory disk.FileSystem with crashes and faults. It works inside a synctest bubble.
package disktest

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

const defaultCapacityBytes = 8 << 30

// ErrInjected is the error of an operation that FailOperations selects.
var ErrInjected = errors.New("injected disk error")

// Operation is a kind of I/O.
type Operation uint8

// Operations. OpWrite is every change to a file or a directory, and OpInspect every query that reads no data.
const (
	OpRead Operation = iota
	OpWrite
	OpSync
	OpInspect
	// OpOpenWritable opens an existing file for writing. Opening one for reading is OpInspect.
	OpOpenWritable
)

// Injector runs before each operation, with no lock held, so it may sleep or clone the file system.
// An error fails the operation, which then has no effect.
type Injector func(operation Operation, path string) error

// FailOperations returns an Injector that fails the given operations on paths that start with prefix.
func FailOperations(prefix string, operations ...Operation) Injector {
	return func(operation Operation, path string) error {
		if strings.HasPrefix(path, prefix) && slices.Contains(operations, operation) {
			return ErrInjected
		}
		return nil
	}
}

// RefuseWrites returns an Injector under which the paths that start with prefix are on a read-only mount.
func RefuseWrites(prefix string) Injector {
	fail := FailOperations(prefix, OpWrite, OpSync, OpOpenWritable)
	return func(operation Operation, path string) error {
		if fail(operation, path) != nil {
			return syscall.EROFS
		}
		return nil
	}
}

// FileSystem is one volume in memory. Clones share the contents of their blocks.
type FileSystem struct {
	mutex sync.Mutex
	// number is random, and directories maps each path to a positive inode number.
	number, lastInode uint64
	directories       map[string]uint64
	mounts            map[string]*FileSystem
	// lockHolders is keyed by inode number.
	lockHolders map[uint64]*directory
	// files is the visible namespace, and durableFiles the one that SyncDirectory has saved.
	files, durableFiles                   map[string]*inode
	capacityBytes                         int64
	hasVolumePerDirectory, ignoresPunches bool
	isTimingOnly                          bool
	injector                              Injector
	latency                               time.Duration
	openFileCount, openDirectoryCount     int
	model                                 Model
	rateLimits                            disk.RateLimits
}

// New returns an empty volume of 8 GiB.
func New() *FileSystem {
	return &FileSystem{
		number: rand.Uint64(), directories: map[string]uint64{}, mounts: map[string]*FileSystem{}, lockHolders: map[uint64]*directory{},
		files: map[string]*inode{}, durableFiles: map[string]*inode{},
		capacityBytes: defaultCapacityBytes,
	}
}

// SetInjector replaces the injector. Nil removes it.
func (f *FileSystem) SetInjector(injector Injector) { f.withLock(func() { f.injector = injector }) }

// SetLatency makes each read and each sync sleep for latency.
func (f *FileSystem) SetLatency(latency time.Duration) { f.withLock(func() { f.latency = latency }) }

// SetModel makes the reads, writes and syncs of files take the time that model gives them.
func (f *FileSystem) SetModel(model Model) { f.withLock(func() { f.model = model }) }

func (f *FileSystem) waitForDevice(operation Operation, path string, offset int64, buffers ...[]byte) {
	access, delay := Access{Operation: operation, Path: path, Offset: offset}, time.Duration(0)
	for _, data := range buffers {
		access.Size += int64(len(data))
	}
	f.withLock(func() {
		if f.model != nil {
			delay = time.Until(f.model.Serve(time.Now(), access))
		}
	})
	time.Sleep(delay)
}

// SetTimingOnly makes files transfer only the first block of each large call and take no space in advance,
// so that a Model can time many gigabytes.
func (f *FileSystem) SetTimingOnly() { f.withLock(func() { f.isTimingOnly = true }) }

// SetIgnoresPunches makes PunchHole succeed without an effect, as on a volume without holes. A clone punches again.
func (f *FileSystem) SetIgnoresPunches(ignoresPunches bool) {
	f.withLock(func() { f.ignoresPunches = ignoresPunches })
}

// SetCapacity resizes the volume. Writes and allocations beyond it fail with disk.ErrNoSpace.
func (f *FileSystem) SetCapacity(bytes int64) { f.withLock(func() { f.capacityBytes = bytes }) }

// SetDirectoryCapacity makes each directory a separate volume of that size.
func (f *FileSystem) SetDirectoryCapacity(bytes int64) {
	f.withLock(func() { f.capacityBytes, f.hasVolumePerDirectory = bytes, true })
}

// GetOpenFileCount returns the number of files that are not yet closed.
func (f *FileSystem) GetOpenFileCount() (count int) {
	f.withLock(func() { count = f.openFileCount })
	return count
}

// GetOpenDirectoryCount returns the number of directories that are not yet closed.
func (f *FileSystem) GetOpenDirectoryCount() (count int) {
	f.withLock(func() { count = f.openDirectoryCount })
	return count
}

// GetLockCount returns the number of locked directories.
func (f *FileSystem) GetLockCount() (count int) {
	f.withLock(func() { count = len(f.lockHolders) })
	return count
}

func (f *FileSystem) withLock(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

// run applies the latency and the injector, then calls action under the lock.
func (f *FileSystem) run(operation Operation, path string, action func() error) (err error) {
	f.mutex.Lock()
	injector, latency := f.injector, f.latency
	f.mutex.Unlock()
	if latency > 0 && (operation == OpRead || operation == OpSync) {
		time.Sleep(latency)
	}
	if injector != nil {
		err = injector(operation, path)
	}
	if err == nil {
		f.withLock(func() { err = action() })
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (f *FileSystem) runOnDirectory(operation Operation, directory string, action func(directory string) error) error {
	return f.run(operation, directory, func() error {
		if f.directories[filepath.Clean(directory)] == 0 {
			return fs.ErrNotExist
		}
		return action(filepath.Clean(directory))
	})
}

func (f *FileSystem) runOnFile(operation Operation, path string, action func(*inode)) error {
	return f.run(operation, path, func() error {
		if f.files[path] == nil {
			return fs.ErrNotExist
		}
		action(f.files[path])
		return nil
	})
}

func (f *FileSystem) getFreeBytes(directory string) int64 {
	freeBytes := f.capacityBytes
	for path, node := range f.files {
		if !f.hasVolumePerDirectory || filepath.Dir(path) == directory {
			freeBytes -= node.getUsedBytes()
		}
	}
	return max(freeBytes, 0)
}

// MakeDirectory implements disk.FileSystem.
func (f *FileSystem) MakeDirectory(directory string) error {
	f = f.resolve(directory)
	return f.run(OpWrite, directory, func() error {
		for path := filepath.Clean(directory); f.directories[path] == 0; path = filepath.Dir(path) {
			f.lastInode++
			f.directories[path] = f.lastInode
		}
		return nil
	})
}

// List implements disk.FileSystem. It omits subdirectories.
func (f *FileSystem) List(directory string) (names []string, err error) {
	err = f.runOnDirectory(OpInspect, directory, func(directory string) error {
		for _, path := range slices.Sorted(maps.Keys(f.files)) {
			if filepath.Dir(path) == directory {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	return names, err
}

// SyncDirectory is disk.Directory.Sync.
func (f *FileSystem) SyncDirectory(directory string) error {
	return f.runOnDirectory(OpSync, directory, func(directory string) error {
		maps.DeleteFunc(f.durableFiles, func(path string, _ *inode) bool { return filepath.Dir(path) == directory })
		for path, node := range f.files {
			if filepath.Dir(path) == directory {
				f.durableFiles[path] = node
			}
		}
		return nil
	})
}

// GetUsage implements disk.FileSystem.
func (f *FileSystem) GetUsage(directory string) (usage disk.Usage, err error) {
	f = f.resolve(directory)
	err = f.runOnDirectory(OpInspect, directory, func(string) error {
		usage = disk.Usage{CapacityBytes: f.capacityBytes, FreeBytes: f.getFreeBytes(filepath.Clean(directory))}
		if f.hasVolumePerDirectory {
			usage.DeviceNumber = uint64(crc32.ChecksumIEEE([]byte(filepath.Clean(directory))))
		}
		return nil
	})
	return usage, err
}

// SetRateLimits sets the result of GetRateLimits. Only a Model enforces limits.
func (f *FileSystem) SetRateLimits(limits disk.RateLimits) {
	f.withLock(func() { f.rateLimits = limits })
}

// MayShareDisk implements disk.FileSystem. Each device is a whole disk.
func (*FileSystem) MayShareDisk(deviceNumber, otherDeviceNumber uint64) bool {
	return deviceNumber == otherDeviceNumber
}

// GetRateLimits implements disk.FileSystem.
func (f *FileSystem) GetRateLimits(uint64) (limits disk.RateLimits) {
	f.withLock(func() { limits = f.rateLimits })
	return limits
}

// Create implements disk.FileSystem.
func (f *FileSystem) Create(path string) (created disk.File, err error) {
	err = f.runOnDirectory(OpWrite, filepath.Dir(path), func(string) error {
		if f.files[path] != nil {
			return fs.ErrExist
		}
		f.files[path] = &inode{blocks: map[int64]block{}, syncedBlocks: map[int64]block{}}
		created = f.openInode(path, true)
		return nil
	})
	return created, err
}

// Open is that of disk.Directory, for a path.
func (f *FileSystem) Open(path string) (opened disk.File, err error) {
	err = f.runOnFile(OpOpenWritable, path, func(*inode) { opened = f.openInode(path, true) })
	return opened, err
}

// OpenReadOnly is that of disk.Directory, for a path.
func (f *FileSystem) OpenReadOnly(path string) (opened disk.File, err error) {
	err = f.runOnFile(OpInspect, path, func(*inode) { opened = f.openInode(path, false) })
	return opened, err
}

func (f *FileSystem) openInode(path string, isWritable bool) disk.File {
	f.openFileCount++
	return &file{fileSystem: f, path: path, isWritable: isWritable, node: f.files[path]}
}

// GetSize is that of disk.Directory, for a path.
func (f *FileSystem) GetSize(path string) (size int64, err error) {
	err = f.runOnFile(OpInspect, path, func(node *inode) { size = node.size })
	return size, err
}

// Rename is that of disk.Directory, for a path.
func (f *FileSystem) Rename(oldPath, newPath string) error {
	return f.runOnFile(OpWrite, oldPath, func(node *inode) {
		delete(f.files, oldPath)
		f.files[newPath] = node
	})
}

// Remove implements disk.FileSystem.
func (f *FileSystem) Remove(path string) error {
	return f.runOnFile(OpWrite, path, func(*inode) { delete(f.files, path) })
}
