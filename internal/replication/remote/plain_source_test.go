package remote

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/object"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func TestImportKeepsTheLastCopyOfEachVersionAndTheCurrentOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var listing []Entry
		lastCopies := map[object.Sequence]string{}
		// Zero is a delete marker.
		for index, number := range rapid.SliceOfN(rapid.IntRange(0, 4), 1, 12).Draw(t, "arrivals") {
			entry := Entry{Key: "key", VersionID: fmt.Sprint(index), HasOrigin: number > 0}
			entry.Summary = object.Summary{Sequence: object.Sequence(number << 12), IsDeleteMarker: number == 0}
			if listing = slices.Insert(listing, 0, entry); number > 0 {
				lastCopies[entry.Summary.Sequence] = entry.VersionID
			}
		}
		assigned := assignSequences(slices.Clone(listing), true)
		require.Equal(t, listing[0].VersionID, assigned[0].VersionID)
		for index, entry := range assigned {
			require.True(t, index == 0 || entry.Summary.Sequence < assigned[index-1].Summary.Sequence)
			if lastCopies[entry.Summary.Sequence] == entry.VersionID {
				delete(lastCopies, entry.Summary.Sequence)
			}
		}
		require.Empty(t, lastCopies)
	})
}

func TestOnlyTheSecondIDOfARepeatedVersionIsCurrent(t *testing.T) {
	entries := orderHistory([]Entry{
		{HasOrigin: true, Summary: object.Summary{Sequence: 5}},
		{HasOrigin: true, Summary: object.Summary{Sequence: 9, IsNoncurrent: true}},
	}, true)
	require.Len(t, entries, 3)
	for index, entry := range entries {
		require.Equal(t, index > 0, entry.Summary.IsNoncurrent, "sequence %d", entry.Summary.Sequence)
	}
}
