package chunkstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

func TestHungDiskHoldsFewAbandonedReads(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		const bodySize = 2 << 20
		body := f.putBodies(1, bodySize)[0]
		release := f.hangFirstDisk(disktest.OpRead)
		defer release()
		for range 50 {
			ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Millisecond)
			_, err := f.Get(ctx, ClassClient, testSpace, body.Reference.ID)
			cancel()
			require.ErrorIs(f.t, err, context.DeadlineExceeded)
		}
		device := f.volumes[0].device
		device.mutex.Lock()
		runningCount := len(device.running)
		device.mutex.Unlock()
		require.LessOrEqual(f.t, runningCount, maxAbandonedBytes/bodySize+1, "the periodic check reads too")
		release()
		f.requireStored(body)
	})
}
