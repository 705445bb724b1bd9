package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// getRowFileSystem returns the file system of every file that can hold rows. It encrypts once encryptMetadata has run.
func (n *Node) getRowFileSystem() vfs.FS {
	if n.encryptedFileSystem != nil {
		return n.encryptedFileSystem
	}
	return metastore.GuardLogSyncs(metastore.PrefillLogs(n.environment.MetadataFileSystem), n.environment.ExitProcess)
}

func (n *Node) makeEncryptionConfig() (cryptfs.Config, error) {
	directories, err := n.listRowDirectories()
	return cryptfs.Config{
		FileSystem: n.getRowFileSystem(), Keys: n.config.MetadataKeys, RewriteCategory: freespace.CategoryEncryption, Logger: n.config.Logger,
		PlainNames: []string{originFileName, originFileName + ".new", linkedSourceFileName}, Directories: directories,
	}, err
}

// listRowDirectories lists the database first, and then its salvages, its quarantined predecessors and the tables beside it.
func (n *Node) listRowDirectories() (directories []string, err error) {
	names, err := n.getRowFileSystem().List(n.config.DataDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		if slices.Contains(multiraft.ListTableDirectoryNames(), name) || strings.HasPrefix(name, quarantinedDirectoryPrefix) ||
			name == metadataDirectoryName || name == finishedSalvageDirectoryName {
			directories = append(directories, n.getDataPath(name))
		}
	}
	return directories, err
}

// checkMetadataKeys precedes every change to the metadata, and every read that could take ciphertext for corruption.
func (n *Node) checkMetadataKeys() error {
	config, err := n.makeEncryptionConfig()
	if err == nil {
		_, err = cryptfs.CheckKeys(config)
	}
	if errors.Is(err, cryptfs.ErrWrongKey) {
		return fmt.Errorf("%w; the metadata is unchanged: pass its key as --metadata-key-file, or as --previous-metadata-key-file during a rotation", err)
	}
	return err
}

// encryptMetadata brings every file of rows to the current key, if the node has one.
func (n *Node) encryptMetadata() error {
	if len(n.config.MetadataKeys) == 0 {
		return nil
	}
	config, err := n.makeEncryptionConfig()
	if err == nil {
		err = n.checkEncryptionVersion(config)
	}
	if err != nil {
		return err
	}
	n.encryption = &adminapi.MetadataEncryption{KeyID: config.Keys[0].GetID().String()}
	if n.encryptedFileSystem, n.encryption.OutdatedFileCount, err = cryptfs.EncryptDirectories(config); err != nil {
		return fmt.Errorf("encrypt the metadata: %w", err)
	}
	return nil
}

// checkEncryptionVersion refuses a plain database with which the node can still return to its previous release.
func (n *Node) checkEncryptionVersion(config cryptfs.Config) error {
	directory := n.getDataPath(metadataDirectoryName)
	if !slices.Contains(config.Directories, directory) {
		return nil
	}
	config.Directories = []string{directory}
	if encryptedDirectories, err := cryptfs.CheckKeys(config); err != nil || len(encryptedDirectories) > 0 {
		return err
	}
	store, err := metastore.Open(n.makeMetadataConfig(metadataDirectoryName))
	if err != nil {
		return err
	}
	clusterMap, err := control.ReadLocalMap(store)
	if store.IsCorrupt() {
		err = errors.Join(metastore.ErrCorrupt, err)
	} else if err == nil && clusterMap != nil && clusterMap.ClusterVersion < cluster.Version4 {
		err = fmt.Errorf("--metadata-key-file needs cluster version %d, and this node knows version %d; start it without the flag until the upgrade has ended",
			cluster.Version4, clusterMap.ClusterVersion)
	}
	return errors.Join(err, store.Close())
}
