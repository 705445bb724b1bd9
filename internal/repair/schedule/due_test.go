package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/pace"
)

// measureFloorDuration returns the time of a rebuild whose jobs wait until they are due, after the first fastBytes.
func measureFloorDuration(backlogBytes, fastBytes int64) time.Duration {
	startTime, scheduler := time.Unix(1e9, 0), New(batchBytes)
	now := startTime
	for storedBytes := int64(0); storedBytes < backlogBytes; storedBytes += batchBytes {
		job := &Job{Priority: PriorityTwoCopies, ByteCount: batchBytes, Sources: []cluster.NodeID{1}}
		scheduler.Submit(now, job)
		if fetch := scheduler.Advance(now, Conditions{BacklogBytes: backlogBytes - storedBytes}).Fetches[0]; storedBytes >= fastBytes {
			now = fetch.DueTime
		}
		scheduler.Finish(now, job, 1, batchBytes)
	}
	return now.Sub(startTime)
}

func TestJobsThatAlwaysWaitUntilTheyAreDueHealWithinP5(t *testing.T) {
	for bodySize, expected := range map[int64]time.Duration{1 << 10: 4 * time.Minute, 64 << 10: 4 * time.Minute, 160 << 10: 4 * time.Minute, 256 << 10: 375 * time.Second} {
		assert.InEpsilon(t, expected+pace.MaxDelay, measureFloorDuration(300_000*bodySize, 0), 0.02, "bodySize=%d", bodySize)
	}
}

func TestFastStartEarnsOnlyABoundedWait(t *testing.T) {
	assert.InEpsilon(t, 2*time.Minute+pace.MaxDelay, measureFloorDuration(16<<30, 8<<30), 0.02)
}
