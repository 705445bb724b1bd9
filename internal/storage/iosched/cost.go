package iosched

import "time"

const (
	// sampleWindow is the number of samples over which a mean decays.
	sampleWindow = 32
	// outlierFactor bounds a sample relative to its estimate, so that one pause barely changes a model.
	outlierFactor = 4
	// At the break-even size, a request costs as much as its bytes.
	minBreakEvenSize, typicalBreakEvenSize, maxBreakEvenSize = 16 << 10, 512 << 10, 4 << 20
)

// costModel estimates the disk time of a request, in seconds, as fixedTime + size * byteTime.
type costModel struct {
	fixedTime, byteTime float64
	sampleCount         int
}

// getTerms returns those of a slow hard disk before the first sample.
func (m *costModel) getTerms() (fixedTime, byteTime float64) {
	if m.sampleCount == 0 {
		return 0.008, 0.008 / typicalBreakEvenSize
	}
	return m.fixedTime, m.byteTime
}

func (m *costModel) getCost(size int64) time.Duration {
	fixedTime, byteTime := m.getTerms()
	return convertSeconds(fixedTime + float64(size)*byteTime)
}

// getTransferSize returns the bytes that add duration to a request.
func (m *costModel) getTransferSize(duration time.Duration) float64 {
	_, byteTime := m.getTerms()
	return duration.Seconds() / byteTime
}

// addSample corrects each term by its share of the estimate. Unlike least squares,
// that keeps both terms positive and stable when all requests have the same size.
func (m *costModel) addSample(size int64, serviceTime time.Duration) {
	fixedTime, byteTime := m.getTerms()
	estimate := fixedTime + float64(size)*byteTime
	m.sampleCount = min(m.sampleCount+1, sampleWindow)
	correction := (min(max(serviceTime, time.Microsecond).Seconds()/estimate, outlierFactor) - 1) / float64(m.sampleCount)
	fixedShare, byteShare := fixedTime/estimate, 1-fixedTime/estimate
	if m.sampleCount < sampleWindow {
		// The first samples set only the scale.
		fixedShare, byteShare = 1, 1
	}
	m.fixedTime = fixedTime * (1 + correction*fixedShare)
	m.byteTime = min(max(byteTime*(1+correction*byteShare), m.fixedTime/maxBreakEvenSize), m.fixedTime/minBreakEvenSize)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
