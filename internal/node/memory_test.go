package node

import (
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuntimeMemoryLimitExcludesWhatPebbleAllocatesWithCgo(t *testing.T) {
	build, _ := debug.ReadBuildInfo()
	expectedMiB := int64(1000 - 48)
	if slices.Contains(build.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
		expectedMiB -= 150
	}
	require.Equal(t, expectedMiB, GetRuntimeMemoryLimit(1000<<20)>>20)
}

func TestRepairMemoryGrowsWithTheDisksUpToATenthOfTheBudget(t *testing.T) {
	for diskCount, expectedMiB := range map[int]int64{0: 30, 1: 30, 2: 78, 12: 100} {
		n := &Node{config: Config{MemoryBytes: 1000 << 20, BodyDirectories: make([]string, diskCount)}}
		require.Equal(t, expectedMiB, n.getRepairMemoryBytes()>>20, "diskCount=%d", diskCount)
	}
}
