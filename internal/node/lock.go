package node

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/kavrel/kavrel/internal/disk"
)

// lockDataDirectory excludes other servers until the result is closed. It must precede every change to the node's
// directories. The lock is on the directory itself, so it needs no free space and outlasts a rename of the metadata.
func lockDataDirectory(directory, fstabPath string) (*os.File, error) {
	if err := (&expectedMounts{fstab: readFstab(fstabPath)}).checkDirectory(directory); err != nil {
		return nil, err
	}
	if err := (disk.OS{}).MakeDirectory(directory); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("open --data-dir: %w", err)
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = errors.New("another kavrel server uses it; stop that one, or choose another directory")
		}
		return nil, errors.Join(fmt.Errorf("lock --data-dir %s: %w", directory, err), file.Close())
	}
	return file, nil
}
