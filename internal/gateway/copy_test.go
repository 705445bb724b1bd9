package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

func (c *fakeCluster) queryContent(key string) *object.QueryResult {
	result, err := c.gateway.Query(c.t.Context(), c.bucket, &object.Query{Bucket: c.bucket.ID, Key: key, Get: &object.GetQuery{}})
	require.NoError(c.t, getQueryError(result, err))
	return result
}

func getQueryError(result *object.QueryResult, err error) error {
	if err != nil {
		return err
	}
	return result.Error.AsError()
}

func (c *fakeCluster) copyObject(sourceKey, key string, prepareError error) error {
	source := &object.StoredContent{Bucket: c.bucket, Key: sourceKey, Result: c.queryContent(sourceKey), PrepareCommit: func() error { return prepareError }}
	return getResultError(c.gateway.Upload(c.t.Context(), c.bucket, &object.Command{Key: key, Put: &object.Put{}}, object.Body{IsCopy: true, Source: source}))
}

func TestCopyKeepsSealedBodiesAndSealsOthers(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, c *fakeCluster, isSealed bool, install func(string, []byte)) {
		data := generateData(2*largeChunkSize + 100)
		install("source", data)
		require.NoError(t, c.copyObject("source", "copy", nil))
		c.requireObject("copy", data)
		source := c.queryContent("source").Extents
		for index, extent := range c.queryContent("copy").Extents {
			require.True(t, extent.Reference.IsSealed())
			require.NotEqual(t, source[index].Reference.ID, extent.Reference.ID)
			require.Equal(t, isSealed, source[index].Reference.Hash == extent.Reference.Hash)
		}
	})
}

func TestCopyTransfersChunksConcurrentlyAndInOrder(t *testing.T) {
	runCluster(t, 2, testChunkSize, func(t *testing.T, c *fakeCluster) {
		const chunkCount, delay = object.MaxExtentsPerResult + 44, 2 * time.Millisecond
		data := generateData(chunkCount * testChunkSize)
		require.NoError(t, c.putObject("source", data))
		synctest.Wait()
		c.setDelay(shardrpc.ReadBody.Name, delay, 1, 2, 3)
		startTime := time.Now()
		require.NoError(t, c.copyObject("source", "copy", nil))
		require.Less(t, time.Since(startTime), chunkCount*delay/4)
		require.Zero(t, c.gateway.writes.Memory.GetUsedBytes())
		c.requireObject("copy", data)
	})
}

func TestCopyCommitsOnlyVerifiedBodies(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		data := generateData(40 * testChunkSize)
		require.NoError(t, c.putObject("lost", data))
		c.corruptBodies(3)
		require.NoError(t, c.putObject("source", data))
		c.corruptBodies(1, 2)
		require.ErrorIs(t, c.copyObject("lost", "copy", nil), object.ErrServiceUnavailable)
		require.ErrorIs(t, c.copyObject("source", "copy", object.ErrSlowDown), object.ErrSlowDown)
		require.Equal(t, 2, c.getVersionCount())
		require.Zero(t, c.gateway.writes.Memory.GetUsedBytes())
		require.NoError(t, c.copyObject("source", "copy", nil))
		c.requireObject("copy", data)
	})
}

func TestCopyFromASlowSourceKeepsFewChunksInFlight(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		const chunkCount = 40
		require.NoError(t, c.putObject("source", generateData(chunkCount*testChunkSize)))
		synctest.Wait()
		c.setDelay(shardrpc.ReadBody.Name, slowCopyDuration, 1, 2, 3)
		startTime := time.Now()
		require.NoError(t, c.copyObject("source", "copy", nil))
		require.GreaterOrEqual(t, time.Since(startTime), chunkCount/minCopyChunkCount*slowCopyDuration)
	})
}
