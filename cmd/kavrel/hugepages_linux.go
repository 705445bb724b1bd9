package main

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// advisedPieceSize bounds the cost of the runtime's clearing of a whole allocation if any part of it has been used before.
const advisedPieceSize = 16 << 20

// adviseHugePages asks for transparent huge pages in the next size bytes of the heap, which the runtime fills in
// address order. It touches only memory that has been used. The kernel may refill pages there that the runtime has released, so size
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
	pieces := make([][]byte, size/advisedPieceSize)
	for index := range pieces {
		pieces[index] = make([]byte, advisedPieceSize)
		_ = unix.Madvise(pieces[index], unix.MADV_HUGEPAGE)
	}
	debug.FreeOSMemory()
}
