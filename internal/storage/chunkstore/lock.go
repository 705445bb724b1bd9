package chunkstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

// lockDirectory keeps a second server, whose new metadata would adopt the disk, from using the directory.
// disk.ErrLocked is no deviceError, so it fails a start.
func (d *device) lockDirectory() error {
	locker, isShared := d.fileSystem.(disk.Locker)
	if !isShared || d.lock.Load() != nil {
		return nil
	}
	err := d.runAction(context.Background(), operation{class: classMaintenance, kind: operationInspect}, func() error {
		lock, err := locker.LockDirectory(d.directory)
		d.lock.Store(lock)
		return err
	})
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("lock body directory %s: %w", d.directory, disk.ErrLocked)
	}
	return err
}

// unlockDirectory closes the descriptor of the lock, which would keep the disk from being unmounted.
func (d *device) unlockDirectory() {
	if lock := d.lock.Swap(nil); lock != nil {
		_ = lock.Close() // A directory has nothing to flush.
	}
}

// updateLock holds the lock of a disk in service unless it is drained.
func (v *volume) updateLock() error {
	if v.isDraining.Load() && v.catalog.getTotals(v.getDiskID()).bodyCount == 0 {
		v.device.unlockDirectory()
		return nil
	}
	return v.device.lockDirectory()
}
