package cryptfs

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An empty marker file is durable in a directory before any ciphertext is. Its name starts like those of Pebble's
// markers but lacks their fields, so Pebble and every release without this package refuse the directory before they
// read a file. They would otherwise take the ciphertext for corruption.
const (
	// partialMarkerName says that plain files may remain.
	partialMarkerName  = "marker.partly-encrypted-needs-metadata-key-file"
	completeMarkerName = "marker.encrypted-needs-metadata-key-file"
)

func isMarkerName(name string) bool { return name == partialMarkerName || name == completeMarkerName }

// markDirectory durably creates a marker unless directory has one.
func (f *FileSystem) markDirectory(directory string) error {
	for _, name := range []string{completeMarkerName, partialMarkerName} {
		if _, err := f.FS.Stat(f.PathJoin(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	name := completeMarkerName
	if f.hasPlainFiles {
		name = partialMarkerName
	}
	file, err := f.FS.Create(f.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.syncDirectory(directory))
}

// markComplete follows the rewrite of the last plain file in directory.
func (f *FileSystem) markComplete(directory string) error {
	if err := f.syncDirectory(directory); err != nil {
		return err
	}
	if err := f.Rename(f.PathJoin(directory, partialMarkerName), f.PathJoin(directory, completeMarkerName)); err != nil {
		return err
	}
	return f.syncDirectory(directory)
}

func (f *FileSystem) syncDirectory(directory string) error {
	file, err := f.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
