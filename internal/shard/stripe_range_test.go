package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestOnlyUnchangedRangesOfStripesAreSkipped(t *testing.T) {
	f := newCodingFixture(t)
	commitStripe := func(key string, sequence uint64) chunk.ID {
		command := f.newStripe(sequence, f.putCoded(key, 10)...)
		f.requireSuccess(command)
		return command.CommitStripe.Stripe.ID
	}
	first, second, third := commitStripe("a", 10), commitStripe("b", 20), commitStripe("c", 30)
	var seen []StripeRange
	require.NoError(t, ReadStripes(f.store, testShard, func(r StripeReader) {
		seen = []StripeRange{r.DescribeRange(chunk.ID{}, first), r.DescribeRange(first, second), r.DescribeRange(second, third)}
	}))
	skipRanges := func(after chunk.ID, ranges []StripeRange) (end chunk.ID) {
		require.NoError(t, ReadStripes(f.store, testShard, func(r StripeReader) { end = r.SkipUnchangedRanges(after, ranges) }))
		return end
	}
	commitStripe("d", 40)
	require.Equal(t, third, skipRanges(chunk.ID{}, seen))
	require.Zero(t, skipRanges(chunk.ID{}, seen[1:]), "the stripes before the first range are unseen")
	commitStripe("e", 15)
	require.Equal(t, first, skipRanges(chunk.ID{}, seen))
	require.Equal(t, third, skipRanges(second, seen))
}
