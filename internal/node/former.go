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
	// formerMemoryBytes is that of each of the two databases that salvageFormerMetadata opens beside the node's own.
	formerMemoryBytes = 8 << 20
)

// waitForFormerReplicas returns nil once the quarantine files include the replicas of all earlier incarnations in the
// data directory.
func (n *Node) waitForFormerReplicas(ctx context.Context) error {
	return n.waitForFormerRead(ctx, n.saveAllFormerReplicas)
}

// waitForFormerMap returns the map of the latest quarantined directory that has a readable one, or a zero Branch.
func (n *Node) waitForFormerMap(ctx context.Context) (control.Branch, error) {
	if err := n.waitForFormerRead(ctx, n.loadFormerMap); err != nil {
		return control.Branch{}, err
	}
	return *n.formerMap, nil
}

// waitForFormerRead calls read as the only reader of quarantined metadata. The work continues after a timeout.
func (n *Node) waitForFormerRead(ctx context.Context, read func() error) error {
	result := make(chan error, 1)
	n.formerSaves.Go(func() {
		n.formerSaveLock <- struct{}{}
		defer func() { <-n.formerSaveLock }()
		result <- read()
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

// listFormerDirectories returns the names of the quarantined directories, the earliest first. It omits those of the
// running incarnation, whose rows a salvage has copied.
func (n *Node) listFormerDirectories() ([]string, error) {
	fileSystem := n.environment.MetadataFileSystem
	names, err := fileSystem.List(n.config.DataDirectory)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, quarantinedDirectoryPrefix) {
			return true
		}
		_, err := fileSystem.Stat(fileSystem.PathJoin(n.getDataPath(name), fmt.Sprintf(identityFileFormat, uint64(n.Endpoint.Node()))))
		return err == nil
	}), err
}

func (n *Node) listQuarantinedPaths() (paths []string) {
	// The result only selects the text of the status.
	names, _ := n.listFormerDirectories()
	for _, name := range names {
		paths = append(paths, n.getDataPath(name))
	}
	return paths
}

func (n *Node) loadFormerMap() error {
	if n.formerMap != nil {
		return nil
	}
	names, err := n.listFormerDirectories()
	var former control.Branch
	for index := len(names) - 1; index >= 0 && former.Map == nil && err == nil; index-- {
		err = n.readFormerMetadata(names[index], func(metadata formerMetadata) error {
			former = metadata.branch
			return nil
		})
	}
	if err == nil {
		n.formerMap = &former
	}
	return err
}

func (n *Node) saveAllFormerReplicas() error {
	names, err := n.listFormerDirectories()
	for _, name := range names {
		err = errors.Join(err, n.saveFormerReplicasOnce(name))
	}
	return err
}

// saveFormerReplicasOnce keeps the directory's replicas, for use by a recovery alone. It returns an error unless they
// are saved or no repetition could read them.
func (n *Node) saveFormerReplicasOnce(directoryName string) error {
	fileSystem, directory := n.environment.MetadataFileSystem, n.getDataPath(directoryName)
	recordPath := multiraft.GetFormerRecordPath(fileSystem, directory)
	if _, err := fileSystem.Stat(recordPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := n.readFormerMetadata(directoryName, func(metadata formerMetadata) error {
		return multiraft.SaveFormerReplicas(metadata.store, metadata.branch.Map.ClusterID, metadata.cause, metadata.result)
	}); err != nil {
		return err
	}
	return multiraft.WriteFormerRecord(fileSystem, directory)
}

// formerMetadata is a temporary copy of what a salvage has read of a quarantined directory.
type formerMetadata struct {
	store  *metastore.Store
	result *metastore.SalvageResult
	branch control.Branch
	cause  string
}

// readFormerMetadata calls visit, unless the directory is too damaged to name its cluster. That is no error.
func (n *Node) readFormerMetadata(directoryName string, visit func(formerMetadata) error) error {
	err := n.salvageFormerMetadata(directoryName, metastore.Salvage, multiraft.CauseReplaced, visit)
	if errors.Is(err, metastore.ErrCorrupt) {
		err = n.salvageFormerMetadata(directoryName, metastore.SalvageEarlierState, "a damaged manifest or write-ahead log, whose later writes are lost", visit)
	}
	if err != nil {
		directory := n.getDataPath(directoryName)
		n.config.Logger.Warn("could not read quarantined metadata for a recovery", "directory", directory, "error", err)
		if !errors.Is(err, metastore.ErrCorrupt) {
			return fmt.Errorf("read %s on %s: %w", directory, n.config.Name, err)
		}
	}
	return nil
}

func (n *Node) salvageFormerMetadata(
	directoryName string, salvage func(metastore.Config, *metastore.Store) (*metastore.SalvageResult, error), cause string, visit func(formerMetadata) error,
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
	branch, err := control.ReadLocalBranch(store)
	if branch.Map == nil || err != nil {
		return errors.Join(fmt.Errorf("%w: no readable map names its cluster", metastore.ErrCorrupt), err)
	}
	return visit(formerMetadata{store, result, branch, cause})
}

// checkSpaceForTwoCopies keeps salvageFormerMetadata from using up the ballast, which would end the process.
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
