package schedule

import "time"

// ambientSampleCount is the number of round trips that an AmbientMeter averages.
const ambientSampleCount = 32

// AmbientMeter measures the geometric mean of a node's round trips to its peers without repair. The zero value is ready.
type AmbientMeter struct {
	sampleCount int
	mean        time.Duration
}

// AddRoundTrip records one round trip to any peer.
func (m *AmbientMeter) AddRoundTrip(roundTrip time.Duration) {
	m.sampleCount = min(m.sampleCount+1, ambientSampleCount)
	m.mean = updateGeometricMean(m.mean, roundTrip, 1/float64(m.sampleCount))
}

// GetRoundTrip returns zero before the first round trip.
func (m *AmbientMeter) GetRoundTrip() time.Duration { return m.mean }
