package main

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages in the next size bytes of the heap, which the runtime fills in
// address order. It makes no memory resident. The kernel may refill pages there that the runtime has released, so size
// should be well below the memory limit. journal/huge-pages.md has the measurements.
func adviseHugePages(size int) {
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	// The runtime would exit if the kernel refused to map that much.
	probe, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	// The advice outlasts the allocation. It fails on a kernel without transparent huge pages.
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
