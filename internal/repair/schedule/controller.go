package schedule

import (
	"maps"
	"math"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// One feedback loop sets the rate at which a node's jobs start, from the share of late client requests on the node and
// on its sources. journal/repair-controller.md has the measurements behind the constants.
const (
	// targetLateShare is the budget of late requests. P4 allows 1%.
	targetLateShare = 0.004
	// The logarithm of the rate falls by backoffGain per second in which every request is late.
	backoffGain = 20.0
	// sustainedGrowth is its growth per second while the budget is exceeded. It cancels the backoff at targetLateShare.
	sustainedGrowth = backoffGain * targetLateShare
	// Within the budget, the rate doubles per doublingRequestCount requests, within these bounds.
	doublingRequestCount             = 32
	minDoublingTime, maxDoublingTime = 100 * time.Millisecond, 2800 * time.Millisecond
	// A device shows the end of its burst only by an overload, which exceeds the budget of a short rebuild. So the rate
	// doubles that quickly only until it would heal the backlog in minFastHealTime, or until minFastBytesPerSecond.
	minFastHealTime       = 12 * time.Second
	minFastBytesPerSecond = 32 << 20
	// toleratedLateSeconds is the unused budget that a node can save: that of five seconds.
	toleratedLateSeconds = 5 * targetLateShare
	// overloadLifetime is the time constant with which a node without jobs forgets an overload.
	overloadLifetime = 10 * time.Minute
	// Beyond backoffLateShare, jobs start at the lowest rate, so that the queues of an overloaded device drain.
	backoffLateShare = 0.05
	// At most 1.5 times the mean number of jobs run, plus one. So a device that suddenly slows gets only a short queue.
	runningAveragingTime = 200 * time.Millisecond
	// minStartBytesPerSecond is the lowest rate: two full batches.
	minStartBytesPerSecond = 8 << 20
	// A backlog of up to maxStartBurstBytes starts without a delay after an idle period, so that a few missing bodies do not wait.
	maxStartBurstBytes = 16 << 20
	// maxStartLag is how much of a late start a larger backlog makes up for.
	maxStartLag = 20 * time.Millisecond
	// minBodyCostBytes accounts for the metadata and the disk request of a small body.
	minBodyCostBytes = 32 << 10
	// startFloorFactor multiplies the links' floor, so that this limit adds at most four minutes to a replace-after of five.
	// Its second term makes up for the pauses.
	startFloorFactor = 2 * float64(pausePeriod) / float64(pausePeriod-pauseDuration)
	// Client load changes during a rebuild, and the usual latency with it. So each pausePeriod of the calibration
	// clock begins with pauseDuration in which no node starts a job, and each LatencyMeter gets samples without repair.
	pausePeriod   = 16 * time.Second
	pauseDuration = time.Second
)

// controller spaces the first fetches of a node's jobs. Its rate and its overload outlast a rebuild.
type controller struct {
	bytesPerSecond float64
	// overloadSeconds is the integral of the late share beyond its budget, and never negative. Up to toleratedLateSeconds
	// the rate grows quickly, which uses a device's burst. Beyond it, the rate approaches the device's sustained limit.
	overloadSeconds           float64
	updateTime, nextStartTime time.Time
	pauseEndTime              time.Time
	// reports holds the latest report of each source, and that of this node under localNode.
	reports map[cluster.NodeID]timedReport
	// runningCount is the number of jobs that have started and not finished, without those of readers.
	runningCount     int
	meanRunningCount float64
	// backoffEndTime is when the next job is due at the lowest rate. It applies while isBackingOff.
	backoffEndTime time.Time
	isBackingOff   bool
	// hasWaitingJob means that a job has waited for nextStartTime since updateTime. lastWaitTime is the latest updateTime that followed a wait.
	hasWaitingJob bool
	lastWaitTime  time.Time
}

const localNode cluster.NodeID = 0

type timedReport struct {
	LatencyReport
	time time.Time
}

// recordReport takes the result of a node's LatencyMeter, which may be nil.
func (c *controller) recordReport(now time.Time, node cluster.NodeID, report *LatencyReport) {
	if report != nil {
		c.reports[node] = timedReport{*report, now}
	}
}

// mergeReports returns the highest values. A late share counts only until the next probe of an active link is due.
func (c *controller) mergeReports(now time.Time) (merged LatencyReport) {
	maps.DeleteFunc(c.reports, func(_ cluster.NodeID, report timedReport) bool { return now.Sub(report.time) > reportLifetime })
	for _, report := range c.reports {
		merged.RequestsPerSecond = max(merged.RequestsPerSecond, report.RequestsPerSecond)
		if now.Sub(report.time) <= activityTimeout {
			merged.LateShare = max(merged.LateShare, report.LateShare)
		}
	}
	return merged
}

func (c *controller) hasClients() bool { return len(c.reports) > 0 }

// updateRate integrates the feedback since its previous call. Only a rate that delays a job grows.
func (c *controller) updateRate(now time.Time, floorBytesPerSecond float64, backlogCostBytes int64) {
	report, elapsed, hasWaitingJob := c.mergeReports(now), max(now.Sub(c.updateTime), 0), c.hasWaitingJob
	// A job that has waited for the end of a pause does not show that the rate is too low.
	wasPaused := c.updateTime.Before(c.pauseEndTime)
	minBytesPerSecond := max(minStartBytesPerSecond, floorBytesPerSecond)
	c.bytesPerSecond, c.updateTime, c.hasWaitingJob = max(c.bytesPerSecond, minBytesPerSecond), now, false
	if hasWaitingJob {
		c.lastWaitTime = now
	}
	c.isBackingOff = report.LateShare > backoffLateShare
	c.meanRunningCount += (float64(c.runningCount) - c.meanRunningCount) * (1 - math.Exp(-elapsed.Seconds()/runningAveragingTime.Seconds()))
	// The latency during a pause or between rebuilds says nothing about the rate.
	if now.Before(c.pauseEndTime) {
		return
	}
	if elapsed > activityTimeout || now.Sub(c.lastWaitTime) > activityTimeout && backlogCostBytes <= maxStartBurstBytes {
		c.overloadSeconds *= math.Exp(-elapsed.Seconds() / overloadLifetime.Seconds())
		c.bytesPerSecond = min(c.bytesPerSecond, getMaxFastRate(backlogCostBytes))
		return
	}
	// Requests that are late at the lowest rate add no overload, because no backoff would help them.
	lateSeconds := min(report.LateShare*elapsed.Seconds(), math.Log(c.bytesPerSecond/minBytesPerSecond)/backoffGain)
	c.overloadSeconds = max(c.overloadSeconds+lateSeconds-targetLateShare*elapsed.Seconds(), 0)
	growth := 0.0
	if hasWaitingJob && !wasPaused {
		growth = c.getGrowth(report, backlogCostBytes)
	}
	c.bytesPerSecond *= math.Exp(growth*elapsed.Seconds() - backoffGain*lateSeconds)
}

// getCostBytes returns the size of a job or a backlog in the controller's unit.
func getCostBytes(bodyCount, byteCount int64) int64 {
	return max(byteCount, bodyCount*minBodyCostBytes)
}

// getMaxFastRate returns the highest rate at which a rebuild starts, or that it reaches by doubling quickly.
func getMaxFastRate(backlogCostBytes int64) float64 {
	return max(float64(backlogCostBytes)/minFastHealTime.Seconds(), minFastBytesPerSecond)
}

// getGrowth returns the growth per second of the rate's logarithm.
func (c *controller) getGrowth(report LatencyReport, backlogCostBytes int64) float64 {
	if c.overloadSeconds > toleratedLateSeconds || report.LateShare > targetLateShare {
		return sustainedGrowth
	}
	if c.bytesPerSecond > getMaxFastRate(backlogCostBytes) {
		return math.Ln2 / maxDoublingTime.Seconds()
	}
	return math.Ln2 / min(max(doublingRequestCount/report.RequestsPerSecond, minDoublingTime.Seconds()), maxDoublingTime.Seconds())
}

// pauseStartsIfDue exempts a rebuild that is younger than usualLatencyLifetime, so that a few missing bodies do not wait.
func (s *Scheduler) pauseStartsIfDue(now time.Time) {
	c, remaining := &s.controller, pauseDuration-s.getClockPhase(now, pausePeriod)
	if remaining > 0 && c.hasClients() && now.Sub(s.meter.startTime) > usualLatencyLifetime {
		if c.pauseEndTime = now.Add(remaining); c.nextStartTime.Before(c.pauseEndTime) {
			c.nextStartTime = c.pauseEndTime
		}
	}
}

// hasFullWindow reports whether a job of a large backlog has to wait for the running ones.
func (c *controller) hasFullWindow(now time.Time, backlogCostBytes int64) bool {
	isFull := c.isBackingOff || float64(c.runningCount) > 1.5*c.meanRunningCount+1
	return isFull && c.hasClients() && backlogCostBytes > maxStartBurstBytes && now.Before(c.backoffEndTime)
}

func (c *controller) isDelaying(now time.Time) bool {
	return c.hasClients() && now.Before(c.nextStartTime)
}

func (c *controller) recordStart(now time.Time, job *Job, floorBytesPerSecond float64, backlogCostBytes int64) {
	seconds := float64(getCostBytes(job.BodyCount, job.ByteCount)) / c.bytesPerSecond
	if floorBytesPerSecond > 0 {
		// The floor counts bytes, whatever the size of the bodies.
		seconds = min(seconds, float64(job.ByteCount)/floorBytesPerSecond)
	}
	c.runningCount++
	lag := min(max(now.Sub(c.backoffEndTime), 0), maxStartLag)
	c.backoffEndTime = now.Add(-lag + time.Duration(float64(job.ByteCount)/max(floorBytesPerSecond, minStartBytesPerSecond)*float64(time.Second)))
	creditSeconds := min(max(now.Sub(c.nextStartTime).Seconds(), 0), maxStartBurstBytes/c.bytesPerSecond)
	if backlogCostBytes > maxStartBurstBytes {
		creditSeconds = min(creditSeconds, maxStartLag.Seconds())
	}
	c.nextStartTime = now.Add(time.Duration((seconds - creditSeconds) * float64(time.Second)))
}
