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
