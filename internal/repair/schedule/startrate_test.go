package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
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

// The backlogs are 300,000 bodies of 64 and of 256 KiB. The floor alone would take four and six minutes.
func TestLatencyThatRisesDuringARebuildDoesNotHoldItAtTheFloor(t *testing.T) {
	for _, bodySize := range []int{64 << 10, 256 << 10} {
		m := newModel()
		receiver, sources, workDuration := m.addHost(hardware{}), m.addHosts(2, hardware{}), clientWorkDuration
		for _, committer := range append(sources, receiver) {
			committer.startCommits(&workDuration)
		}
		m.run(30 * time.Second)
		m.runAfter(2*time.Second, func() { workDuration *= 3 })
		receiver.loseShard(PriorityOneCopy, 300_000*bodySize/batchBytes, sources...)
		duration := m.run(time.Hour)
		t.Logf("bodySize=%d: healed in %s", bodySize, duration)
		assert.Less(t, duration-getDuration(float64(300_000*bodySize), 2*sources[0].repairBytesPerSecond), 90*time.Second, "delay beyond the upload caps")
	}
}

// runRebuild returns the time in which jobs of backlogBytes start. Each finishes at once. Clients commit 200 times per second.
func runRebuild(backlogBytes int64, getLatency func(elapsed time.Duration, hasRepairLoad bool) time.Duration) (time.Duration, *CommitMeter) {
	startTime, scheduler, commits := time.Unix(1e9, 0), New(batchBytes), &CommitMeter{}
	var repairLoadEndTime time.Time
	elapsed := -30 * time.Second
	for ; backlogBytes > 0; elapsed += 5 * time.Millisecond {
		now := startTime.Add(elapsed)
		commits.AddCommit(now, getLatency(elapsed, now.Before(repairLoadEndTime)), now.Before(repairLoadEndTime))
		conditions := Conditions{BacklogBytes: backlogBytes, CommitSlowdown: commits.GetSlowdown(now)}
		if elapsed >= 0 && offerJob(scheduler, now, conditions) {
			backlogBytes, repairLoadEndTime = backlogBytes-batchBytes, now.Add(150*time.Millisecond)
		}
	}
	return elapsed, commits
}

// offerJob reports whether a full batch starts at now.
func offerJob(scheduler *Scheduler, now time.Time, conditions Conditions) bool {
	job := &Job{Priority: PriorityTwoCopies, BodyCount: 1, ByteCount: batchBytes, Sources: []cluster.NodeID{1}}
	scheduler.Submit(now, job)
	defer scheduler.Finish(now, job, 0, 0)
	return len(scheduler.Advance(now, conditions).Fetches) > 0
}

func TestRepairThatSlowsCommitsAtEveryRateStaysAtItsFloor(t *testing.T) {
	for bodySize, expected := range map[int64]time.Duration{64 << 10: 4 * time.Minute, 160 << 10: 4 * time.Minute, 256 << 10: 375 * time.Second} {
		duration, _ := runRebuild(300_000*bodySize, func(_ time.Duration, hasRepairLoad bool) time.Duration {
			if hasRepairLoad {
				return 3 * time.Millisecond
			}
			return time.Millisecond
		})
		assert.InEpsilon(t, expected, duration, 0.02, "bodySize=%d", bodySize)
	}
}

func TestUsualLatencyFallsWhenABurstEndsDuringARebuild(t *testing.T) {
	_, commits := runRebuild(64<<30, func(elapsed time.Duration, _ bool) time.Duration {
		if elapsed < time.Second {
			return 3 * time.Millisecond
		}
		return time.Millisecond
	})
	require.InEpsilon(t, time.Millisecond, commits.usualLatency, 0.1)
}

func TestStallDuringAPauseDoesNotRaiseTheUsualLatency(t *testing.T) {
	_, commits := runRebuild(64<<30, func(elapsed time.Duration, hasRepairLoad bool) time.Duration {
		if elapsed > time.Second && !hasRepairLoad {
			return 20 * time.Millisecond
		}
		return time.Millisecond
	})
	require.InEpsilon(t, time.Millisecond, commits.usualLatency, 0.1)
}

func TestStartRateDoesNotGrowWhileTheProcessIsStopped(t *testing.T) {
	for _, stopDuration := range []time.Duration{20 * time.Second, time.Hour + 5*time.Second} {
		now, scheduler, conditions := time.Unix(1e9, 0), New(batchBytes), Conditions{CommitSlowdown: 1}
		countStarts := func() (startCount int) {
			for startCount < 1000 && offerJob(scheduler, now, conditions) {
				startCount++
			}
			return startCount
		}
		countStarts()
		now = now.Add(stopDuration)
		scheduler.EndProbe(now, 1, stopDuration, &ProbeResponse{CommitSlowdown: 1})
		countStarts()
		now = now.Add(100 * time.Millisecond)
		assert.LessOrEqual(t, countStarts(), 1, "stopDuration=%s", stopDuration)
	}
}

func TestPauseKeepsTheCalibratedRoundTripOfALink(t *testing.T) {
	m := newModel()
	receiver, source := m.addReceiverWithoutFloor(), m.addHost(hardware{})
	receiver.startCommits(new(time.Second))
	receiver.loseShard(PriorityTwoCopies, 10000, source)
	m.run(20 * time.Second)
	source.jitter = 4 * time.Millisecond
	m.run(time.Minute)
	for range 2 * pausePeriod / time.Second {
		m.run(500 * time.Millisecond)
		require.Greater(t, receiver.scheduler.links[source.id].ambientRoundTrip, time.Millisecond)
	}
}

func TestOnlyASmallBacklogStartsWithABurst(t *testing.T) {
	for batchCount, expected := range map[int64]int64{4: 4, 5: 1, 1000: 1} {
		now, scheduler, startCount := time.Unix(1e9, 0), New(batchBytes), int64(0)
		for startCount < batchCount && offerJob(scheduler, now, Conditions{BacklogBytes: batchCount * batchBytes, CommitSlowdown: 1}) {
			startCount++
		}
		assert.Equal(t, expected, startCount, "batchCount=%d", batchCount)
	}
}

// The dispatcher would call Advance in a busy loop.
func TestWakeTimeIsInTheFutureWhenCommitsEndDuringAPause(t *testing.T) {
	// The last commit is reported at each offset from the start of a pause.
	for offset := -slowdownLifetime; offset < pauseDuration; offset += 100 * time.Millisecond {
		now, scheduler := time.Unix(1e9, 0), New(8*batchBytes)
		submitJob := func() {
			scheduler.Submit(now, &Job{Priority: PriorityTwoCopies, BodyCount: 1, ByteCount: 1, Sources: []cluster.NodeID{1}})
		}
		submitJob()
		now = now.Add(usualLatencyLifetime + pausePeriod)
		pauseTime := now.Add(pausePeriod - scheduler.getClockPhase(now, pausePeriod))
		for now = pauseTime.Add(offset); now.Before(pauseTime.Add(2 * pauseDuration)); now = now.Add(10 * time.Millisecond) {
			var conditions Conditions
			if now.Equal(pauseTime.Add(offset)) {
				conditions.CommitSlowdown = 1
			}
			if now.Equal(pauseTime) {
				submitJob()
			}
			require.Positive(t, scheduler.Advance(now, conditions).WakeTime.Sub(now), "offset %s, %s into the pause", offset, now.Sub(pauseTime))
		}
	}
}
