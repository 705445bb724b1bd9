package stripeplan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// computeDiskSeconds models a hard disk with 8 ms for an operation and 200 MB/s.
func computeDiskSeconds(operationCount, byteCount int) float64 {
	return 0.008*float64(operationCount) + float64(byteCount)/200e6
}

// With -v, it prints the cost of coding each chunk by itself, and of whole-chunk stripes where they differ.
func TestCodingEachChunkCostsMoreDiskTime(t *testing.T) {
	for _, w := range []workload{workloads[0], workloads[2], workloads[3], workloads[5], workloads[9]} {
		random := rand.New(rand.NewPCG(1, 0))
		var liveBytes, sealedBytes, storedBytes, chunkCount, readCount, partBytes, fragmentCount int
		const objectCount = 20_000
		for range objectCount {
			size := w.drawObjectSize(random)
			liveBytes += size
			for offset := 0; offset < size; offset += w.chunkSize {
				split := erasure.Split{Code: productionCode, Size: chunk.GetSealedSize(min(w.chunkSize, size-offset))}
				reads := split.ListReads(chunk.Range{End: split.Size})
				count := len(reads) + productionCode.ParityCount
				storedBytes += int(getDiskBytes(uint32(split.Size))) + productionCode.ParityCount*split.GetPartSize() + count*fragmentOverheadBytes + chunkOverheadBytes
				sealedBytes, chunkCount, readCount = sealedBytes+split.Size, chunkCount+1, readCount+len(reads)
				partBytes, fragmentCount = partBytes+split.GetPartSize(), fragmentCount+count
			}
		}
		stripeSeconds, splitSeconds := computeDiskSeconds(chunkCount, sealedBytes), computeDiskSeconds(readCount, sealedBytes)
		t.Logf("%s: %.3f stored bytes per live byte, %.1f fragments per chunk; disk time of a GET %.0f ms against %.0f; of a rebuild %.0f s/GB against %.0f",
			w.name, float64(storedBytes)/float64(liveBytes), float64(fragmentCount)/float64(chunkCount), 1000*splitSeconds/objectCount, 1000*stripeSeconds/objectCount,
			9e9*computeDiskSeconds(chunkCount, partBytes)/float64(partBytes), 9e9*stripeSeconds/float64(sealedBytes))
		assert.Greater(t, splitSeconds, 2*stripeSeconds)
	}
}
