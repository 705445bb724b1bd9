package iosched

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// getSeedCount gives a case with few clients more runs.
func (c rebuildCase) getSeedCount() int { return min(max(int(300/c.writesPerSecond), 3), 12) }

// runRoles runs check for a receiver and a source, on a disk with and without the log.
func runRoles(t *testing.T, name string, test rebuildCase, check func(*testing.T, rebuildCase)) {
	for _, test.isSource = range []bool{false, true} {
		for _, test.hasLog = range []bool{false, true} {
			test := test
			t.Run(fmt.Sprintf("%s/isSource=%t/hasLog=%t", name, test.isSource, test.hasLog), func(t *testing.T) {
				t.Parallel()
				check(t, test)
			})
		}
	}
}

// newBurstCase also returns the MiB/s that the clients leave.
func newBurstCase(burstMiB, mibPerSecond int64, duration time.Duration) (rebuildCase, float64) {
	test := virtualMachineCase
	test.newDisk, test.bodySize, test.duration = getBurstDiskConstructor(burstMiB, mibPerSecond), largeSize, duration
	clientRate := (test.writesPerSecond + test.readsPerSecond) * float64(test.clientSize) / mebibyte
	// A write also takes a block each for its inode, the log and the log's inode.
	clientRate += test.writesPerSecond * 3 * 4096 / mebibyte
	return test, float64(mibPerSecond) + float64(burstMiB)/duration.Seconds() - clientRate
}

func requireRateAndBound(spareMiBPerSecond float64) func(*testing.T, rebuildCase) {
	return func(t *testing.T, test rebuildCase) {
		result := test.run(test.getSeedCount())
		assert.Greater(t, result.meanMiBPerSecond, 0.85*spareMiBPerSecond)
		assertAtMostDoubled(t, result.control, result.loaded, Read, DurableWrite)
	}
}

func TestRepairGetsMostOfASustainedRateWithinTheBound(t *testing.T) {
	for _, mibPerSecond := range []int64{400, 100} {
		for _, burstMiB := range []int64{40, 1024} {
			test, spareRate := newBurstCase(burstMiB, mibPerSecond, 40*time.Second)
			runRoles(t, fmt.Sprint(mibPerSecond, "MiB/s/", burstMiB), test, requireRateAndBound(spareRate))
		}
	}
}

func TestSustainedRateIsFoundWithSmallReads(t *testing.T) {
	for _, mibPerSecond := range []int64{400, 100} {
		test, spareRate := newBurstCase(40, mibPerSecond, 30*time.Second)
		test.isSource, test.bodySize = true, 56<<10
		requireRateAndBound(spareRate)(t, test)
	}
}

func TestLongRebuildKeepsTheBoundOnAVerySlowDisk(t *testing.T) {
	test, spareRate := newBurstCase(40, 40, 4*time.Minute)
	runRoles(t, "40MiB/s", test, requireRateAndBound(spareRate))
}

func TestSustainedRateIsFoundOnAStoppedHost(t *testing.T) {
	for _, stoppedShare := range []float64{0.1, 0.3, 0.5} {
		test, spareRate := newBurstCase(40, 200, 40*time.Second)
		test.stopScope, test.stoppedShare = stopHost, stoppedShare
		runRoles(t, fmt.Sprint(stoppedShare), test, requireRateAndBound(spareRate))
	}
}

func TestEarlierNoiseAndRebuildsDoNotHideASustainedRate(t *testing.T) {
	test, spareRate := newBurstCase(40, 200, 30*time.Second)
	control := test.run(1).control
	test.stopScope, test.stoppedShare = stopHost, 0.5
	r := test.start(0)
	r.runFor(time.Minute)
	r.hostStops = nil
	for _, idleDuration := range []time.Duration{3 * time.Second, time.Minute} {
		r.runFor(idleDuration)
		r.clientLatencies = latencies{}
		r.startTransfer()
		r.runFor(test.duration)
		assert.Greater(t, r.getMiBPerSecond(Repair, test.duration), 0.85*spareRate, "after %s", idleDuration)
		assertAtMostDoubled(t, control, r.clientLatencies, Read, DurableWrite)
		r.pendingBytes = 0
	}
}

// newSlowDiskCase has a disk of 200 MiB/s without a burst, and also returns the MiB/s that the clients leave.
func newSlowDiskCase() (rebuildCase, float64) {
	test, spareRate := newBurstCase(0, 200, 20*time.Second)
	test.newDisk = func() disktest.Model {
		return &disktest.ParallelDisk{Latency: 100 * time.Microsecond, BytesPerSecond: 200 * mebibyte}
	}
	return test, spareRate
}

func TestSlowDiskWithoutTheLogKeepsTheBound(t *testing.T) {
	test, spareRate := newSlowDiskCase()
	for _, test.isSource = range []bool{false, true} {
		test.hasLog = false
		requireRateAndBound(spareRate)(t, test)
	}
}

// newCappedCase has 400 IOPS and 200 MiB/s in each direction.
func newCappedCase(bodySize int64, duration time.Duration) rebuildCase {
	test := rebuildCase{newDisk: newProfileDisk, bodySize: bodySize, clientSize: bodySize, writesPerSecond: 25, readsPerSecond: 50, duration: duration}
	if bodySize == largeSize {
		test.writesPerSecond, test.readsPerSecond = 4, 4
	}
	return test
}

func checkCappedCase(t *testing.T, test rebuildCase) {
	clientRate, bodyMiB := test.writesPerSecond, float64(test.bodySize)/mebibyte
	if test.isSource {
		clientRate = test.readsPerSecond
	}
	spareRate := 200 - clientRate*bodyMiB
	if test.isSource {
		spareRate = min(spareRate, (400-clientRate)*bodyMiB)
	}
	requireRateAndBound(spareRate)(t, test)
}

func TestRepairGetsMostOfACapWithinTheBound(t *testing.T) {
	for _, bodySize := range []int64{smallSize, largeSize} {
		for _, stoppedShare := range []float64{0, 0.3} {
			declared, hidden := newCappedCase(bodySize, 10*time.Second), newCappedCase(bodySize, 100*time.Second)
			declared.hasDeclaredLimits = true
			for name, test := range map[string]rebuildCase{"declared": declared, "hidden": hidden} {
				if stoppedShare > 0 {
					test.stopScope, test.stoppedShare = stopHost, stoppedShare
				}
				runRoles(t, fmt.Sprint(name, "/", bodySize, "/", stoppedShare), test, checkCappedCase)
			}
		}
	}
}
