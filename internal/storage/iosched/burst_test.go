package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

func TestDiskThatSlowsAfterABurstIsKeptBelowItsSustainedRate(t *testing.T) {
	const size, clientsPerSecond, sustainedRate, duration = 64 << 10, 500, 400 << 20, 40 * time.Second
	for _, test := range []struct{ hasLog, isSource bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		var results [2]latencies
		for index, hasRepair := range []bool{false, true} {
			s := newSimulation(&disktest.BurstDisk{BurstBytes: 2 << 30, BytesPerSecond: sustainedRate, Backend: newSSD()}, 1)
			s.HasLog = test.hasLog
			s.startClients(DurableWrite, clientsPerSecond, size)
			s.startClients(Read, clientsPerSecond, size)
			if s.runFor(time.Second); hasRepair {
				s.startRepair(test.isSource, largeSize)
			}
			s.runFor(duration)
			if results[index] = s.latencies; hasRepair {
				assert.Greater(t, s.getMiBPerSecond(Repair, duration), float64(sustainedRate-2*clientsPerSecond*size)/(1<<20), "%+v", test)
			}
		}
		assertAtMostDoubled(t, results[0], results[1], Read, DurableWrite)
	}
}

func TestShortSlowdownLimitsRepairOnlyBriefly(t *testing.T) {
	disk := &disktest.ParallelDisk{Latency: 300 * time.Microsecond}
	s := newSimulation(disk, 1)
	s.startClients(DurableWrite, 500, smallSize)
	s.startRepairWriter(0)
	for _, disk.BytesPerSecond = range []int64{2000 << 20, 400 << 20} {
		s.runFor(200 * time.Millisecond)
	}
	assert.Positive(t, s.GetEstimates(s.now).BytesPerSecondLimit)
	disk.BytesPerSecond = 2000 << 20
	s.runFor(2 * trialHold)
	s.runFor(time.Second)
	assert.Greater(t, s.getMiBPerSecond(Repair, time.Second), 1000.0)
}
