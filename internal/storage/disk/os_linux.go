package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func enableDirectIO(descriptor int) error {
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
	return err
}

func syncData(descriptor int) error { return unix.Fdatasync(descriptor) }

func allocate(descriptor int, offset, length int64) error {
	return unix.Fallocate(descriptor, 0, offset, length)
}

func punchHole(descriptor int, offset, length int64) error {
	return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// getBlockSize returns the unit of the block counts of status. Bsize is only the preferred size of a transfer.
func getBlockSize(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }

func isInMemory(status *unix.Statfs_t) bool { return status.Type == unix.TMPFS_MAGIC }

// mapHugePages returns size bytes that are never unmapped.
func mapHugePages(size int) ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, size+hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	memory = memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageSize:][:size]
	return memory, unix.Madvise(memory, unix.MADV_HUGEPAGE)
}
