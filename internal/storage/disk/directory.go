package disk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// ErrLocked means that another process has locked a directory.
var ErrLocked = errors.New("another kavrel server uses it; stop that one, or choose another directory")

// osDirectory is a Directory of the operating system.
type osDirectory struct {
	file *os.File
	id   DirectoryID
}

// OpenDirectory implements FileSystem.
func (OS) OpenDirectory(path string) (Directory, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	d := &osDirectory{file: file}
	status, err := d.statFile(".")
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	d.id = makeDirectoryID(&status)
	return d, nil
}

// GetDirectoryID implements FileSystem.
func (OS) GetDirectoryID(path string) (DirectoryID, error) {
	status, err := statPath(path)
	return makeDirectoryID(&status), err
}

func makeDirectoryID(status *unix.Stat_t) DirectoryID {
	return DirectoryID{DeviceNumber: uint64(status.Dev), Inode: status.Ino} //nolint:unconvert // Dev is an int32 on macOS.
}

func (d *osDirectory) getPath(name string) string { return filepath.Join(d.file.Name(), name) }

// run is runSystemCall with the descriptor of d, which Close cannot pass to another file during call.
func (d *osDirectory) run(operation, name string, call func(descriptor int) error) error {
	return runSystemCall(operation, d.getPath(name), func() (callErr error) {
		connection, err := d.file.SyscallConn()
		if err == nil {
			err = connection.Control(func(descriptor uintptr) { callErr = call(int(descriptor)) })
		}
		return cmp.Or(err, callErr)
	})
}

func (d *osDirectory) statFile(name string) (status unix.Stat_t, err error) {
	err = d.run("stat", name, func(directory int) error { return unix.Fstatat(directory, name, &status, 0) })
	return status, err
}

func (d *osDirectory) openDescriptor(name string, flags int) (descriptor int, err error) {
	err = d.run("open", name, func(directory int) (err error) {
		descriptor, err = unix.Openat(directory, name, flags|unix.O_CLOEXEC, 0o640)
		return err
	})
	return descriptor, err
}

func (d *osDirectory) GetID() DirectoryID { return d.id }

// Lock needs no free space, because the lock is on the directory itself.
func (d *osDirectory) Lock() error {
	err := d.run("lock", ".", func(directory int) error { return unix.Flock(directory, unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("%s: %w", d.file.Name(), ErrLocked)
	}
	return err
}

func (d *osDirectory) Unlock() error {
	return d.run("unlock", ".", func(directory int) error { return unix.Flock(directory, unix.LOCK_UN) })
}

// List uses a descriptor of its own, since a listing moves its offset.
func (d *osDirectory) List() ([]string, error) {
	descriptor, err := d.openDescriptor(".", unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	listing := os.NewFile(uintptr(descriptor), d.file.Name())
	names, err := listing.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, listing.Close())
}

func (d *osDirectory) Sync() error { return d.file.Sync() }

func (d *osDirectory) Create(name string) (File, error) { return d.openFile(name, createFlags) }

func (d *osDirectory) Open(name string) (File, error) { return d.openFile(name, unix.O_RDWR) }

func (d *osDirectory) OpenReadOnly(name string) (File, error) { return d.openFile(name, unix.O_RDONLY) }

func (d *osDirectory) openFile(name string, flags int) (File, error) {
	descriptor, err := d.openDescriptor(name, flags)
	if err != nil {
		return nil, err
	}
	return newFile(descriptor, d.getPath(name), func() (unix.Stat_t, error) { return d.statFile(name) })
}

func (d *osDirectory) GetSize(name string) (int64, error) {
	status, err := d.statFile(name)
	return status.Size, err
}

func (d *osDirectory) Rename(oldName, newName string) error {
	return d.run("rename", oldName, func(directory int) error { return unix.Renameat(directory, oldName, directory, newName) })
}

func (d *osDirectory) Remove(name string) error {
	return d.run("remove", name, func(directory int) error { return unix.Unlinkat(directory, name, 0) })
}

func (d *osDirectory) Close() error { return d.file.Close() }
