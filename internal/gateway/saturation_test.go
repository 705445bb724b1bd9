package gateway

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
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
		l.writers.Go(func() {
			startTime := time.Now()
			defer l.cluster.modify(func() { l.durations = append(l.durations, time.Since(startTime)) })
			switch err := l.cluster.putObject(fmt.Sprint(index), body); {
			case err == nil:
				l.committedCount.Add(1)
			case errors.Is(err, object.ErrSlowDown):
				l.refusedCount.Add(1)
			default:
				t.Errorf("write %d: %v, expected success or SlowDown", index, err)
			}
		})
		time.Sleep(time.Second / time.Duration(writeRate))
	}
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
