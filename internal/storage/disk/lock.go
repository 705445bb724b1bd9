package disk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// ErrLocked means that another process has locked a directory.
var ErrLocked = errors.New("another kavrel server uses it; stop that one, or choose another directory")

// Locker is implemented by a FileSystem that other processes can reach.
type Locker interface {
	// LockDirectory excludes other callers until the result is closed, or returns ErrLocked.
	LockDirectory(directory string) (*os.File, error)
}

// LockDirectory implements Locker. The lock is on the directory itself, so it needs no free space.
func (OS) LockDirectory(directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("%s: %w", directory, err), file.Close())
	}
	return file, nil
}
