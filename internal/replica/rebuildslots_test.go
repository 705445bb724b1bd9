package replica

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureStarts returns the sorted start times of groupCount groups of one node that request a slot at once.
// Each releases its slot at once, unless areStuck is set.
func measureStarts(t *testing.T, replicaCount, groupCount int, areStuck bool) []time.Duration {
	slots, startTime, starts := newRebuildSlots(), time.Now(), make([]time.Duration, groupCount)
	var groups sync.WaitGroup
	for index := range groupCount {
		groups.Go(func() {
			slot := slots.acquire(t.Context(), nil, replicaCount)
			if starts[index] = time.Since(startTime); !areStuck {
				slot.release()
			}
		})
	}
	groups.Wait()
	slices.Sort(starts)
	return starts
}

func TestStartRateFollowsTheReplicaCount(t *testing.T) {
	for _, testCase := range []struct {
		name                     string
		replicaCount, groupCount int
		minTime, maxTime         time.Duration
	}{
		{"one of 90 nodes", 24, 2, 0, 30 * time.Millisecond},
		{"a zone of 15 of 90 nodes", 24, 12, 0, 330 * time.Millisecond},
		{"one of 6 nodes with 720 shards", 360, 100, 4 * time.Second, 6 * time.Second},
		{"one of 6 nodes with 2,880 shards", 1440, 400, 18 * time.Second, 22 * time.Second},
		{"one of 3 nodes with the most shards", 1 << 15, 1 << 14, 0, 6 * time.Minute},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lastStart := measureStarts(t, testCase.replicaCount, testCase.groupCount, false)[testCase.groupCount-1]
				require.GreaterOrEqual(t, lastStart, testCase.minTime)
				require.LessOrEqual(t, lastStart, testCase.maxTime)
			})
		})
	}
}

func TestLeadersDoNotStartRebuildsSimultaneously(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 400
		// Both series are relative to their own beginning, as if one map change had started them.
		first, second := measureStarts(t, 1440, groupCount, false), measureStarts(t, 1440, groupCount, false)
		simultaneousCount := 0
		for _, start := range first {
			if slices.ContainsFunc(second, func(other time.Duration) bool { return (start - other).Abs() < time.Millisecond }) {
				simultaneousCount++
			}
		}
		require.Less(t, simultaneousCount, groupCount/4)
	})
}

func TestStuckRebuildsDoNotStarveOtherGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 10 * rebuildSlotCount
		starts := measureStarts(t, 1440, groupCount, true)
		require.GreaterOrEqual(t, starts[rebuildSlotCount], maxSlotTime)
		require.Less(t, starts[groupCount-1], 11*maxSlotTime)
	})
}
