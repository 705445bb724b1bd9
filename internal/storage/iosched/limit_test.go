package iosched

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const limitSeedCount = 3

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
	return test, float64(mibPerSecond) + float64(burstMiB)/duration.Seconds() - clientRate
}

func requireRateAndBound(spareMiBPerSecond float64) func(*testing.T, rebuildCase) {
	return func(t *testing.T, test rebuildCase) {
		result := test.run(limitSeedCount)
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
