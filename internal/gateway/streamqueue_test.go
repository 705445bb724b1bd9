package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

func TestStreamReadsAreBoundedAndDelayNoSmallDownload(t *testing.T) {
	const streamCount = 2 * maxRecentStreamReadCount
	runCluster(t, 1, largeChunkSize, func(t *testing.T, c *fakeCluster) {
		g, data := c.gateway, generateData(chunk.MinLargeSize+chunk.BlockSize)
		c.modify(func() {
			for index := range streamCount {
				c.installObject(fmt.Sprint(index), data, true)
			}
			c.installObject("small", data[:chunk.MaxPieceSize], true)
		})
		// The share of a download is then one block, and no read is hedged or expires for a second.
		g.windowMemory = newWindowMemory(4 * streamCount * chunk.MaxPieceSize)
		g.windowMemory.downloadCount.Add(100 * streamCount)
		g.hedges.margin.Store(int64(2 * time.Second))
		g.streams.lookupLatency.AddSample(16 * time.Hour)
		resume := startStalledClients(streamCount, func(index int, stall func()) error {
			return c.downloadAndCompare(fmt.Sprint(index), data, 0, len(data), func(int) { stall() })
		})
		initialCount := c.getCallCount(shardrpc.ReadBody.Name)
		countReads := func() int { return c.getCallCount(shardrpc.ReadBody.Name) - initialCount }
		c.setDelay(shardrpc.ReadBody.Name, time.Second, 1, 2, 3)
		finished := make(chan []error)
		go func() { finished <- resume() }()
		time.Sleep(time.Second / 2)
		startedCount := countReads()

		c.setDelay(shardrpc.ReadBody.Name, 0, 1, 2, 3)
		startTime := time.Now()
		err := c.downloadAndCompare("small", data, 0, chunk.MaxPieceSize, ignoreWrite)
		latency := time.Since(startTime)

		require.NoError(t, errors.Join(append(<-finished, err)...))
		require.Equal(t, maxRecentStreamReadCount, startedCount)
		require.Zero(t, latency)
		require.Less(t, countReads(), streamCount*chunk.MinLargeSize/chunk.BlockSize, "no queued read had several blocks")
	})
}

func TestSlowStreamReadsDoNotStopOtherStreams(t *testing.T) {
	const lookupLatency = 100 * time.Microsecond
	runCluster(t, 1, largeChunkSize, func(t *testing.T, c *fakeCluster) {
		d, startTime := &download{gateway: c.gateway, offset: 1, end: largeChunkSize}, time.Now()
		c.gateway.streams.lookupLatency.AddSample(16 * lookupLatency)
		for index := range maxStreamReadCount + 1 {
			read, err := d.admitRead(t.Context())
			defer read.release()
			require.NoError(t, err)
			expectedDelay := time.Duration(index/maxRecentStreamReadCount) * hedgeFactor * lookupLatency
			if index == maxStreamReadCount {
				expectedDelay = c.gateway.hedges.getDelay(0)
			}
			require.Equal(t, expectedDelay, time.Since(startTime), "read %d", index)
		}
	})
}
