package gateway

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
)

// replayReads reads from 40,000 chunks by a Zipf distribution, through a cache of about 1,300. It returns the shares
// of the reads that hit, and that added a chunk. The popular chunks change after each 100,000 reads.
func replayReads(exponent float64, usesDoorkeeper bool) (hitRatio, admissionRatio float64) {
	const chunkCount, readCount, size = 40_000, 300_000, 160 << 10
	cumulativeWeights, totalWeight := make([]float64, chunkCount), 0.0
	for index := range cumulativeWeights {
		totalWeight += math.Pow(float64(index+1), -exponent)
		cumulativeWeights[index] = totalWeight
	}
	cache, random, pieces := newChunkCache(210<<20), rand.New(rand.NewPCG(1, 2)), []*buffer.Buffer{buffer.Get(size)}
	for index := range uint64(readCount) {
		rank, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		window := chunk.NewWindow(chunk.Reference{ID: chunk.NewID(0, index/100_000, uint64(rank)), Size: size}, 0, size)
		if piece, _ := cache.getPiece(getStartPosition(&window), true); piece != nil {
			piece.Release()
			hitRatio += 1.0 / readCount
			continue
		}
		if !usesDoorkeeper {
			cache.isFull.Store(false)
		}
		if cache.addWindow(&window, readResult{pieces: pieces}); cache.hasBlock(getStartPosition(&window)) {
			admissionRatio += 1.0 / readCount
		}
	}
	return hitRatio, admissionRatio
}

func TestDoorkeeperSavesMostAdmissionsAndLosesFewHits(t *testing.T) {
	for _, exponent := range []float64{0, 0.7, 0.99} {
		unfilteredHitRatio, unfilteredAdmissionRatio := replayReads(exponent, false)
		hitRatio, admissionRatio := replayReads(exponent, true)
		t.Logf("exponent %.2f: hit ratio %.3f to %.3f, admissions per read %.3f to %.3f", exponent, unfilteredHitRatio, hitRatio, unfilteredAdmissionRatio, admissionRatio)
		require.Greater(t, hitRatio, unfilteredHitRatio-0.03)
		require.Less(t, admissionRatio, unfilteredAdmissionRatio/3)
	}
}
