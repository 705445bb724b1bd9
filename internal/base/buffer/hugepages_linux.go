package buffer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// collapsePages moves memory, which is zero, and the heap around it to huge pages. Unlike MADV_HUGEPAGE it leaves no
// advice behind, so the kernel does not refill pages that the runtime later releases. It needs Linux 6.1.
func collapsePages(memory []byte) error {
	// The kernel refuses a range that has no resident page.
	for offset := 0; offset < len(memory); offset += HugePageSize {
		memory[offset] = 0
	}
	memory[len(memory)-1] = 0
	address := uintptr(unsafe.Pointer(&memory[0]))
	start, end := address&^(HugePageSize-1), (address+uintptr(len(memory))+HugePageSize-1)&^(HugePageSize-1)
	// EAGAIN means that a neighboring page is in use for I/O.
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE); errno != 0 && errno != unix.EAGAIN {
		return errno
	}
	return nil
}
