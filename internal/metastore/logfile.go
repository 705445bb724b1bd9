package metastore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// logCategory is the category with which Pebble opens its write-ahead logs.
	logCategory   vfs.DiskWriteCategory = "pebble-wal"
	logGrowthSize                       = 256 << 10
)

// logFileSystem extends write-ahead logs with zeros ahead of their records. A sync over blocks that have been
// written before changes no file metadata, which saves two of its three device writes on ext4. Pebble's own log
// recycling has that effect only after several memtables have been flushed. Recovery takes the zeros for the end.
type logFileSystem struct{ vfs.FS }

func (l logFileSystem) Unwrap() vfs.FS { return l.FS }

func (l logFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := l.FS.Create(name, category)
	if err != nil || category != logCategory {
		return file, err
	}
	return &logFile{File: file}, nil
}

func (l logFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := l.FS.ReuseForWrite(oldName, newName, category)
	if err != nil || category != logCategory {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &logFile{File: file, size: info.Size()}, nil
}

type logFile struct {
	vfs.File
	offset, size int64
}

func (f *logFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	if f.offset += int64(count); err == nil && f.offset > f.size {
		f.size = f.offset + logGrowthSize
		// The zeros are optional, so a full disk may refuse them.
		_, _ = f.WriteAt(make([]byte, logGrowthSize), f.offset)
	}
	return count, err
}
