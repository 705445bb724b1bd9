package iosched

import "time"

// Beside clients, background writes use at most maxWriteUtilization of a log disk's time at its best recent speed, and at most
// maxCurrentUtilization at its current speed. journal/bug-repair-saturates-the-log-disk.md has the measurements.
const maxWriteUtilization, maxCurrentUtilization = 0.5, 0.6

// dutyCycle leaves gaps between background writes. A client's write is a chain of device requests for its body and the log,
// and on a saturated disk each of them waits for the whole background backlog.
//
// A write counts with its modelled cost instead of its duration, so a stall or a stop of the host barely lengthens the gaps.
type dutyCycle struct {
	// bestModels holds the fastest state of each kind's model, which is from the time in measureTimes.
	bestModels   [kindCount]costModel
	measureTimes [kindCount]time.Time
	// resumeTime is when the next write may start.
	resumeTime time.Time
}

// recordStart takes a started background write and the current model of its kind.
func (c *dutyCycle) recordStart(now time.Time, request *Request, model *costModel) {
	if model.sampleCount < sampleWindow {
		return
	}
	best, measureTime := &c.bestModels[request.Kind], &c.measureTimes[request.Kind]
	if now.Sub(*measureTime) > backgroundHold || model.getCost(request.Size) < best.getCost(request.Size) {
		*best, *measureTime = *model, now
	}
	period := convertSeconds(max(best.getCost(request.Size).Seconds()/maxWriteUtilization, request.cost.Seconds()/maxCurrentUtilization))
	c.resumeTime = now.Add(max(c.resumeTime.Sub(now), -maxCredit) + period)
}

// hasDutyCycle reports whether request is subject to the dutyCycle. A disk that seeks runs background work only between
// clients, and one that is kept below a limit is idle for most of the time. The retest of a sustained rate has to exceed that rate.
func (s *Scheduler) hasDutyCycle(now time.Time, request *Request) bool {
	if !s.HasLog || s.IsInMemory || request.Class == Client || request.Kind != Write && request.Kind != DurableWrite {
		return false
	}
	cappedCost, _ := s.throttle.getBackgroundCost(now, request)
	return cappedCost == 0 && !s.throttle.burst.mayBeSlow(now) && !s.isIdle(now) && !s.hasSeeks(request.Kind)
}
