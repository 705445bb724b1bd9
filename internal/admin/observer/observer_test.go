package observer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestLimitedCallsDoNotTimeOutWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount atomic.Int64
		call := LimitCalls(t.Context(), ReportTimeout, func(ctx context.Context, _ cluster.NodeID) (bool, error) {
			assert.LessOrEqual(t, runningCount.Add(1), int64(maxParallelReportCount))
			defer runningCount.Add(-1)
			return async.Sleep(ctx, time.Second), ctx.Err()
		})
		var calls sync.WaitGroup
		for node := range cluster.NodeID(1000) {
			calls.Go(func() {
				_, err := call(node)
				assert.NoError(t, err)
			})
		}
		calls.Wait()
	})
}
