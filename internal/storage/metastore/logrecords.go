package metastore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

const (
	logSuffix = ".log"
	// logRecordFormat names an empty file after a log's minimum size and its name without logSuffix.
	logRecordFormat = logRecordPrefix + "%d.%s"
	logRecordPrefix = "wal."
)

// logRecordingFileSystem makes Pebble fail to open if a write-ahead log that it must replay is absent or truncated.
// Pebble alone replays the logs that it finds, so newer files would hide the gap.
//
// A log is recorded once its directory entry is durable, and its size is added once it is closed. Records need no
// sync of their own, because Pebble syncs the directory before it relies on a newer log or table. List includes
// every recorded log, and Pebble opens only those that it has not flushed, so a stale record is harmless.
type logRecordingFileSystem struct {
	vfs.FS
	directory            string
	isRecordSyncRequired atomic.Pointer[func() bool]

	mutex sync.Mutex
	// minimumSizes has the name of each recorded log.
	minimumSizes map[string]int64
	// currentName is empty until Pebble has created a log.
	currentName string
}

func loadLogRecords(fileSystem vfs.FS, directory string) (*logRecordingFileSystem, error) {
	f := &logRecordingFileSystem{FS: fileSystem, directory: directory, minimumSizes: map[string]int64{}}
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	for _, recordName := range names {
		var size int64
		var name string
		if _, scanErr := fmt.Sscanf(recordName, logRecordFormat, &size, &name); scanErr != nil {
			continue
		}
		name += logSuffix
		// A power loss during a rename may keep both names.
		if otherSize, isRepeated := f.minimumSizes[name]; isRepeated {
			err = errors.Join(err, fileSystem.Remove(f.makeRecordPath(name, min(size, otherSize))))
		}
		f.minimumSizes[name] = max(size, f.minimumSizes[name])
	}
	return f, err
}

func (f *logRecordingFileSystem) makeRecordPath(name string, size int64) string {
	return f.PathJoin(f.directory, fmt.Sprintf(logRecordFormat, size, strings.TrimSuffix(name, logSuffix)))
}

func (f *logRecordingFileSystem) getMinimumSize(name string) (size int64, isRecorded bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	size, isRecorded = f.minimumSizes[name]
	return size, isRecorded
}

// recordNewLog requires that the directory entry of path is durable.
func (f *logRecordingFileSystem) recordNewLog(path string) error {
	name := f.PathBase(path)
	file, err := f.FS.Create(f.makeRecordPath(name, 0), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	f.minimumSizes[name], f.currentName = 0, name
	f.mutex.Unlock()
	return file.Close()
}

// recordClosedLog runs before Pebble creates a log, when it has synced and closed the previous one.
func (f *logRecordingFileSystem) recordClosedLog() error {
	f.mutex.Lock()
	name := f.currentName
	f.mutex.Unlock()
	if name == "" {
		return nil
	}
	info, err := f.FS.Stat(f.PathJoin(f.directory, name))
	if err != nil || info.Size() == 0 {
		// The rows of a deleted log are still in a memtable, and its record outlasts a crash before their flush.
		return ignoreAbsence(err)
	}
	f.mutex.Lock()
	f.minimumSizes[name] = info.Size()
	f.mutex.Unlock()
	return ignoreAbsence(f.Rename(f.makeRecordPath(name, 0), f.makeRecordPath(name, info.Size())))
}

func (f *logRecordingFileSystem) removeRecord(path string) error {
	name := f.PathBase(path)
	size, isRecorded := f.getMinimumSize(name)
	if !isRecorded {
		return nil
	}
	f.mutex.Lock()
	delete(f.minimumSizes, name)
	f.mutex.Unlock()
	return ignoreAbsence(f.FS.Remove(f.makeRecordPath(name, size)))
}

func (f *logRecordingFileSystem) Unwrap() vfs.FS { return f.FS }

func (f *logRecordingFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	number, _, isLog := wal.ParseLogFilename(f.PathBase(path))
	if !isLog {
		return f.FS.Create(path, category)
	}
	if err := f.recordClosedLog(); err != nil {
		return nil, err
	}
	return createLog(f.FS, path, number, category, &f.isRecordSyncRequired)
}

func (f *logRecordingFileSystem) Remove(path string) error {
	if err := f.removeRecord(path); err != nil {
		return err
	}
	if strings.HasSuffix(path, logSuffix) {
		if err := ignoreAbsence(f.FS.Remove(makeSyncRecordPath(f.FS, path))); err != nil {
			return err
		}
	}
	return f.FS.Remove(path)
}

func (f *logRecordingFileSystem) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil || directory != f.directory {
		return names, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for name := range f.minimumSizes {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names, nil
}

// Stat describes the record in place of an absent log, because Pebble asks for the size of obsolete logs too.
func (f *logRecordingFileSystem) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	name := f.PathBase(path)
	if size, isRecorded := f.getMinimumSize(name); isRecorded && errors.Is(err, fs.ErrNotExist) {
		return f.FS.Stat(f.makeRecordPath(name, size))
	}
	return info, err
}

func (f *logRecordingFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if size, isRecorded := f.getMinimumSize(f.PathBase(path)); isRecorded {
		info, err := f.FS.Stat(path)
		if err != nil {
			return nil, err
		}
		if info.Size() < size {
			return nil, fmt.Errorf("%s has %d bytes, expected at least %d: %w", path, info.Size(), size, ErrCorrupt)
		}
	}
	return f.FS.Open(path, options...)
}
