package chunkstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpaceCountsEachFileSystemOnce(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		f.putBodies(4, 8<<10)
		for index, setCapacity := range []func(int64){f.bodyFiles.SetCapacity, f.bodyFiles.SetDirectoryCapacity} {
			setCapacity(64 << 20)
			f.restart()
			expected := Space{LiveBytes: 4 * 8 << 10}
			for _, status := range f.ListDisks()[:index+1] {
				expected.CapacityBytes += 64<<20 - status.ReservedBytes
				expected.AvailableBytes += status.FreeBytes - status.ReservedBytes
			}
			require.Equal(t, expected, f.GetSpace())
		}
	})
}
