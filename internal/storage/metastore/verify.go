package metastore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// VerifyNextFile rereads one table file from the device, bypassing the block cache and the page cache.
// A pass starts with cursor zero and ends when next is zero. The error wraps ErrCorrupt if a file is damaged.
//
// The first step checks the manifest and flushes the memtables, so that no row depends on an earlier write-ahead
// log. The pass goes from the newest table to the oldest. A table that is compacted meanwhile has just been read.
func (s *Store) VerifyNextFile(ctx context.Context, cursor uint64) (next uint64, byteCount int64, err error) {
	if cursor == 0 {
		return math.MaxUint64, 0, s.startVerification(ctx)
	}
	table, err := s.findTableBefore(cursor)
	if table == nil {
		return 0, 0, err
	}
	next = uint64(table.FileNum)
	path := s.Options.FS.PathJoin(s.Directory, table.BackingSSTNum.String()+tableSuffix)
	if err := verifyTwice(path, func() error { return s.verifyTable(ctx, path) }); err != nil {
		// A compaction may have removed the file.
		if current, listErr := s.findTableBefore(next + 1); listErr != nil || current != nil && current.FileNum == table.FileNum {
			return 0, 0, err
		}
	}
	return next, int64(table.Size), nil
}

func (s *Store) startVerification(ctx context.Context) error {
	err := verifyTwice(s.Directory, func() error { return verifyManifests(uncachedFileSystem{s.Options.FS}, s.Directory, true) })
	if err != nil {
		return err
	}
	return s.flushMemtables(ctx)
}

// flushMemtables starts a new write-ahead log, and returns once no row depends on an earlier one.
func (s *Store) flushMemtables(ctx context.Context) error {
	flushed, err := s.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// findTableBefore returns the live table with the highest number below number, or nil.
func (s *Store) findTableBefore(number uint64) (found *pebble.SSTableInfo, err error) {
	levels, err := s.SSTables()
	for _, table := range slices.Concat(levels...) {
		if uint64(table.FileNum) < number && (found == nil || table.FileNum > found.FileNum) {
			found = new(table)
		}
	}
	return found, err
}

// verifyTwice wraps a repeated error of verify in ErrCorrupt, unless the error says nothing about the file's content.
func verifyTwice(path string, verify func() error) error {
	err := verify()
	if err != nil {
		err = verify()
	}
	unrelatedCauses := []error{nil, fs.ErrPermission, context.Canceled, context.DeadlineExceeded}
	isSystemError := errors.As(err, new(syscall.Errno)) && !isDamage(err)
	if isSystemError || slices.ContainsFunc(unrelatedCauses, func(cause error) bool { return errors.Is(err, cause) }) {
		return err
	}
	return fmt.Errorf("%s: %w: %w", path, ErrCorrupt, err)
}

func (s *Store) verifyTable(ctx context.Context, path string) error {
	file, err := uncachedFileSystem{s.Options.FS}.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	// These options name no block cache.
	reader, err := sstable.NewReader(ctx, readable, s.Options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// uncachedFileSystem evicts each file that it opens from the page cache.
type uncachedFileSystem struct{ vfs.FS }

func (f uncachedFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err == nil && file.Fd() != vfs.InvalidFd {
		evictCachedPages(file.Fd())
	}
	return file, err
}
