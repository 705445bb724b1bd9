package iosched

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

const (
	noiseSeedCount = 6
	// linkMiBPerSecond is what the link of a virtual machine delivers.
	linkMiBPerSecond = 286
)

// virtualMachineCase is a receiver whose disk has no limit and holds the log.
var virtualMachineCase = rebuildCase{
	newDisk: newVirtualDisk, hasLog: true, bodySize: 56 << 10, clientSize: 64 << 10,
	writesPerSecond: 200, readsPerSecond: 33, duration: 5 * time.Second,
}

func TestStopsOfTheHostCostOnlyTheirOwnTime(t *testing.T) {
	for _, scope := range []stopScope{stopHost, stopDevice} {
		for _, stoppedShare := range []float64{0.1, 0.3, 0.6} {
			for _, isSource := range []bool{false, true} {
				test := virtualMachineCase
				test.stopScope, test.stoppedShare, test.isSource = scope, stoppedShare, isSource
				expectedRate := (1 - stoppedShare) * virtualBytesPerSecond / mebibyte
				if !isSource {
					expectedRate *= maxWriteUtilization
				}
				assert.Greater(t, test.run(noiseSeedCount).meanMiBPerSecond, 0.9*expectedRate,
					"%s stopped for %.1f, isSource %t", scope, stoppedShare, isSource)
			}
		}
	}
}

func TestReceiverOnAStoppedHostKeepsUpWithItsLinkWithinTheBound(t *testing.T) {
	for scope, stoppedShares := range map[stopScope][]float64{stopHost: {0.1, 0.3, 0.6}, stopDevice: {0.1, 0.3, 0.6}, stopCores: {0.1, 0.3, 0.45}} {
		for _, stoppedShare := range stoppedShares {
			t.Run(fmt.Sprint(scope, "/", stoppedShare), func(t *testing.T) {
				test := virtualMachineCase
				test.stopScope, test.stoppedShare, test.offeredMiBPerSecond = scope, stoppedShare, linkMiBPerSecond
				result := test.run(noiseSeedCount)
				assert.Greater(t, result.meanMiBPerSecond, 0.9*linkMiBPerSecond)
				assertAtMostDoubled(t, result.control, result.loaded, Read, DurableWrite)
			})
		}
	}
}

func TestVaryingSpeedIsRarelyTakenForALimit(t *testing.T) {
	for _, interval := range []time.Duration{30 * time.Millisecond, 150 * time.Millisecond, time.Second} {
		for _, offeredMiBPerSecond := range []float64{0, linkMiBPerSecond} {
			test := virtualMachineCase
			test.speedSigma, test.speedInterval, test.offeredMiBPerSecond, test.duration = 0.5, interval, offeredMiBPerSecond, 10*time.Second
			result := test.run(noiseSeedCount)
			assert.Less(t, result.limitedShare, 0.2, "changes every %s, offered %.0f MiB/s", interval, offeredMiBPerSecond)
			assert.Greater(t, result.meanMiBPerSecond, 0.9*linkMiBPerSecond, "changes every %s", interval)
		}
	}
}

func readSequentially(s *simulation, offset int64, count int) {
	if count > 0 {
		s.submitRequest(Scrub, Read, offset, MaxPieceSize, func() { readSequentially(s, offset+MaxPieceSize, count-1) })
	}
}

func TestSeeksAfterASequentialScrubSetNoLimit(t *testing.T) {
	s := newSimulation(&disktest.SeekingDisk{SeekTime: 8 * time.Millisecond, BytesPerSecond: 280 * mebibyte}, 1)
	readSequentially(s, 0, 200)
	s.runFor(5 * time.Second)
	s.startClients(Read, 10, smallSize)
	s.startReaders(Repair, 12, smallSize)
	assert.False(t, s.runUntilLimit(true, time.Minute))
}
