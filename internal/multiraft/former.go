package multiraft

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// GetFormerRecordPath names the empty file which says that SaveFormerReplicas has finished with metadataDirectory.
// It is among the quarantine files, so that it is deleted with them.
func GetFormerRecordPath(fileSystem vfs.FS, metadataDirectory string) string {
	return fileSystem.PathJoin(getQuarantineDirectory(fileSystem, metadataDirectory), fileSystem.PathBase(metadataDirectory)+".saved")
}

// WriteFormerRecord creates the file that GetFormerRecordPath names.
func WriteFormerRecord(fileSystem vfs.FS, metadataDirectory string) error {
	return createEmptyFile(fileSystem, GetFormerRecordPath(fileSystem, metadataDirectory))
}

// createEmptyFile also creates and syncs the directory of path.
func createEmptyFile(fileSystem vfs.FS, path string) error {
	if err := fileSystem.MkdirAll(fileSystem.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), metastore.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}
