package schedule

import (
	"math"
	"time"
)

// Probes see the queues of links and cores, but not the syncs that a commit waits for. So while clients write, a node
// also limits the rate at which its jobs start, by the commit latency on itself and on its sources.
const (
	// targetSlowdown is the factor by which repair may raise the mean commit latency. It is far below the 2 of P4,
	// because p99 rises faster than the mean.
	targetSlowdown = 1.25
	// minStartBytesPerSecond is the initial and the lowest rate: two full batches.
	minStartBytesPerSecond = 8 << 20
	// A backlog of up to maxStartBurstBytes starts without a delay after an idle period, so that a few missing bodies do not wait.
	maxStartBurstBytes = 16 << 20
	// maxStartLag is how much of a late start a larger backlog makes up for.
	maxStartLag = 50 * time.Millisecond
	// The logarithm of the rate changes by at most these amounts per second.
	maxRateGrowth, maxRateDecay = 0.25, 1.0
	// minBodyCostBytes accounts for the metadata and the disk request of a small body.
	minBodyCostBytes = 32 << 10
	// startFloorFactor multiplies the links' floor, so that this limit adds at most four minutes to a replace-after of five.
	// Its second term makes up for the pauses.
	startFloorFactor = 2 * float64(pausePeriod) / float64(pausePeriod-pauseDuration)
	// Client load changes during a rebuild, and the usual commit latency with it. So each pausePeriod of the calibration
	// clock begins with pauseDuration in which no node starts a job, and each CommitMeter gets samples without repair.
	pausePeriod   = 16 * time.Second
	pauseDuration = time.Second
)

// startRate spaces the first fetches of a node's jobs.
type startRate struct {
	bytesPerSecond            float64
	updateTime, nextStartTime time.Time
	pauseEndTime              time.Time
	// slowdown is the highest recent result of a CommitMeter, which was reported at slowdownTime.
	slowdown     float64
	slowdownTime time.Time
	// hasWaitingJob means that a job has waited for nextStartTime since updateTime.
	hasWaitingJob bool
}

// recordSlowdown takes the result of this node's CommitMeter, or that of a source.
func (r *startRate) recordSlowdown(now time.Time, slowdown float64) {
	if slowdown > 0 && (slowdown >= r.slowdown || now.Sub(r.slowdownTime) > minLatencyWindowDuration) {
		r.slowdown, r.slowdownTime = slowdown, now
	}
}

func (r *startRate) hasCommits(now time.Time) bool {
	return now.Sub(r.slowdownTime) <= slowdownLifetime
}

// updateRate lets only a rate that delays a job grow. Any other decays, so that the next rebuild starts slowly too.
func (r *startRate) updateRate(now time.Time) {
	if now.Before(r.pauseEndTime) {
		// The latency during a pause says nothing about the rate.
		r.updateTime, r.hasWaitingJob = now, false
		return
	}
	change := -maxRateGrowth
	if r.hasCommits(now) {
		if measured := -maxRateGrowth * math.Log(r.slowdown/targetSlowdown) / math.Log(targetSlowdown); r.hasWaitingJob || measured < change {
			change = min(max(measured, -maxRateDecay), maxRateGrowth)
		}
	}
	// One slowdown justifies the growth of one window, however long the process was stopped.
	exponent := min(change*now.Sub(r.updateTime).Seconds(), maxRateGrowth*minLatencyWindowDuration.Seconds())
	r.bytesPerSecond = max(r.bytesPerSecond*math.Exp(exponent), minStartBytesPerSecond)
	r.updateTime, r.hasWaitingJob = now, false
}

// pauseStartsIfDue exempts a rebuild that is younger than usualLatencyLifetime, so that a few missing bodies do not wait.
func (s *Scheduler) pauseStartsIfDue(now time.Time) {
	r, remaining := &s.startRate, pauseDuration-s.getClockPhase(now, pausePeriod)
	if remaining > 0 && r.hasCommits(now) && now.Sub(s.meter.startTime) > usualLatencyLifetime {
		if r.pauseEndTime = now.Add(remaining); r.nextStartTime.Before(r.pauseEndTime) {
			r.nextStartTime = r.pauseEndTime
		}
	}
}

func (r *startRate) isDelaying(now time.Time) bool {
	return r.hasCommits(now) && now.Before(r.nextStartTime)
}

func (r *startRate) recordStart(now time.Time, job *Job, floorBytesPerSecond float64, backlogBytes int64) {
	seconds := float64(max(job.ByteCount, job.BodyCount*minBodyCostBytes)) / r.bytesPerSecond
	if floorBytesPerSecond > 0 {
		seconds = min(seconds, float64(job.ByteCount)/(startFloorFactor*floorBytesPerSecond))
	}
	creditSeconds := min(max(now.Sub(r.nextStartTime).Seconds(), 0), maxStartBurstBytes/r.bytesPerSecond)
	if backlogBytes > maxStartBurstBytes {
		creditSeconds = min(creditSeconds, maxStartLag.Seconds())
	}
	r.nextStartTime = now.Add(time.Duration((seconds - creditSeconds) * float64(time.Second)))
}
