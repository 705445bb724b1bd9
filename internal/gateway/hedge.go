package gateway

import (
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	// A read is hedged after minHedgeDelay plus hedgeFactor times the usual latency.
	minHedgeDelay = 5 * time.Millisecond
	hedgeFactor   = shardclient.LatencyFactor
	// hedgeBytesPerSecond adds the transfer time of a large chunk to that delay.
	hedgeBytesPerSecond = 200 << 20
	// hedgeHandshakeDelay is added for a source that has no open connection.
	hedgeHandshakeDelay = 5 * time.Millisecond
	// readsPerWastedHedge bounds the share of reads whose first source answers before their hedge does.
	readsPerWastedHedge = 50
)

// hedgePolicy decides how long a read waits for one source before it asks another. When all sources are overloaded,
// hedges lose and the delay grows. Hedges against a single slow source win, so they are not limited.
type hedgePolicy struct {
	latency shardclient.SmoothedDuration
	margin  atomic.Int64
}

func (p *hedgePolicy) getDelay(size int) time.Duration {
	return minHedgeDelay + hedgeFactor*p.latency.GetValue() + time.Duration(p.margin.Load()) + time.Duration(size)*time.Second/hedgeBytesPerSecond
}

// recordRead takes the latency of the source that answered first. That excludes the wait before a hedge, which would
// otherwise lengthen every later wait.
func (p *hedgePolicy) recordRead(latency time.Duration, wasHedgeWasted bool) {
	const stepDivisor = 8
	p.latency.AddSample(latency)
	if delay := p.getDelay(0); wasHedgeWasted && latency > delay {
		p.margin.Add(int64(delay / stepDivisor))
	} else {
		p.margin.Add(-p.margin.Load() / (stepDivisor * readsPerWastedHedge))
	}
}
