package erasure

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestSplitBodyIsReadFromRebuiltFragments(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := makeBody(0, rapid.IntRange(1, 300_000).Draw(t, "size"))
		split, bodies := Split{productionCode, len(body)}, make([][]byte, productionCode.DataCount)
		stripe, parity, err := EncodeBody(productionCode, body)
		require.NoError(t, err)
		copy(bodies, slices.Collect(slices.Chunk(body, split.GetPartSize())))
		for _, fragment := range parity {
			bodies = append(bodies, fragment.Bytes())
		}
		start := rapid.IntRange(0, len(body)-1).Draw(t, "start")
		var actual []byte
		for _, read := range split.ListReads(chunk.Range{Start: start, End: len(body)}) {
			fragment, err := rebuildFragment(stripe, bodies, read.Slot, listSlots(productionCode))
			require.NoError(t, err)
			actual = append(actual, fragment[read.Ranges[0].Start:read.Ranges[0].End]...)
		}
		require.Equal(t, body[start:], actual)
	})
}
