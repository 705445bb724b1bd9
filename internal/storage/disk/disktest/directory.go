package disktest

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

// Mount hides the directory at path behind the one with the same path in other, as a mount over it does.
// Open directories and files are not affected. A nil other ends that.
func (f *FileSystem) Mount(path string, other *FileSystem) {
	f.withLock(func() { f.mounts[filepath.Clean(path)] = other })
}

// resolve returns the volume that path is on.
func (f *FileSystem) resolve(path string) (volume *FileSystem) {
	f.withLock(func() { volume = cmp.Or(f.mounts[filepath.Clean(path)], f) })
	return volume
}

// GetDirectoryID implements disk.FileSystem. Like the kernel, which has it in a cache, it does not access the device.
func (f *FileSystem) GetDirectoryID(path string) (id disk.DirectoryID, err error) {
	volume := f.resolve(path)
	volume.withLock(func() {
		id = disk.DirectoryID{DeviceNumber: volume.number, Inode: volume.directories[filepath.Clean(path)]}
	})
	if id.Inode == 0 {
		return id, fmt.Errorf("%s: %w", path, fs.ErrNotExist)
	}
	return id, nil
}

// OpenDirectory implements disk.FileSystem.
func (f *FileSystem) OpenDirectory(path string) (opened disk.Directory, err error) {
	volume := f.resolve(path)
	err = volume.runOnDirectory(OpInspect, path, func(path string) error {
		volume.openDirectoryCount++
		opened = &directory{volume: volume, path: path, inode: volume.directories[path]}
		return nil
	})
	return opened, err
}

// directory becomes empty and unwritable once its path is removed, even if that is created again.
type directory struct {
	volume   *FileSystem
	path     string
	inode    uint64
	isClosed atomic.Bool
}

// getPath returns a path in an absent directory after a removal.
func (d *directory) getPath(name string) (path string) {
	if d.isClosed.Load() {
		panic(d.path + " used after Close")
	}
	d.volume.withLock(func() {
		if path = d.path; d.volume.directories[path] != d.inode {
			path += " (deleted)"
		}
	})
	return filepath.Join(path, name)
}

func (d *directory) GetID() disk.DirectoryID {
	return disk.DirectoryID{DeviceNumber: d.volume.number, Inode: d.inode}
}

// Lock excludes every other open directory, as flock does.
func (d *directory) Lock() (err error) {
	d.volume.withLock(func() {
		if holder := d.volume.lockHolders[d.inode]; holder != nil && holder != d {
			err = fmt.Errorf("%s: %w", d.path, disk.ErrLocked)
		} else {
			d.volume.lockHolders[d.inode] = d
		}
	})
	return err
}

func (d *directory) Unlock() error {
	d.volume.withLock(func() {
		if d.volume.lockHolders[d.inode] == d {
			delete(d.volume.lockHolders, d.inode)
		}
	})
	return nil
}

func (d *directory) List() ([]string, error)               { return d.volume.List(d.getPath("")) }
func (d *directory) Sync() error                           { return d.volume.SyncDirectory(d.getPath("")) }
func (d *directory) Create(name string) (disk.File, error) { return d.volume.Create(d.getPath(name)) }
func (d *directory) Open(name string) (disk.File, error)   { return d.volume.Open(d.getPath(name)) }
func (d *directory) GetSize(name string) (int64, error)    { return d.volume.GetSize(d.getPath(name)) }
func (d *directory) Remove(name string) error              { return d.volume.Remove(d.getPath(name)) }

func (d *directory) OpenReadOnly(name string) (disk.File, error) {
	return d.volume.OpenReadOnly(d.getPath(name))
}

func (d *directory) Rename(oldName, newName string) error {
	return d.volume.Rename(d.getPath(oldName), d.getPath(newName))
}

func (d *directory) Close() error {
	if d.isClosed.Swap(true) {
		panic(d.path + " closed twice")
	}
	d.volume.withLock(func() { d.volume.openDirectoryCount-- })
	return d.Unlock()
}
