package schedule

import (
	"slices"
	"time"
)

// ambientSampleCount is the length of one series of round trips.
const ambientSampleCount = 32

// AmbientMeter measures how much longer than the shortest a usual round trip takes without repair. The zero value is ready.
type AmbientMeter struct {
	roundTrips []time.Duration
	// delays are the results of the latest two series.
	delays [2]time.Duration
}

// AddRoundTrip reports whether it has ended a series. All round trips of a series must go to one peer.
func (m *AmbientMeter) AddRoundTrip(roundTrip time.Duration) (isLast bool) {
	if m.roundTrips = append(m.roundTrips, roundTrip); len(m.roundTrips) < ambientSampleCount {
		return false
	}
	slices.Sort(m.roundTrips)
	// This quantile is the mean of an exponential distribution, but no stall moves it.
	m.delays, m.roundTrips = [2]time.Duration{m.roundTrips[ambientSampleCount*5/8] - m.roundTrips[0], m.delays[0]}, nil
	return true
}

// AbandonSeries drops the round trips of the running series.
func (m *AmbientMeter) AbandonSeries() { m.roundTrips = nil }

// GetDelay returns the lower of the latest two results, so that one slow peer does not raise it. Before those it is zero.
func (m *AmbientMeter) GetDelay() time.Duration { return min(m.delays[0], m.delays[1]) }
