package metastore

import (
	"errors"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	tableSuffix = ".sst"
	// retryDelay paces Pebble, which repeats a failed flush, compaction or statistics job immediately until it is closed.
	retryDelay = 100 * time.Millisecond
)

// backoffFileSystem returns each I/O error of a table after retryDelay. The delay cannot be in the BackgroundError
// event, which Pebble calls with the database's mutex locked.
type backoffFileSystem struct {
	vfs.FS
	delayer async.Delayer
}

// delayIOError does not delay the error of an absent file, which Pebble reports as corruption.
func delayIOError(delayer async.Delayer, err error) error {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) {
		delayer.Delay(retryDelay)
	}
	return err
}

func (f *backoffFileSystem) Unwrap() vfs.FS { return f.FS }

func (f *backoffFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.wrapTable(path, file, err)
}

func (f *backoffFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapTable(path, file, err)
}

func (f *backoffFileSystem) wrapTable(path string, file vfs.File, err error) (vfs.File, error) {
	switch {
	case !strings.HasSuffix(path, tableSuffix):
		return file, err
	case err != nil:
		return nil, delayIOError(f.delayer, err)
	}
	return backoffFile{file, f.delayer}, nil
}

type backoffFile struct {
	vfs.File
	delayer async.Delayer
}

func (f backoffFile) ReadAt(output []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(output, offset)
	return count, delayIOError(f.delayer, err)
}

func (f backoffFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, delayIOError(f.delayer, err)
}

func (f backoffFile) Sync() error { return delayIOError(f.delayer, f.File.Sync()) }

func (f backoffFile) SyncData() error { return delayIOError(f.delayer, f.File.SyncData()) }
