package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/disk/disktest"
)

const smallSize, largeSize = 160 << 10, 4_000_000

func newSeekingDisk() disktest.Model { return disktest.NewSeekingDisk() }

func newCappedDisk() disktest.Model { return disktest.NewCappedDisk() }

func newSSD() disktest.Model {
	return &disktest.ParallelDisk{Latency: 300 * time.Microsecond, BytesPerSecond: 2000 << 20}
}

func TestRepairUsesSpareTimeWithinTwiceTheClientLatency(t *testing.T) {
	for _, test := range []struct {
		name                            string
		newDisk                         func() disktest.Model
		size                            int64
		writesPerSecond, readsPerSecond float64
		isSource                        bool
		minMiBPerSecond                 float64
	}{
		{"capped receiver", newCappedDisk, smallSize, 40, 27, false, 165},
		{"capped receiver of large bodies", newCappedDisk, largeSize, 8, 4, false, 131},
		{"capped source", newCappedDisk, smallSize, 40, 27, true, 33},
		{"seeking receiver", newSeekingDisk, smallSize, 5, 10, false, 120},
		{"seeking receiver of large bodies", newSeekingDisk, largeSize, 4, 4, false, 110},
		{"seeking source", newSeekingDisk, smallSize, 10, 20, true, 10},
		{"SSD receiver", newSSD, smallSize, 500, 500, false, 1100},
		{"SSD source", newSSD, smallSize, 500, 500, true, 1500},
	} {
		t.Run(test.name, func(t *testing.T) {
			const seedCount = 5
			duration := convertSeconds(min(60, 2400/test.writesPerSecond))
			var idleLatencies, loadedLatencies latencies
			for seed := range uint64(seedCount) {
				control, loaded := newSimulation(test.newDisk(), seed), newSimulation(test.newDisk(), seed)
				for _, s := range []*simulation{control, loaded} {
					s.startClients(DurableWrite, test.writesPerSecond, test.size)
					s.startClients(Read, test.readsPerSecond, test.size)
					s.runFor(5 * time.Second)
				}
				if test.isSource {
					loaded.startReaders(Repair, 12, test.size)
				} else {
					loaded.startRepairWriter(0)
				}
				control.runFor(duration)
				loaded.runFor(duration)
				assert.GreaterOrEqual(t, loaded.getMiBPerSecond(Repair, duration), test.minMiBPerSecond)
				for kind := range kindCount {
					idleLatencies[kind] = append(idleLatencies[kind], control.latencies[kind]...)
					loadedLatencies[kind] = append(loadedLatencies[kind], loaded.latencies[kind]...)
				}
			}
			for _, kind := range []Kind{Read, DurableWrite} {
				for _, percent := range []int{50, 99} {
					assert.LessOrEqual(t, loadedLatencies.getPercentile(kind, percent), 2*idleLatencies.getPercentile(kind, percent),
						"p%d of kind %d", percent, kind)
				}
			}
		})
	}
}
