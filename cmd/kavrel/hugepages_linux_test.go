package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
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

// The advice depends on the runtime reusing freed addresses without mapping them again.
func TestHugePageAdviceAppliesToLaterAllocations(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	const size = 512 << 20
	t.Setenv("GODEBUG", "disablethp=1")
	adviseHugePages(size)
	require.False(t, hasHugePageAdvice(t, &make([]byte, size)[size/2]))
	t.Setenv("GODEBUG", "")
	adviseHugePages(2 * size)
	require.True(t, hasHugePageAdvice(t, &make([]byte, 2*size)[3*size/2]))
}
