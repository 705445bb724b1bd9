package replica

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueSmallJumpsOfBothClocksAddUpWhileAVoterIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, membership := newClockFixture(t), cluster.NewMembership([]cluster.NodeID{1, 2, 3})
		for range 10 {
			f.advanceLocalClocks(t, 20*time.Second)
			f.clocks.sampleClock(t.Context(), 2)
			f.clocks.sampleClock(t.Context(), 3)
		}
		result, isKnown := computeShardTime(membership, membership.Voters[0], time.Now(), f.clocks.samples, time.Time{}, time.Now())
		var violation error
		if offset := time.Until(result.latest) + time.Duration(f.leadNanos.Load()); isKnown && !result.isAmbiguous && offset > maxClockDisagreement {
			violation = fmt.Errorf("a version is postdated by %s, expected at most %s", offset, maxClockDisagreement)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
