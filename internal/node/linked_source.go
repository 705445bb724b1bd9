package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// linkedSourceFileName is in a database from a salvage by hard links, until its source has lost those links.
// So it takes effect in the same rename as that database.
const linkedSourceFileName = "linked-source"

// linkedSource describes the quarantined source of a salvage by hard links.
type linkedSource struct {
	DirectoryName string `cbor:"1,keyasint"`
	// DamagedNames are the tables that the new database lacks.
	DamagedNames []string `cbor:"2,keyasint,omitempty"`
}

func (n *Node) writeLinkedSource(source linkedSource) error {
	fileSystem, directory := n.environment.MetadataFileSystem, n.getDataPath(unfinishedDatabaseName)
	file, err := fileSystem.Create(fileSystem.PathJoin(directory, linkedSourceFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(codec.Marshal(&source))
	return errors.Join(err, file.Sync(), file.Close(), metastore.SyncDirectory(fileSystem, directory))
}

// unlinkSalvagedFiles deletes the files that the metadata shares with its linkedSource, if it has one.
// Its compactions could otherwise free no space.
func (n *Node) unlinkSalvagedFiles() error {
	fileSystem := n.environment.MetadataFileSystem
	path := fileSystem.PathJoin(n.getDataPath(metadataDirectoryName), linkedSourceFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var source linkedSource
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close(), codec.Unmarshal(content, &source)); err != nil {
		return err
	}
	directory := n.getDataPath(source.DirectoryName)
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return fileSystem.Remove(path)
	}
	// The new database and the quarantine files have every readable row, so a recovery must not look for replicas here.
	err = errors.Join(err, multiraft.WriteFormerRecord(fileSystem, directory))
	for _, name := range names {
		if _, scanErr := fmt.Sscanf(name, identityFileFormat, new(uint64)); scanErr != nil && !slices.Contains(source.DamagedNames, name) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(directory, name)))
		}
	}
	if err = errors.Join(err, metastore.SyncDirectory(fileSystem, directory)); err != nil {
		return err
	}
	return fileSystem.Remove(path)
}
