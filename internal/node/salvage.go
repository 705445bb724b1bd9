package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Subdirectories of the data directory. A salvage builds its database and its quarantine files in the second, and gives
// that database the third name once it is complete.
const (
	metadataDirectoryName          = "metadata"
	unfinishedSalvageDirectoryName = "metadata.salvaging"
	finishedSalvageDirectoryName   = "metadata.salvaged"
	quarantinedDirectoryPrefix     = "metadata.suspect-"
)

// unfinishedDatabaseName is nested, because quarantine files are written beside their database.
const unfinishedDatabaseName = unfinishedSalvageDirectoryName + "/" + metadataDirectoryName

func (n *Node) getDataPath(name string) string {
	return n.environment.MetadataFileSystem.PathJoin(n.config.DataDirectory, name)
}

func (n *Node) renameDirectory(oldName, newName string) error {
	if err := n.environment.MetadataFileSystem.Rename(n.getDataPath(oldName), n.getDataPath(newName)); err != nil {
		return err
	}
	return metastore.SyncDirectory(n.environment.MetadataFileSystem, n.config.DataDirectory)
}

// quarantineMetadata renames the metadata directory. Unless a salvaged one replaces it, the node starts as a new
// incarnation. The bodies stay, and the chunk store indexes them again. A recovery can still use the replicas.
func (n *Node) quarantineMetadata(cause error) error {
	return n.quarantineMetadataAs(generateQuarantinedDirectoryName(), cause)
}

func generateQuarantinedDirectoryName() string {
	return quarantinedDirectoryPrefix + multiraft.GenerateQuarantineLabel()
}

func (n *Node) quarantineMetadataAs(name string, cause error) error {
	n.config.Logger.Warn("quarantining the metadata directory", "directory", n.getDataPath(name), "cause", cause)
	if err := n.renameDirectory(metadataDirectoryName, name); err != nil {
		return fmt.Errorf("quarantine the metadata: %w", err)
	}
	return nil
}

// replaceMetadata quarantines the metadata with which the node could not start, after a salvage if it is corrupt.
func (n *Node) replaceMetadata(cause error) error {
	if !errors.Is(cause, metastore.ErrCorrupt) {
		return n.quarantineMetadata(cause)
	}
	if n.checkSpaceForTwoCopies(n.getDataPath(metadataDirectoryName)) != nil {
		name := generateQuarantinedDirectoryName()
		err := n.salvageMetadataWithLinks(name)
		if err == nil {
			return n.quarantineMetadataAs(name, cause)
		}
		n.config.Logger.Warn("could not salvage the metadata by hard links", "error", err)
	}
	err := n.salvageMetadata()
	if err == nil {
		return n.quarantineMetadata(cause)
	}
	if !errors.Is(err, metastore.ErrCorrupt) {
		return fmt.Errorf("salvage the corrupt metadata, which needs free space of up to twice its size: %w", err)
	}
	name := generateQuarantinedDirectoryName()
	if err := n.quarantineMetadataAs(name, err); err != nil {
		return err
	}
	// The damage may spread, so the rows are read now. A failure is logged, and a recovery repeats the attempt.
	_ = n.saveFormerReplicasOnce(name)
	return nil
}

// salvageMetadata prepares a database with the readable rows of the corrupt one, which installSalvagedMetadata
// puts in its place. It returns metastore.ErrCorrupt if no row can be trusted.
func (n *Node) salvageMetadata() error {
	destination, err := metastore.Open(n.makeMetadataConfig(unfinishedDatabaseName))
	if err == nil {
		err = errors.Join(n.copyIntactState(destination), destination.Close())
	}
	return n.finishSalvage(err)
}

// finishSalvage marks the new database as complete or, after err, deletes it.
func (n *Node) finishSalvage(err error) error {
	if err == nil {
		// Without the file, the start has no evidence of a copy.
		_ = n.getOriginFile(metadataDirectoryName).passVerdict(n.getOriginFile(unfinishedDatabaseName))
		// This precedes the rename of the source, because the previous release deletes the unfinished directory at its start.
		err = multiraft.MoveQuarantineFiles(n.environment.MetadataFileSystem, n.getDataPath(unfinishedDatabaseName), n.getDataPath(metadataDirectoryName))
	}
	if err != nil {
		return errors.Join(err, n.discardSalvage())
	}
	return n.renameDirectory(unfinishedDatabaseName, finishedSalvageDirectoryName)
}

// discardSalvage deletes the database and the quarantine files of a salvage whose source is still in place.
func (n *Node) discardSalvage() error {
	fileSystem := n.environment.MetadataFileSystem
	return errors.Join(fileSystem.RemoveAll(n.getDataPath(finishedSalvageDirectoryName)),
		fileSystem.RemoveAll(n.getDataPath(unfinishedSalvageDirectoryName)),
		multiraft.RemoveMovedQuarantineFiles(fileSystem, n.getDataPath(metadataDirectoryName)))
}

// salvageMetadataWithLinks is salvageMetadata for a volume without space for a copy. The caller renames the
// source to quarantinedName.
func (n *Node) salvageMetadataWithLinks(quarantinedName string) error {
	directory := n.getDataPath(unfinishedDatabaseName)
	n.config.Logger.Warn("the metadata is corrupt, and a copy may not fit; linking its intact tables", "directory", directory)
	destination, result, err := metastore.SalvageWithLinks(n.makeMetadataConfig(metadataDirectoryName), directory)
	if err == nil {
		err = errors.Join(n.discardDamagedState(destination, result), destination.Close(),
			n.writeLinkedSource(linkedSource{DirectoryName: quarantinedName, DamagedNames: result.DamagedTableNames}))
	}
	return n.finishSalvage(err)
}

func (n *Node) copyIntactState(destination *metastore.Store) error {
	n.config.Logger.Warn("the metadata is corrupt; copying its readable rows, which needs free space of up to twice its size", "directory", destination.Directory)
	result, err := metastore.Salvage(n.makeMetadataConfig(metadataDirectoryName), destination)
	if err != nil {
		return err
	}
	return n.discardDamagedState(destination, result)
}

// discardDamagedState quarantines the replicas, and empties the derived key spaces, that have lost rows in a salvage.
func (n *Node) discardDamagedState(destination *metastore.Store, result *metastore.SalvageResult) error {
	id, err := n.salvageIdentity(destination)
	if err != nil {
		return err
	}
	spaces := listInvalidSpaces(result.Unreadable)
	for _, space := range spaces {
		err = errors.Join(err, metastore.DeletePrefix(destination, []byte{byte(space)}))
	}
	if slices.Contains(spaces, metastore.SpaceControl) && len(result.Unreadable.Intersect(metastore.SpaceState.MakeGroupKey(cluster.ControlGroup))) == 0 {
		err = errors.Join(err, control.RestoreLocalMap(destination))
	}
	if err != nil {
		return err
	}
	groups, err := multiraft.QuarantineDamagedReplicas(destination, id, result)
	err = errors.Join(err, scrub.RecordSalvage(destination, groups))
	if err != nil {
		return err
	}
	n.config.Logger.Warn("salvaged the metadata", "quarantined_groups", fmt.Sprint(groups),
		"rebuilt_key_spaces", fmt.Sprintf("%c", spaces), "unreadable_keys", fmt.Sprintf("%x", result.Unreadable))
	return destination.Flush()
}

// listInvalidSpaces returns the derived key spaces that must be emptied, so that their owners build them again.
func listInvalidSpaces(unreadable metastore.KeyRanges) []metastore.Space {
	// Without its progress rows, repair scans every replica, which restores the missing set.
	spaces := []metastore.Space{metastore.SpaceRepair}
	if unreadable.OverlapsSpace(metastore.SpaceBodyIndex, metastore.SpaceDisk) {
		spaces = append(spaces, metastore.SpaceBodyIndex, metastore.SpaceDisk)
	}
	for _, space := range []metastore.Space{metastore.SpaceControl, metastore.SpaceUnverified} {
		if unreadable.OverlapsSpace(space) {
			spaces = append(spaces, space)
		}
	}
	return spaces
}

// installSalvagedMetadata runs before each start. It completes a salvage whose source is already quarantined,
// and discards any other that a crash interrupted.
func (n *Node) installSalvagedMetadata() error {
	_, err := n.environment.MetadataFileSystem.Stat(n.getDataPath(metadataDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		err = n.renameDirectory(finishedSalvageDirectoryName, metadataDirectoryName)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := n.unlinkSalvagedFiles(); err != nil {
		n.config.Logger.Warn("could not delete the salvaged files of quarantined metadata", "error", err)
	}
	return n.discardSalvage()
}
