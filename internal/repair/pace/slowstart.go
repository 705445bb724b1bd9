package pace

import (
	"math"
	"time"
)

const (
	initialAdmittedBytesPerSecond = 16 << 20
	minAdmittedBytesPerSecond     = 2 << 20
	// The admitted rate doubles in slowStartDoublingTime, or in avoidanceDoublingTime after a recent overload.
	slowStartDoublingTime = 4 * time.Second
	avoidanceDoublingTime = 30 * time.Second
	// minIdleDuration is the time without an admission after which the next has a random delay.
	minIdleDuration = time.Second
)

// Job is a kind of work whose steps run on many nodes at once. Each kind has its own slow start, because their costs per byte differ.
type Job uint8

const (
	// NewStripe counts the bytes of its fragments.
	NewStripe Job = iota
	// Decode counts the bytes of the fragment that it returns to another node.
	Decode
	jobCount
)

// jobs has the label of each Job's metric, and its longest wait. That of a decode gives a rebuild its floor.
var jobs = [jobCount]struct {
	name     string
	maxDelay time.Duration
}{NewStripe: {"stripe", MaxDelay}, Decode: {"decode", time.Second}}

// slowStart sets the rate at which jobs that are not urgent start. The controller needs about five late operations for
// each decrease, so it breaks the bound on p99 while it descends from an unlimited rate. This rate rises from a low one.
// It does no I/O and reads no clock. journal/coding-latency.md has the measurements.
type slowStart struct {
	queue
	bytesPerSecond                    float64
	lastClientTime, lastAdmissionTime time.Time
	// isJittering means that the first waiter waits only for addJitter, which does not test the rate.
	isJittering bool
}

// addJitter delays the first job after idleness by the time for jitterBytes. All leaders find new work at the same tick
// of the wall clock, and with equal rates they would start all their stripes together.
func (s *slowStart) addJitter(now time.Time, jitterBytes float64) {
	if s.hasClients(now) && len(s.waiters) == 0 && s.debtBytes <= 0 && now.Sub(s.lastAdmissionTime) >= minIdleDuration {
		s.debtBytes, s.isJittering = jitterBytes, true
	}
}

func (s *slowStart) hasClients(now time.Time) bool { return now.Sub(s.lastClientTime) < clientTimeout }

func (s *slowStart) getRate(now time.Time) float64 {
	if s.hasClients(now) {
		return s.bytesPerSecond
	}
	return maxBytesPerSecond
}

// increaseRate takes the time for which a job has waited. A rate that delays no job is untested, and does not grow.
func (s *slowStart) increaseRate(now time.Time, elapsed time.Duration, hasRecentOverload bool) {
	doublingTime := slowStartDoublingTime
	if hasRecentOverload {
		doublingTime = avoidanceDoublingTime
	}
	if s.hasClients(now) && !s.isJittering {
		// A stopped process has shown nothing about the rate.
		s.bytesPerSecond = min(s.bytesPerSecond*math.Exp2(float64(min(elapsed, activityTimeout))/float64(doublingTime)), maxBytesPerSecond)
	}
}

// decreaseRate follows a violation. One without a recent job has another cause.
func (s *slowStart) decreaseRate(now time.Time) {
	if now.Sub(s.lastAdmissionTime) < clientTimeout {
		s.bytesPerSecond = max(nextDecrease*s.bytesPerSecond, minAdmittedBytesPerSecond)
	}
}
