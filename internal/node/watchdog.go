package node

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
)

// hungStartTimeout is how long a node that does not serve waits for its metadata disk to finish any operation.
// A node that serves counts as down instead, and can still send its bodies.
const hungStartTimeout = 2 * time.Minute

// diskWatchdog ends a start whose disk hangs. A start that is only slow, as with a salvage, keeps finishing operations.
type diskWatchdog struct {
	begunCount, endedCount atomic.Int64
	isServing              atomic.Bool
}

// watchCall returns the result of operation.
func watchCall[Result any](w *diskWatchdog, operation func() (Result, error)) (Result, error) {
	w.begunCount.Add(1)
	defer w.endedCount.Add(1)
	return operation()
}

func (w *diskWatchdog) watchAction(action func() error) error {
	_, err := watchCall(w, func() (struct{}, error) { return struct{}{}, action() })
	return err
}

// run counts its own checks, so that a pause of the process is no hang.
func (w *diskWatchdog) run(ctx context.Context, exitProcess func(error)) {
	const checkInterval = 10 * time.Second
	for previousCount, hungDuration := int64(0), time.Duration(0); async.Sleep(ctx, checkInterval); {
		endedCount := w.endedCount.Load()
		if hungDuration += checkInterval; w.isServing.Load() || endedCount != previousCount || endedCount == w.begunCount.Load() {
			previousCount, hungDuration = endedCount, 0
		}
		if hungDuration >= hungStartTimeout {
			exitProcess(fmt.Errorf("the start has waited for %s, and no operation in --data-dir or --runtime-dir has ended", hungStartTimeout))
			return
		}
	}
}

// watchedFileSystem reports to a diskWatchdog. It omits GetDiskUsage, which is periodic and ends on a hung device too.
type watchedFileSystem struct {
	vfs.FS
	watchdog *diskWatchdog
}

func (f watchedFileSystem) Unwrap() vfs.FS { return f.FS }

func (f watchedFileSystem) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := watchCall(f.watchdog, open)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, f.watchdog}, nil
}

func (f watchedFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f watchedFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

func (f watchedFileSystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f watchedFileSystem) OpenDir(path string) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenDir(path) })
}

func (f watchedFileSystem) Lock(path string) (io.Closer, error) {
	return watchCall(f.watchdog, func() (io.Closer, error) { return f.FS.Lock(path) })
}

func (f watchedFileSystem) List(path string) ([]string, error) {
	return watchCall(f.watchdog, func() ([]string, error) { return f.FS.List(path) })
}

func (f watchedFileSystem) Stat(path string) (vfs.FileInfo, error) {
	return watchCall(f.watchdog, func() (vfs.FileInfo, error) { return f.FS.Stat(path) })
}

func (f watchedFileSystem) Link(oldPath, newPath string) error {
	return f.watchdog.watchAction(func() error { return f.FS.Link(oldPath, newPath) })
}

func (f watchedFileSystem) Rename(oldPath, newPath string) error {
	return f.watchdog.watchAction(func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f watchedFileSystem) Remove(path string) error {
	return f.watchdog.watchAction(func() error { return f.FS.Remove(path) })
}

func (f watchedFileSystem) RemoveAll(path string) error {
	return f.watchdog.watchAction(func() error { return f.FS.RemoveAll(path) })
}

func (f watchedFileSystem) MkdirAll(path string, mode fs.FileMode) error {
	return f.watchdog.watchAction(func() error { return f.FS.MkdirAll(path, mode) })
}

type watchedFile struct {
	vfs.File
	watchdog *diskWatchdog
}

func (f watchedFile) Read(output []byte) (int, error) {
	return watchCall(f.watchdog, func() (int, error) { return f.File.Read(output) })
}

func (f watchedFile) ReadAt(output []byte, offset int64) (int, error) {
	return watchCall(f.watchdog, func() (int, error) { return f.File.ReadAt(output, offset) })
}

func (f watchedFile) Write(data []byte) (int, error) {
	return watchCall(f.watchdog, func() (int, error) { return f.File.Write(data) })
}

func (f watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	return watchCall(f.watchdog, func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f watchedFile) SyncTo(length int64) (bool, error) {
	return watchCall(f.watchdog, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f watchedFile) Preallocate(offset, length int64) error {
	return f.watchdog.watchAction(func() error { return f.File.Preallocate(offset, length) })
}

func (f watchedFile) Sync() error { return f.watchdog.watchAction(f.File.Sync) }

func (f watchedFile) SyncData() error { return f.watchdog.watchAction(f.File.SyncData) }
