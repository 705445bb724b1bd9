package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestBackoffDoublesOncePerAbandonedBatch(t *testing.T) {
	var tracker splitTracker
	m, now := &cluster.Map{Shards: []*cluster.Placement{{}}}, time.Now()
	runBatch := func(results ...cluster.SplitPhase) time.Duration {
		for range results {
			m.Shards = append(m.Shards, &cluster.Placement{Split: &cluster.Split{Phase: cluster.SplitPending}})
		}
		tracker.observeMap(m, now)
		for index, child := range m.Shards[len(m.Shards)-len(results):] {
			child.Split.Phase = results[index]
			tracker.observeMap(m, now)
		}
		return tracker.backoff
	}
	require.Zero(t, runBatch(cluster.SplitFinished))
	require.Equal(t, minSplitBackoff, runBatch(cluster.SplitAbandoned, cluster.SplitAbandoned, cluster.SplitFinished))
	require.Equal(t, 2*minSplitBackoff, runBatch(cluster.SplitAbandoned))
	require.Equal(t, now.Add(2*minSplitBackoff), tracker.retryTime)
	for range 20 {
		runBatch(cluster.SplitAbandoned)
	}
	require.Equal(t, maxSplitBackoff, tracker.backoff)
	require.Zero(t, runBatch(cluster.SplitFinished))
}
