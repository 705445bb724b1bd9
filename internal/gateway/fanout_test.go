package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

func TestDeletionsShareALimitOfParallelProposals(t *testing.T) {
	const shardCount, requestCount, proposalDuration = 32, 100, 100 * time.Millisecond
	runCluster(t, shardCount, testChunkSize, func(t *testing.T, c *fakeCluster) {
		operation := &object.Delete{}
		for index := range 10 * shardCount {
			operation.Items = append(operation.Items, object.DeleteItem{Key: fmt.Sprint(index)})
			require.NoError(t, c.putObject(fmt.Sprint(index), nil))
		}
		c.setDelay(shardrpc.Propose.Name, proposalDuration, 1, 2, 3)
		countParallelProposals := func(requestCount int) int {
			earlierCount, startedCount := c.getCallCount(shardrpc.Propose.Name), make(chan int, 1)
			time.AfterFunc(proposalDuration/2, func() { startedCount <- c.getCallCount(shardrpc.Propose.Name) })
			require.NoError(t, errors.Join(runConcurrently(requestCount, func(int) error {
				return getResultError(c.gateway.Mutate(t.Context(), c.bucket, &object.Command{Delete: operation}))
			})...))
			return <-startedCount - earlierCount
		}
		require.LessOrEqual(t, countParallelProposals(requestCount), requestCount+testMemoryBytes/(128<<10))
		require.Zero(t, c.getVersionCount())
		require.Equal(t, shardCount, countParallelProposals(1))
	})
}
