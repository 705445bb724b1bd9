package metastore

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
)

// corruptionFlagName names the file that keeps a database from opening again after a read found it corrupt.
const corruptionFlagName = "CORRUPT"

// corruptionReport delivers the first corruption of a database.
type corruptionReport struct {
	isReported atomic.Bool
	errors     chan error
}

// ReportCorruption durably marks the database, so that Open refuses it with ErrCorrupt and only Salvage reads it.
func (s *Store) ReportCorruption(cause error) {
	fileSystem := s.Options.FS
	flag, err := fileSystem.Create(fileSystem.PathJoin(s.Directory, corruptionFlagName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(flag.Close(), SyncDirectory(fileSystem, s.Directory))
	}
	if !s.corruption.isReported.Swap(true) {
		s.corruption.errors <- fmt.Errorf("%w: %w", ErrCorrupt, errors.Join(cause, err))
	}
}

// handleCorruptBlock runs inside the failed read, which then returns its error.
func (s *Store) handleCorruptBlock(info pebble.DataCorruptionInfo, delayer async.Delayer) {
	if s.IsCorrupt() {
		delayer.Delay(retryDelay)
	} else {
		s.ReportCorruption(fmt.Errorf("%s: %w", info.Path, info.Details))
	}
}

// WatchCorruption returns a channel that delivers one ErrCorrupt after ReportCorruption.
func (s *Store) WatchCorruption() <-chan error { return s.corruption.errors }

// IsCorrupt reports whether ReportCorruption was called.
func (s *Store) IsCorrupt() bool { return s.corruption.isReported.Load() }

// markDamage adds ErrCorrupt to err if isDamage holds.
func markDamage(err error) error {
	if isDamage(err) {
		return errors.Join(ErrCorrupt, err)
	}
	return err
}

// isDamage reports whether an error of Pebble is caused by the content of the directory.
// Pebble does not mark a missing file or a truncated table as corruption, and has no error value for the latter.
func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		errors.Is(err, pebble.ErrDBDoesNotExist) || err != nil && strings.Contains(err.Error(), "object size mismatch")
}
