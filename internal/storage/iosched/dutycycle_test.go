package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

func TestSlowDiskWithTheLogKeepsTheBound(t *testing.T) {
	test, spareRate := newSlowDiskCase()
	requireRateAndBound(maxWriteUtilization*spareRate)(t, test)
}

// serialDisk serves one access at a time, including its latency, as a hypervisor's I/O thread does.
type serialDisk struct{ disktest.ParallelDisk }

func (d *serialDisk) Serve(now time.Time, access disktest.Access) time.Time {
	const overheadSize = 64 << 10
	access.Size += overheadSize
	return d.ParallelDisk.Serve(now, access)
}

func TestFastSerialDiskWithTheLogKeepsTheBound(t *testing.T) {
	test := virtualMachineCase
	test.newDisk = func() disktest.Model {
		return &serialDisk{disktest.ParallelDisk{BytesPerSecond: virtualBytesPerSecond}}
	}
	requireRateAndBound(maxWriteUtilization*virtualBytesPerSecond/mebibyte*0.8)(t, test)
}

// The disk keeps over half of its peak rate, so burstMeter enforces no limit.
func TestLogDiskThatSlowsDownDuringARebuildKeepsTheBound(t *testing.T) {
	var results [2]latencies
	for index, hasRepair := range []bool{false, true} {
		test, disk := virtualMachineCase, &serialDisk{disktest.ParallelDisk{BytesPerSecond: virtualBytesPerSecond}}
		test.newDisk = func() disktest.Model { return disk }
		r := test.start(1)
		if r.runFor(time.Second); hasRepair {
			r.startTransfer()
		}
		r.runFor(time.Second)
		disk.BytesPerSecond, r.clientLatencies = 0.52*virtualBytesPerSecond, latencies{}
		r.runFor(20 * time.Second)
		results[index] = r.clientLatencies
	}
	assertAtMostDoubled(t, results[0], results[1], Read, DurableWrite)
}

func TestLogDiskWithoutClientsHasNoDutyCycle(t *testing.T) {
	test := virtualMachineCase
	test.writesPerSecond, test.readsPerSecond = 0, 0
	assert.Greater(t, test.run(1).meanMiBPerSecond, 0.95*virtualBytesPerSecond/mebibyte)
}
