package repair

import (
	"sync"
	"time"
)

const (
	latencyPeriod = 200 * time.Millisecond
	// baselinePeriodCount is the number of periods over which the baseline is averaged.
	baselinePeriodCount = 64
	// minBaselinePeriodCount is the number of periods after which the baseline is trusted.
	minBaselinePeriodCount = 5
	// repairSettleTime is how long after the last repair transfer the baseline stays frozen.
	repairSettleTime = time.Second
)

// Operation is a kind of client work that a node performs.
type Operation uint8

// Operations.
const (
	// OperationStore makes a body durable, and so waits for the body disk.
	OperationStore Operation = iota
	// OperationCommit commits a log entry, and so waits for the metadata disk and a peer.
	OperationCommit
	// OperationLookup confirms a read with a peer.
	OperationLookup
	// OperationRead reads a body.
	OperationRead
	operationCount
)

// LatencyMonitor compares the latency of client work with what it was while the node took no part in repair.
type LatencyMonitor struct {
	mutex          sync.Mutex
	periodStart    time.Time
	lastRepairTime time.Time
	operations     [operationCount]operationLatency
	slowdown       float64
}

type operationLatency struct {
	sum   time.Duration
	count int
	// baseline is the mean over baselineCount periods without repair.
	baseline      time.Duration
	baselineCount int
}

// Observe records one operation that began at start.
func (m *LatencyMonitor) Observe(operation Operation, start time.Time) {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.periodStart) >= latencyPeriod {
		m.endPeriod(now)
	}
	m.operations[operation].sum += now.Sub(start)
	m.operations[operation].count++
}

func (m *LatencyMonitor) endPeriod(now time.Time) {
	isRepairIdle := m.periodStart.Sub(m.lastRepairTime) > repairSettleTime
	var current, baseline time.Duration
	for index := range m.operations {
		latency := &m.operations[index]
		if latency.count == 0 {
			continue
		}
		mean := latency.sum / time.Duration(latency.count)
		if latency.baselineCount >= minBaselinePeriodCount {
			current, baseline = current+mean, baseline+latency.baseline
			// A stall, such as an election, must not raise the baseline for long.
			mean = min(mean, 2*latency.baseline+time.Millisecond)
		}
		if isRepairIdle {
			latency.baselineCount = min(latency.baselineCount+1, baselinePeriodCount)
			latency.baseline += (mean - latency.baseline) / time.Duration(latency.baselineCount)
		}
		latency.sum, latency.count = 0, 0
	}
	if m.periodStart, m.slowdown = now, 0; baseline > 0 {
		m.slowdown = float64(current) / float64(baseline)
	}
}

func (m *LatencyMonitor) recordRepairActivity() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastRepairTime = time.Now()
}

// GetSlowdown returns the ratio of the recent latency to the baseline, or zero without client work or a baseline.
func (m *LatencyMonitor) GetSlowdown() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.periodStart) > 5*latencyPeriod {
		return 0
	}
	return m.slowdown
}
