package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
)

// Wipe kills the node and moves its data directory to the trash, so that the deletion's disk traffic does not
// disturb a measurement. The node stays stopped.
func (n *Node) Wipe() error {
	n.Kill()
	trashDirectory := n.cluster.getTrashDirectory()
	if err := os.MkdirAll(trashDirectory, 0o700); err != nil {
		return fmt.Errorf("wipe %s: %w", n.Name, err)
	}
	parent, err := os.MkdirTemp(trashDirectory, n.Name+"-")
	if err == nil {
		err = os.Rename(n.DataDirectory, filepath.Join(parent, n.Name))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("wipe %s: %w", n.Name, err)
	}
	return nil
}

// WipeBodies kills the node and deletes its default body directory. The node stays stopped.
func (n *Node) WipeBodies() error {
	n.Kill()
	return os.RemoveAll(filepath.Join(n.DataDirectory, "bodies"))
}

// DeleteTrash deletes the directories that Wipe and RestoreSnapshot have replaced.
func (c *Cluster) DeleteTrash() error { return os.RemoveAll(c.getTrashDirectory()) }

// getTrashDirectory returns a name that no user's directory has, because Close deletes it.
func (c *Cluster) getTrashDirectory() string {
	return filepath.Join(c.config.Directory, ".kavrel-trash")
}

var nodeNamePattern = regexp.MustCompile(`^node\d+$`)

// CheckNodeDirectories returns an error if directory has a nodeN entry that no local cluster created, which Wipe would delete.
func CheckNodeDirectories(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, initializedMarkerName)); err == nil {
		return nil
	}
	entries, _ := os.ReadDir(directory) // New creates a missing directory, and reports an unusable one.
	for _, entry := range entries {
		// Start creates a node's runtime directory before its data directory.
		if _, err := os.Stat(filepath.Join(directory, "run", entry.Name())); err != nil && nodeNamePattern.MatchString(entry.Name()) {
			return fmt.Errorf("%s exists, but is not a node of a local cluster; choose another directory", filepath.Join(directory, entry.Name()))
		}
	}
	return nil
}

// SaveSnapshot copies the data directory, replacing the node's snapshot of the same name.
// The node must be stopped or paused, so that the copy is a state that a crash could have left.
func (n *Node) SaveSnapshot(ctx context.Context, name string) error {
	if n.IsActive() {
		return fmt.Errorf("save snapshot %q of %s: node must be stopped or paused", name, n.Name)
	}
	return copyDirectory(ctx, n.DataDirectory, n.getSnapshotDirectory(name))
}

// RestoreSnapshot kills the node and replaces its data directory with a copy of the snapshot. The node stays
// stopped. The runtime directory is preserved; remove it to simulate a reboot as well.
func (n *Node) RestoreSnapshot(ctx context.Context, name string) error {
	if _, err := os.Stat(n.getSnapshotDirectory(name)); err != nil {
		return fmt.Errorf("restore snapshot %q of %s: %w", name, n.Name, err)
	}
	if err := n.Wipe(); err != nil {
		return err
	}
	return copyDirectory(ctx, n.getSnapshotDirectory(name), n.DataDirectory)
}

func (n *Node) getSnapshotDirectory(name string) string {
	return filepath.Join(n.cluster.config.Directory, "snapshots", name, n.Name)
}

// copyDirectory uses cp because it preserves the holes of segment files.
func copyDirectory(ctx context.Context, source, destination string) error {
	if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(filepath.Dir(destination), 0o700)); err != nil {
		return fmt.Errorf("prepare %s: %w", destination, err)
	}
	if output, err := exec.CommandContext(ctx, "cp", "-a", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s to %s: %w: %s", source, destination, err, output)
	}
	return nil
}
