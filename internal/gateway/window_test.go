package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const largeChunkSize = 4 << 20

// runForEachFormat runs test for each body format. install commits an object in the format under test.
func runForEachFormat(t *testing.T, test func(t *testing.T, c *fakeCluster, isSealed bool, install func(key string, data []byte))) {
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", isSealed), func(t *testing.T) {
			runCluster(t, 1, largeChunkSize, func(t *testing.T, c *fakeCluster) {
				test(t, c, isSealed, func(key string, data []byte) { c.modify(func() { c.installObject(key, data, isSealed) }) })
			})
		})
	}
}

// installObject requires c.mu. The replicas share the memory of each body.
func (c *fakeCluster) installObject(key string, data []byte, isSealed bool) {
	put := &object.Put{}
	for body := range slices.Chunk(data, largeChunkSize) {
		reference := chunk.NewReference(chunk.NewID(c.shards[0].machine.GetState().Epoch, c.index, uint64(len(put.Content.Chunks))), body)
		if content := body; isSealed {
			body = make([]byte, chunk.GetSealedSize(len(content)))
			reference = chunk.SealBody(reference.ID, body, content)
		}
		voters := c.shards[0].membership.Voters
		for _, voter := range voters {
			c.nodes[voter.Node()].bodies[reference.ID] = body
		}
		put.Content.Chunks = append(put.Content.Chunks, chunk.Stored{Reference: reference, Receipts: voters})
	}
	require.Nil(c.t, c.apply(0, &object.Command{Version: cluster.SupportedVersion, Bucket: object.NewBucketState(c.bucket), Key: key, Put: put}).Error)
}

// downloadAndCompare reads the bytes of data from start to end, and calls onWrite with the size of each write.
func (c *fakeCluster) downloadAndCompare(key string, data []byte, start, end int, onWrite func(size int)) error {
	remainder := data[start:end]
	err := c.downloadStream(key, &object.Range{First: int64(start), Last: int64(end - 1)}, writerFunc(func(part []byte) (int, error) {
		onWrite(len(part))
		var isExpected bool
		if remainder, isExpected = bytes.CutPrefix(remainder, part); !isExpected {
			return 0, errors.New("wrong data")
		}
		return len(part), nil
	}))
	if err != nil || len(remainder) > 0 {
		return errors.Join(fmt.Errorf("key %q, range [%d, %d): %d bytes remain", key, start, end, len(remainder)), err)
	}
	return nil
}

func ignoreWrite(int) {}

func TestRandomRangesAreExactAtAnyMemoryPressure(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, _ bool, install func(string, []byte)) {
		random, memory, data := rand.New(rand.NewPCG(1, 2)), c.gateway.windowMemory, generateData(3*largeChunkSize)
		sizes := []int{1, 20_000, chunk.BlockSize, chunk.BlockSize + 1, 200_000, 1 << 20, largeChunkSize + 70_000, len(data)}
		for _, size := range sizes {
			install(fmt.Sprint(size), data[:size])
		}
		for range 400 {
			size := sizes[random.IntN(len(sizes))]
			start := random.IntN(size) * random.IntN(2)
			end := min(start+1+random.IntN(1<<(10+random.IntN(15))), size)
			occupiedBytes := int(memory.getCapacity()) / 4 * random.IntN(5)
			require.True(t, memory.tryReserve(occupiedBytes, singleBlockLimit))
			require.NoError(t, c.downloadAndCompare(fmt.Sprint(size), data, start, end, func(int) {
				if random.IntN(8) == 0 {
					c.gateway.cache.entries.InvalidateAll()
				}
			}))
			memory.release(occupiedBytes)
		}
		require.Zero(t, getCounterValue(t, c.gateway.metrics.badBodies))
	})
}

func TestSmallRangeReadsAtMostThreeTimesItsSize(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, isSealed bool, install func(string, []byte)) {
		data := generateData(largeChunkSize)
		install("key", data)
		for index, start := range []int{1_000_000, 3_000_000, 0} {
			maxBytes := c.getCallCount(readBytesName) + 3*chunk.BlockSize
			if index == 0 && !isSealed {
				maxBytes = largeChunkSize
			}
			require.NoError(t, c.downloadAndCompare("key", data, start, start+chunk.BlockSize, ignoreWrite))
			require.LessOrEqual(t, c.getCallCount(readBytesName), maxBytes)
		}
	})
}

func TestLargeChunkTakesItsFirstBlockAndOneMoreRead(t *testing.T) {
	runCluster(t, 1, largeChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(largeChunkSize)
		c.modify(func() { c.installObject("key", data, true) })
		var writeSizes []int
		require.NoError(t, c.downloadAndCompare("key", data, 0, len(data), func(size int) { writeSizes = append(writeSizes, size) }))
		require.Equal(t, chunk.BlockSize, writeSizes[0])
		require.Equal(t, 2, c.getCallCount(shardrpc.ReadBody.Name))
		for range 3 {
			require.NoError(t, c.downloadAndCompare("key", data, 0, len(data), ignoreWrite))
		}
		require.Equal(t, chunk.GetSealedSize(len(data)), c.getCallCount(readBytesName))
	})
}

// The streams have the memory that 5,000 have with the default --memory.
func TestSlowDownloadsReadEachBlockOnceWithinTheMemory(t *testing.T) {
	const streamCount, size, bytesPerSecond = 174, 1200 << 10, 500_000
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, isSealed bool, install func(string, []byte)) {
		data, memory := generateData(size), c.gateway.windowMemory
		for index := range streamCount {
			install(fmt.Sprint(index), data)
		}
		require.NoError(t, errors.Join(runConcurrently(streamCount, func(index int) error {
			time.Sleep(time.Duration(index) * 10 * time.Millisecond)
			return c.downloadAndCompare(fmt.Sprint(index), data, 0, size, func(writeSize int) {
				time.Sleep(time.Duration(writeSize)*time.Second/bytesPerSecond + time.Duration(index))
				if totalBytes := memory.usedBytes.Load() + int64(c.gateway.cache.entries.WeightedSize()); totalBytes > testMemoryBytes/2 {
					t.Errorf("windows and cache hold %d bytes", totalBytes)
				}
			})
		})...))
		maxRatio := 1.2
		if !isSealed {
			// One whole read supplies the chaining values.
			maxRatio++
		}
		require.LessOrEqual(t, float64(c.getCallCount(readBytesName))/(streamCount*size), maxRatio)
	})
}

func TestBadBlockIsReportedAndReadElsewhereDuringADownload(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, _ bool, install func(string, []byte)) {
		data := generateData(largeChunkSize)
		// Each window is then one block.
		c.gateway.windowMemory.downloadCount.Add(1000)
		download := func(key string, badBlocks map[cluster.NodeID]int) (sentBytes int, err error) {
			install(key, data)
			err = c.downloadAndCompare(key, data, 0, len(data), func(size int) {
				c.modify(func() {
					for node, blockIndex := range badBlocks {
						for id, body := range c.nodes[node].bodies {
							c.nodes[node].bodies[id] = slices.Clone(body)
							c.nodes[node].bodies[id][blockIndex*chunk.BlockSize]++
						}
					}
				})
				badBlocks, sentBytes = nil, sentBytes+size
			})
			return sentBytes, err
		}
		_, err := download("no intact copy", map[cluster.NodeID]int{1: 10, 2: 20, 3: 30})
		require.NoError(t, err)
		synctest.Wait()
		require.Positive(t, c.getCallCount(shardrpc.ReportBadBody.Name))

		sentBytes, err := download("lost block", map[cluster.NodeID]int{1: 10, 2: 10, 3: 10})
		require.ErrorIs(t, err, object.ErrServiceUnavailable)
		require.Equal(t, 10*chunk.BlockSize, sentBytes)
	})
}

func TestStreamsThatWaitForAReplicaDoNotGetNewRequestsRefused(t *testing.T) {
	runCluster(t, 1, largeChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(2 << 20)
		c.modify(func() { c.installObject("key", data, true) })
		// Each stream then has a window of one block.
		c.gateway.windowMemory = newWindowMemory(2 * admission.MaxActiveRequestCount * chunk.BlockSize)
		c.gateway.windowMemory.downloadCount.Add(admission.MaxActiveRequestCount)
		resume := startStalledClients(admission.MaxActiveRequestCount, func(_ int, stall func()) error {
			sentBytes := 0
			return c.downloadStream("key", nil, writerFunc(func(part []byte) (int, error) {
				stall()
				if sentBytes += len(part); sentBytes > chunk.BlockSize {
					return 0, io.ErrClosedPipe
				}
				return len(part), nil
			}))
		})
		c.setDelay(shardrpc.ReadBody.Name, time.Second, 1, 2, 3)
		finished := make(chan []error)
		go func() { finished <- resume() }()
		synctest.Wait()
		_, err := c.getObject("absent")
		errs := <-finished
		require.ErrorIs(t, err, object.ErrNoSuchKey)
		for _, err := range errs {
			require.ErrorIs(t, err, io.ErrClosedPipe)
		}
	})
}
