package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
)

const (
	mebibyte        = 1 << 20
	testUploadLimit = 400 * mebibyte
)

// diskModel is a node whose client latency rises with the rate of repair, as that of a shared queue does.
type diskModel struct {
	pacer   *pacer
	monitor LatencyMonitor
	// idleLatency is zero for a node without client work.
	idleLatency time.Duration
	// commitLatency is what the sources report.
	commitLatency time.Duration
	capacity      float64
	backlogBytes  int64
}

// run fetches for duration and returns the mean rate in MiB/s and the mean client latency.
func (m *diskModel) run(t *testing.T, duration time.Duration) (rate float64, latency time.Duration) {
	const step = 10 * time.Millisecond
	stepCount := int(duration / step)
	for range stepCount {
		pace := min(float64(m.pacer.limiter.Limit()), 0.95*m.capacity)
		if m.backlogBytes == 0 || m.pacer.getPauseTime() > 0 {
			pace = 0
		}
		stepLatency := time.Duration(float64(m.idleLatency) / (1 - pace/m.capacity))
		if m.idleLatency > 0 {
			m.monitor.Observe(OperationStore, time.Now().Add(-stepLatency))
		}
		if pace > 0 {
			m.monitor.recordRepairActivity(m.commitLatency)
			// Unaffected sources must not hide the receiver's slowdown.
			for source := range cluster.NodeID(8) {
				m.pacer.observeSlowdown(source, min(m.monitor.GetSlowdown(), 1))
			}
			m.pacer.recordProgress(1, int64(pace*step.Seconds()), m.backlogBytes, testUploadLimit, m.monitor.GetSlowdown())
		}
		rate, latency = rate+pace/mebibyte/float64(stepCount), latency+stepLatency/time.Duration(stepCount)
		time.Sleep(step)
	}
	t.Logf("%.0f MiB/s at %v", rate, latency)
	return rate, latency
}

func TestPaceHoldsClientLatencyAsLoadChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := &diskModel{pacer: newPacer(), idleLatency: 50 * time.Millisecond, capacity: 600 * mebibyte}
		// A saturated period before the rebuild must not become its baseline.
		model.run(t, 30*time.Second)
		model.idleLatency = 2 * time.Millisecond
		model.run(t, 3*time.Second)
		model.backlogBytes = 1 << 30
		for _, idleLatency := range []time.Duration{2 * time.Millisecond, 8 * time.Millisecond, 3 * time.Millisecond} {
			model.idleLatency = idleLatency
			model.run(t, 10*time.Second)
			rate, latency := model.run(t, 10*time.Second)
			require.InEpsilon(t, maxSlowdown, float64(latency)/float64(idleLatency), 0.15)
			require.InEpsilon(t, 600*(1-1/maxSlowdown), rate, 0.2)
		}
	})
}

func TestFollowerLatencyIsJudgedAsPartOfACommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := &diskModel{pacer: newPacer(), idleLatency: time.Millisecond, commitLatency: 6 * time.Millisecond, capacity: 600 * mebibyte}
		model.run(t, 3*time.Second)
		model.backlogBytes = 1 << 30
		model.run(t, 10*time.Second)
		rate, latency := model.run(t, 10*time.Second)
		require.InEpsilon(t, maxSlowdown, float64(model.commitLatency-model.idleLatency+latency)/float64(model.commitLatency), 0.15)
		require.Greater(t, rate, 350.0)
	})
}

func TestSlowReadsAreNotHiddenByWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor LatencyMonitor
		for period := range 20 {
			downloadLatency := 2 * time.Millisecond
			if period >= 10 {
				monitor.recordRepairActivity(0)
				downloadLatency *= 2
			}
			monitor.Observe(OperationUpload, time.Now().Add(-50*time.Millisecond))
			monitor.Observe(OperationDownload, time.Now().Add(-downloadLatency))
			time.Sleep(latencyPeriod)
		}
		require.InEpsilon(t, 2, monitor.GetSlowdown(), 0.01)
	})
}

func TestIdleNodeFetchesAsFastAsItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := &diskModel{pacer: newPacer(), capacity: 2000 * mebibyte, backlogBytes: 1 << 30}
		model.run(t, 2*time.Second)
		rate, _ := model.run(t, 10*time.Second)
		require.InEpsilon(t, 1900, rate, 0.01)
	})
}

func TestFloorMeetsDeadlineUpToItsShareOfTheRepairRate(t *testing.T) {
	for backlogBytes, expectedRate := range map[int64]float64{480 * 60 * mebibyte: 60, 1 << 50: 100} {
		synctest.Test(t, func(t *testing.T) {
			model := &diskModel{pacer: newPacer(), idleLatency: time.Millisecond, capacity: 130 * mebibyte}
			model.run(t, time.Second)
			model.backlogBytes = backlogBytes
			model.run(t, 5*time.Second)
			rate, _ := model.run(t, 10*time.Second)
			require.InEpsilon(t, expectedRate, rate, 0.03)
		})
	}
}

func TestProbeTimeCountsOnlyTheOverlap(t *testing.T) {
	probeStart := time.Unix(1_000_000, 0).Add(-probeDrainTime)
	for _, row := range []struct{ startMs, endMs, expectedMs int }{
		{-300, -100, 0}, {-180, 20, 20}, {20, 220, 130}, {-20, 180, 150}, {30, 40, 10}, {100, 4050, 250},
	} {
		start, end := probeStart.Add(time.Duration(row.startMs)*time.Millisecond), probeStart.Add(time.Duration(row.endMs)*time.Millisecond)
		require.Equal(t, time.Duration(row.expectedMs)*time.Millisecond, getProbeTime(start, end), "%+v", row)
	}
}

func TestRareStallsCountAsSlowdownOnlyIfRepairAddsThem(t *testing.T) {
	for _, row := range []struct {
		name                              string
		baselineInterval, rebuildInterval int
		isThrottled                       bool
	}{
		{"2% of requests stall during repair", 1000, 50, true},
		{"0.4% of requests stall during repair", 1000, 250, false},
		{"2% of requests always stall", 50, 50, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var monitor LatencyMonitor
			const requestInterval, phaseRequestCount = 2 * time.Millisecond, 10_000
			for index := range 2 * phaseRequestCount {
				stallInterval, latency := row.baselineInterval, 3*time.Millisecond
				if index >= phaseRequestCount {
					stallInterval = row.rebuildInterval
					monitor.recordRepairActivity(0)
				}
				if index%stallInterval == 1 {
					latency *= 5
				}
				monitor.Observe(OperationUpload, time.Now().Add(-latency))
				time.Sleep(requestInterval)
			}
			require.Equal(t, row.isThrottled, monitor.GetSlowdown() > maxSlowdown, row.name)
		})
	}
}
