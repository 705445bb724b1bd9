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

// writeDescriptor writes prefix, which may be empty, and data. Its count includes both.
func writeDescriptor(descriptor uintptr, prefix, data []byte, hasMore bool) (int, error) {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if hasMore {
		flags |= unix.MSG_MORE
	}
	if len(prefix) == 0 {
		return runRawCall(unix.SYS_SENDTO, descriptor, data, flags)
	}
	vectors := [2]unix.Iovec{{Base: &prefix[0]}, {Base: &data[0]}}
	vectors[0].SetLen(len(prefix))
	vectors[1].SetLen(len(data))
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(vectors))
	return convertResult(unix.RawSyscall6(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), flags, 0, 0, 0))
}

func runRawCall(number, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	return convertResult(unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0))
}

func convertResult(count, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
