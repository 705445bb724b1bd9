package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyPersistentQueueingMakesANodeSlow(t *testing.T) {
	const short, long = 3 * time.Millisecond, 35 * time.Millisecond
	for name, test := range map[string]struct {
		// The round trip is long for longDuration of each period.
		longDuration, period   time.Duration
		usual, minRoundTrip    time.Duration
		isExpectedToBecomeSlow bool
	}{
		"overloaded node":             {800 * time.Millisecond, time.Second, short, short, true},
		"queue that moves after 3 s":  {3 * time.Second, 9 * time.Second, short, short, false},
		"queue in a third of samples": {300 * time.Millisecond, 900 * time.Millisecond, short, short, false},
		"all nodes overloaded":        {time.Second, time.Second, long / 2, short, false},
		"distant node":                {time.Second, time.Second, short, long - short, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var state examination
				runRound := func(roundTrip time.Duration) bool {
					time.Sleep(max(time.Until(state.dueTime), 0) + roundInterval)
					return state.recordRound(&probeState{delays: Delays{RoundTrip: roundTrip}}, Delays{RoundTrip: test.usual}, 0, 0, test.minRoundTrip)
				}
				for startTime := time.Now(); time.Since(startTime) < time.Minute && !state.isSlow(); {
					if time.Since(startTime)%test.period < test.longDuration {
						runRound(long)
					} else {
						runRound(short)
					}
				}
				require.Equal(t, test.isExpectedToBecomeSlow, state.isSlow())
				require.False(t, state.lateness.isSlow)
				for roundCount := 1; runRound(test.minRoundTrip); roundCount++ {
					require.Less(t, roundCount, verdictRoundCount)
				}
				require.False(t, state.isSlow())
			})
		})
	}
}
