package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/repair/schedule"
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

func TestBatchWaitsForThePacerOfItsReceiverAndOfItsSource(t *testing.T) {
	for overloadedIndex, expected := range []time.Duration{2 * time.Second, 2 * time.Second, 0} {
		runWithNodes(t, 3, func(t *testing.T, nodes []testNode) {
			bodies := nodes[1].AddBodies(3, 5000)
			nodes[overloadedIndex].overload(t)
			startTime := time.Now()
			require.EqualValues(t, 3, nodes[0].runBatch(t, bodies, 2).storedCount)
			require.Equal(t, expected, time.Since(startTime).Round(time.Second), "overloadedIndex=%d", overloadedIndex)
			require.Equal(t, expected > 0, nodes[overloadedIndex].GetStatus().IsThrottled)
		})
	}
}

func TestFetchBelowVersion5WaitsForThePacerOfItsSourceDownToTheFloor(t *testing.T) {
	for _, test := range []struct {
		isOverloaded bool
		priority     schedule.Priority
		expected     time.Duration
	}{{true, schedule.PriorityTwoCopies, 100 * time.Millisecond}, {true, schedule.PriorityReader, 0}, {false, schedule.PriorityTwoCopies, 0}} {
		runWithNodes(t, 2, func(t *testing.T, nodes []testNode) {
			source := nodes[1]
			request := &fetchRequest{Shard: source.Group, IDs: inventory.ListIDs(source.AddBodies(10, 1<<20)), Priority: test.priority}
			if test.isOverloaded {
				source.overload(t)
			}
			startTime := time.Now()
			_, bodies, err := source.handleFetch(t.Context(), 1, request, nil)
			require.NoError(t, err)
			buffer.ReleaseAll(bodies)
			require.Equal(t, test.expected, time.Since(startTime).Round(50*time.Millisecond), "%+v", test)
		})
	}
}

func TestIdleSourceTakesOverFromOneThatItsPacerDelays(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, nodes []testNode) {
		bodies := nodes[1].AddBodies(3, 5000)
		for _, body := range bodies {
			nodes[2].Put(body)
		}
		nodes[1].overload(t)
		startTime := time.Now()
		require.EqualValues(t, 3, nodes[0].runBatch(t, bodies, 2, 3).storedCount)
		require.Less(t, time.Since(startTime), time.Second)
	})
}
