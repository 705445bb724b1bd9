package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// formerSaveTimeout is shorter than the timeout of a recovery's request, so that its caller learns the cause.
	formerSaveTimeout = 5 * time.Second
	// formerMemoryBytes is that of each of the two databases that saveFormerReplicas opens beside the node's own.
	formerMemoryBytes = 8 << 20
)

// waitForFormerReplicas returns nil once the quarantine files include the replicas of all earlier incarnations in the
// data directory. The work continues after a timeout.
func (n *Node) waitForFormerReplicas(ctx context.Context) error {
	result := make(chan error, 1)
	n.formerSaves.Go(func() {
		n.formerSaveLock <- struct{}{}
		defer func() { <-n.formerSaveLock }()
		result <- n.saveAllFormerReplicas()
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(formerSaveTimeout):
		return fmt.Errorf("%s is still reading %s*; its log has the progress", n.config.Name, n.getDataPath(quarantinedDirectoryPrefix))
	}
}

// saveAllFormerReplicas omits the directories of the running incarnation, whose rows a salvage has copied.
func (n *Node) saveAllFormerReplicas() error {
	fileSystem := n.environment.MetadataFileSystem
	names, err := fileSystem.List(n.config.DataDirectory)
	slices.Sort(names)
	for _, name := range names {
		if !strings.HasPrefix(name, quarantinedDirectoryPrefix) {
			continue
		}
		if _, statErr := fileSystem.Stat(fileSystem.PathJoin(n.getDataPath(name), fmt.Sprintf(identityFileFormat, uint64(n.Endpoint.Node())))); statErr != nil {
			err = errors.Join(err, n.saveFormerReplicasOnce(name))
		}
	}
	return err
}

// saveFormerReplicasOnce returns an error unless the directory's replicas are saved or no repetition could read them.
func (n *Node) saveFormerReplicasOnce(directoryName string) error {
	fileSystem, directory := n.environment.MetadataFileSystem, n.getDataPath(directoryName)
	recordPath := multiraft.GetFormerRecordPath(fileSystem, directory)
	if _, err := fileSystem.Stat(recordPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := n.saveFormerReplicas(directoryName, metastore.Salvage, multiraft.CauseReplaced)
	if errors.Is(err, metastore.ErrCorrupt) {
		err = n.saveFormerReplicas(directoryName, metastore.SalvageEarlierState, "a damaged manifest or write-ahead log, whose later writes are lost")
	}
	if err != nil {
		n.config.Logger.Warn("could not save the replicas of quarantined metadata for a recovery", "directory", directory, "error", err)
		if !errors.Is(err, metastore.ErrCorrupt) {
			return fmt.Errorf("read %s on %s: %w", directory, n.config.Name, err)
		}
	}
	return multiraft.WriteFormerRecord(fileSystem, directory)
}

// saveFormerReplicas keeps what salvage reads of a quarantined directory, for use by a recovery alone.
func (n *Node) saveFormerReplicas(
	directoryName string, salvage func(metastore.Config, *metastore.Store) (*metastore.SalvageResult, error), cause string,
) (err error) {
	source, destination := n.makeMetadataConfig(directoryName), n.makeMetadataConfig(unfinishedSalvageDirectoryName)
	source.MemoryBytes = min(source.MemoryBytes, formerMemoryBytes)
	destination.MemoryBytes = source.MemoryBytes
	if err := errors.Join(destination.FileSystem.RemoveAll(destination.Directory), n.checkSpaceForTwoCopies(source.Directory)); err != nil {
		return err
	}
	store, err := metastore.Open(destination)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close(), destination.FileSystem.RemoveAll(destination.Directory)) }()
	result, err := salvage(source, store)
	if err != nil {
		return err
	}
	n.config.Logger.Warn("read quarantined metadata", "directory", source.Directory, "cause", cause, "unreadable_keys", fmt.Sprintf("%x", result.Unreadable))
	clusterMap, err := control.ReadLocalMap(store)
	if clusterMap == nil || err != nil {
		return errors.Join(fmt.Errorf("%w: no readable map names its cluster", metastore.ErrCorrupt), err)
	}
	return multiraft.SaveFormerReplicas(store, clusterMap.ClusterID, cause, result)
}

// checkSpaceForTwoCopies keeps saveFormerReplicas from using up the ballast, which would end the process.
func (n *Node) checkSpaceForTwoCopies(directory string) error {
	fileSystem := n.environment.MetadataFileSystem
	names, listErr := fileSystem.List(directory)
	usage, err := fileSystem.GetDiskUsage(directory)
	var requiredBytes uint64
	for _, name := range names {
		if info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name)); err == nil {
			requiredBytes += 2 * uint64(info.Size())
		}
	}
	if err == nil && usage.AvailBytes < requiredBytes {
		return fmt.Errorf("%d bytes are free, expected at least %d", usage.AvailBytes, requiredBytes)
	}
	return errors.Join(listErr, err)
}
