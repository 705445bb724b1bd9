package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// startRebuild returns a receiver with clients that has fetched from two sources for a second, and its idle latencies.
func startRebuild(linkBytesPerSecond float64) (receiver *host, idleLatencies [2]time.Duration) {
	m := newModel()
	receiver, sources := m.addHost(hardware{linkBytesPerSecond: linkBytesPerSecond, hasNoFloor: true}), m.addHosts(2, hardware{delay: time.Millisecond})
	receiver.startClients(0.1)
	for _, source := range sources {
		source.measureAmbientRoundTrip()
	}
	m.run(30 * time.Second)
	idleLatencies = receiver.takePercentiles()
	receiver.loseNode(10000, sources)
	m.run(time.Second)
	return receiver, idleLatencies
}

func TestNoiseThatBeginsDuringARebuildDoesNotCloseTheWindows(t *testing.T) {
	for _, jitter := range []time.Duration{3 * time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond} {
		receiver, _ := startRebuild(2 * gigabit)
		receiver.jitter = jitter
		share := receiver.measureRate(3*time.Second) / receiver.linkBytesPerSecond
		t.Logf("jitter=%v: %.2f of the link", jitter, share)
		assert.Greater(t, share, 1.0/3, "jitter=%v", jitter)
	}
}

func TestNoiseThatHasEndedExcusesNoQueue(t *testing.T) {
	receiver, idleLatencies := startRebuild(gigabit)
	receiver.jitter = 15 * time.Millisecond
	receiver.model.run(2 * time.Second)
	receiver.jitter = 0
	receiver.model.run(2 * calibrationPeriod)
	receiver.takePercentiles()
	receiver.model.run(10 * time.Second)
	latencies := receiver.takePercentiles()
	t.Logf("p50 and p99 from %v to %v", idleLatencies, latencies)
	assert.Less(t, latencies[0], 2*idleLatencies[0])
	assert.Less(t, latencies[1], 2*idleLatencies[1])
}

// The guaranteed bytes alone exceed the tolerated round trip of this link, so a pause finds a short one.
func TestPausesThatFindNoOtherCauseCostLittle(t *testing.T) {
	receiver, idleLatencies := startRebuild(gigabit / 20)
	receiver.model.run(10 * time.Second)
	receiver.takePercentiles()
	share, latencies := receiver.measureRate(5*time.Minute)/(0.9*receiver.linkBytesPerSecond), receiver.takePercentiles()
	t.Logf("%.2f of what clients leave; p50 and p99 from %v to %v", share, idleLatencies, latencies)
	assert.Greater(t, share, 0.9)
	assert.Less(t, latencies[0], 2*idleLatencies[0])
}
