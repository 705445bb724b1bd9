package multiraft

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// movedNamesDirectoryName is in the source of a salvage. It has an empty file with the name of each quarantine file
// that the salvage moves. The rename of the source thus commits those files in the same step as the new database.
const movedNamesDirectoryName = "quarantine-names"

// MoveQuarantineFiles durably moves the quarantine files of the database in salvagedDirectory to those of its source,
// the database in sourceDirectory. RemoveMovedQuarantineFiles undoes that until sourceDirectory is renamed.
func MoveQuarantineFiles(fileSystem vfs.FS, salvagedDirectory, sourceDirectory string) error {
	staging, destination := getQuarantineDirectory(fileSystem, salvagedDirectory), getQuarantineDirectory(fileSystem, sourceDirectory)
	names, err := listQuarantineNames(fileSystem, staging)
	if len(names) == 0 || err != nil {
		return err
	}
	namesDirectory := fileSystem.PathJoin(sourceDirectory, movedNamesDirectoryName)
	for _, name := range names {
		err = errors.Join(err, createEmptyFile(fileSystem, fileSystem.PathJoin(namesDirectory, name)))
	}
	err = errors.Join(err, metastore.SyncDirectory(fileSystem, sourceDirectory), fileSystem.MkdirAll(destination, 0o700),
		metastore.SyncDirectory(fileSystem, fileSystem.PathDir(destination)))
	for _, name := range names {
		if err == nil {
			err = fileSystem.Rename(fileSystem.PathJoin(staging, name), fileSystem.PathJoin(destination, name))
		}
	}
	return errors.Join(err, metastore.SyncDirectory(fileSystem, destination))
}

// RemoveMovedQuarantineFiles deletes the files that MoveQuarantineFiles has moved for the database in sourceDirectory,
// which still has their rows.
func RemoveMovedQuarantineFiles(fileSystem vfs.FS, sourceDirectory string) error {
	// The names stay, because they are unique and a deletion may not be durable yet.
	names, err := listQuarantineNames(fileSystem, fileSystem.PathJoin(sourceDirectory, movedNamesDirectoryName))
	for _, name := range names {
		err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(getQuarantineDirectory(fileSystem, sourceDirectory), name)))
	}
	return err
}

func getQuarantineDirectory(fileSystem vfs.FS, metadataDirectory string) string {
	return fileSystem.PathJoin(fileSystem.PathDir(metadataDirectory), quarantineDirectoryName)
}

// listQuarantineNames returns the sorted names with quarantineFileSuffix in directory, which may be absent.
func listQuarantineNames(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, quarantineFileSuffix) }), err
}
