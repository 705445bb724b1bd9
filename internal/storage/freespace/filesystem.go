package freespace

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

// Files of these categories are deferrable: their writer survives an error and tries again later.
const (
	CategorySnapshot    vfs.DiskWriteCategory = "snapshot"
	CategoryMountRecord vfs.DiskWriteCategory = "mount-record"
	CategoryEncryption  vfs.DiskWriteCategory = "encryption"
	categoryCompaction  vfs.DiskWriteCategory = "pebble-compaction"
)

// Pebble's categories of the files that the node cannot omit, apart from the manifest.
const (
	categoryLog   vfs.DiskWriteCategory = "pebble-wal"
	categoryFlush vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// failureDelay separates the attempts of a deferrable write, because Pebble repeats a failed compaction immediately.
const failureDelay = 2 * time.Second

// exhaustionRetryInterval separates the attempts of a write that waits for the deletion of deferrable files.
const exhaustionRetryInterval = 10 * time.Millisecond

// manifestReserveBytes is what other writes leave to the manifest. A compaction that has written its output
// releases nothing until its record is in the manifest.
const manifestReserveBytes = 64 << 10

// errReserved means that a write was not attempted, because it would use the space of getReservedBytes.
var errReserved = fmt.Errorf("%w, except for the manifest and a restart", syscall.ENOSPC)

// ErrExhausted means that a write which the node cannot omit found neither free space nor ballast.
var ErrExhausted = fmt.Errorf("%w, and no ballast; free some space and start the node again", disk.ErrNoSpace)

// runWithBallast repeats operation while it lacks space. It must not be used for a sync, whose repetition may
// succeed without the data.
func (g *Guard) runWithBallast(category vfs.DiskWriteCategory, operation func() error) error {
	isDeferrable := category == CategorySnapshot || category == CategoryMountRecord || category == CategoryEncryption || category == categoryCompaction
	for {
		// The space that a failed compaction or snapshot releases goes to the writer that waits for it.
		err := error(syscall.ENOSPC)
		if !isDeferrable {
			err = operation()
		} else if !isRecent(g.exhaustionTime.Load()) {
			g.deferrableWriteTime.Store(new(time.Now()))
			err = operation()
		}
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		async.Signal(g.wakeup)
		switch {
		case g.ballast.releaseFile(isDeferrable):
		case g.nextAttemptTimes[category] != nil:
			// A delay before the error would keep the partial output, and so all free space, from every other writer.
			g.nextAttemptTimes[category].Store(new(time.Now().Add(failureDelay)))
			return err
		case isDeferrable:
			time.Sleep(failureDelay)
			return err
		case errors.Is(err, errReserved), isRecent(g.deferrableWriteTime.Load()):
			g.exhaustionTime.Store(new(time.Now()))
			g.config.DelayRetry.Delay(exhaustionRetryInterval)
		default:
			// Pebble would repeat a failed flush forever, and block every commit and Close meanwhile.
			g.config.ExitProcess(fmt.Errorf("--data-dir %s: %w: %w", g.config.DataDirectory, ErrExhausted, err))
		}
	}
}

// isRecent reports whether eventTime is set and less than failureDelay ago.
func isRecent(eventTime *time.Time) bool {
	return eventTime != nil && time.Since(*eventTime) < failureDelay
}

// getReservedBytes returns the free space and ballast that a write of category must leave.
func (g *Guard) getReservedBytes(category vfs.DiskWriteCategory) int64 {
	switch {
	case category == categoryCompaction:
		// After a crash, Pebble deletes the partial output only once it has flushed the logs and written a new manifest.
		return manifestReserveBytes + g.recoveryBytes.Load()
	case (category == categoryLog || category == categoryFlush) && isRecent(g.deferrableWriteTime.Load()):
		return manifestReserveBytes
	}
	return 0
}

// wouldUseReservedSpace reports whether a write of byteCount would leave less than getReservedBytes.
func (g *Guard) wouldUseReservedSpace(category vfs.DiskWriteCategory, byteCount int) bool {
	// Pebble compacts while it opens, and so before the first measurement.
	if status := g.GetStatus(); status.CapacityBytes > 0 && status.Level == LevelNormal {
		return false
	}
	requiredBytes := g.getReservedBytes(category) - g.ballast.getBytes()
	if requiredBytes <= 0 {
		return false
	}
	usage, err := g.GetDiskUsage(g.config.DataDirectory)
	return err == nil && int64(usage.AvailBytes) < int64(byteCount)+requiredBytes
}

func (g *Guard) openFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{guard: g, category: category}
	err := g.runWithBallast(category, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Unwrap implements vfs.FS.
func (g *Guard) Unwrap() vfs.FS { return g.FS }

// Create implements vfs.FS.
func (g *Guard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if nextTime := g.nextAttemptTimes[category]; nextTime != nil && nextTime.Load() != nil {
		time.Sleep(time.Until(*nextTime.Load()))
	}
	return g.openFile(category, func() (vfs.File, error) { return g.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (g *Guard) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openFile(category, func() (vfs.File, error) { return g.FS.OpenReadWrite(path, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (g *Guard) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openFile(category, func() (vfs.File, error) { return g.FS.ReuseForWrite(oldPath, newPath, category) })
}

// Link implements vfs.FS.
func (g *Guard) Link(oldPath, newPath string) error {
	return g.runWithBallast(vfs.WriteCategoryUnspecified, func() error { return g.FS.Link(oldPath, newPath) })
}

// Rename implements vfs.FS.
func (g *Guard) Rename(oldPath, newPath string) error {
	return g.runWithBallast(vfs.WriteCategoryUnspecified, func() error { return g.FS.Rename(oldPath, newPath) })
}

// MkdirAll implements vfs.FS.
func (g *Guard) MkdirAll(directory string, mode os.FileMode) error {
	return g.runWithBallast(vfs.WriteCategoryUnspecified, func() error { return g.FS.MkdirAll(directory, mode) })
}

type guardedFile struct {
	vfs.File
	guard    *Guard
	category vfs.DiskWriteCategory
	// offset is that of the next Write.
	offset int64
	// isPreallocated means that the file's writer expects it to grow, as a log does.
	isPreallocated bool
}

// Preallocate uses no ballast, because Pebble asks for a whole log and ignores a failure.
func (f *guardedFile) Preallocate(offset, length int64) error {
	f.isPreallocated = true
	return f.File.Preallocate(offset, length)
}

func (f *guardedFile) Write(data []byte) (int, error) {
	count, err := f.writeWithBallast(data)
	if f.category == CategorySnapshot && (errors.Is(err, disk.ErrNoSpace) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) {
		f.guard.failedSnapshot.Store(&failedSnapshot{f.offset, time.Now().Add(failedSnapshotLifetime)})
		async.Signal(f.guard.wakeup)
	}
	return count, err
}

func (f *guardedFile) writeWithBallast(data []byte) (int, error) {
	// A file system without preallocation has no ballast that would stop this writer.
	if f.category == CategorySnapshot && f.guard.isNearlyExhausted.Load() {
		return 0, fmt.Errorf("write %d bytes of a snapshot: %w", len(data), disk.ErrNoSpace)
	}
	start, isRepeated := f.offset, false
	err := f.guard.runWithBallast(f.category, func() error {
		if f.guard.wouldUseReservedSpace(f.category, len(data)) {
			return errReserved
		}
		if isRepeated && f.isPreallocated {
			// Otherwise a program that still writes takes the rest, and each block of the log costs a ballast file.
			_ = f.File.Preallocate(f.offset, BallastFileBytes)
		}
		count, err := f.File.Write(data[f.offset-start:])
		f.offset, isRepeated = f.offset+int64(count), true
		return err
	})
	if start/BallastFileBytes != f.offset/BallastFileBytes {
		// A small volume can fill within checkInterval.
		async.Signal(f.guard.wakeup)
	}
	return int(f.offset - start), err
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.guard.runWithBallast(f.category, func() error {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}
