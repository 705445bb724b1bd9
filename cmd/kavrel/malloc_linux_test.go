//go:build cgo && !race

package main

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each thread of the runtime calls free when it starts, which gives it an arena. glibc reserves 64 MiB for each but the first.
func TestProgramUsesOneMallocArena(t *testing.T) {
	const arenaBytes = 64 << 20
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	// A new arena is an aligned range of 132 KiB that is followed by its reserved remainder. The Go heap grows by 4 MiB.
	pattern := regexp.MustCompile(`(?m)^(\w+)-\w+21000 rw-p 0+ 00:00 0 *\n\w+-(\w+) ---p 0+ 00:00 0 *$`)
	for _, match := range pattern.FindAllStringSubmatch(string(mappings), -1) {
		start, err := strconv.ParseUint(match[1], 16, 64)
		require.NoError(t, err)
		end, err := strconv.ParseUint(match[2], 16, 64)
		require.NoError(t, err)
		isArena := start%arenaBytes == 0 && end-start == arenaBytes
		require.False(t, isArena, "the process has a further arena:\n%s", match[0])
	}
}
