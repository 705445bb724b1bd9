package node

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/metastore"
)

const metadataDirectoryName = "metadata"

// identity ties a data directory to one incarnation of one node.
type identity struct {
	ID   cluster.NodeID `cbor:"1,keyasint"`
	Name string         `cbor:"2,keyasint"`
}

// loadIdentity returns the node's ID. New metadata gets a new one, so a wiped node never reuses a replica ID.
func loadIdentity(store *metastore.Store, config Config) (cluster.NodeID, error) {
	key := metastore.SpaceNode.MakeNamedKey("identity")
	var stored identity
	switch isFound, err := metastore.GetRow(store, key, &stored); {
	case err != nil:
		return 0, err
	case !isFound:
		stored = identity{ID: cluster.NewNodeID(rand.Uint64()), Name: config.Name}
		return stored.ID, store.Set(key, codec.Marshal(stored), pebble.Sync)
	case stored.Name != config.Name:
		return 0, fmt.Errorf("data directory %s belongs to node %q, not %q; pass --name %q or use another directory",
			config.DataDirectory, stored.Name, config.Name, stored.Name)
	}
	return stored.ID, nil
}

// setMetadataAside renames the metadata directory, so that the node starts as a new incarnation.
// The bodies stay, and the chunk store indexes them again.
func setMetadataAside(config Config, environment Environment, cause error) error {
	fileSystem := environment.MetadataFileSystem
	directory := fileSystem.PathJoin(config.DataDirectory, metadataDirectoryName)
	destination := fmt.Sprintf("%s.suspect-%s-%04x", directory, time.Now().UTC().Format("20060102T150405Z"), rand.N(1<<16))
	config.Logger.Warn("setting the metadata aside and rejoining as a new incarnation", "directory", destination, "cause", cause)
	if err := fileSystem.Rename(directory, destination); err != nil {
		return fmt.Errorf("set metadata aside: %w", err)
	}
	return metastore.SyncDirectory(fileSystem, config.DataDirectory)
}
