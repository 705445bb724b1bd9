package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRechecksDoNotKeepThePhaseOfAPeriodicPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, period := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, recheckInterval} {
			state, startTime := examination{lateness: verdict{isSlow: true, score: verdictRoundCount}}, time.Now()
			for range verdictRoundCount {
				// Only a probe in the first quarter of the shortest period is timely.
				probe := probeState{hasFailed: time.Since(startTime)%period >= 25*time.Millisecond}
				time.Sleep(roundInterval)
				state.recordRound(&probe, Delays{}, 0, 0, 0)
				require.True(t, state.isSlow(), "period %s", period)
				time.Sleep(time.Until(state.dueTime))
			}
		}
	})
}

func TestSaturationPreventsAQueueingVerdictAndDelaysThatOfSilence(t *testing.T) {
	for tolerance, expectedRoundCount := range map[time.Duration]int{saturatedTolerance: silentRoundCount, maxTolerance: saturatedSilentRoundCount} {
		synctest.Test(t, func(t *testing.T) {
			var queued, silent examination
			for range 2 * verdictRoundCount {
				time.Sleep(queueingSampleInterval)
				queued.recordRound(&probeState{delays: Delays{RoundTrip: saturatedTolerance}}, Delays{}, tolerance, 0, 0)
			}
			require.Equal(t, tolerance == saturatedTolerance, queued.isSlow())
			probe := probeState{sendTime: time.Now()}
			for !silent.isSlow() {
				probe.pendingRoundCount++
				time.Sleep(roundInterval)
				require.True(t, silent.recordRound(&probe, Delays{}, tolerance, 0, 0))
			}
			require.Equal(t, expectedRoundCount, probe.pendingRoundCount)
			require.Less(t, time.Since(probe.sendTime), 1500*time.Millisecond, "the verdict must precede the leader timeout")
		})
	}
}
