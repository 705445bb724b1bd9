package shardclient

import (
	"sync/atomic"
	"time"
)

// LatencyFactor is the multiple of its usual latency from which a request is late.
const LatencyFactor = 3

// SmoothedDuration is an exponentially weighted moving average. Concurrent samples may be lost.
type SmoothedDuration struct{ nanoseconds atomic.Int64 }

// GetValue returns the average.
func (s *SmoothedDuration) GetValue() time.Duration { return time.Duration(s.nanoseconds.Load()) }

// AddSample moves the average a sixteenth of the way to sample.
func (s *SmoothedDuration) AddSample(sample time.Duration) {
	current := s.GetValue()
	s.nanoseconds.Store(int64(current + (sample-current)/16))
}
