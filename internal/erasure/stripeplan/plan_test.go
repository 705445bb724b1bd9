package stripeplan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/chunk"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

var productionCode = erasure.Code{Codec: erasure.CodecCauchy, DataCount: 8, ParityCount: 4}

func listChunks(stripes ...Members) []Candidate {
	return slices.DeleteFunc(slices.Concat(stripes...), func(member Candidate) bool { return member.Size == 0 })
}

func makeCandidates(position uint64, count int, size uint32) (candidates []Candidate) {
	for index := range uint64(count) {
		candidates = append(candidates, Candidate{ID: chunk.NewID(1, position, index), Position: position, Size: size})
	}
	return candidates
}

func drawCandidates(t *rapid.T) (candidates []Candidate) {
	for position := range uint64(rapid.IntRange(0, 40).Draw(t, "objectCount")) {
		size := rapid.OneOf(rapid.Just[uint32](4<<20), rapid.Uint32Range(1, chunk.MaxStoredSize)).Draw(t, "size")
		candidates = append(candidates, makeCandidates(position, rapid.IntRange(1, 20).Draw(t, "chunkCount"), size)...)
	}
	return candidates
}

func TestSizeClassesAscendAndAreNarrow(t *testing.T) {
	classStart := uint32(4096)
	for size := classStart; size <= chunk.MaxStoredSize; size += 4096 {
		require.Equal(t, GetSizeClass(size), GetSizeClass(size-4095))
		if GetSizeClass(size) != GetSizeClass(classStart) {
			require.Equal(t, GetSizeClass(classStart)+1, GetSizeClass(size))
			classStart = size
		}
		require.Less(t, size, classStart+classStart/8)
	}
}

func TestEachOverdueCandidateIsSelectedOnceAndOthersOnlyForGoodStripes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code, candidates := productionCode, drawCandidates(t)
		code.DataCount = rapid.IntRange(4, 12).Draw(t, "dataCount")
		waiting := map[chunk.ID]Candidate{}
		for index := range candidates {
			candidates[index].IsOverdue = rapid.IntRange(0, 30).Draw(t, "age") == 30
			waiting[candidates[index].ID] = candidates[index]
		}
		stripes, incompleteCount := SelectMembers(code, candidates), 0
		require.Equal(t, stripes, SelectMembers(code, rapid.Permutation(candidates).Draw(t, "order")))
		for _, stripe := range stripes {
			require.Len(t, stripe, code.DataCount)
			members := listChunks(stripe)
			isGood, hasOverdue := len(members) == code.DataCount, false
			if !isGood {
				incompleteCount++
			}
			for _, member := range members {
				require.Equal(t, waiting[member.ID], member)
				delete(waiting, member.ID)
				isGood, hasOverdue = isGood && GetSizeClass(member.Size) == GetSizeClass(members[0].Size), hasOverdue || member.IsOverdue
			}
			require.True(t, isGood || hasOverdue)
		}
		require.LessOrEqual(t, incompleteCount, 1)
		classCounts := map[uint8]int{}
		for _, candidate := range waiting {
			require.False(t, candidate.IsOverdue)
			classCounts[GetSizeClass(candidate.Size)]++
			require.Less(t, classCounts[GetSizeClass(candidate.Size)], code.DataCount)
		}
	})
}

func TestObjectGetsStripesOfItsOwnAndSharesOnlyItsRemainder(t *testing.T) {
	var positions [][]uint64
	for _, stripe := range SelectMembers(productionCode, slices.Concat(makeCandidates(1, 5, 4<<20), makeCandidates(2, 19, 4<<20), makeCandidates(3, 8, 4<<20))) {
		var stripePositions []uint64
		for _, member := range stripe {
			stripePositions = append(stripePositions, member.Position)
		}
		slices.Sort(stripePositions)
		positions = append(positions, slices.Compact(stripePositions))
	}
	require.Equal(t, [][]uint64{{2}, {2}, {3}, {1, 2}}, positions)
}

func TestIncompleteStripesUseAllSlots(t *testing.T) {
	isUsed := map[int]bool{}
	for _, candidate := range makeCandidates(1, 8, 100) {
		candidate.IsOverdue = true
		stripe := SelectMembers(productionCode, []Candidate{candidate})[0]
		require.EqualValues(t, 5*4096, stripe.ComputeStoredBytes(productionCode))
		isUsed[slices.Index(stripe, candidate)] = true
	}
	require.Len(t, isUsed, 8)
}

func TestRecodingTakesTheEmptiestStripesAndStopsAtTheGoal(t *testing.T) {
	shard := shardModel{code: productionCode}
	for position, liveCount := range append([]int{7, 3, 7, 5}, slices.Repeat([]int{8}, 30)...) {
		shard.stripes = append(shard.stripes, Stripe{12 << 20, makeCandidates(uint64(position), liveCount, 1<<20)})
	}
	require.Zero(t, SelectRecoding(productionCode, shard.getUsage(), shard.stripes, 1<<30), "1.557 bytes per live byte meet the goal")
	shard.stripes = shard.stripes[:12]
	recoding := SelectRecoding(productionCode, shard.getUsage(), shard.stripes, 1<<30)
	require.Equal(t, []int{1, 3}, recoding.StripeIndexes)
	require.EqualValues(t, 12<<20, recoding.SavedBytes)
}

func TestRecodingKeepsEachLiveChunkAndEnds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := shardModel{code: productionCode, waiting: drawCandidates(t)}
		shard.codeCandidates(true)
		shard.deleteChunks(func(Candidate) bool { return rapid.Bool().Draw(t, "isDeleted") })
		maxReadBytes := rapid.Int64Range(0, 1<<30).Draw(t, "maxReadBytes")
		for {
			before := shard.getUsage()
			recoding := SelectRecoding(shard.code, before, shard.stripes, maxReadBytes)
			if len(recoding.StripeIndexes) == 0 {
				return
			}
			var expected []Candidate
			for _, index := range recoding.StripeIndexes {
				expected = append(expected, shard.stripes[index].LiveMembers...)
			}
			require.Equal(t, slices.SortedFunc(slices.Values(expected), CompareCandidates),
				slices.SortedFunc(slices.Values(listChunks(recoding.NewStripes...)), CompareCandidates))
			require.True(t, len(recoding.StripeIndexes) <= 2 || sumDiskBytes(expected) <= maxReadBytes)
			shard.applyRecoding(recoding)
			require.Positive(t, recoding.SavedBytes)
			require.Equal(t, Usage{before.StoredBytes - recoding.SavedBytes, before.LiveBytes}, shard.getUsage())
		}
	})
}
