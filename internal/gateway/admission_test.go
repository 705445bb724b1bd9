package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// watchMemory fails the test if a exceeds its budget by more than one chunk before the test ends.
func watchMemory(t *testing.T, a *admission.Limiter, chunkSize int) {
	go func() {
		for async.Sleep(t.Context(), time.Millisecond) {
			if usedBytes := a.Memory.GetUsedBytes(); usedBytes > a.Memory.GetCapacity()+int64(chunkSize) {
				t.Errorf("%d bytes in use, capacity %d", usedBytes, a.Memory.GetCapacity())
				return
			}
		}
	}()
}

func TestClosedLoopClientsShareASmallBudget(t *testing.T) {
	const chunkSize = 4 << 20
	runCluster(t, 1, chunkSize, func(t *testing.T, c *fakeCluster) {
		watchMemory(t, c.gateway.writes, chunkSize)
		c.setDelay(shardrpc.StoreBody.Name, 20*time.Millisecond, 1, 2, 3)
		data := generateData(2 * chunkSize)
		require.NoError(t, errors.Join(runConcurrently(512, func(index int) error {
			size := 40 << 10
			if index%112 == 0 {
				size = len(data)
			}
			// The pause makes every upload hold a part of a chunk while it asks for the rest.
			return c.uploadStream(fmt.Sprint(index), newPausingReader(data[:size], size/5, func() { time.Sleep(time.Millisecond) }), size)
		})...))
		c.requireObject("448", data)
		c.requireObject("511", data[:40<<10])
	})
}

func TestWaitingUploadsLeaveTheBudgetToRunningOnes(t *testing.T) {
	const clientCount, size, storeTime = 600, 96 << 10, 50 * time.Millisecond
	runCluster(t, 1, 4<<20, func(t *testing.T, c *fakeCluster) {
		c.setDelay(shardrpc.StoreBody.Name, storeTime, 1, 2, 3)
		data := generateData(size)
		elapsed := measureTime(func() {
			require.NoError(t, errors.Join(runConcurrently(clientCount, func(int) error {
				return c.uploadStream("key", newPausingReader(data, 8<<10, func() { time.Sleep(time.Millisecond) }), size)
			})...))
		})
		roundCount := clientCount*size/c.gateway.writes.Memory.GetCapacity() + 2
		require.LessOrEqual(t, elapsed, time.Duration(roundCount)*storeTime)
	})
}

func TestWriteOverloadIsRefusedImmediatelyWhileReadsSucceed(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putObject("key", []byte("data")))
		c.setDelay(shardrpc.Propose.Name, 100*time.Millisecond, 1)
		admitted := make(chan error)
		for range admission.MaxActiveRequestCount {
			go func() { admitted <- c.putObject("other", nil) }()
		}
		synctest.Wait()
		require.Zero(t, measureTime(func() {
			require.ErrorIs(t, c.putObject("refused", nil), object.ErrSlowDown)
			c.requireObject("key", []byte("data"))
		}))
		for range admission.MaxActiveRequestCount {
			require.NoError(t, <-admitted)
		}
	})
}

func TestRequestsThatWaitForASilentLeaderRaiseTheLimitByABoundedCount(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putObject("key", nil))
		c.setDelay(shardrpc.Propose.Name, 5*time.Second, 1)
		admitted := make(chan error)
		c.gateway.maxLeaderWaitCount = 100
		counts := []int{admission.MaxActiveRequestCount, 100}
		for _, count := range counts {
			for range count {
				go func() { admitted <- c.putObject("other", nil) }()
			}
			time.Sleep(2 * shardclient.WatchInterval)
		}
		require.ErrorIs(t, c.putObject("refused", nil), object.ErrSlowDown)
		for range counts[0] + counts[1] {
			require.NoError(t, <-admitted)
		}
		require.Zero(t, c.gateway.shards.GetWaitingCallCount())
	})
}

// startStalledClients starts clients that block in their stall function until the returned function is called.
func startStalledClients(count int, run func(index int, stall func()) error) (resume func() []error) {
	resumed, finished := make(chan struct{}), make(chan []error)
	go func() {
		finished <- runConcurrently(count, func(index int) error { return run(index, func() { <-resumed }) })
	}()
	synctest.Wait()
	return func() []error {
		close(resumed)
		return <-finished
	}
}

func TestStalledUploadsStarveNoOtherRequest(t *testing.T) {
	const chunkSize = 4 << 20
	for _, sentBytes := range []int{0, 20 << 10, 1 << 20} {
		runCluster(t, 1, chunkSize, func(t *testing.T, c *fakeCluster) {
			watchMemory(t, c.gateway.writes, chunkSize)
			data := generateData(chunkSize)
			resume := startStalledClients(1000, func(_ int, stall func()) error {
				return c.uploadStream("stalled", io.MultiReader(bytes.NewReader(data[:sentBytes]), readerFunc(func([]byte) (int, error) {
					stall()
					return 0, io.ErrUnexpectedEOF
				})), len(data))
			})
			defer resume()
			require.NoError(t, c.putObject("small", data[:1000]))
			time.Sleep(time.Second)
			require.Less(t, measureTime(func() { require.NoError(t, c.putObject("large", data)) }), 3*time.Second)
			c.requireObject("large", data)
			require.Equal(t, sentBytes > 0, getCounterValue(t, c.gateway.metrics.spooledChunks) > 0)
		})
	}
}

func TestStalledDownloadsStarveNoOtherRequestAndResume(t *testing.T) {
	const objectCount, chunkSize = 100, 200 << 10
	runCluster(t, 1, chunkSize, func(t *testing.T, c *fakeCluster) {
		watchMemory(t, c.gateway.reads, chunkSize)
		data := generateData(chunkSize)
		for index := range objectCount + 1 {
			require.NoError(t, c.putObject(fmt.Sprint(index), data))
		}
		resume := startStalledClients(1000, func(index int, stall func()) error {
			remainder := data
			return c.downloadStream(fmt.Sprint(index%objectCount), nil, writerFunc(func(part []byte) (int, error) {
				stall()
				var isExpected bool
				if remainder, isExpected = bytes.CutPrefix(remainder, part); !isExpected {
					return 0, fmt.Errorf("wrong data %d bytes before the end", len(remainder))
				}
				return len(part), nil
			}))
		})
		c.requireObject(fmt.Sprint(objectCount), data)
		memory := c.gateway.windowMemory
		require.Greater(t, memory.downloadCount.Load()*chunk.BlockSize, memory.getCapacity())
		require.Greater(t, memory.usedBytes.Load(), memory.getCapacity()/2)
		require.LessOrEqual(t, memory.usedBytes.Load(), memory.getCapacity())
		require.NoError(t, errors.Join(resume()...))
	})
}

func TestCacheIsBoundedAndNeverReturnsAReusedBuffer(t *testing.T) {
	const capacityBytes = 64 * buffer.Alignment
	cache := newChunkCache(capacityBytes)
	require.NoError(t, errors.Join(runConcurrently(8, func(index int) error {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(uint64(index), 0)), 1.01, 1, 1000)
		for range 20_000 {
			id := chunk.NewID(0, zipf.Uint64(), 0)
			body, _ := cache.getPiece(contentPosition{id: id}, true)
			if body == nil {
				body = buffer.Copy(id[:])
				cache.addPieces(id, []cachedPiece{{0, int32(body.Len()), body}})
			}
			if !bytes.Equal(body.Bytes(), id[:]) {
				return fmt.Errorf("chunk %s has body %x", id, body.Bytes())
			}
			body.Release()
		}
		return nil
	})...))
	cache.entries.CleanUp()
	require.LessOrEqual(t, cache.entries.WeightedSize(), uint64(capacityBytes))
	require.True(t, cache.hasBlock(contentPosition{id: chunk.NewID(0, 0, 0)}))
}
