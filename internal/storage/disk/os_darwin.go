package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

func enableDirectIO(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_NOCACHE, 1)
	return err
}

// syncData uses F_FULLFSYNC because fsync does not flush the device's cache on macOS.
func syncData(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_FULLFSYNC, 0)
	return err
}

func allocate(int, int64, int64) error { return errors.ErrUnsupported }

func punchHole(int, int64, int64) error { return errors.ErrUnsupported }

func getBlockSize(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }

func isInMemory(*unix.Statfs_t) bool { return false }

func mapHugePages(int) ([]byte, error) { return nil, errors.ErrUnsupported }
