package disk

import "golang.org/x/sys/unix"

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
