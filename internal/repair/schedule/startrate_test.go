package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
)

// startCommits starts 100 commits per second, each of which takes *workDuration and a sync of the host's disk.
func (h *host) startCommits(workDuration *time.Duration) {
	m := h.model
	h.hasClients = true
	m.runAfter(time.Duration(m.random.ExpFloat64()*float64(10*time.Millisecond)), func() {
		start := m.now
		m.occupy(&h.disk, 500*time.Microsecond, func() {
			latency := m.now - start + *workDuration
			h.clientLatencies = append(h.clientLatencies, latency)
			h.commits.AddCommit(h.getTime(), latency, m.now < h.repairLoadEnd)
		})
		h.startCommits(workDuration)
	})
}

// Probes do not wait for a disk, so only the commits show that it is the bottleneck.
func TestCommitsThatShareADiskWithRepairStayWithinTwiceTheirLatency(t *testing.T) {
	for _, isReceiver := range []bool{true, false} {
		m := newModel()
		fast := hardware{linkBytesPerSecond: 100 * gigabit, repairBytesPerSecond: 4e9, diskBytesPerSecond: 1e11}
		peer := m.addHost(fast)
		fast.diskBytesPerSecond = 2e9
		contended := m.addHost(fast)
		contended.startCommits(new(clientWorkDuration))
		m.run(30 * time.Second)
		idleLatencies := contended.takePercentiles()
		if isReceiver {
			contended.loseShard(PriorityTwoCopies, 6000, peer)
		} else {
			peer.loseShard(PriorityTwoCopies, 6000, contended)
		}
		duration, latencies := m.run(time.Hour), contended.takePercentiles()
		t.Logf("isReceiver=%t: healed in %s; p50 and p99 from %v to %v", isReceiver, duration, idleLatencies, latencies)
		assert.Less(t, latencies[0], 2*idleLatencies[0])
		assert.Less(t, latencies[1], 2*idleLatencies[1])
		assert.Less(t, duration, 2*time.Minute, "the rate did not leave its floor")
	}
}

func TestCommitsThatStaySlowDelayARebuildByLessThanFiveMinutes(t *testing.T) {
	for _, batchCount := range []int{100, 1000, 10000} {
		m := newModel()
		receiver, source, workDuration := m.addHost(hardware{}), m.addHost(hardware{}), clientWorkDuration
		source.startCommits(&workDuration)
		m.run(30 * time.Second)
		workDuration *= 100
		receiver.loseShard(PriorityTwoCopies, batchCount, source)
		assert.Less(t, m.run(time.Hour), 5*time.Minute, "%d batches", batchCount)
	}
}

func TestEachRebuildBesideCommitsStartsSlowlyEvenWithSmallBodies(t *testing.T) {
	now, scheduler := time.Unix(1e9, 0), New(batchBytes)
	// countStarts offers one job of 128 small bodies every millisecond.
	countStarts := func(duration time.Duration, slowdown float64) (startCount int) {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(time.Millisecond) {
			job := &Job{Priority: PriorityTwoCopies, BodyCount: 128, ByteCount: 128 << 10, Sources: []cluster.NodeID{1}}
			scheduler.Submit(now, job)
			startCount += len(scheduler.Advance(now, Conditions{CommitSlowdown: slowdown}).Fetches)
			scheduler.Finish(now, job, 0, 0)
		}
		return startCount
	}
	require.Equal(t, 1000, countStarts(time.Second, 0), "without commits")
	for range 2 {
		now = now.Add(time.Minute)
		require.LessOrEqual(t, countStarts(time.Second, 1), 8)
		countStarts(20*time.Second, 1)
		require.Greater(t, countStarts(time.Second, 1), 100)
	}
}
