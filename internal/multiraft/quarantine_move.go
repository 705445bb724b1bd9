package multiraft

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/metastore"
)

// MoveQuarantineFiles durably moves the complete quarantine files of a database in sourceDirectory to those of a
// database in destinationDirectory. A call after a crash moves the rest.
func MoveQuarantineFiles(fileSystem vfs.FS, sourceDirectory, destinationDirectory string) error {
	source := fileSystem.PathJoin(sourceDirectory, quarantineDirectoryName)
	destination := fileSystem.PathJoin(destinationDirectory, quarantineDirectoryName)
	names, err := fileSystem.List(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, fileSystem.MkdirAll(destination, 0o700)); err != nil {
		return err
	}
	err = metastore.SyncDirectory(fileSystem, destinationDirectory)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, quarantineFileSuffix) {
			err = fileSystem.Rename(fileSystem.PathJoin(source, name), fileSystem.PathJoin(destination, name))
		}
	}
	return errors.Join(err, metastore.SyncDirectory(fileSystem, destination))
}
