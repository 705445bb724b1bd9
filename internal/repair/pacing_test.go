package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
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

func TestFinishedBackfillDoesNotThrottleItsConnection(t *testing.T) {
	runWithNodes(t, 2, func(t *testing.T, nodes []testNode) {
		nodes[0].network.SetConditions(transporttest.Conditions{Delay: 10 * time.Millisecond})
		method := peer.Method[peer.Empty, []byte]{Name: "test.download", Class: transport.ClassRepair}
		method.Handle(nodes[1].config.Endpoint, func(context.Context, cluster.NodeID, *peer.Empty) (*[]byte, error) {
			return new(make([]byte, 512<<10)), nil
		})
		measureDownload := func() time.Duration {
			startTime := time.Now()
			_, err := method.Call(t.Context(), nodes[0].config.Endpoint, 2, &peer.Empty{})
			require.NoError(t, err)
			return time.Since(startTime)
		}
		measureDownload()
		initialDuration := measureDownload()
		require.EqualValues(t, 1, nodes[0].runBatch(t, nodes[1].AddBodies(1, 1000), 2).storedCount)
		time.Sleep(2 * paceLifetime)
		// The first response uses the credit of the backfill.
		measureDownload()
		require.Equal(t, initialDuration, measureDownload())
	})
}
