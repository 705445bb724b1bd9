package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// peakWriteRate is the number of bodies per simulated second that each replica of runLimitedCluster stores.
const peakWriteRate = 500

func runLimitedCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			for _, node := range c.nodes {
				node.storeTime = time.Second / peakWriteRate
			}
		})
		test(t, c)
	})
}

// openLoad counts the outcomes of writes that start at a fixed rate.
type openLoad struct {
	cluster *fakeCluster
	// body replaces a few bytes unless it is nil.
	body []byte
	// durations is guarded by the mutex of cluster.
	durations                    []time.Duration
	writers                      sync.WaitGroup
	committedCount, refusedCount atomic.Int64
}

// offerWrites returns after duration without waiting for the writes.
func (l *openLoad) offerWrites(t *testing.T, writeRate int, duration time.Duration) {
	body := l.body
	if body == nil {
		body = []byte("data")
	}
	for index := range writeRate * int(duration/time.Second) {
		l.startWrite(t, fmt.Sprint(index), body)
		time.Sleep(time.Second / time.Duration(writeRate))
	}
}

func (l *openLoad) startWrite(t *testing.T, key string, body []byte) {
	l.writers.Go(func() {
		startTime := time.Now()
		defer l.cluster.modify(func() { l.durations = append(l.durations, time.Since(startTime)) })
		switch err := l.cluster.putObject(key, body); {
		case err == nil:
			l.committedCount.Add(1)
		case errors.Is(err, object.ErrSlowDown):
			l.refusedCount.Add(1)
		default:
			t.Errorf("write %s: %v, expected success or SlowDown", key, err)
		}
	})
}

func TestOverloadQueuesAtTheGatewayAndKeepsThePeakWithEveryCopy(t *testing.T) {
	runLimitedCluster(t, func(t *testing.T, c *fakeCluster) {
		load := &openLoad{cluster: c}
		defer load.writers.Wait()
		load.offerWrites(t, 5*peakWriteRate/2, 8*time.Second)
		for range 3 {
			previousCount := load.committedCount.Load()
			load.offerWrites(t, 5*peakWriteRate/2, time.Second)
			require.GreaterOrEqual(t, load.committedCount.Load()-previousCount, int64(peakWriteRate*9/10))
			var queueDelay time.Duration
			c.modify(func() { queueDelay = time.Until(c.nodes[3].busyUntil) })
			require.Less(t, queueDelay, 600*time.Millisecond, "queue at a replica, which is 2 s without the window")
		}
		load.writers.Wait()
		require.Positive(t, load.refusedCount.Load())
		require.EqualValues(t, load.refusedCount.Load(), getCounterValue(t, c.gateway.metrics.rejections.WithLabelValues("write")))
		require.Zero(t, getCounterValue(t, c.gateway.metrics.droppedCopies))
		require.EqualValues(t, load.committedCount.Load(), c.getBodyCount(3))
		time.Sleep(2 * time.Second)
		require.Zero(t, c.gateway.writeWindow.GetLimit())
	})
}

// Memory admits under 512 of these writes at once, so the others queue before the window.
func TestOverloadThatQueuesForMemoryIsRefusedPromptly(t *testing.T) {
	const writeRate, size = 100, 24 << 10
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			for _, node := range c.nodes {
				node.storeTime = time.Second / writeRate
			}
		})
		load := &openLoad{cluster: c, body: make([]byte, size)}
		defer load.writers.Wait()
		load.offerWrites(t, 5*writeRate/2, 12*time.Second)
		require.GreaterOrEqual(t, load.committedCount.Load(), int64(12*writeRate*9/10))
		require.Positive(t, c.gateway.writeWindow.GetLimit())
		load.writers.Wait()
		require.Positive(t, load.refusedCount.Load())
		require.Less(t, slices.Max(load.durations), 7*time.Second, "a queue of 1,024 writes takes 10 s")
	})
}

func TestOverloadedMajorityDoesNotWaitForTheThirdReplica(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeCluster){
		"down": func(c *fakeCluster) { c.Hosts[3].Crash() },
		"slow": func(c *fakeCluster) { c.setDelay(shardrpc.StoreBody.Name, 5*time.Second, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			runLimitedCluster(t, func(t *testing.T, c *fakeCluster) {
				load := &openLoad{cluster: c}
				defer load.writers.Wait()
				load.offerWrites(t, 5*peakWriteRate/2, 3*time.Second)
				require.Positive(t, c.gateway.writeWindow.GetLimit())
				injectFault(c)
				previousCount := load.committedCount.Load()
				load.offerWrites(t, 5*peakWriteRate/2, 3*time.Second)
				require.GreaterOrEqual(t, load.committedCount.Load()-previousCount, int64(3*peakWriteRate*9/10))
			})
		})
	}
}

// largeChunkRate is the number of chunks of queuedChunkSize per simulated second that each replica of runLargeChunkCluster stores.
const largeChunkRate, queuedChunkSize = 10, 400 << 10

func runLargeChunkCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	runCluster(t, 1, queuedChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			for _, node := range c.nodes {
				node.storeTime = time.Second / largeChunkRate
			}
		})
		test(t, c)
	})
}

func TestOverloadByLargeUploadsIsRefusedAtOnce(t *testing.T) {
	for _, chunkCount := range []int{1, 2} {
		runLargeChunkCluster(t, func(t *testing.T, c *fakeCluster) {
			const seconds = 12
			body := make([]byte, chunkCount*queuedChunkSize)
			onset, load := &openLoad{cluster: c, body: body}, &openLoad{cluster: c, body: body}
			defer onset.writers.Wait()
			onset.offerWrites(t, 5*largeChunkRate/2/chunkCount, time.Duration(chunkCount)*seconds*time.Second)
			load.offerWrites(t, 5*largeChunkRate/2/chunkCount, seconds*time.Second)
			drainDuration := measureTime(load.writers.Wait)
			require.GreaterOrEqual(t, load.committedCount.Load(), int64(seconds*largeChunkRate/chunkCount*9/10))
			require.Positive(t, load.refusedCount.Load())
			slices.Sort(load.durations)
			require.Zero(t, load.durations[load.refusedCount.Load()-1], "duration of the slowest refusal")
			require.Less(t, slices.Max(load.durations), time.Duration(chunkCount)*5*time.Second)
			require.Less(t, drainDuration, time.Duration(chunkCount)*4*time.Second)
			require.Zero(t, getCounterValue(t, c.gateway.metrics.spooledChunks))
		})
	}
}

func TestQueueOfLargeUploadsRefusesNoSmallWrite(t *testing.T) {
	runLargeChunkCluster(t, func(t *testing.T, c *fakeCluster) {
		load := &openLoad{cluster: c, body: make([]byte, queuedChunkSize)}
		defer load.writers.Wait()
		load.offerWrites(t, 5*largeChunkRate, 4*time.Second)
		// No store ends at this instant.
		time.Sleep(time.Millisecond)
		for refusedCount := load.refusedCount.Load(); load.refusedCount.Load() == refusedCount; synctest.Wait() {
			require.Less(t, c.gateway.writes.Memory.GetWaiterCount(), 20*largeChunkRate)
			load.startWrite(t, "large", load.body)
		}
		require.NoError(t, c.putObject("small", []byte("data")))
	})
}

// The clients queue for 6 to 12 s, which an open loop may not.
func TestClosedLoopOfLargeUploadsIsNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		clientCount, chunkRate int
		startInterval          time.Duration
	}{
		"many clients at once":          {100, largeChunkRate, 10 * time.Millisecond},
		"few clients in turn":           {70, largeChunkRate, 40 * time.Millisecond},
		"few clients of a slow cluster": {48, 3, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runLargeChunkCluster(t, func(t *testing.T, c *fakeCluster) {
				c.modify(func() {
					for _, node := range c.nodes {
						node.storeTime = time.Second / time.Duration(test.chunkRate)
					}
				})
				body := make([]byte, queuedChunkSize)
				require.NoError(t, errors.Join(runStaggered(test.clientCount, func(index int) error {
					time.Sleep(time.Duration(index) * test.startInterval)
					return errors.Join(c.putObject("first", body), c.putObject("second", body), c.putObject("third", body))
				})...))
			})
		})
	}
}

// These clients get memory in turn, and lose it after a rateInterval. Their queue is long, but the cluster is idle.
func TestArrivingSlowClientsAreNoOverload(t *testing.T) {
	runLargeChunkCluster(t, func(t *testing.T, c *fakeCluster) {
		const burstSize = 256 << 10
		burst := make([]byte, burstSize)
		for _, err := range runStaggered(900, func(index int) error {
			time.Sleep(time.Duration(index) * 3 * time.Millisecond)
			return c.uploadStream("slow", newPausingReader(burst, burstSize/8, func() { time.Sleep(5 * time.Second) }), queuedChunkSize)
		}) {
			require.ErrorIs(t, err, object.ErrInvalidRequest, "the bodies end early, which keeps the test short")
		}
	})
}

func TestOnlyTimeInReadsMakesAClientSlow(t *testing.T) {
	runLargeChunkCluster(t, func(t *testing.T, c *fakeCluster) {
		c.applyMemoryPressure()
		incoming := c.gateway.newIncomingChunk(shardclient.SelectKey(c.bucket, "key"), queuedChunkSize)
		defer incoming.release()
		require.NoError(t, incoming.appendPiece(t.Context(), make([]byte, 64<<10), time.Millisecond))
		time.Sleep(5 * rateInterval / 2)
		require.Zero(t, getCounterValue(t, c.gateway.metrics.spooledChunks), "while the gateway does not read")
		incoming.startRead()
		time.Sleep(2 * rateInterval)
		require.EqualValues(t, 1, getCounterValue(t, c.gateway.metrics.spooledChunks))
	})
}

func TestWriteBehindALongWindowQueueIsRefusedBeforeItsBody(t *testing.T) {
	const writeRate = 200
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			for _, node := range c.nodes {
				node.storeTime = time.Second / writeRate
			}
		})
		load := &openLoad{cluster: c}
		defer load.writers.Wait()
		load.offerWrites(t, 5*writeRate/2, 8*time.Second)
		refusedCount := 0
		for index := range 200 {
			load.writers.Go(func() {
				body := bytes.NewReader([]byte("data"))
				if err := c.uploadStream(fmt.Sprint(index), body, body.Len()); err != nil {
					assert.Equal(t, 4, body.Len(), "unread bytes after %v", err)
					c.modify(func() { refusedCount++ })
				}
			})
			time.Sleep(time.Microsecond)
		}
		load.writers.Wait()
		require.Positive(t, refusedCount)
	})
}

// At this rate, 512 running writes would outlast every timeout.
func TestOverloadOfASlowClusterIsRefusedAtOnce(t *testing.T) {
	const writeRate, seconds = 40, 15
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			for _, node := range c.nodes {
				node.storeTime = time.Second / writeRate
			}
		})
		onset, load := &openLoad{cluster: c}, &openLoad{cluster: c}
		onset.offerWrites(t, 5*writeRate/2, seconds*time.Second)
		load.offerWrites(t, 5*writeRate/2, seconds*time.Second)
		onset.writers.Wait()
		load.writers.Wait()
		require.Less(t, slices.Max(onset.durations), shardclient.RetryTimeout)
		require.GreaterOrEqual(t, load.committedCount.Load(), int64(seconds*writeRate*9/10))
		slices.Sort(load.durations)
		require.Zero(t, load.durations[load.refusedCount.Load()-1], "duration of the slowest refusal")
	})
}

// Each client holds its memory for 0.4 s without counting as slow, so memory serves a fifth of them.
func TestClientsJustAboveTheSlowRateAreNoOverload(t *testing.T) {
	const chunkSize, uploadRate = 1 << 20, 50
	runCluster(t, 1, chunkSize, func(t *testing.T, c *fakeCluster) {
		body := make([]byte, chunkSize-1)
		for _, err := range runStaggered(6*uploadRate, func(index int) error {
			time.Sleep(time.Duration(index) * time.Second / uploadRate)
			return c.uploadStream("photo", newRateLimitedReader(body[:chunkSize*7/8], 3<<20), len(body))
		}) {
			require.ErrorIs(t, err, object.ErrInvalidRequest, "the bodies end early, which keeps the test short")
		}
	})
}

func TestLatencyWithoutAQueueStartsNoWindow(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putObject("timely", []byte("data")))
		c.setDelay(shardrpc.StoreBody.Name, 3*time.Second, 1, 2, 3)
		require.NoError(t, errors.Join(runStaggered(450, func(index int) (err error) {
			time.Sleep(time.Duration(index) * 3 * time.Millisecond)
			for range 3 {
				err = errors.Join(err, c.putObject("late", []byte("data")))
			}
			return err
		})...))
		require.Zero(t, c.gateway.writeWindow.GetLimit())
	})
}
