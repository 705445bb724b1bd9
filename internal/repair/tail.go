package repair

import (
	"math"
	"time"
)

const (
	// tailShare is the share of operations above the percentile that the latency promise covers.
	tailShare = 0.01
	// maxTailSlowdown is the rise of that percentile that backfill allows itself.
	maxTailSlowdown = 1.8
	// tailStep is the logarithm of the factor by which one slower operation raises the estimated percentile.
	tailStep = 0.2
	// maxTailChange bounds the factor by which one period changes that estimate.
	maxTailChange = 1.5
	// tailAveragingTime is the time constant of the counts of slow operations.
	tailAveragingTime = 4 * time.Second
	// maxTailLoad bounds the cut per period, because a stall stays in the counts for seconds.
	maxTailLoad = 1.1
)

// tailLatency counts the operations during repair that are much slower than the 99th percentile without repair.
// Rare stalls hardly move a mean.
type tailLatency struct {
	// percentile is in nanoseconds, or zero before the first period without repair.
	percentile float64
	// aboveCount and slowCount are the running period's operations above percentile and above its allowed rise.
	aboveCount, slowCount float64
}

func (t *tailLatency) observe(latency time.Duration) {
	if excess := float64(latency) - t.percentile; excess > 0 && t.percentile > 0 {
		t.aboveCount++
		if excess > (maxTailSlowdown-1)*max(t.percentile, float64(minClientLatency)) {
			t.slowCount++
		}
	}
}

// endPeriod returns the period's count of slow operations.
func (t *tailLatency) endPeriod(count int, mean float64, hadRepair bool) (slowCount float64) {
	if !hadRepair {
		// The estimate is stable where tailShare of the operations exceed it.
		factor := math.Exp(tailStep * (t.aboveCount - tailShare*float64(count)))
		t.percentile = max(t.percentile*min(max(factor, 1/maxTailChange), maxTailChange), min(mean, 3*t.percentile))
		if t.percentile == 0 {
			t.percentile = 2 * mean
		}
	}
	slowCount, t.aboveCount, t.slowCount = t.slowCount, 0, 0
	return slowCount
}

// tailBudget compares the recent slow operations with the number that the promise allows.
type tailBudget struct{ slowCount, count float64 }

func (b *tailBudget) addPeriod(slowCount, count float64) {
	const decay = 1 - float64(latencyPeriod)/float64(tailAveragingTime)
	b.slowCount, b.count = b.slowCount*decay+slowCount, b.count*decay+count
}

// getSlowdown returns maxSlowdown if the budget is exactly used. A few slow operations are always allowed.
func (b *tailBudget) getSlowdown() float64 {
	return maxSlowdown * min(b.slowCount/max(tailShare*b.count, 3), maxTailLoad)
}
