package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/gateway/admission"
)

func TestDeparturesAreConsecutiveAndFollowTheArrivalRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, expectedDuration = 5 << 20, 40 * time.Millisecond
		var smoother admission.Smoother
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			smoother.RecordArrival(1 << 20)
		}
		for index := range 40 {
			expectedWait := time.Duration(index) * expectedDuration
			if expectedWait > time.Second {
				expectedWait = 0
			}
			start, duration := smoother.ScheduleDeparture(size)
			require.Equal(t, expectedDuration, duration)
			require.Equal(t, expectedWait, time.Until(start), "departure %d", index)
		}

		time.Sleep(time.Minute)
		smoother.RecordArrival(1 << 20)
		start, duration := smoother.ScheduleDeparture(size)
		require.Zero(t, time.Until(start))
		require.Equal(t, 200*time.Millisecond, duration)
	})
}
