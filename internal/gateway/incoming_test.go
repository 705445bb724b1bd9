package gateway

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// forwardedChunkSize is within the forwarding limit of testMemoryBytes, and is not aligned.
const forwardedChunkSize = 3*shardrpc.FragmentSize + 1000

func newRateLimitedReader(data []byte, bytesPerSecond int) io.Reader {
	source := bytes.NewReader(data)
	return readerFunc(func(destination []byte) (int, error) {
		count, err := source.Read(destination)
		time.Sleep(time.Duration(count) * time.Second / time.Duration(bytesPerSecond))
		return count, err
	})
}

// runStaggered starts the tasks a simulated nanosecond apart, so that each blocks before the next is admitted.
// Requests that start at one instant can all be active, depending on the Go scheduler.
func runStaggered(count int, task func(index int) error) []error {
	return runConcurrently(count, func(index int) error {
		time.Sleep(time.Duration(index + 1))
		return task(index)
	})
}

// applyMemoryPressure reserves over half of the write budget until the test ends.
func (c *fakeCluster) applyMemoryPressure() {
	for budget := c.gateway.writes.Memory; !budget.IsUnderPressure(); {
		reservation := budget.NewReservation()
		require.NoError(c.t, reservation.Grow(c.t.Context(), admission.MaxSmallBytes))
		c.t.Cleanup(reservation.Release)
	}
}

func TestUploadsOfAnySizeAndRateAreExact(t *testing.T) {
	for seed := range uint64(4) {
		runCluster(t, 1, forwardedChunkSize, func(t *testing.T, c *fakeCluster) {
			hasPressure, random := seed >= 2, rand.New(rand.NewPCG(seed, 0))
			if hasPressure {
				c.applyMemoryPressure()
			}
			source, chunkCount := generateData(3*forwardedChunkSize+1), 0
			for index := range 60 {
				unit := []int{chunk.BlockSize, shardrpc.FragmentSize, forwardedChunkSize, random.IntN(forwardedChunkSize)}[index%4]
				data := source[:max(random.IntN(4)*unit+random.IntN(3)-1, 0)]
				fastSize := random.IntN(len(data) + 1)
				body := object.Body{
					Reader: plainReader{io.MultiReader(bytes.NewReader(data[:fastSize]), newRateLimitedReader(data[fastSize:], 400_000<<random.IntN(6)))},
					Size:   []int64{int64(len(data)), object.UnknownSize}[random.IntN(2)],
				}
				command := &object.Command{Key: "key", Put: &object.Put{}}
				require.NoError(t, getResultError(c.gateway.Upload(t.Context(), c.bucket, command, body)))
				require.Equal(t, fmt.Sprintf("%x", md5.Sum(data)), command.Put.ETag)
				c.requireObject("key", data)
				chunkCount += (len(data) + forwardedChunkSize - 1) / forwardedChunkSize
			}
			synctest.Wait()
			require.Equal(t, chunkCount, c.getBodyCount(3))
			require.Equal(t, hasPressure, getCounterValue(t, c.gateway.metrics.spooledChunks) > 0)
			require.Zero(t, getCounterValue(t, c.gateway.metrics.resentBodies))
			for _, body := range c.nodes[1].bodies {
				require.False(t, bytes.HasPrefix(body, source[:32]), "a body is not sealed")
			}
		})
	}
}

// The clients exceed the limit of active requests, start together, and seem fast at first.
func TestSlowUploadsAllSucceedAndDelayNoFastOne(t *testing.T) {
	const clientCount, size, burstSize = admission.MaxActiveRequestCount + 100, admission.MaxSmallBytes + 1, 32 << 10
	runCluster(t, 1, forwardedChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			c.afterApply = func(*object.Command) error {
				for _, node := range c.nodes {
					clear(node.bodies)
				}
				return nil
			}
		})
		watchMemory(t, c.gateway.writes, 2*forwardedChunkSize)
		data, finished := generateData(12*forwardedChunkSize), make(chan []error)
		go func() {
			finished <- runStaggered(clientCount, func(index int) error {
				return c.uploadStream("slow", io.MultiReader(bytes.NewReader(data[:burstSize]), newRateLimitedReader(data[burstSize:size], 50_000+10*index)), size)
			})
		}()
		time.Sleep(spoolDelay + time.Second)
		require.Zero(t, measureTime(func() {
			require.NoError(t, c.putObject("small", data[:100_000]))
			require.NoError(t, c.putObject("large", data))
		}))
		require.NoError(t, errors.Join(<-finished...))
		require.Greater(t, getCounterValue(t, c.gateway.metrics.spooledChunks), admission.MaxActiveRequestCount)
	})
}

func TestDelayedSpoolRefusesNoRequest(t *testing.T) {
	runCluster(t, 1, forwardedChunkSize, func(t *testing.T, c *fakeCluster) {
		c.applyMemoryPressure()
		c.spoolVolume.SetInjector(func(disktest.Operation, string) error {
			time.Sleep(time.Second)
			return nil
		})
		finished := make(chan []error, 1)
		go func() {
			finished <- runStaggered(admission.MaxActiveRequestCount+100, func(int) error {
				return c.uploadStream("slow", newRateLimitedReader(make([]byte, 64<<10), 100_000), admission.MaxSmallBytes+1)
			})
		}()
		for len(finished) == 0 {
			require.NoError(t, c.putObject("fast", []byte("data")))
			time.Sleep(time.Second)
		}
		// The bodies end early, which keeps the test short.
		for _, err := range <-finished {
			require.ErrorIs(t, err, object.ErrInvalidRequest)
		}
	})
}

func TestSpooledChunkOutlastsItsEpoch(t *testing.T) {
	runCluster(t, 1, forwardedChunkSize, func(t *testing.T, c *fakeCluster) {
		c.applyMemoryPressure()
		data := generateData(forwardedChunkSize)
		require.NoError(t, c.uploadStream("key", newPausingReader(data, len(data)/2, func() {
			time.Sleep(10 * time.Minute)
			require.Positive(t, c.gateway.spool.GetFileBytes())
			c.modify(c.closeEpochs)
		}), len(data)))
		require.Zero(t, getCounterValue(t, c.gateway.metrics.restores))
		c.requireObject("key", data)
	})
}

func TestFailedSpoolCommitsNothing(t *testing.T) {
	for _, operation := range []disktest.Operation{disktest.OpRead, disktest.OpWrite} {
		runCluster(t, 1, forwardedChunkSize, func(t *testing.T, c *fakeCluster) {
			c.applyMemoryPressure()
			data := generateData(forwardedChunkSize)
			require.ErrorIs(t, c.uploadStream("key", newPausingReader(data, len(data)/2, func() {
				time.Sleep(time.Second)
				c.spoolVolume.SetInjector(disktest.FailOperations("/spool", operation))
			}), len(data)), disktest.ErrInjected)
			require.Zero(t, c.getCallCount(shardrpc.StoreBody.Name))
		})
	}
}

func TestWithoutSpoolSpaceStalledUploadsFailOnlyForWaitingOnes(t *testing.T) {
	runCluster(t, 1, 4<<20, func(t *testing.T, c *fakeCluster) {
		c.spoolVolume.SetCapacity(0)
		data := generateData(4 << 20)
		upload := func(_ int, stall func()) error {
			return c.uploadStream("stalled", newPausingReader(data, len(data)/2, stall), len(data))
		}
		resume := startStalledClients(2, upload)
		require.ErrorIs(t, c.uploadStream("slow", newRateLimitedReader(data, 10_000), len(data)), object.ErrSlowDown)
		require.NoError(t, errors.Join(resume()...))

		resume = startStalledClients(2, upload)
		require.Equal(t, 2*rateInterval, measureTime(func() { require.NoError(t, c.putObject("fast", data)) }))
		require.ErrorIs(t, errors.Join(resume()...), object.ErrSlowDown)
		c.requireObject("stalled", data)
	})
}

func TestOnlyTheEndOfAChunkIsSentAfterItsLastByte(t *testing.T) {
	runCluster(t, 1, forwardedChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(forwardedChunkSize)
		require.NoError(t, c.uploadStream("key", newRateLimitedReader(data, 125e6), len(data)))
		synctest.Wait()
		require.Equal(t, 3*(chunk.GetSealedSize(len(data))%shardrpc.FragmentSize), c.getCallCount(storeBytesName))
		c.requireObject("key", data)
	})
}

func TestFaultDuringForwardingCostsNoTimeout(t *testing.T) {
	replaceStagers := func(memoryBytes int64) func(*fakeCluster) {
		return func(c *fakeCluster) {
			for _, endpoint := range c.Endpoints[:3] {
				c.nodes[endpoint.Node()].stager.Store(replica.StartStager(endpoint, memoryBytes))
			}
		}
	}
	for name, injectFault := range map[string]func(*fakeCluster){
		"lost fragments":    replaceStagers(testMemoryBytes),
		"no staging memory": replaceStagers(0),
		"crash":             func(c *fakeCluster) { c.Hosts[1].Crash() },
		"silence":           func(c *fakeCluster) { c.Network.Isolate(transporttest.GetHostName(1)) },
		"closed epoch":      func(c *fakeCluster) { c.modify(c.closeEpochs) },
		"other voters":      (*fakeCluster).replaceVoters,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, forwardedChunkSize, func(t *testing.T, c *fakeCluster) {
				data := generateData(2 * forwardedChunkSize)
				require.Less(t, measureTime(func() {
					require.NoError(t, c.uploadStream("key", newPausingReader(data, shardrpc.FragmentSize+1, func() {
						synctest.Wait()
						injectFault(c)
					}), len(data)))
				}), shardclient.WatchInterval)
				c.requireObject("key", data)
			})
		})
	}
}
