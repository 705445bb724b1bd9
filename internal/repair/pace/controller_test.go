package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateReturnsQuicklyOnlyWithoutClients(t *testing.T) {
	measureRate := func(hasClients bool) float64 {
		now := time.Unix(0, 0)
		c := controller{bytesPerSecond: minBytesPerSecond, overloadCount: len(doublingTimes) - 1, updateTime: now}
		c.startWork(now, 1)
		for range 80 {
			now = now.Add(100 * time.Millisecond)
			if c.advance(now); hasClients {
				c.addLatency(now, Commit, time.Millisecond)
			}
		}
		return c.bytesPerSecond
	}
	require.Less(t, measureRate(true), 2.0*minBytesPerSecond)
	require.EqualValues(t, maxBytesPerSecond, measureRate(false))
}
