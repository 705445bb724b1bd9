package repair

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// latencyPeriod is the length of one measurement. Periods are aligned to the wall clock.
	latencyPeriod = 100 * time.Millisecond
	// Under client load, all nodes stop fetching for the first period of each probeInterval and for probeDrainTime
	// before it. That period shows the latency of the present load without repair.
	probeInterval  = 2 * time.Second
	probeDrainTime = 50 * time.Millisecond
	probeDuration  = probeDrainTime + latencyPeriod
	// currentWeight is the share of a period in the moving average of the slowdown.
	currentWeight = 0.5
	// minClientLatency is the least that a client sees, because of HTTP and its own network.
	minClientLatency = time.Millisecond
	// loadTimeout is how long after its last client operation a node counts as idle.
	loadTimeout = time.Second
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
	// OperationUpload replicates and commits a chunk as a gateway, and so also waits for the node's own link.
	OperationUpload
	// OperationDownload asks a leader for a version as a gateway, and so waits for the links of both nodes.
	OperationDownload
	operationCount
)

// LatencyMonitor compares the latency of client work with that of the recent periods in which the node took no
// part in repair. A skewed clock only makes such periods rarer, and so the baseline older.
type LatencyMonitor struct {
	mutex                                          sync.Mutex
	periodStart, lastOperationTime, lastRepairTime time.Time
	operations                                     [operationCount]operationLatency
	// downloadSlowdown is separate, because reads are too short to show in the sum of all operations.
	slowdown, downloadSlowdown float64
	tailBudget                 tailBudget
	lastCommitTime             time.Time
	// peerCommitLatency is a leader's commit latency without repair, or zero if this rebuild has not shown one.
	peerCommitLatency time.Duration
}

type operationLatency struct {
	sum   time.Duration
	count int
	// baseline is a moving geometric mean of the periods without repair, in nanoseconds, or zero before the first.
	baseline float64
	tail     tailLatency
}

// Observe records one operation that began at start.
func (m *LatencyMonitor) Observe(operation Operation, start time.Time) {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advancePeriod(now)
	if m.lastOperationTime = now; operation == OperationCommit {
		m.lastCommitTime = now
	}
	m.operations[operation].sum += now.Sub(start)
	m.operations[operation].count++
	m.operations[operation].tail.observe(now.Sub(start))
}

// recordRepairActivity marks the current period as one with repair. peerCommitLatency is zero if unknown.
func (m *LatencyMonitor) recordRepairActivity(peerCommitLatency time.Duration) {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advancePeriod(now)
	if now.Sub(m.lastRepairTime) > idleTimeout {
		m.slowdown, m.downloadSlowdown, m.tailBudget, m.peerCommitLatency = 0, 0, tailBudget{}, 0
	}
	m.lastRepairTime, m.peerCommitLatency = now, cmp.Or(peerCommitLatency, m.peerCommitLatency)
}

// getCommitLatencies returns the latency of a commit without repair on this node and on a peer. Zero is unknown.
func (m *LatencyMonitor) getCommitLatencies() (own, peer time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.lastCommitTime) <= loadTimeout {
		own = time.Duration(m.operations[OperationCommit].baseline)
	}
	return own, m.peerCommitLatency
}

// GetSlowdown returns the ratio of the recent latency to the baseline, or zero without client work or a baseline.
func (m *LatencyMonitor) GetSlowdown() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.lastOperationTime) > loadTimeout {
		return 0
	}
	return max(m.slowdown, m.downloadSlowdown, m.tailBudget.getSlowdown())
}

// HasClientLoad reports whether the node did client work within loadTimeout.
func (m *LatencyMonitor) HasClientLoad() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.lastOperationTime) <= loadTimeout
}

func (m *LatencyMonitor) advancePeriod(now time.Time) {
	periodStart := now.Truncate(latencyPeriod)
	if periodStart.Equal(m.periodStart) {
		return
	}
	hadRepair := m.lastRepairTime.Truncate(latencyPeriod).Equal(m.periodStart)
	m.periodStart = periodStart
	if m.operations[OperationDownload].count == 0 {
		m.downloadSlowdown = 0
	}
	var current, baseline, slowCount, requestCount float64
	for index := range m.operations {
		latency := &m.operations[index]
		if latency.count == 0 {
			continue
		}
		mean := float64(latency.sum) / float64(latency.count)
		if operation := Operation(index); operation == OperationCommit || operation == OperationUpload || operation == OperationDownload {
			slowCount += latency.tail.endPeriod(latency.count, mean, hadRepair)
			requestCount += float64(latency.count)
		}
		latency.sum, latency.count = 0, 0
		if latency.baseline > 0 {
			current, baseline = current+mean, baseline+latency.baseline
			if hadRepair && Operation(index) == OperationDownload {
				m.downloadSlowdown = averageSlowdown(m.downloadSlowdown, mean, latency.baseline, minClientLatency)
			}
		}
		if !hadRepair {
			// One stall, such as an election, must not multiply the baseline.
			latency.baseline = cmp.Or(latency.baseline, mean)
			latency.baseline = math.Sqrt(min(mean, 3*latency.baseline) * latency.baseline)
		}
	}
	if baseline > 0 && hadRepair {
		// A node that only stores copies sees a small part of a write. Doubling that part does not double the write.
		m.slowdown = averageSlowdown(m.slowdown, current, baseline, m.peerCommitLatency)
		m.tailBudget.addPeriod(slowCount, requestCount)
	}
}

// averageSlowdown adds one period to a moving average, for requests that take at least minLatency without repair.
func averageSlowdown(average, current, baseline float64, minLatency time.Duration) float64 {
	ratio := min(1+(current-baseline)/max(baseline, float64(minLatency)), 2*maxSlowdown)
	average = cmp.Or(average, ratio)
	return average + (ratio-average)*currentWeight
}

// getProbeDelay returns how long a fetch at now has to wait for the end of a probe.
func getProbeDelay(now time.Time) time.Duration {
	probeStart := now.Add(probeDrainTime).Truncate(probeInterval)
	return max(probeStart.Add(latencyPeriod).Sub(now), 0)
}

// getProbeTime returns how much of the time from start to end lies within probes.
func getProbeTime(start, end time.Time) time.Duration {
	begunCount := end.Add(probeDrainTime).Truncate(probeInterval).Sub(start.Add(probeDrainTime).Truncate(probeInterval)) / probeInterval
	return getProbeDelay(start) + begunCount*probeDuration - getProbeDelay(end)
}
