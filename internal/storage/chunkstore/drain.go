package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
)

// maxDrainBatchBytes bounds the bodies that a drain holds in memory.
const maxDrainBatchBytes = 8 << 20

var errDrainCanceled = errors.New("the drain was canceled")

func isSameDirectory(first, second string) bool {
	return filepath.Clean(first) == filepath.Clean(second)
}

// DrainDisk stops writes to directory and moves its bodies to the other disks. When it returns nil, the index
// durably names no body there, only segments with corrupt copies remain, and the disk takes no writes until
// CancelDrain or until its directory is emptied.
// After an error the disk takes writes again. After a crash it does not, and a second call continues the move.
func (s *Store) DrainDisk(ctx context.Context, directory string) error {
	if err := s.beginTask(); err != nil {
		return err
	}
	defer s.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	v, err := s.beginDrain(directory)
	if err != nil {
		return fmt.Errorf("drain %s: %w", directory, err)
	}
	key := tableDraining.makeNumericKey(uint64(v.getDiskID()))
	if err = s.config.Metadata.Set(key, nil, pebble.Sync); err == nil {
		err = s.moveAllBodies(ctx, v)
	}
	if err == nil {
		err = v.waitForSegmentRemoval(ctx)
	}
	if err == nil {
		return s.config.Metadata.Sync()
	}
	return fmt.Errorf("drain %s: %w", directory, errors.Join(err, s.endDrain(v)))
}

// CancelDrain makes a draining or drained directory take writes again. A running DrainDisk then fails.
func (s *Store) CancelDrain(directory string) error {
	if err := s.beginTask(); err != nil {
		return err
	}
	defer s.tasks.Done()
	v, err := s.findVolume(directory)
	if err != nil {
		return fmt.Errorf("cancel the drain of %s: %w", directory, err)
	}
	return s.endDrain(v)
}

func (s *Store) endDrain(v *volume) error {
	v.isDraining.Store(false)
	return s.config.Metadata.Delete(tableDraining.makeNumericKey(uint64(v.getDiskID())), pebble.Sync)
}

func (s *Store) findVolume(directory string) (*volume, error) {
	for _, v := range s.volumes {
		if isSameDirectory(v.device.directory, directory) {
			return v, nil
		}
	}
	return nil, fmt.Errorf("not one of the body directories %q", s.config.Directories)
}

func (s *Store) beginDrain(directory string) (*volume, error) {
	drained, err := s.findVolume(directory)
	if err != nil {
		return nil, err
	}
	if status := drained.getStatus(); status.State == DiskFailed {
		return nil, fmt.Errorf("disk is out of service, so repair already moves its bodies: %s", status.Error)
	}
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	if !slices.ContainsFunc(s.volumes, func(v *volume) bool { return v != drained && v.isWritable() }) {
		return nil, fmt.Errorf("no other disk can take its bodies: %w", ErrNoDisk)
	}
	if err := s.checkDrainSpace(drained); err != nil {
		return nil, err
	}
	drained.isDraining.Store(true)
	return drained, nil
}

// moveAllBodies passes over the index until v is empty. A later pass finds what an earlier one raced with.
func (s *Store) moveAllBodies(ctx context.Context, v *volume) error {
	const maxPassCount = 8
	// Writers index nothing on a draining disk, so this waits for the last transaction that could.
	if err := s.catalog.update(func(*transaction) {}); err != nil {
		return err
	}
	runPass := func(table table) (isDone bool, err error) {
		err = table.forEachPage(s.config.Metadata,
			func(entry IndexEntry) bool { return entry.DiskID == v.getDiskID() },
			func(rows []indexRow) error { return s.drainBodies(ctx, v, rows) })
		bodyCount, failure := v.checkDrain()
		return bodyCount == 0, cmp.Or(failure, err)
	}
	for range maxPassCount {
		isDone, err := runPass(tableIndex)
		if isDone && err == nil {
			// A copy that an I/O error has quarantined may be intact. No other can enter the quarantine now.
			isDone, err = runPass(tableQuarantine)
		}
		if isDone || err != nil {
			return err
		}
	}
	return fmt.Errorf("bodies remain after %d passes", maxPassCount)
}

// waitForSegmentRemoval returns once maintenance has unlinked the empty segments of a drained disk.
func (v *volume) waitForSegmentRemoval(ctx context.Context) error {
	isEmpty := func(segment *segment) bool { return segment.getRow().isEmpty() }
	for v.retireIdleWriters(isEmpty); slices.ContainsFunc(v.catalog.listSegments(v.getDiskID()), isEmpty); {
		if _, err := v.checkDrain(); err != nil {
			return err
		}
		if !async.Sleep(ctx, minPause) {
			return ctx.Err()
		}
	}
	return nil
}

// checkDrain returns the number of bodies left on v, and the reason why its drain cannot continue.
func (v *volume) checkDrain() (bodyCount int64, err error) {
	bodyCount = v.catalog.getTotals(v.getDiskID()).bodyCount
	if !v.isDraining.Load() {
		return bodyCount, errDrainCanceled
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return bodyCount, v.failure
}

// drainBodies moves rows of v for as long as its drain may continue.
func (s *Store) drainBodies(ctx context.Context, v *volume, rows []indexRow) error {
	for batch := range splitRows(rows, maxDrainBatchBytes) {
		if _, err := v.checkDrain(); err != nil {
			return err
		}
		if err := s.paceMove(ctx, ClassMove, batch, func() error { return s.moveBodies(ctx, batch) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}
