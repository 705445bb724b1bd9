package metastore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
)

// A read must fail mediaRetryCount more times, at intervals of mediaRetryDelay, before its file counts as damaged.
const (
	mediaRetryCount = 6
	mediaRetryDelay = 500 * time.Millisecond
)

// mediaErrorFileSystem distinguishes a bad sector from a device outage. It marks an I/O error as corruption only if the
// operation fails repeatedly while the device reads another file of directory. Pebble then handles it like a wrong checksum.
type mediaErrorFileSystem struct {
	vfs.FS
	directory string
	delayer   async.Delayer
	// damagedPaths has the files with a confirmed error, whose later errors are confirmed without a delay.
	damagedPaths sync.Map
}

func withMediaErrorCheck(config Config) Config {
	config.FileSystem = &mediaErrorFileSystem{FS: config.FileSystem, directory: config.Directory, delayer: config.DelayRetry}
	return config
}

// confirmDamagedInodes calls Stat for each file of config.Directory, which records the damaged ones. Pebble repeats these
// calls while it holds its mutex, where confirmError must not sleep. Pebble also decides which of the errors matter.
func confirmDamagedInodes(config Config) {
	names, _ := config.FileSystem.List(config.Directory)
	for _, name := range names {
		_, _ = config.FileSystem.Stat(config.FileSystem.PathJoin(config.Directory, name))
	}
}

func isMediaError(err error) bool {
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	return hasErrno && slices.Contains(mediaErrnos, errno)
}

// confirmError repeats operation, which has returned err for path, and returns its last error.
func (f *mediaErrorFileSystem) confirmError(path string, err error, operation func() error) error {
	for retryCount := 0; isMediaError(err); retryCount++ {
		if !f.canReadOtherFile(path) {
			return err
		}
		_, isDamaged := f.damagedPaths.Load(path)
		if retryCount == mediaRetryCount || isDamaged && retryCount > 0 {
			f.damagedPaths.Store(path, nil)
			return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
		}
		if !isDamaged {
			f.delayer.Delay(mediaRetryDelay)
		}
		err = operation()
	}
	return err
}

// canReadOtherFile reads from the device. It omits logs and all tables but the oldest, whose unsynced pages stay cached.
func (f *mediaErrorFileSystem) canReadOtherFile(failedPath string) bool {
	// Without a listing, no read succeeds.
	names, _ := f.List(f.directory)
	slices.Sort(names)
	oldestTableIndex := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) })
	for index, name := range names {
		path := f.PathJoin(f.directory, name)
		if path == failedPath || index != oldestTableIndex && !isOptionsName(name) && !strings.HasPrefix(name, manifestPrefix) {
			continue
		}
		if file, err := (uncachedFileSystem{f.FS}).Open(path); err == nil {
			if _, err := file.ReadAt(make([]byte, 1), 0); errors.Join(err, file.Close()) == nil {
				return true
			}
		}
	}
	return false
}

// runRead calls read, and repeats it after an I/O error.
func runRead[Result any](f *mediaErrorFileSystem, path string, read func() (Result, error)) (Result, error) {
	result, err := read()
	if err != nil {
		err = f.confirmError(path, err, func() (err error) {
			result, err = read()
			return err
		})
	}
	return result, err
}

func (f *mediaErrorFileSystem) Unwrap() vfs.FS { return f.FS }

func (f *mediaErrorFileSystem) Stat(path string) (vfs.FileInfo, error) {
	return runRead(f, path, func() (vfs.FileInfo, error) { return f.FS.Stat(path) })
}

func (f *mediaErrorFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := runRead(f, path, func() (vfs.File, error) { return f.FS.Open(path, options...) })
	if err != nil {
		return nil, err
	}
	return &mediaErrorFile{file, f, path}, nil
}

type mediaErrorFile struct {
	vfs.File
	fileSystem *mediaErrorFileSystem
	path       string
}

func (f *mediaErrorFile) Read(output []byte) (int, error) {
	return runRead(f.fileSystem, f.path, func() (int, error) {
		count, err := f.File.Read(output)
		if count > 0 && isMediaError(err) {
			// The next call starts at the offset that failed.
			err = nil
		}
		return count, err
	})
}

func (f *mediaErrorFile) ReadAt(output []byte, offset int64) (int, error) {
	return runRead(f.fileSystem, f.path, func() (int, error) { return f.File.ReadAt(output, offset) })
}
