package erasure

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestFragmentIDNamesTheSlotsWithAMember(t *testing.T) {
	for dataCount := 2; dataCount < MaxSlotCount; dataCount++ {
		for firstSlot := range dataCount {
			hasMember := make([]bool, MaxSlotCount)
			for memberCount := 1; memberCount <= dataCount; memberCount++ {
				hasMember[(firstSlot+memberCount-1)%dataCount] = true
				id := NewShape(hasMember[:dataCount], func(value bool) bool { return value }).GetStripeID(chunk.NewID(7, 9, math.MaxUint64))
				shape, isValid := ParseShape(id.GetFragmentID(dataCount))
				actual := make([]bool, MaxSlotCount)
				for slot := range actual {
					actual[slot] = shape.HasMember(slot)
				}
				require.Equal(t, []any{true, dataCount, hasMember, chunk.Epoch(7), 0}, []any{isValid, shape.DataCount, actual, id.Epoch(), id.GetSlot()})
			}
		}
	}
	for _, randomBits := range []uint64{0, math.MaxUint64} {
		_, isValid := ParseShape(chunk.NewID(7, 9, randomBits))
		require.False(t, isValid)
	}
}
