package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

// lockDataDirectory excludes other servers until the result is closed. It must precede every change to the node's
// directories, and it outlasts a rename of the metadata.
func lockDataDirectory(directory, fstabPath string) (*os.File, error) {
	if err := (&expectedMounts{fstab: readFstab(fstabPath)}).checkDirectory(directory); err != nil {
		return nil, err
	}
	if err := (disk.OS{}).MakeDirectory(directory); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	file, err := disk.OS{}.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("lock --data-dir %w", err)
	}
	return file, nil
}

// LockDirectory implements disk.Locker. A body directory may be the data directory, which the process has locked already.
func (g mountGuard) LockDirectory(directory string) (*os.File, error) {
	if isSameFile(directory, filepath.Dir(g.mounts.recordPath)) {
		return os.Open(directory)
	}
	return disk.OS{}.LockDirectory(directory)
}
