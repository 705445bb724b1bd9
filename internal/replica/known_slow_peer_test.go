package replica

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

// Nodes 2 and 3 are down for 700 s. Node 2 returns with a clock that is 70 s slow.
func TestKnownIssueVoterThatReturnsWithASlowClockStopsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, membership := newClockFixture(t), cluster.NewMembership([]cluster.NodeID{1, 2, 3})
		require.NoError(t, errors.Join(f.Endpoints[1].Close(), f.Endpoints[2].Close()))
		ctx, cancel := context.WithTimeout(t.Context(), 700*time.Second)
		defer cancel()
		f.clocks.runSampler(ctx, func() map[cluster.NodeID]bool { return map[cluster.NodeID]bool{2: true, 3: true} })
		f.advanceLocalClocks(t, 0)
		f.leadNanos.Add(int64(70 * time.Second))
		f.clocks.sampleClock(t.Context(), 2)
		result, isKnown := computeShardTime(membership, membership.Voters[0], time.Now(), f.clocks.samples, time.Time{}, time.Now())
		require.True(t, isKnown)
		var violation error
		if result.isAmbiguous {
			violation = errors.New("the leader has discarded the sample of the absent voter, so writes get 503")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
