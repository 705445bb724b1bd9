package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// A read is hedged after minHedgeDelay plus hedgeFactor times the usual latency.
	minHedgeDelay = 5 * time.Millisecond
	hedgeFactor   = 3
	// hedgeBytesPerSecond adds the transfer time of a large chunk to that delay.
	hedgeBytesPerSecond = 200 << 20
	// hedgeHandshakeDelay is added for a source that has no open connection.
	hedgeHandshakeDelay = 5 * time.Millisecond
	// readsPerWastedHedge bounds the share of reads whose first source answers before their hedge does.
	readsPerWastedHedge = 50
)

// smoothedDuration is an exponentially weighted moving average. Concurrent samples may be lost.
type smoothedDuration struct{ nanoseconds atomic.Int64 }

func (s *smoothedDuration) getValue() time.Duration { return time.Duration(s.nanoseconds.Load()) }

func (s *smoothedDuration) addSample(sample time.Duration) {
	current := s.getValue()
	s.nanoseconds.Store(int64(current + (sample-current)/16))
}

// hedgePolicy decides how long a read waits for one source before it asks another. When all sources are overloaded,
// hedges lose and the delay grows. Hedges against a single slow source win, so they are not limited.
type hedgePolicy struct {
	latency smoothedDuration
	margin  atomic.Int64
}

func (p *hedgePolicy) getDelay(size int) time.Duration {
	return minHedgeDelay + hedgeFactor*p.latency.getValue() + time.Duration(p.margin.Load()) + time.Duration(size)*time.Second/hedgeBytesPerSecond
}

// recordRead takes the latency of the source that answered first. That excludes the wait before a hedge, which would
// otherwise lengthen every later wait.
func (p *hedgePolicy) recordRead(latency time.Duration, wasHedgeWasted bool) {
	const stepDivisor = 8
	p.latency.addSample(latency)
	if delay := p.getDelay(0); wasHedgeWasted && latency > delay {
		p.margin.Add(int64(delay / stepDivisor))
	} else {
		p.margin.Add(-p.margin.Load() / (stepDivisor * readsPerWastedHedge))
	}
}
