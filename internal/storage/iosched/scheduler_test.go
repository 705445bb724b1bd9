package iosched

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

const smallSize, largeSize = 160 << 10, 4_000_000

func newSeekingDisk() disktest.Model { return disktest.NewSeekingDisk() }

func newCappedDisk() disktest.Model { return disktest.NewCappedDisk() }

func newSlicedDisk() disktest.Model { return disktest.SlicedDisk{CappedDisk: disktest.NewCappedDisk()} }

func newProfileDisk() disktest.Model { return disktest.NewProfileDisk() }

func newSSD() disktest.Model {
	return &disktest.ParallelDisk{Latency: 300 * time.Microsecond, BytesPerSecond: 2000 << 20}
}

type repairCase struct {
	name                            string
	newDisk                         func() disktest.Model
	size                            int64
	writesPerSecond, readsPerSecond float64
	isSource                        bool
	minMiBPerSecond                 float64
}

func (test repairCase) checkRateAndLatency(t *testing.T, hasLog bool) {
	const seedCount = 10
	duration := convertSeconds(min(60, 2400/test.writesPerSecond))
	var idleLatencies, loadedLatencies latencies
	for seed := range uint64(seedCount) {
		control, loaded := newSimulation(test.newDisk(), seed), newSimulation(test.newDisk(), seed)
		loaded.HasLog = hasLog
		for _, s := range []*simulation{control, loaded} {
			s.startClients(DurableWrite, test.writesPerSecond, test.size)
			s.startClients(Read, test.readsPerSecond, test.size)
			s.runFor(5 * time.Second)
		}
		loaded.startRepair(test.isSource, test.size)
		control.runFor(duration)
		loaded.runFor(duration)
		assert.GreaterOrEqual(t, loaded.getMiBPerSecond(Repair, duration), test.minMiBPerSecond)
		idleLatencies.add(control.latencies)
		loadedLatencies.add(loaded.latencies)
	}
	assertAtMostDoubled(t, idleLatencies, loadedLatencies, Read, DurableWrite)
}

func TestRepairUsesSpareTimeWithinTwiceTheClientLatency(t *testing.T) {
	for _, test := range []repairCase{
		{"capped receiver", newCappedDisk, smallSize, 40, 27, false, 165},
		{"capped receiver of large bodies", newCappedDisk, largeSize, 8, 4, false, 131},
		{"capped source", newCappedDisk, smallSize, 40, 27, true, 33},
		{"sliced receiver", newSlicedDisk, smallSize, 40, 27, false, 165},
		{"sliced receiver of large bodies", newSlicedDisk, largeSize, 8, 4, false, 131},
		{"sliced source", newSlicedDisk, smallSize, 40, 27, true, 32},
		{"profile receiver", newProfileDisk, smallSize, 40, 80, false, 165},
		{"profile receiver of large bodies", newProfileDisk, largeSize, 8, 4, false, 131},
		{"profile source", newProfileDisk, smallSize, 40, 80, true, 42},
		{"profile source of large bodies", newProfileDisk, largeSize, 8, 4, true, 131},
		{"seeking receiver", newSeekingDisk, smallSize, 5, 10, false, 120},
		{"seeking receiver of large bodies", newSeekingDisk, largeSize, 4, 4, false, 110},
		{"seeking source", newSeekingDisk, smallSize, 10, 20, true, 10},
		{"SSD receiver", newSSD, smallSize, 500, 500, false, 1100},
		{"SSD source", newSSD, smallSize, 500, 500, true, 1500},
	} {
		t.Run(test.name, func(t *testing.T) { test.checkRateAndLatency(t, false) })
	}
}

func TestLimitIsMeasuredWithTheSmallPiecesOfALogDisk(t *testing.T) {
	for _, test := range []repairCase{
		{"capped", newCappedDisk, smallSize, 40, 27, false, 155},
		{"sliced", newSlicedDisk, smallSize, 40, 27, false, 165},
	} {
		t.Run(test.name, func(t *testing.T) { test.checkRateAndLatency(t, true) })
	}
}

func TestDeclaredLimitsHoldClientLatencyFromTheStart(t *testing.T) {
	const duration, seedCount = 5 * time.Second, 20
	for _, test := range []struct {
		size                            int64
		writesPerSecond, readsPerSecond float64
		isSource                        bool
		minMiBPerSecond                 float64
	}{{smallSize, 40, 80, false, 180}, {smallSize, 40, 80, true, 45}, {largeSize, 8, 4, false, 155}, {largeSize, 8, 4, true, 170}} {
		var results [2]latencies
		meanRate := 0.0
		for run := range uint64(2 * seedCount) {
			s, hasRepair := newSimulation(newProfileDisk(), run/2), run%2 == 1
			s.SetDeclaredLimits(Read, 400, 200<<20)
			s.SetDeclaredLimits(Write, 400, 200<<20)
			s.startClients(DurableWrite, test.writesPerSecond, test.size)
			s.startClients(Read, test.readsPerSecond, test.size)
			if s.runFor(duration); hasRepair {
				s.startRepair(test.isSource, test.size)
			}
			s.runFor(duration)
			meanRate += s.getMiBPerSecond(Repair, duration) / seedCount
			results[run%2].add(s.latencies)
		}
		assert.GreaterOrEqual(t, meanRate, test.minMiBPerSecond, "%+v", test)
		assertAtMostDoubled(t, results[0], results[1], Read, DurableWrite)
	}
}

func assertAtMostDoubled(t *testing.T, idle, loaded latencies, kinds ...Kind) {
	t.Helper()
	assert.NoError(t, checkAtMostDoubled(idle, loaded, kinds...))
}

func checkAtMostDoubled(idle, loaded latencies, kinds ...Kind) (violations error) {
	for _, kind := range kinds {
		for _, percent := range []int{50, 99} {
			if actual, bound := loaded.getPercentile(kind, percent), 2*idle.getPercentile(kind, percent); actual > bound {
				violations = errors.Join(violations, fmt.Errorf("p%d of kind %d is %s, expected at most %s", percent, kind, actual, bound))
			}
		}
	}
	return violations
}

func TestIdleDiskRunsAtItsLimit(t *testing.T) {
	for _, newDisk := range []func() disktest.Model{newCappedDisk, newSeekingDisk} {
		s := newSimulation(newDisk(), 1)
		s.startRepairWriter(0)
		s.runFor(time.Minute)
		// A sync costs the seeking disk two seeks per 16 MiB.
		assert.Greater(t, s.getMiBPerSecond(Repair, time.Minute), 165.0)
	}
}

// Recovery reads record headers before the first client arrives.
func TestSmallReadsOfAnIdleDiskSetNoBandwidthLimit(t *testing.T) {
	s := newSimulation(newProfileDisk(), 1)
	s.startReaders(Maintenance, 1, 4096)
	for range 100 {
		s.runFor(100 * time.Millisecond)
		assert.Zero(t, s.GetEstimates(s.now).BytesPerSecondLimit)
	}
}

func TestStallsSetNoLimitBelowADeclaredOne(t *testing.T) {
	disk := disktest.NewCappedDisk()
	s := newSimulation(disk, 1)
	s.SetDeclaredLimits(Write, disk.IOPS, disk.BytesPerSecond)
	s.startClients(DurableWrite, 40, smallSize)
	s.startRepairWriter(0)
	for _, disk.BytesPerSecond = range []int64{100 << 20, 200 << 20} {
		s.runFor(2 * time.Second)
	}
	assert.Greater(t, s.getMiBPerSecond(Repair, 2*time.Second), 165.0)
}

func TestLowerClassesGetOnlyTheirFloor(t *testing.T) {
	// The seeking disk reads 17.8 MiB/s of small bodies.
	const totalMiBPerSecond = 17.8
	for _, first := range []Class{Client, UrgentRepair, Repair, Move} {
		s := newSimulation(newSeekingDisk(), 1)
		for class := first; class < ClassCount; class++ {
			s.startReaders(class, 8, smallSize)
		}
		s.runFor(time.Minute)
		for class := first + 1; class < ClassCount; class++ {
			assert.InEpsilon(t, totalMiBPerSecond/float64(floorDivisors[class]), s.getMiBPerSecond(class, time.Minute), 0.1,
				"%s beside %s", class, first)
		}
	}
}

// pausingDisk has no limit, and stops at random times.
type pausingDisk struct {
	disktest.Model
	random             *rand.Rand
	meanInterval       time.Duration
	startTime, endTime time.Time
}

func (d *pausingDisk) Serve(now time.Time, access disktest.Access) time.Time {
	if now.After(d.endTime) {
		d.startTime = now.Add(convertSeconds(d.random.ExpFloat64() * d.meanInterval.Seconds()))
		d.endTime = d.startTime.Add(time.Duration(50+d.random.IntN(100)) * time.Millisecond)
	}
	if now.After(d.startTime) {
		now = d.endTime
	}
	return d.Model.Serve(now, access)
}

// simulateRandomPauses runs clients on a pausingDisk, and then repair beside them for five seconds.
func simulateRandomPauses(meanInterval time.Duration, seed uint64) *simulation {
	s := newSimulation(&pausingDisk{Model: newSSD(), random: rand.New(rand.NewPCG(seed, 1)), meanInterval: meanInterval}, seed)
	s.startClients(DurableWrite, 100, smallSize)
	s.runFor(30 * time.Second)
	s.startRepairWriter(0)
	s.runFor(5 * time.Second)
	return s
}

func TestRandomPausesAreNotTakenForALimit(t *testing.T) {
	for _, meanInterval := range []time.Duration{300 * time.Millisecond, time.Second, 5 * time.Second} {
		// Without pauses, the rate is 1,400 MiB/s.
		expectedRate, meanRate := 1400*meanInterval.Seconds()/(meanInterval.Seconds()+0.1), 0.0
		const seedCount = 20
		for seed := range uint64(seedCount) {
			s := simulateRandomPauses(meanInterval, seed)
			rate := s.getMiBPerSecond(Repair, 5*time.Second)
			runningShare := meanInterval.Seconds() / (meanInterval.Seconds() + 0.15)
			assert.Greater(t, rate, 0.9*1400*runningShare, "every %s, seed %d", meanInterval, seed)
			assert.Zero(t, s.GetEstimates(s.now).BytesPerSecondLimit, "every %s, seed %d", meanInterval, seed)
			meanRate += rate / seedCount
		}
		assert.Greater(t, meanRate, 0.9*expectedRate, "every %s", meanInterval)
	}
}

// runUntilLimit reports whether a limit on bytes is enforced, or has ended if isExpected is false, within timeout.
func (s *simulation) runUntilLimit(isExpected bool, timeout time.Duration) bool {
	for deadline := s.now.Add(timeout); s.now.Before(deadline); s.runFor(50 * time.Millisecond) {
		if (s.GetEstimates(s.now).BytesPerSecondLimit > 0) == isExpected {
			return true
		}
	}
	return false
}

func TestFewEvenPausesOfAFasterDiskSetNoLimit(t *testing.T) {
	s := newSimulation(newSSD(), 1)
	s.startClients(DurableWrite, 100, smallSize)
	s.startRepairWriter(0)
	s.runFor(3 * time.Second)
	for range 4 {
		s.disk = &pausingDisk{Model: newSSD(), random: s.random, meanInterval: time.Hour, startTime: s.now, endTime: s.now.Add(100 * time.Millisecond)}
		assert.False(t, s.runUntilLimit(true, 200*time.Millisecond))
	}
	assert.EqualValues(t, 4, s.GetEstimates(s.now).PauseCount)
}

func TestLimitIsLearnedBesideRandomPauses(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulation(&pausingDisk{Model: newCappedDisk(), random: rand.New(rand.NewPCG(seed, 1)), meanInterval: time.Second}, seed)
		s.startClients(DurableWrite, 40, smallSize)
		s.runFor(30 * time.Second)
		s.startRepairWriter(0)
		assert.True(t, s.runUntilLimit(true, 5*time.Second), "seed %d", seed)
	}
}

func TestFurtherRandomPausesEndAFalseLimit(t *testing.T) {
	for seed := range uint64(4) {
		s := newSimulation(newCappedDisk(), seed)
		s.startClients(DurableWrite, 40, smallSize)
		s.startRepairWriter(0)
		assert.True(t, s.runUntilLimit(true, time.Second), "seed %d", seed)
		s.disk = &pausingDisk{Model: newSSD(), random: s.random, meanInterval: 300 * time.Millisecond}
		assert.True(t, s.runUntilLimit(false, 10*time.Second), "seed %d", seed)
	}
}

func TestChangedLimitIsLearned(t *testing.T) {
	disk := disktest.NewCappedDisk()
	s := newSimulation(disk, 1)
	s.startClients(Read, 50, smallSize)
	s.startReaders(Repair, 12, smallSize)
	var measuredPauseCount int64
	for _, disk.IOPS = range []int64{400, 200, 1000} {
		s.runFor(backgroundHold + 20*time.Second)
		pauseCount := s.GetEstimates(s.now).PauseCount
		s.runFor(time.Minute)
		assert.InEpsilon(t, targetUtilization*float64(disk.IOPS)-50, s.finishedBytes[Repair]/smallSize/60, 0.05)
		measuredPauseCount += s.GetEstimates(s.now).PauseCount - pauseCount
	}
	// That is one pause per minute. One measurement of the rate takes all three.
	assert.LessOrEqual(t, measuredPauseCount, int64(3))
}

func TestCanceledRequestsFreeTheirSlots(t *testing.T) {
	var s Scheduler
	now, startCount := time.Unix(1e9, 0), 0
	requests := make([]Request, maxClientCount+2)
	for index := range requests {
		requests[index].OnStart = func() { startCount++ }
		s.Submit(now, &requests[index])
	}
	s.Dispatch(now)
	assert.Equal(t, maxClientCount, startCount)
	for _, index := range []int{maxClientCount, 0, 1} {
		s.Cancel(&requests[index])
	}
	s.Dispatch(now)
	assert.Equal(t, maxClientCount+1, startCount)
}

// A write in the default layout ends with a sync of the log, which shares the disk and bypasses the scheduler.
func TestWritesWithUnscheduledLogSyncsStayWithinTwiceTheirLatency(t *testing.T) {
	assert.NoError(t, checkLoggedWriteLatency(t))
}

// checkLoggedWriteLatency returns an error if repair more than doubles the latency of writes whose log shares the disk.
func checkLoggedWriteLatency(t *testing.T) (violations error) {
	const duration, bodySize, writesPerSecond = 10 * time.Second, 64 << 10, 500
	for _, readsPerSecond := range []float64{0, 500} {
		var results [2]latencies
		for index, hasRepair := range []bool{false, true} {
			s := newSimulation(newSSD(), 1)
			s.HasLog = true
			s.startLoggedWriters(writesPerSecond, bodySize, &results[index])
			if readsPerSecond > 0 {
				s.startClients(Read, readsPerSecond, bodySize)
			}
			s.runFor(time.Second)
			if results[index] = (latencies{}); hasRepair {
				s.startRepairWriter(0)
			}
			if s.runFor(duration); hasRepair {
				assert.Greater(t, s.getMiBPerSecond(Repair, duration), 500.0)
			}
		}
		for _, percent := range []int{50, 99} {
			if idle, loaded := results[0].getPercentile(DurableWrite, percent), results[1].getPercentile(DurableWrite, percent); loaded > 2*idle {
				violations = errors.Join(violations, fmt.Errorf("p%d at %.0f reads per second is %s, expected at most %s", percent, readsPerSecond, loaded, 2*idle))
			}
		}
	}
	return violations
}

func TestRepairYieldsToShortStallsOfALogDisk(t *testing.T) {
	var results [2]latencies
	for index := range results {
		disk := disktest.NewCappedDisk()
		disk.IOPS, disk.BytesPerSecond, disk.RefillTime = 1e6, 400<<20, 8*time.Millisecond
		s := newSimulation(disk, 1)
		s.HasLog = true
		if s.startLoggedWriters(500, 64<<10, &results[index]); index == 1 {
			s.startRepairWriter(0)
		}
		if s.runFor(10 * time.Second); index == 1 {
			assert.Greater(t, s.getMiBPerSecond(Repair, 10*time.Second), 80.0)
		}
	}
	assert.LessOrEqual(t, results[1].getPercentile(DurableWrite, 50), 2*results[0].getPercentile(DurableWrite, 50))
}
