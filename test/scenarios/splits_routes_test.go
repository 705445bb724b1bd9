package scenarios

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The followers pause while the cut is in the leader's log, so it commits together with the shard's first row of the bucket.
// That row follows the cut, has no route in the parent, and is part of the last changes that the child receives.
func TestFirstRowOfABucketAfterTheCutIsListedOnce(t *testing.T) {
	const shardCount, pollInterval, pauseDuration = 16, 10 * time.Microsecond, 10 * time.Millisecond
	runScenario(t, simcluster.Config{ShardCount: shardCount}, func(t *testing.T, f *fixture) {
		for parent := range cluster.GroupID(shardCount) {
			leader, child := f.waitForLeader(parent), f.requestSplit(parent)
			m, key := f.GetMap(), ""
			for index := 0; key == ""; index++ {
				position := m.Buckets[bucketName].ComputePosition(formatKey(index))
				if m.LocatePosition(position) == parent && position < m.Shards[child].StartPosition {
					key = formatKey(index)
				}
			}
			// The cut follows the second page at once.
			require.True(t, simcluster.WaitUntil(t.Context(), pollInterval, func() bool { return f.readShardState(leader, child).Split.PageCount >= 2 }))
			var pauses sync.WaitGroup
			for _, follower := range f.ListRunningMachines() {
				if follower != leader {
					resume := follower.Pause()
					pauses.Go(func() {
						time.Sleep(pauseDuration)
						resume()
					})
				}
			}
			f.putObject(leader, key, 0)
			pauses.Wait()
		}
		f.requireSplitCluster()
	})
}
