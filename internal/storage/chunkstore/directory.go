package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

// A device modifies files only through the directory that it has bound. Its volume reads the label through that
// directory first, so no change can reach a disk that is mounted at the same path later.

// errUnbound refuses a modification of a device without a bound directory.
var errUnbound = fmt.Errorf("the directory is not open: %w", ErrNoDisk)

// sharedDirectory is an open directory with a reference count. A running call holds a reference.
type sharedDirectory struct {
	disk.Directory
	referenceCount atomic.Int32
}

func (s *sharedDirectory) release() {
	if s != nil && s.referenceCount.Add(-1) == 0 && s.Directory != nil {
		_ = s.Close() // A directory has nothing to flush.
	}
}

// bindDirectory opens the directory that has the device's path now. Its lock keeps a second server, whose new metadata
// would adopt the disk, from using it. disk.ErrLocked is no deviceError, so it fails a start.
func (d *device) bindDirectory() error {
	opened := &sharedDirectory{}
	opened.referenceCount.Store(1)
	err := d.runAction(context.Background(), operation{class: classMaintenance, kind: operationInspect, directory: opened}, func() (err error) {
		if opened.Directory, err = d.fileSystem.OpenDirectory(d.directory); err != nil {
			return err
		}
		return opened.Lock()
	})
	if err != nil {
		if opened.release(); errors.Is(err, disk.ErrLocked) {
			return fmt.Errorf("lock body directory %s: %w", d.directory, disk.ErrLocked)
		}
		return err
	}
	d.mutex.Lock()
	previous := d.bound
	d.bound, d.directoryID = opened, opened.GetID()
	d.mutex.Unlock()
	previous.release()
	return nil
}

// unbindDirectory closes the directory after its running calls, because it would keep the disk from being unmounted.
// It releases the lock at once, since a hung call would keep this node from starting again, even after its process has exited.
func (d *device) unbindDirectory() {
	d.mutex.Lock()
	previous := d.bound
	d.bound = nil
	d.mutex.Unlock()
	if previous != nil {
		_ = previous.Unlock() // Close releases the lock too.
	}
	previous.release()
}

// acquireDirectory returns the bound directory, which the caller releases, or nil.
func (d *device) acquireDirectory() *sharedDirectory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bound != nil {
		d.bound.referenceCount.Add(1)
	}
	return d.bound
}

func (d *device) isBound() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.bound != nil
}

// runInDirectory is runOperation for a call of the bound directory. Without one, a call that only reads
// gets the directory that has the path, so that a disk which is out of service serves its bodies.
func runInDirectory[Value any](ctx context.Context, d *device, o operation, call func(disk.Directory) (Value, error)) (value Value, err error) {
	o.directory = d.acquireDirectory()
	defer o.directory.release()
	if o.directory == nil && (o.kind > operationInspect || o.opensWritable) {
		return value, errUnbound
	}
	return runOperation(ctx, d, o, func() (value Value, err error) {
		if o.directory != nil {
			return call(o.directory)
		}
		directory, err := d.fileSystem.OpenDirectory(d.directory)
		if err != nil {
			return value, err
		}
		defer directory.Close()
		return call(directory)
	})
}

func (d *device) runDirectoryAction(ctx context.Context, o operation, call func(disk.Directory) error) error {
	_, err := runInDirectory(ctx, d, o, func(directory disk.Directory) (struct{}, error) { return struct{}{}, call(directory) })
	return err
}

// checkPath fails if the directory that was last bound has been mounted over, renamed or removed.
func (d *device) checkPath() error {
	id, err := runOperation(context.Background(), d, operation{class: classMaintenance, kind: operationInspect},
		func() (disk.DirectoryID, error) { return d.fileSystem.GetDirectoryID(d.directory) })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil && id != d.directoryID {
		return deviceError{fmt.Errorf("%s was mounted over, renamed or replaced", d.directory)}
	}
	return err
}

// requireDirectory returns nil if the volume is in service and may modify its directory. It binds that of a drained disk again.
func (v *volume) requireDirectory() error {
	v.bindLock <- struct{}{}
	defer func() { <-v.bindLock }()
	if !v.isInService.Load() {
		return ErrNoDisk
	}
	if v.device.isBound() {
		return nil
	}
	err := v.device.bindDirectory()
	if err == nil {
		_, err = v.checkLabel()
	}
	if err != nil {
		v.device.unbindDirectory()
	}
	return err
}

// unbindIfDrained lets the operator unmount a drained disk between two rounds of maintenance.
func (v *volume) unbindIfDrained() {
	v.bindLock <- struct{}{}
	defer func() { <-v.bindLock }()
	if v.isDraining.Load() && v.catalog.getTotals(v.getDiskID()).bodyCount == 0 && v.areWritersIdle() {
		v.device.unbindDirectory()
	}
}
