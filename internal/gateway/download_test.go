package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
)

func (c *fakeCluster) corruptBodies(nodes ...cluster.NodeID) {
	synctest.Wait()
	c.modify(func() {
		for _, node := range nodes {
			for _, body := range c.nodes[node].bodies {
				body[len(body)-1] ^= 1
			}
		}
	})
}

func TestRangeReadsOnlyItsChunks(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(10 * testChunkSize)
		require.NoError(t, c.putObject("key", data))
		// A replica whose copy is still in flight would cost one more read.
		synctest.Wait()
		var actual bytes.Buffer
		require.NoError(t, c.downloadStream("key", &object.Range{First: 4*testChunkSize - 1, Last: 5 * testChunkSize}, &actual))
		require.Equal(t, data[4*testChunkSize-1:5*testChunkSize+1], actual.Bytes())
		require.Equal(t, 3, c.getCallCount(shardrpc.ReadBody.Name))
	})
}

func TestBadCopiesAreReportedAndNeverSent(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(3 * testChunkSize)
		for _, key := range []string{"first", "inline", "lost"} {
			require.NoError(t, c.putObject(key, data))
		}
		c.corruptBodies(1, 2)
		c.requireObject("first", data)
		c.requireObject("inline", data)
		require.Equal(t, 1, c.getCallCount(shardrpc.QueryWithBody.Name))

		c.corruptBodies(3)
		actual, err := c.getObject("lost")
		require.ErrorIs(t, err, object.ErrServiceUnavailable)
		require.Empty(t, actual)
		synctest.Wait()
		require.Positive(t, c.getCallCount(shardrpc.ReportBadBody.Name))
		require.Equal(t, getCounterValue(t, c.gateway.metrics.badBodies), c.getCallCount(shardrpc.ReportBadBody.Name))
	})
}

func TestSlowReplicaIsHedged(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(30 * testChunkSize)
		require.NoError(t, c.putObject("key", data))
		c.setDelay(shardrpc.ReadBody.Name, time.Minute, 1, 2)
		require.Less(t, measureTime(func() { c.requireObject("key", data) }), time.Second)
	})
}

// Node 2 is a follower, and the sources of each chunk are in random order.
func TestHedgedReadStartsAnExaminationOfItsSource(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(60 * testChunkSize)
		require.NoError(t, c.putObject("key", data))
		time.Sleep(time.Minute)
		c.Endpoints[1].SetLogHooks(transport.LogHooks{MeasureSync: func() time.Duration { return time.Second }, OnSlowNode: func(cluster.NodeID) {}})
		c.setDelay(shardrpc.ReadBody.Name, time.Minute, 2)
		require.False(t, c.gateway.endpoint.IsSlow(2))
		c.requireObject("key", data)
		time.Sleep(3 * time.Second)
		require.True(t, c.gateway.endpoint.IsSlow(2))
	})
}

func TestSmallReadTakesOneRequest(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		for version := range 4 {
			data := generateData(1000 + version)
			require.NoError(t, c.putObject("key", data))
			synctest.Wait() // The leader's copy may be the third.
			c.requireObject("key", data)
			c.requireObject("key", data)
		}
		// Only the very first read lacks the size estimate that an inline body needs.
		require.Equal(t, 1, c.getCallCount(shardrpc.ReadBody.Name))
		require.Equal(t, 4, getCounterValue(t, c.gateway.metrics.cacheHits))
	})
}

func TestSharedLookupStartsAfterItsRequests(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putObject("key", []byte("old")))
		c.setDelay(shardrpc.Query.Name, 100*time.Millisecond, 1)
		go func() { _, _ = c.getObject("key") }()
		synctest.Wait()
		require.NoError(t, c.putObject("key", []byte("new")))
		require.NoError(t, errors.Join(runConcurrently(100, func(int) error {
			if actual, err := c.getObject("key"); string(actual) != "new" {
				return errors.Join(err, fmt.Errorf("read %q", actual))
			}
			return nil
		})...))
		require.Equal(t, 2, c.getCallCount(shardrpc.Query.Name))
	})
}

func TestDownloadPinsItsVersion(t *testing.T) {
	const chunkSize = 4096
	runCluster(t, 1, chunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(2 * object.MaxExtentsPerResult * chunkSize)
		require.NoError(t, c.putObject("key", data))
		var actual bytes.Buffer
		require.NoError(t, c.downloadStream("key", nil, writerFunc(func(part []byte) (int, error) {
			if actual.Len() == 0 {
				require.NoError(t, c.putObject("key", make([]byte, len(data))))
			}
			return actual.Write(part)
		})))
		require.True(t, bytes.Equal(data, actual.Bytes()))
	})
}
