package node

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/kavrel/kavrel/internal/eraser"
)

func (n *Node) startEraser() {
	n.deferClose(eraser.Start(eraser.Config{
		Endpoint: n.Endpoint, Metadata: n.Metadata, Host: n.Host, Maps: n.Control, Pacer: n.Repair.Pacer, HasSpace: n.Space.HasSpace,
		PassInterval: n.config.ErasePassInterval, ListKeptPaths: n.listKeptPaths, Logger: n.config.Logger, Registerer: n.Registry,
	}).Close)
}

// listKeptPaths returns the directories beside the database that have rows.
func (n *Node) listKeptPaths() (paths []string, err error) {
	directories, err := n.listRowDirectories()
	for _, directory := range slices.DeleteFunc(directories, func(path string) bool { return path == n.Metadata.Directory }) {
		names, listErr := n.environment.MetadataFileSystem.List(directory)
		if listErr != nil && !errors.Is(listErr, fs.ErrNotExist) || slices.ContainsFunc(names, func(name string) bool {
			// The markers of encryption are empty.
			info, err := n.environment.MetadataFileSystem.Stat(n.environment.MetadataFileSystem.PathJoin(directory, name))
			return err != nil || info.IsDir() || info.Size() > 0
		}) {
			paths = append(paths, directory)
		}
	}
	return paths, err
}
