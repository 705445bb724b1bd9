package transport

import (
	"syscall"
	"unsafe"
)

// A call on a non-blocking socket returns within microseconds. Announcing it to the scheduler, as syscall.Read
// does, wakes the runtime's monitor thread, which then hands the processor to another thread during a large copy.

func readDescriptor(descriptor uintptr, output []byte) (int, error) {
	return runRawCall(syscall.SYS_READ, descriptor, output)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return runRawCall(syscall.SYS_WRITE, descriptor, data)
}

func runRawCall(number, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
