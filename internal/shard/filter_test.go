package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFilterIsBoundedAndHasNoFalseNegatives(t *testing.T) {
	countMatches := func(filter *keyFilter, first, count uint64) (matchCount uint64) {
		for number := range count {
			if filter.mayContain(appendNumbers(nil, first+number)) {
				matchCount++
			}
		}
		return matchCount
	}
	var filter keyFilter
	const busyCount, overflowCount = 100000, 600000
	for number := range uint64(overflowCount) {
		if filter.add(appendNumbers(nil, number)); number == busyCount {
			require.Less(t, countMatches(&filter, overflowCount, 10000), uint64(500), "false positives of 10000")
		}
	}
	require.EqualValues(t, overflowCount, countMatches(&filter, 0, overflowCount))
	require.Len(t, filter.layers, filterMaxLayerCount)
}
