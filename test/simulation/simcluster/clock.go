package simcluster

import "time"

// SetClockOffset steps the machine's wall clock to offset from the true time. The offset outlasts restarts.
func (m *Machine) SetClockOffset(offset time.Duration) {
	m.cluster.Logf("set the clock offset of %s to %v", m, offset)
	m.clockOffset.Store(int64(offset))
}

// GetClockOffset returns the error of the machine's wall clock.
func (m *Machine) GetClockOffset() time.Duration { return time.Duration(m.clockOffset.Load()) }

// ReadClock returns the time of the machine's wall clock.
func (m *Machine) ReadClock() time.Time { return time.Now().Add(m.GetClockOffset()) }
