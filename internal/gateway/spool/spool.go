// Package spool holds the incomplete chunks of slow uploads in temporary files. Nothing in it is durable, and it is
// encrypted with keys that exist only in memory.
package spool

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

const (
	// DirectoryName is the directory of the spool in the data directory.
	DirectoryName = "spool"
	fileSuffix    = ".spool"
	// extentSize is the unit of allocation, and the size of the largest read or write.
	extentSize = 512 << 10
	// fileSize gives each extent one bit of file.usedMask.
	fileSize = 64 * extentSize
	// maxOperationCount bounds the threads and buffers of disk operations, and the queue in front of a log sync.
	maxOperationCount = 16
	// idleTimeout is how long an empty file is kept. Overwriting it, unlike a new one, changes no file system metadata.
	idleTimeout = 10 * time.Second
)

// Config configures Open.
type Config struct {
	FileSystem disk.FileSystem
	Directory  string
	// Reserve is that of the volume. The spool uses at most half of the free space above twice the reserve.
	Reserve disk.Reserve
	Logger  *slog.Logger
}

// Spool allocates extents of its files to entries. It is safe for concurrent use.
type Spool struct {
	config Config
	// operations is held during a read or write, and resizing while a file is created or removed.
	operations, resizing *semaphore.Weighted

	mutex sync.Mutex
	files []*file
}

type file struct {
	disk.File
	path string
	// usedMask and idleTimer are guarded by Spool.mutex.
	usedMask  uint64
	idleTimer *time.Timer
}

type extent struct {
	file  *file
	index int
}

// Open removes the files of an earlier process. It creates nothing, so it needs no free space.
func Open(config Config) *Spool {
	names, err := config.FileSystem.List(config.Directory)
	for _, name := range names {
		if strings.HasSuffix(name, fileSuffix) {
			err = errors.Join(err, config.FileSystem.Remove(filepath.Join(config.Directory, name)))
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("remove old spool files", "directory", config.Directory, "error", err)
	}
	return &Spool{config: config, operations: semaphore.NewWeighted(maxOperationCount), resizing: semaphore.NewWeighted(1)}
}

// Close removes the files. Every entry must have been released.
func (s *Spool) Close() {
	_ = s.resizing.Acquire(context.Background(), 1) // Only the end of the context is an error.
	defer s.resizing.Release(1)
	s.mutex.Lock()
	files := s.files
	s.files = nil
	s.mutex.Unlock()
	for _, f := range files {
		f.idleTimer.Stop()
		s.removeFile(f)
	}
}

// GetFileBytes returns the total size of the files.
func (s *Spool) GetFileBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(len(s.files)) * fileSize
}

// allocateExtents returns count extents. After an error it returns fewer, which the caller releases.
func (s *Spool) allocateExtents(ctx context.Context, count int) ([]extent, error) {
	extents := s.appendFreeExtents(nil, count)
	if len(extents) == count {
		return extents, nil
	}
	if err := s.resizing.Acquire(ctx, 1); err != nil {
		return extents, err
	}
	defer s.resizing.Release(1)
	for {
		if extents = s.appendFreeExtents(extents, count); len(extents) == count {
			return extents, nil
		}
		if err := s.addFile(); err != nil {
			return extents, err
		}
	}
}

// appendFreeExtents extends extents to at most count. It prefers old files, so that the others become empty.
func (s *Spool) appendFreeExtents(extents []extent, count int) []extent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, f := range s.files {
		for ^f.usedMask != 0 && len(extents) < count {
			index := bits.TrailingZeros64(^f.usedMask)
			f.usedMask |= 1 << index
			extents = append(extents, extent{f, index})
		}
	}
	return extents
}

func (s *Spool) releaseExtents(extents []extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range extents {
		if e.file.usedMask &^= 1 << e.index; e.file.usedMask == 0 {
			e.file.idleTimer.Reset(idleTimeout)
		}
	}
}

// addFile requires s.resizing.
func (s *Spool) addFile() error {
	fileSystem, directory := s.config.FileSystem, s.config.Directory
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	usage, err := fileSystem.GetUsage(directory)
	if err != nil {
		return err
	}
	spoolBytes, reserveBytes := s.GetFileBytes(), s.config.Reserve.GetBytes(usage.CapacityBytes)
	if spoolBytes+fileSize > usage.FreeBytes-fileSize-2*reserveBytes {
		return fmt.Errorf("the spool has %d bytes, and %d are free with a reserve of %d: %w", spoolBytes, usage.FreeBytes, reserveBytes, disk.ErrNoSpace)
	}
	f := &file{path: filepath.Join(directory, fmt.Sprintf("%016x%s", rand.Uint64(), fileSuffix))}
	if f.File, err = fileSystem.Create(f.path); err != nil {
		return err
	}
	if err := f.Allocate(0, fileSize); err != nil {
		s.removeFile(f)
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f.idleTimer = time.AfterFunc(idleTimeout, func() { s.removeIfEmpty(f) })
	s.files = append(s.files, f)
	return nil
}

func (s *Spool) removeIfEmpty(f *file) {
	_ = s.resizing.Acquire(context.Background(), 1) // Only the end of the context is an error.
	defer s.resizing.Release(1)
	s.mutex.Lock()
	index := slices.Index(s.files, f)
	isEmpty := index >= 0 && f.usedMask == 0
	if isEmpty {
		s.files = slices.Delete(s.files, index, index+1)
	}
	s.mutex.Unlock()
	if isEmpty {
		s.removeFile(f)
	}
}

func (s *Spool) removeFile(f *file) {
	if err := errors.Join(f.Close(), s.config.FileSystem.Remove(f.path)); err != nil {
		s.config.Logger.Warn("remove spool file", "path", f.path, "error", err)
	}
}
