package disk

import (
	"crypto/rand"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

func TestStagedTransfersKeepBytesWithAnyNumberOfFreeSlots(t *testing.T) {
	makeVectors := func(blockCounts ...int) (vectors [][]byte) {
		for _, count := range blockCounts {
			data := buffer.Get(count * buffer.Alignment).Bytes()
			rand.Read(data)
			vectors = append(vectors, data)
		}
		return vectors
	}
	for _, usedSlots := range []uint64{0, 0x5555, math.MaxUint64 >> 1, math.MaxUint64} {
		file, err := OS{}.Create(filepath.Join(t.TempDir(), "file"))
		require.NoError(t, err)
		staging := &stagingArea{memory: buffer.Get(stagingSlotCount * stagingSlotSize).Bytes()}
		staging.usedSlots.Store(usedSlots)
		file.(*osFile).staging = staging
		written, read := makeVectors(append(slices.Repeat([]int{55}, 20), 1, 0, 70, 3)...), makeVectors(append(slices.Repeat([]int{30}, 20), 0, 573, 1)...)
		require.NoError(t, file.WriteAt(buffer.Alignment, written...))
		require.NoError(t, file.ReadAt(buffer.Alignment, read...))
		require.True(t, slices.Equal(slices.Concat(written...), slices.Concat(read...)))
		require.Error(t, file.ReadAt(2*buffer.Alignment, read...))
		require.Equal(t, usedSlots, staging.usedSlots.Load())
		require.NoError(t, file.Close())
	}
}
