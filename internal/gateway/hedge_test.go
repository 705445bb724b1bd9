package gateway

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureHedgedShare runs reads whose first and second sources have the latencies of drawLatencies.
func measureHedgedShare(policy *hedgePolicy, drawLatencies func() (first, second time.Duration)) float64 {
	const readCount = 20_000
	hedgeCount := 0
	for range readCount {
		first, second := drawLatencies()
		delay := policy.getDelay(0)
		if first > delay {
			hedgeCount++
		}
		if first <= delay+second {
			policy.recordRead(first, first > delay)
		} else {
			policy.recordRead(second, false)
		}
	}
	return float64(hedgeCount) / readCount
}

func TestOverloadIsRarelyHedgedAndASlowSourceAlways(t *testing.T) {
	random, policy := rand.New(rand.NewPCG(1, 1)), &hedgePolicy{}
	// On an overloaded gateway, both answers wait in the same queues.
	require.Less(t, measureHedgedShare(policy, func() (time.Duration, time.Duration) {
		queueDelay := math.Exp(1.2*random.NormFloat64()) * float64(100*time.Millisecond)
		return time.Duration(queueDelay), time.Duration(queueDelay * (0.5 + random.Float64()))
	}), 0.03)
	require.InDelta(t, 1.0/3, measureHedgedShare(policy, func() (time.Duration, time.Duration) {
		return []time.Duration{time.Second, time.Millisecond, time.Millisecond}[random.IntN(3)], time.Millisecond
	}), 0.02)
	require.Less(t, policy.getDelay(0), 10*time.Millisecond)
}
