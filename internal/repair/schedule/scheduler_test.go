package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func (m *model) addHosts(count int, h hardware) (hosts []*host) {
	for range count {
		hosts = append(hosts, m.addHost(h))
	}
	return hosts
}

// loseNode makes the host fetch batchCount batches, of shards that each have two neighbors in sources.
func (h *host) loseNode(batchCount int, sources []*host) {
	for index, source := range sources {
		h.loseShard(PriorityTwoCopies, batchCount/len(sources), source, sources[(index+1)%len(sources)])
	}
}

func getRate(batchCount int, duration time.Duration) float64 {
	return float64(batchCount) * batchBytes / duration.Seconds()
}

func TestRepairTakesMostOfALinkWithinTwiceTheClientLatency(t *testing.T) {
	const batchCount, clientShare = 480, 0.25
	for _, peerCount := range []int{2, 5, 24} {
		for _, isReceiver := range []bool{true, false} {
			t.Run(fmt.Sprintf("peers=%d/isReceiver=%t", peerCount, isReceiver), func(t *testing.T) {
				m := newModel()
				contended, peers := m.addHost(hardware{linkBytesPerSecond: gigabit}), m.addHosts(peerCount, hardware{})
				contended.startClients(clientShare)
				m.run(30 * time.Second)
				idleLatencies := contended.takePercentiles()
				if isReceiver {
					contended.loseNode(batchCount, peers)
				} else {
					for _, receiver := range peers {
						receiver.loseShard(PriorityTwoCopies, batchCount/peerCount, contended)
					}
				}
				share := getRate(batchCount, m.run(time.Hour)) / (gigabit * (1 - clientShare))
				latencies := contended.takePercentiles()
				t.Logf("%.2f of what clients leave; p50 and p99 from %v to %v", share, idleLatencies, latencies)
				assert.Greater(t, share, 0.85)
				assert.Less(t, latencies[0], 2*idleLatencies[0])
				assert.Less(t, latencies[1], 2*idleLatencies[1])
			})
		}
	}
}

func (m *model) addReceiverWithoutFloor() *host {
	return m.addHost(hardware{linkBytesPerSecond: gigabit, hasNoFloor: true})
}

// measureAmbientRoundTrip gives the host the round trips that it would measure before a rebuild.
func (h *host) measureAmbientRoundTrip() {
	for range 2 * ambientSampleCount {
		h.ambient.AddRoundTrip(2*h.delay + h.drawJitter())
	}
}

// measureRate returns the rate at which the host receives during the next duration.
func (h *host) measureRate(duration time.Duration) float64 {
	startBytes := h.receivedBytes
	h.model.run(duration)
	return float64(h.receivedBytes-startBytes) / duration.Seconds()
}

func TestDelayThatRepairDoesNotCauseDoesNotSlowIt(t *testing.T) {
	m := newModel()
	receiver, sources := m.addReceiverWithoutFloor(), m.addHosts(2, hardware{delay: time.Millisecond, jitter: 6 * time.Millisecond})
	receiver.startClients(0.1)
	for _, source := range sources {
		source.measureAmbientRoundTrip()
	}
	receiver.loseNode(10000, sources)
	require.Greater(t, receiver.measureRate(5*time.Second), gigabit/2, "jitter from the start")
	for _, source := range sources {
		source.delay = 20 * time.Millisecond
	}
	m.run(30 * time.Second)
	require.Greater(t, receiver.measureRate(5*time.Second), gigabit/2, "a longer route")
}

func TestJitterOfTheReceiverDoesNotSlowItsRebuild(t *testing.T) {
	m := newModel()
	receiver, sources := m.addReceiverWithoutFloor(), m.addHosts(2, hardware{})
	receiver.delay, receiver.jitter = time.Millisecond, 6*time.Millisecond
	receiver.startClients(0.1)
	receiver.measureAmbientRoundTrip()
	receiver.loseNode(10000, sources)
	require.Greater(t, receiver.measureRate(5*time.Second), gigabit/2)
}

func TestRepairGetsAShareOfASaturatedCoreWithinTwiceTheClientLatency(t *testing.T) {
	for _, clientCount := range []int{2, 8, 64} {
		t.Run(fmt.Sprint(clientCount), func(t *testing.T) {
			m := newModel()
			receiver := m.addHost(hardware{coreBytesPerSecond: 400e6, hasNoFloor: true})
			for range clientCount {
				receiver.startClosedLoopClient()
			}
			m.run(30 * time.Second)
			idleLatencies := receiver.takePercentiles()
			// No node knows the ambient round trip, so the calibrations have to find it.
			receiver.loseNode(10000, m.addHosts(2, hardware{}))
			m.run(20 * time.Second)
			receiver.takePercentiles()
			share, latencies := receiver.measureRate(2*time.Minute)/receiver.coreBytesPerSecond, receiver.takePercentiles()
			t.Logf("%.2f of the core; p50 and p99 from %v to %v", share, idleLatencies, latencies)
			assert.Greater(t, share, 0.2)
			assert.Less(t, latencies[0], 2*idleLatencies[0])
			assert.Less(t, latencies[1], 2*idleLatencies[1])
		})
	}
}

func TestClientLatencyStaysWithinTwiceAtAnyRoundTrip(t *testing.T) {
	const clientShare = 0.25
	for _, roundTrip := range []time.Duration{200 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 8 * time.Millisecond} {
		// Without closed-loop clients the receiver's link is the limit, and otherwise its core.
		for _, clientCount := range []int{0, 2, 8, 64} {
			t.Run(fmt.Sprint(roundTrip, "/", clientCount), func(t *testing.T) {
				m, peer := newModel(), hardware{delay: roundTrip / 4}
				contended := hardware{delay: peer.delay, hasNoFloor: true, coreBytesPerSecond: 400e6}
				if clientCount == 0 {
					contended.linkBytesPerSecond, contended.coreBytesPerSecond = gigabit, 0
				}
				receiver, sources := m.addHost(contended), m.addHosts(2, peer)
				if clientCount == 0 {
					receiver.startClients(clientShare)
				}
				for range clientCount {
					receiver.startClosedLoopClient()
				}
				for _, source := range sources {
					source.ambient.AddRoundTrip(roundTrip)
				}
				m.run(30 * time.Second)
				idleLatencies := receiver.takePercentiles()
				receiver.loseNode(10000, sources)
				m.run(20 * time.Second)
				receiver.takePercentiles()
				rate, latencies := receiver.measureRate(20*time.Second), receiver.takePercentiles()
				t.Logf("%.0f MB/s; p50 and p99 from %v to %v", rate/1e6, idleLatencies, latencies)
				// The model's clients omit the round trip that a real request takes at least once.
				assert.Less(t, latencies[0]+roundTrip, 2*(idleLatencies[0]+roundTrip))
				assert.Less(t, latencies[1]+roundTrip, 2*(idleLatencies[1]+roundTrip))
				if clientCount == 0 && roundTrip >= time.Millisecond {
					assert.Greater(t, rate/(gigabit*(1-clientShare)), 0.9)
				}
			})
		}
	}
}

func TestQueueDoesNotBecomePartOfTheBaseline(t *testing.T) {
	m := newModel()
	receiver, sources := m.addReceiverWithoutFloor(), m.addHosts(2, hardware{jitter: 4 * time.Millisecond})
	// So few clients never let the queue empty, and the ambient round trip dates from a burst that has ended.
	receiver.startClients(0.01)
	for _, source := range sources {
		source.measureAmbientRoundTrip()
		source.jitter = 0
	}
	m.run(time.Minute)
	idleLatency := receiver.takePercentiles()[0]
	receiver.loseNode(10000, sources)
	m.run(time.Minute)
	receiver.takePercentiles()
	m.run(time.Minute)
	require.Less(t, receiver.takePercentiles()[0]-idleLatency, 2*getDuration(96<<10, gigabit))
}

func TestSkewedClocksDoNotMakeOtherRebuildsPartOfTheBaseline(t *testing.T) {
	m := newModel()
	source := m.addHost(hardware{linkBytesPerSecond: gigabit})
	source.startClients(0.25)
	m.run(30 * time.Second)
	idleLatencies := source.takePercentiles()
	for index := range 5 {
		skew := time.Duration(index-2) * (time.Hour + 300*time.Millisecond)
		m.addHost(hardware{clockSkew: skew, hasNoFloor: true}).loseShard(PriorityTwoCopies, 1000, source)
	}
	m.run(3 * time.Minute)
	latencies := source.takePercentiles()
	t.Logf("p50 and p99 from %v to %v", idleLatencies, latencies)
	assert.Less(t, latencies[0], 2*idleLatencies[0])
	assert.Less(t, latencies[1], 2*idleLatencies[1])
}

func TestRebuildReachesTheLimitOfItsHardware(t *testing.T) {
	hardDisk := hardware{diskBytesPerSecond: 200 << 20, seekTime: 2500 * time.Microsecond}
	for name, test := range map[string]struct {
		receiver, source    hardware
		sourceCount         int
		limitBytesPerSecond float64
	}{
		"receiver's disk": {hardDisk, hardDisk, 5, 160 << 20},
		"sources' seeks":  {hardDisk, hardDisk, 2, 96 << 20},
		"receiver's link": {hardware{}, hardware{}, 5, 10 * gigabit},
		"upload cap":      {hardware{}, hardware{repairBytesPerSecond: 20 << 20}, 5, 100 << 20},
		"distant sources": {hardware{linkBytesPerSecond: 2 * gigabit}, hardware{delay: 50 * time.Millisecond}, 2, 2 * gigabit},
	} {
		t.Run(name, func(t *testing.T) {
			const batchCount = 2000
			m := newModel()
			receiver := m.addHost(test.receiver)
			receiver.loseNode(batchCount, m.addHosts(test.sourceCount, test.source))
			assert.InEpsilon(t, test.limitBytesPerSecond, getRate(batchCount, m.run(time.Hour)), 0.1)
			assert.InEpsilon(t, batchCount*batchBytes, receiver.receivedBytes, 0.01, "hedges waste bytes")
		})
	}
}

func TestSlowSourceLeavesNoTail(t *testing.T) {
	for name, slow := range map[string]hardware{"link": {linkBytesPerSecond: 1e5}, "disk": {seekTime: time.Minute}} {
		for _, memoryBytes := range []int64{2 * batchBytes, 64 * batchBytes} {
			t.Run(fmt.Sprint(name, memoryBytes), func(t *testing.T) {
				const batchCount = 250
				m := newModel()
				fast := m.addHost(hardware{repairBytesPerSecond: 100 << 20})
				m.addHost(hardware{memoryBytes: memoryBytes}).loseShard(PriorityTwoCopies, batchCount, m.addHost(slow), fast)
				require.Less(t, m.run(time.Hour), 11*time.Second)
			})
		}
	}
}

func TestRebuildStartsAtTheRateOfThePreviousOne(t *testing.T) {
	m := newModel()
	receiver, sources := m.addHost(hardware{}), m.addHosts(5, hardware{})
	receiver.startClients(0.1)
	receiver.loseNode(1000, sources)
	m.run(time.Hour)
	m.run(time.Minute)
	progress := receiver.scheduler.GetProgress(m.getTime())
	require.Zero(t, progress.BytesPerSecond)
	require.Greater(t, progress.MeasuredBytesPerSecond, 5*gigabit)
	receiver.loseNode(1000, sources)
	require.InEpsilon(t, progress.MeasuredBytesPerSecond, receiver.measureRate(200*time.Millisecond), 0.15)
}

func TestFirstRebuildBesideClientsHasAShortRamp(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		m := newModel()
		receiver := m.addReceiverWithoutFloor()
		receiver.delay = delay
		receiver.startClients(0.1)
		receiver.measureAmbientRoundTrip()
		receiver.loseNode(10000, m.addHosts(2, hardware{}))
		m.run(200*time.Millisecond + 8*delay)
		rate := receiver.measureRate(500 * time.Millisecond)
		t.Logf("delay=%v: %.0f MB/s", delay, rate/1e6)
		require.Greater(t, rate, gigabit/2)
	}
}

func TestChunksAtRiskComeFirstAtEveryBottleneck(t *testing.T) {
	const batchCount = 200
	for name, test := range map[string]struct{ receiver, source hardware }{
		"receiver's link": {receiver: hardware{linkBytesPerSecond: gigabit}},
		"receiver's disk": {receiver: hardware{diskBytesPerSecond: 100e6, memoryBytes: 8 * batchBytes}},
		"source's link":   {source: hardware{linkBytesPerSecond: gigabit}},
		"upload cap":      {source: hardware{repairBytesPerSecond: 50e6}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			receiver, source := m.addHost(test.receiver), m.addHost(test.source)
			var receivers [priorityCount]*host
			for _, priority := range []Priority{PriorityMove, PriorityTwoCopies, PriorityOneCopy} {
				// Only the host with the bottleneck is shared.
				if test.source == (hardware{}) {
					source = m.addHost(hardware{})
				} else {
					receiver = m.addHost(hardware{})
				}
				receivers[priority] = receiver
				receiver.loseShard(priority, batchCount, source)
			}
			totalSeconds := m.run(time.Hour).Seconds()
			assert.Less(t, receivers[PriorityOneCopy].finishTimes[PriorityOneCopy].Seconds()/totalSeconds, 0.42)
			assert.Less(t, receivers[PriorityTwoCopies].finishTimes[PriorityTwoCopies].Seconds()/totalSeconds, 0.75)
		})
	}
}

func TestSlowJobsDoNotHoldTheMemoryOrTheWindowOfUrgentOnes(t *testing.T) {
	const urgentCount = 100
	m := newModel()
	receiver, sources := m.addHost(hardware{linkBytesPerSecond: gigabit, memoryBytes: 15 * batchBytes}), m.addHosts(10, hardware{})
	receiver.startClients(0.1)
	receiver.loseNode(2000, sources)
	m.run(2 * time.Second)
	totalRate := receiver.measureRate(3 * time.Second)
	start := m.now
	receiver.loseShard(PriorityOneCopy, urgentCount, sources[0])
	m.run(30 * time.Second)
	share := getRate(urgentCount, receiver.finishTimes[PriorityOneCopy]-start) / totalRate
	t.Logf("the urgent shard had %.2f of the rate", share)
	require.Greater(t, share, 0.75)
}

func TestFloorHealsWithinTenMinutesOnASaturatedLink(t *testing.T) {
	m := newModel()
	receiver := m.addHost(hardware{linkBytesPerSecond: gigabit})
	receiver.startClients(0.97)
	// The backlog needs more than the 3% that clients leave.
	receiver.loseNode(600, m.addHosts(24, hardware{}))
	require.Less(t, m.run(time.Hour), 10*time.Minute)
}

func TestEstimateIsWithinAQuarterAfterTheFirstQuarter(t *testing.T) {
	m := newModel()
	receiver := m.addHost(hardware{linkBytesPerSecond: gigabit})
	receiver.startClients(0.3)
	receiver.loseNode(400, m.addHosts(5, hardware{}))
	var estimatedSeconds []float64
	for m.run(time.Second); m.remainingCount > 0; m.run(time.Second) {
		progress := receiver.scheduler.GetProgress(m.getTime())
		require.True(t, progress.IsThrottled)
		estimatedSeconds = append(estimatedSeconds, float64(receiver.backlogBytes)/progress.BytesPerSecond)
	}
	require.Greater(t, len(estimatedSeconds), 15)
	// The last two seconds are only a few batches.
	for index := len(estimatedSeconds) / 4; index < len(estimatedSeconds)-2; index++ {
		require.InEpsilon(t, m.now.Seconds()-float64(index+1), estimatedSeconds[index], 0.25)
	}
}

func TestBatchesInProgressFitInTheMemoryLimit(t *testing.T) {
	m := newModel()
	receiver := m.addHost(hardware{diskBytesPerSecond: 20e6, memoryBytes: 5 * batchBytes})
	receiver.loseNode(100, m.addHosts(10, hardware{}))
	m.run(time.Hour)
	require.Equal(t, 100, receiver.storedCount)
	require.Equal(t, 5, receiver.peakActiveCount)
}

func TestJobAsksEachSourceOnceAndThenItsFallbacksInOrder(t *testing.T) {
	now, scheduler := time.Unix(1e9, 0), New(batchBytes)
	job := &Job{Priority: PriorityTwoCopies, MemoryBytes: batchBytes, Sources: []cluster.NodeID{1, 2}, Fallbacks: []cluster.NodeID{4, 3}}
	scheduler.Submit(now, job)
	for _, expected := range []cluster.NodeID{1, 2, 4, 3} {
		fetches := scheduler.Advance(now, Conditions{}).Fetches
		require.Len(t, fetches, 1)
		require.Equal(t, expected, fetches[0].Source)
		scheduler.EndFetch(now, job, expected, SuppliedNone)
	}
	require.Empty(t, scheduler.Advance(now, Conditions{}).Fetches)
	scheduler.Finish(now, job, 0, 0)
	require.Zero(t, scheduler.Advance(now, Conditions{}), "an idle scheduler needs no timer")
}

func TestReaderWaitsNeitherForMemoryNorForTheWindow(t *testing.T) {
	now, scheduler := time.Unix(1e9, 0), New(minWindow*batchBytes)
	for range minWindow + 1 {
		scheduler.Submit(now, &Job{Priority: PriorityOneCopy, MemoryBytes: batchBytes, Sources: []cluster.NodeID{1}})
	}
	require.Len(t, scheduler.Advance(now, Conditions{}).Fetches, minWindow)
	job := &Job{Priority: PriorityReader, MemoryBytes: bodyBytes, Sources: []cluster.NodeID{1}}
	scheduler.Submit(now, job)
	fetches := scheduler.Advance(now, Conditions{}).Fetches
	require.Len(t, fetches, 1)
	require.Same(t, job, fetches[0].Job)
}

func TestSourceFavorsTheReceiverThatHasFewerSources(t *testing.T) {
	var uploads UploadAllocator
	now := time.Unix(1e9, 0)
	uploads.Allocate(now, 1, Pace{BytesPerSecond: 1000, Weight: 8, Share: 1.0 / 6}, 2000)
	_, share := uploads.Allocate(now, 2, Pace{BytesPerSecond: 1000, Weight: 8, Share: 1.0 / 2}, 2000)
	require.InDelta(t, 0.75, share, 1e-9)
	_, share = uploads.Allocate(now.Add(2*activityTimeout), 2, Pace{BytesPerSecond: 1000, Weight: 8, Share: 1.0 / 2}, 2000)
	require.InDelta(t, 1, share, 1e-9, "the other receiver has finished")
	bytesPerSecond, _ := uploads.Allocate(now, 3, Pace{}, 2000)
	require.Zero(t, bytesPerSecond, "a receiver of cluster version 1 paces itself")
}

// A calibration can delay a write and so grow the window, until the granted credit outlasts a calibration.
func TestWindowStaysBoundedInALongRebuildAtTheUploadCap(t *testing.T) {
	const capBytesPerSecond = 20e6
	for _, delay := range []time.Duration{250 * time.Microsecond, 2 * time.Millisecond} {
		m := newModel()
		receiver, source := m.addReceiverWithoutFloor(), m.addHost(hardware{delay: delay, repairBytesPerSecond: capBytesPerSecond})
		receiver.startClients(0.01)
		receiver.loseNode(100000, []*host{source})
		m.run(30 * time.Minute)
		assert.Greater(t, receiver.measureRate(10*time.Second), 0.9*capBytesPerSecond, "delay %s", delay)
		assert.Less(t, receiver.scheduler.links[source.id].windowScale*guaranteedBytes, 2*float64(receiver.memoryBytes), "delay %s", delay)
	}
}
