package freespace

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// BallastDirectoryName is the directory of the ballast in the data directory.
	BallastDirectoryName = "ballast"
	// BallastFileBytes is the unit of release. It is small, because another program may take what is released.
	BallastFileBytes = 1 << 20
	ballastSuffix    = ".ballast"
)

// ballast is a set of empty files with preallocated blocks, which no other program can take.
type ballast struct {
	fileSystem vfs.FS
	directory  string

	mutex       sync.Mutex
	names       []string
	targetCount int
}

// loadBallast allocates each file again, because a copy of the directory has no blocks.
func loadBallast(fileSystem vfs.FS, directory string) *ballast {
	b := &ballast{fileSystem: fileSystem, directory: directory}
	// resize replaces what is unusable, and reports a persistent error.
	names, _ := fileSystem.List(directory)
	for _, name := range names {
		if strings.HasSuffix(name, ballastSuffix) {
			_ = b.allocateFile(name)
		}
	}
	b.targetCount = len(b.names)
	return b
}

func (b *ballast) allocateFile(name string) error {
	path := b.fileSystem.PathJoin(b.directory, name)
	file, err := b.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Preallocate(0, BallastFileBytes), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("allocate %s: %w", path, err), b.fileSystem.Remove(path))
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.names = append(b.names, name)
	return nil
}

func (b *ballast) getBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return int64(len(b.names)) * BallastFileBytes
}

// releaseFile removes one file and reports whether there was one. A deferrable write leaves a quarter of the target.
func (b *ballast) releaseFile(isDeferrable bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.names) == 0 || isDeferrable && 4*(len(b.names)-1) < b.targetCount {
		return false
	}
	// After a failure the caller's operation fails again, and releases the next file.
	_ = b.fileSystem.Remove(b.fileSystem.PathJoin(b.directory, b.names[0]))
	b.names = b.names[1:]
	return true
}

// resize approaches targetBytes, and grows by at most availableBytes. Calls must not overlap.
func (b *ballast) resize(targetBytes, availableBytes int64) error {
	b.mutex.Lock()
	b.targetCount = int((targetBytes + BallastFileBytes - 1) / BallastFileBytes)
	missingCount := b.targetCount - len(b.names)
	b.mutex.Unlock()
	for range -missingCount {
		b.releaseFile(true)
	}
	addedCount := min(missingCount, int(availableBytes/BallastFileBytes))
	if addedCount <= 0 {
		return nil
	}
	err := b.fileSystem.MkdirAll(b.directory, 0o700)
	for ; addedCount > 0 && err == nil; addedCount-- {
		err = b.allocateFile(fmt.Sprintf("%016x%s", rand.Uint64(), ballastSuffix))
	}
	if err != nil {
		return err
	}
	return metastore.SyncDirectory(b.fileSystem, b.directory)
}
