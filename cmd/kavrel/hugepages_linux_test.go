package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// hasHugePageAdvice reports whether the mapping that contains target has the flag of MADV_HUGEPAGE.
func hasHugePageAdvice(t *testing.T, target *byte) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	address, containsTarget := uintptr(unsafe.Pointer(target)), false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
			containsTarget = start <= address && address < end
		} else if containsTarget && strings.HasPrefix(line, "VmFlags:") {
			return slices.Contains(strings.Fields(line), "hg")
		}
	}
	return false
}

func getPeakResidentBytes(t *testing.T) int64 {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Maxrss << 10
}

// The advice depends on the runtime reusing freed addresses without mapping them again.
func TestHugePageAdviceAppliesToLaterAllocations(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const size, bufferSize = 512 << 20, 4 << 20
	t.Setenv("GODEBUG", "disablethp=1")
	adviseHugePages(size)
	require.False(t, hasHugePageAdvice(t, &make([]byte, size)[size/2]))
	t.Setenv("GODEBUG", "")
	// The first half of the advised range has then been used, so the runtime clears it. The second must stay untouched.
	runtime.GC()
	peakBytes := getPeakResidentBytes(t)
	adviseHugePages(2 * size)
	require.Less(t, getPeakResidentBytes(t)-peakBytes, int64(3*size/2))
	buffers := make([][]byte, 3*size/2/bufferSize)
	for index := range buffers {
		buffers[index] = make([]byte, bufferSize)
	}
	require.True(t, hasHugePageAdvice(t, &buffers[len(buffers)-1][0]))
}
