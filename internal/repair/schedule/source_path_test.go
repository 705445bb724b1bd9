package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// measureCappedSource returns the share of what a source's clients leave of its link, and their p50 and p99 ratios.
// Only its receiver has the delay and the jitter, which begins after a second unless isJitterAmbient is set.
func measureCappedSource(delay, jitter time.Duration, isJitterAmbient bool) (share float64, ratios [2]float64) {
	const clientShare = 0.25
	m := newModel()
	receiver, source := m.addHost(hardware{delay: delay, hasNoFloor: true}), m.addHost(hardware{linkBytesPerSecond: gigabit})
	source.peer = m.addHost(hardware{})
	source.startClients(clientShare)
	source.measureAmbientRoundTrip()
	m.run(30 * time.Second)
	idleLatencies := source.takePercentiles()
	if isJitterAmbient {
		receiver.jitter = jitter
	}
	receiver.measureAmbientRoundTrip()
	receiver.loseNode(10000, []*host{source})
	m.run(time.Second)
	receiver.jitter = jitter
	share = receiver.measureRate(time.Minute) / (gigabit * (1 - clientShare))
	for index, latency := range source.takePercentiles() {
		ratios[index] = float64(latency) / float64(idleLatencies[index])
	}
	return share, ratios
}

func TestNoiseOrDistanceOfAReceiverExcusesNoQueueAtItsSource(t *testing.T) {
	for _, test := range []struct {
		delay, jitter   time.Duration
		isJitterAmbient bool
	}{{delay: 5 * time.Millisecond}, {jitter: 3 * time.Millisecond}, {jitter: 3 * time.Millisecond, isJitterAmbient: true}} {
		t.Run(fmt.Sprint(test.delay, "/", test.jitter, "/", test.isJitterAmbient), func(t *testing.T) {
			share, ratios := measureCappedSource(test.delay, test.jitter, test.isJitterAmbient)
			t.Logf("%.2f of what clients leave; p50 and p99 ratios %.2f", share, ratios)
			assert.Greater(t, share, 0.75)
			assert.Less(t, max(ratios[0], ratios[1]), 2.0)
		})
	}
}

func TestSevereNoiseOfAReceiverLeavesTheP50OfItsSource(t *testing.T) {
	for _, isJitterAmbient := range []bool{false, true} {
		share, ratios := measureCappedSource(0, 20*time.Millisecond, isJitterAmbient)
		t.Logf("%.2f of what clients leave; p50 and p99 ratios %.2f", share, ratios)
		assert.Greater(t, share, 0.5)
		assert.Less(t, ratios[0], 2.0)
	}
}

func TestPingsDoNotSlowANoisyReceiverWhoseSourcesHaveCapacity(t *testing.T) {
	m := newModel()
	noisy := hardware{linkBytesPerSecond: 2.2 * gigabit, delay: 500 * time.Microsecond, jitter: 700 * time.Microsecond, hasNoFloor: true}
	receiver, sources := m.addHost(noisy), m.addHosts(2, noisy)
	receiver.jitter = 5 * time.Millisecond
	for _, h := range append(sources, receiver) {
		h.peer = m.addHost(noisy)
		h.startClients(0.05)
		for range 2 * ambientSampleCount {
			h.ambient.AddRoundTrip(4*h.delay + h.drawJitter() + h.peer.drawJitter())
		}
	}
	receiver.loseNode(10000, sources)
	m.run(time.Second)
	assert.Greater(t, receiver.measureRate(5*time.Second), 0.9*0.95*noisy.linkBytesPerSecond)
	assert.True(t, receiver.scheduler.links[sources[0].id].needsPing())
}
