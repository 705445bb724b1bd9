package metastore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logPrefillBytes is the step in which zeros precede the end of a log. journal/bug-object-key-parsed-as-log-chunk.md has the measurements.
const logPrefillBytes = 256 << 10

var logZeros [logPrefillBytes]byte

// PrefillLogs returns a file system that writes zeros ahead of the end of each write-ahead log. Most syncs then change
// neither the file's size nor its extents, and need no commit of the file system's journal. It belongs below any encryption.
func PrefillLogs(fileSystem vfs.FS) vfs.FS { return logPrefiller{fileSystem} }

type logPrefiller struct{ vfs.FS }

func (p logPrefiller) Unwrap() vfs.FS { return p.FS }

func (p logPrefiller) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, logSuffix) {
		return file, err
	}
	return &prefilledLog{File: file}, nil
}

type prefilledLog struct {
	vfs.File
	writtenEnd, syncedEnd, filledEnd int64
	// allocatedEnd limits the zeros, which so need no space of their own.
	allocatedEnd int64
}

func (f *prefilledLog) Preallocate(offset, length int64) error {
	err := f.File.Preallocate(offset, length)
	if err == nil && offset <= max(f.allocatedEnd, f.writtenEnd) {
		f.allocatedEnd = max(f.allocatedEnd, offset+length)
	}
	return err
}

func (f *prefilledLog) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.writtenEnd += int64(count)
	return count, err
}

// SyncData writes the zeros first, because the record of a closed log requires that its size is durable.
// The first sync has none: it makes the header of an encrypted file durable before anything follows that.
func (f *prefilledLog) SyncData() error {
	end := min(f.writtenEnd+logPrefillBytes, f.allocatedEnd)
	// The zeros would save no commit if the next sync is as large as this one.
	isSmall := f.writtenEnd-f.syncedEnd < logPrefillBytes/4
	if f.syncedEnd > 0 && isSmall && f.filledEnd < f.writtenEnd && f.writtenEnd < end {
		// A failure costs only time.
		_, _ = f.WriteAt(logZeros[:end-f.writtenEnd], f.writtenEnd)
		f.filledEnd = end
	}
	f.syncedEnd = f.writtenEnd
	return f.File.SyncData()
}
