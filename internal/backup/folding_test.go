package backup

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// findMergedPaths returns the result of addKey for each key that has one.
func findMergedPaths(t *testing.T, keys []string) (paths []string) {
	directory := t.TempDir()
	index, err := newFoldedNameIndex(directory)
	require.NoError(t, err)
	for _, key := range slices.Sorted(slices.Values(keys)) {
		path, err := index.addKey(key)
		require.NoError(t, err)
		if path != "" {
			paths = append(paths, path)
		}
	}
	require.NoError(t, index.close())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return paths
}

func TestNamesThatDifferInCaseOrNormalFormAreFound(t *testing.T) {
	for _, testCase := range []struct{ keys, expected []string }{
		{[]string{"A.jpg", "B.jpg", "a.jpg"}, []string{"A.jpg"}},
		{[]string{"x/IMG.JPG", "x/IMG.jpg", "x/img.jpg"}, []string{"x/IMG.JPG", "x/IMG.JPG"}},
		{[]string{"caf\u00e9", "cafe\u0301"}, []string{"cafe\u0301"}},
		{[]string{"CAF\u00c9", "cafe\u0301"}, []string{"CAF\u00c9"}},
		{[]string{"\u03c3", "\u03c2"}, []string{"\u03c2"}},
		{[]string{"i", "\u0131"}, []string{"i"}},
		{[]string{"\uac00", "\u1100\u1161"}, []string{"\u1100\u1161"}},
		{[]string{"Album/1", "album/2", "album/3"}, []string{"Album"}},
		{[]string{"A", "a/1"}, []string{"A"}},
		{[]string{"A/1", "a"}, []string{"A"}},
		{[]string{"a/X", "b/x", "a/y/X", "a.X", "a", "cafe", "caf\u00e9", "\uff41"}, nil},
	} {
		require.Equal(t, testCase.expected, findMergedPaths(t, testCase.keys), testCase.keys)
	}
}

func TestMergedNamesAreFoundBeyondTheMemoryTable(t *testing.T) {
	keys := []string{"img_000000.jpg"}
	for index := range 100_000 {
		keys = append(keys, fmt.Sprintf("IMG_%06d.JPG", index))
	}
	require.Equal(t, []string{"IMG_000000.JPG"}, findMergedPaths(t, keys))
}
