package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

func TestSlowCopiesDoNotProlongAnOutage(t *testing.T) {
	const uploadInterval, outageUploadCount = shardclient.OutageRetryTimeout / 2, 30
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() { c.shards[0].leader = 0 })
		time.AfterFunc(shardclient.RetryTimeout, func() { c.setDelay(shardrpc.StoreBody.Name, 2*shardclient.OutageRetryTimeout, 1, 2, 3) })
		time.AfterFunc(outageUploadCount*uploadInterval, func() { c.modify(func() { c.shards[0].leader = 1 }) })
		errs := runConcurrently(2*outageUploadCount, func(index int) error {
			time.Sleep(time.Duration(index) * uploadInterval)
			return c.putObject("key", []byte("x"))
		})
		require.ErrorIs(t, errs[0], object.ErrServiceUnavailable)
		for _, err := range errs[outageUploadCount:] {
			require.NoError(t, err)
		}
	})
}
