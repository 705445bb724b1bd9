package chunkstore

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSpaceCountsEachFileSystemOnce(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		f.putBodies(4, 8<<10)
		for index, setCapacity := range []func(int64){f.bodyFiles.SetCapacity, f.bodyFiles.SetDirectoryCapacity} {
			setCapacity(64 << 20)
			f.restart()
			// A start seals the open segments in the background, which adds two entries per body to the estimate.
			synctest.Wait()
			const overheadBytes = blockSize + 2*blockEntrySize
			expected := Space{LiveBytes: 4 * (8<<10 + overheadBytes), OverheadBytesPerBody: overheadBytes}
			for _, status := range f.ListDisks()[:index+1] {
				expected.CapacityBytes += 64<<20 - status.ReservedBytes
				expected.AvailableBytes += status.FreeBytes - status.ReservedBytes
			}
			require.Equal(t, expected, f.GetSpace())
		}
	})
}

func TestDrainCountsEachFileSystemOnce(t *testing.T) {
	runWithStore(t, []string{"/a", "/b", "/c"}, func(f *fixture) {
		f.putBodies(12, 8<<10)
		drained := slices.MaxFunc(f.volumes, func(a, b *volume) int { return cmp.Compare(a.getStatus().LiveBytes, b.getStatus().LiveBytes) })
		setAvailableBytes := func(byteCount int64) {
			for _, v := range f.volumes {
				reservedBytes := v.getStatus().ReservedBytes
				v.mutex.Lock()
				v.usage.FreeBytes = reservedBytes + byteCount
				v.mutex.Unlock()
			}
		}
		synctest.Wait()
		setAvailableBytes(drained.getStatus().OccupiedBytes)
		require.NoError(t, f.checkDrainSpace(drained))
		setAvailableBytes(drained.getStatus().OccupiedBytes - 1)
		require.ErrorContains(t, f.checkDrainSpace(drained), "1 B of space is missing")
	})
}
