package md5batch

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func drawBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

func skipWithoutVectorKernel(t testing.TB) {
	if !hasVectorKernel {
		t.Skip("the build or the processor lacks AVX-512")
	}
}

func TestDigestMatchesTheStandardLibraryAtEverySizeAndSplit(t *testing.T) {
	data, d := drawBytes(0, 200), newDigest(&Hasher{})
	for size := range len(data) {
		for split := range size + 1 {
			d.Reset()
			_, _ = d.Write(data[:split])
			require.Equal(t, md5.Sum(data[:split]), [md5.Size]byte(d.Sum(nil)))
			_, _ = d.Write(data[split:size])
			require.Equal(t, md5.Sum(data[:size]), [md5.Size]byte(d.Sum(nil)), "size %d, split %d", size, split)
		}
	}
}

// The first job does not run until the others have joined, so every lane count occurs. It ends before some of them.
func TestWaitingStreamsShareABatchAndTakeItOver(t *testing.T) {
	skipWithoutVectorKernel(t)
	synctest.Test(t, func(t *testing.T) {
		var hasher Hasher
		var streams sync.WaitGroup
		first := &job{blocks: drawBytes(0, 3*stepSize)}
		b, _ := hasher.joinBatch(first)
		for index := 1; index < laneCount+2; index++ {
			streams.Go(func() {
				data, d := drawBytes(index, index*(stepSize+77)), hasher.NewDigest()
				d.Write(data)
				assert.Equal(t, md5.Sum(data), [md5.Size]byte(d.Sum(nil)), "stream %d", index)
			})
			synctest.Wait()
		}
		require.Len(t, b.jobs, laneCount)
		for len(first.blocks) > 0 {
			advanceJobs(b.jobs)
			hasher.removeFinishedJobs(b)
		}
		streams.Wait()
		require.Empty(t, hasher.batches)
	})
}

func TestConcurrentStreamsOfUnevenWritesMatchTheStandardLibrary(t *testing.T) {
	var hasher Hasher
	var streams sync.WaitGroup
	for index := range 3 * laneCount {
		streams.Go(func() {
			random, data, d := rand.New(rand.NewPCG(uint64(index), 0)), drawBytes(index, 4<<20), hasher.NewDigest()
			for remainder := data; len(remainder) > 0; {
				count, _ := d.Write(remainder[:min(len(remainder), random.IntN(6*stepSize))])
				remainder = remainder[count:]
			}
			assert.Equal(t, md5.Sum(data), [md5.Size]byte(d.Sum(nil)), "stream %d", index)
		})
	}
	streams.Wait()
}

func BenchmarkStep(b *testing.B) {
	skipWithoutVectorKernel(b)
	for _, count := range []int{1, 2, laneCount} {
		b.Run(fmt.Sprint(count, "-streams"), func(b *testing.B) {
			data, jobs := drawBytes(0, count*stepSize), make([]*job, count)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				for index := range jobs {
					jobs[index] = &job{blocks: data[index*stepSize:]}
				}
				advanceJobs(jobs)
			}
		})
	}
}
