package iosched

import "time"

const (
	// burstDuration is the work, as time at the limit, that a capped disk is assumed to take at once.
	// It is the period of both Linux's and Firecracker's limiters.
	burstDuration = 100 * time.Millisecond
	// pauseDeficit accounts for the requests that queued during a pause.
	pauseDeficit = burstDuration * 3 / 4
	// A disk pauses before it reaches maxDeficit, so a measured rate that gives this deficit is wrong.
	maxDeficit = 4 * burstDuration
	// Work makes up for up to maxCredit in which the host has stopped it.
	maxCredit = burstDuration / 4
	// targetUtilization is the part of a rate that is used.
	targetUtilization = 0.95
	// A rate is enforced for a hold. Measuring it again costs three pauses.
	clientHold, backgroundHold = 30 * time.Second, 2 * time.Minute
	// Each pause during a hold lowers the rate by pauseDecay. If maxHoldPauseCount of them do not help, the hold ends.
	pauseDecay, maxHoldPauseCount = 0.02, 5
)

// rateLimit is a token bucket for one unit.
type rateLimit struct {
	// rate is per second.
	rate           float64
	holdEndTime    time.Time
	holdPauseCount int
	// pause is the duration of the last pause of the measurement.
	pause time.Duration
	// isDeclared means that the operating system reports rate, which then needs no hold.
	isDeclared bool
	// isShared means that both directions count.
	isShared bool
	// restrictsBackground is false if the clients alone caused the pauses. Background work then tests the rate first.
	restrictsBackground bool
	// refillTime is when the disk has regained the tokens of the started requests.
	refillTime time.Time
}

func (l *rateLimit) isEnforced(now time.Time) bool { return l.isDeclared || now.Before(l.holdEndTime) }

func (l *rateLimit) getCost(amount float64) time.Duration {
	return convertSeconds(amount / (targetUtilization * l.rate))
}

func (l *rateLimit) getDeficit(now time.Time) time.Duration { return max(l.refillTime.Sub(now), 0) }

func (l *rateLimit) isRestricting(now time.Time) bool {
	return l.restrictsBackground && l.isEnforced(now)
}

func (l *rateLimit) recordStart(now time.Time, amount float64) {
	l.refillTime = now.Add(min(max(l.refillTime.Sub(now), -maxCredit)+l.getCost(amount), maxDeficit))
	if l.getDeficit(now) == maxDeficit {
		l.holdEndTime = now
	}
}

func (l *rateLimit) recordPause(now time.Time) {
	l.rate *= 1 - pauseDecay
	l.refillTime = now.Add(pauseDeficit)
	if l.holdPauseCount++; l.holdPauseCount == maxHoldPauseCount {
		l.holdEndTime = now
	}
}
