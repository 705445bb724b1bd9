package node

import (
	"errors"
	"fmt"
	"io"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

// lockDataDirectory excludes other servers until the result is closed. It must precede every change to the node's
// directories, and it outlasts a rename of the metadata.
func lockDataDirectory(directory, fstabPath string) (io.Closer, error) {
	if err := (&expectedMounts{fstab: readFstab(fstabPath)}).checkDirectory(directory); err != nil {
		return nil, err
	}
	if err := (disk.OS{}).MakeDirectory(directory); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	opened, err := disk.OS{}.OpenDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open --data-dir: %w", err)
	}
	if err := opened.Lock(); err != nil {
		return nil, errors.Join(fmt.Errorf("lock --data-dir %w", err), opened.Close())
	}
	return opened, nil
}

// lockedDirectory is a body directory that is also the data directory, which the process has locked already.
type lockedDirectory struct{ disk.Directory }

func (lockedDirectory) Lock() error { return nil }
