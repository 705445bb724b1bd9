package buffer

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestSizeClassesFitAndAreDistinct(t *testing.T) {
	capacities := map[int]int{}
	for size := Alignment; size <= MaxSize; size += Alignment {
		class, capacity := getClass(size)
		require.Less(t, class, len(pools))
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, size+size/4)
		if expected, isKnown := capacities[class]; isKnown {
			require.Equal(t, expected, capacity)
		}
		capacities[class] = capacity
	}
}

func TestBuffersAreAlignedAndZeroPadded(t *testing.T) {
	for _, size := range []int{1, Alignment, Alignment + 1, 5*Alignment - 1, 160<<10 + 1} {
		b := Copy(bytes.Repeat([]byte{0xff}, AlignUp(size)))
		b.Truncate(size)
		require.Zero(t, uintptr(unsafe.Pointer(&b.Bytes()[0]))%Alignment)
		require.Equal(t, append(bytes.Repeat([]byte{0xff}, size), make([]byte, AlignUp(size)-size)...), b.AlignedBytes())
		b.Release()
	}
}

func TestMisusePanics(t *testing.T) {
	require.Panics(t, func() { Get(-1) })
	require.Panics(t, func() { Get(MaxSize + 1) })
	b := Get(0)
	require.Panics(t, func() { b.Truncate(1) })
	ReleaseAll([]*Buffer{b.Retain(), nil, b})
	require.Panics(t, b.Release)
	require.Panics(t, func() { b.Retain() })
}
