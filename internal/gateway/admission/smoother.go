package admission

import (
	"sync"
	"time"
)

const (
	// departureFactor is the rate of a Smoother's departures over that of its arrivals.
	departureFactor = 1.25
	// minDepartureBytesPerSecond adds at most 8% to the time of a slow upload.
	minDepartureBytesPerSecond = 25 << 20
	// smoothingInterval is the period over which arrivals are counted, and the longest wait for a departure.
	smoothingInterval = time.Second
)

// Smoother schedules bodies, which arrive evenly but are complete at random times, to leave one after another at a
// little above their rate of arrival. The zero value is ready, and it is safe for concurrent use.
type Smoother struct {
	mutex sync.Mutex
	// arrivedBytes have arrived since intervalStart, and arrivalBytesPerSecond is the rate before that.
	intervalStart         time.Time
	arrivedBytes          int
	arrivalBytesPerSecond float64
	busyUntil             time.Time
}

// RecordArrival counts size bytes that are part of a later departure.
func (s *Smoother) RecordArrival(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.arrivedBytes += size
	if elapsed := time.Since(s.intervalStart); elapsed >= smoothingInterval {
		s.arrivalBytesPerSecond = float64(s.arrivedBytes) / elapsed.Seconds()
		s.intervalStart, s.arrivedBytes = time.Now(), 0
	}
}

// ScheduleDeparture returns the period in which to send size bytes. If the schedule is full, the period starts now.
func (s *Smoother) ScheduleDeparture(size int) (start time.Time, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	bytesPerSecond := max(departureFactor*s.arrivalBytesPerSecond, minDepartureBytesPerSecond)
	start, duration = time.Now(), time.Duration(float64(size)/bytesPerSecond*float64(time.Second))
	if wait := s.busyUntil.Sub(start); wait <= smoothingInterval {
		start = start.Add(max(wait, 0))
		s.busyUntil = start.Add(duration)
	}
	return start, duration
}
