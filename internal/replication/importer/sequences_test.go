package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/remote"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

// listingGateway lists one key between two others, in pages of two entries.
type listingGateway struct {
	siteapi.Gateway
	versions map[object.Sequence]object.Summary
}

func (g listingGateway) Query(_ context.Context, _ *cluster.Bucket, query *object.Query) (*object.QueryResult, error) {
	entries := []object.ListEntry{{Key: "kex"}}
	for _, summary := range slices.SortedFunc(maps.Values(g.versions), func(a, b object.Summary) int { return cmp.Compare(b.Sequence, a.Sequence) }) {
		entries = append(entries, object.ListEntry{Key: "key", Version: summary})
	}
	entries = slices.DeleteFunc(append(entries, object.ListEntry{Key: "kez"}), func(entry object.ListEntry) bool {
		after := query.List.After
		return entry.Key < after.Key || entry.Key == after.Key && entry.Version.GetVersionID() >= after.VersionID
	})
	return &object.QueryResult{Entries: entries[:min(2, len(entries))], IsTruncated: len(entries) > 2}, nil
}

func TestRepeatedImportsOfVersionsWithOneDateConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stored := map[object.Sequence]object.Summary{}
		copier := &Importer{Gateway: listingGateway{versions: stored}, Bucket: &cluster.Bucket{}}
		// history has the ETags at the remote, oldest first.
		var history []string
		runImport := func(isInterrupted bool) (copiedCount int) {
			var page []remote.Entry
			for index, eTag := range slices.Backward(history) {
				page = append(page, remote.Entry{Key: "key", IsSequenceDerived: true, Summary: object.Summary{Sequence: object.Sequence(1000 + index), ETag: eTag, HasVersionID: true}})
			}
			require.NoError(t, copier.AlignSequences(t.Context(), "", "", page))
			for index, entry := range page {
				require.True(t, index == 0 || entry.Summary.Sequence < page[index-1].Summary.Sequence)
				if present, isPresent := stored[entry.Summary.Sequence]; isPresent {
					require.Equal(t, entry.Summary, present)
				} else if !isInterrupted || rapid.Bool().Draw(t, "isCopied") {
					stored[entry.Summary.Sequence] = entry.Summary
					copiedCount++
				}
			}
			return copiedCount
		}
		areDistinct, writeCount := rapid.Bool().Draw(t, "areDistinct"), 0
		for range rapid.IntRange(1, 5).Draw(t, "roundCount") {
			history = history[rapid.IntRange(0, len(history)).Draw(t, "expiredCount"):]
			newNumbers := rapid.SliceOfN(rapid.IntRange(0, 2), 0, 4).Draw(t, "newNumbers")
			for _, number := range newNumbers {
				if writeCount++; areDistinct {
					number = writeCount
				}
				history = append(history, fmt.Sprint(number))
			}
			copiedCount := runImport(true) + runImport(false)
			require.Zero(t, runImport(false))
			if areDistinct && len(history) > 0 {
				require.Equal(t, len(newNumbers), copiedCount)
				require.Equal(t, history[len(history)-1], stored[slices.Max(slices.Collect(maps.Keys(stored)))].ETag)
			}
		}
	})
}

func TestSurvivorOfTwoEqualVersionsKeepsItsSequence(t *testing.T) {
	entries := []remote.Entry{{IsSequenceDerived: true, Summary: object.Summary{Sequence: 10}}}
	alignHistory(entries, []object.Summary{{Sequence: 1 << 50}, {Sequence: 11}, {Sequence: 10}})
	require.Equal(t, object.Sequence(11), entries[0].Summary.Sequence)
}
