package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A call on a non-blocking socket returns within microseconds. Announcing it to the scheduler, as syscall.Read
// does, wakes the runtime's monitor thread, which then hands the processor to another thread during a large copy.

func readDescriptor(descriptor uintptr, output []byte) (int, error) {
	return runRawCall(unix.SYS_RECVFROM, descriptor, output, 0)
}

func writeDescriptor(descriptor uintptr, data []byte, hasMore bool) (int, error) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if hasMore {
		flags |= unix.MSG_MORE
	}
	return runRawCall(unix.SYS_SENDTO, descriptor, data, flags)
}

func runRawCall(number, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
