package node

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// identityFileFormat names an empty file in the metadata directory after the node ID, which so outlasts a bad block.
const identityFileFormat = "identity.%x"

// identity ties a data directory to one incarnation of one node.
type identity struct {
	ID   cluster.NodeID `cbor:"1,keyasint"`
	Name string         `cbor:"2,keyasint"`
}

func makeIdentityKey() []byte { return metastore.SpaceNode.MakeNamedKey("identity") }

// loadIdentity returns the node's ID. New metadata gets a new one, so a wiped node never reuses a replica ID.
func loadIdentity(store *metastore.Store, config Config, drawRandom func() uint64) (cluster.NodeID, error) {
	key := makeIdentityKey()
	var stored identity
	switch isFound, err := metastore.GetRow(store, key, &stored); {
	case err != nil:
		return 0, err
	case !isFound:
		stored = identity{ID: cluster.NewNodeID(drawRandom()), Name: config.Name}
		return stored.ID, store.Set(key, codec.Marshal(stored), pebble.Sync)
	case stored.Name != config.Name:
		return 0, fmt.Errorf("data directory %s belongs to node %q, not %q; pass --name %q or use another directory",
			config.DataDirectory, stored.Name, config.Name, stored.Name)
	}
	return stored.ID, nil
}

// writeIdentityFile only logs a failure, because the node can run without the file.
func (n *Node) writeIdentityFile(id cluster.NodeID) {
	fileSystem := n.environment.MetadataFileSystem
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(n.Metadata.Directory, fmt.Sprintf(identityFileFormat, uint64(id))), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Close(), metastore.SyncDirectory(fileSystem, n.Metadata.Directory))
	}
	if err != nil {
		n.config.Logger.Warn("could not record the node ID beside the metadata", "error", err)
	}
}

// salvageIdentity returns the node's ID, and restores its row in destination if that was unreadable.
func (n *Node) salvageIdentity(destination *metastore.Store) (cluster.NodeID, error) {
	stored := identity{Name: n.config.Name}
	if isFound, err := metastore.GetRow(destination, makeIdentityKey(), &stored); isFound || err != nil {
		return stored.ID, err
	}
	names, err := n.environment.MetadataFileSystem.List(n.getDataPath(metadataDirectoryName))
	if err != nil {
		return 0, err
	}
	fileCount := 0
	for _, name := range names {
		if _, err := fmt.Sscanf(name, identityFileFormat, &stored.ID); err == nil {
			fileCount++
		}
	}
	if fileCount != 1 {
		return 0, fmt.Errorf("%w: the node ID is unreadable, and %d files name one, expected 1", metastore.ErrCorrupt, fileCount)
	}
	return stored.ID, destination.Set(makeIdentityKey(), codec.Marshal(stored), pebble.NoSync)
}
