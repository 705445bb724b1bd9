package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/repair/pace"
)

// overload shows the node's pacer late commits beside background work, so that it falls to 8 MiB/s and owes 16 MiB.
func (n testNode) overload(t *testing.T) {
	recordCommits := func(count int, latency time.Duration) {
		for range count {
			time.Sleep(latency)
			n.Pacer.RecordLatency(pace.Commit, latency)
		}
	}
	recordCommits(200, 10*time.Millisecond)
	require.NoError(t, n.Pacer.Run(t.Context(), pace.Work{}, func() error {
		recordCommits(5, time.Second)
		return nil
	}))
	require.NoError(t, n.Pacer.Run(t.Context(), pace.Work{ByteCount: 16 << 20}, func() error { return nil }))
}

func TestBatchIgnoresLatencyThatItDidNotCause(t *testing.T) {
	runWithNodes(t, 2, func(t *testing.T, nodes []testNode) {
		bodies := nodes[1].AddBodies(3, 5000)
		for _, node := range nodes {
			node.overload(t)
		}
		startTime := time.Now()
		require.EqualValues(t, 3, nodes[0].runBatch(t, bodies, 2).storedCount)
		require.Zero(t, time.Since(startTime).Round(time.Second))
		for _, node := range nodes {
			require.False(t, node.GetStatus().IsThrottled)
		}
	})
}
