package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestDelegatedDecodeOutlastsItsTimeoutAtALowRepairRate(t *testing.T) {
	const chunkSize = 252 << 10
	runCodingScenario(t, simcluster.Config{NodeCount: 5, ChunkSize: chunkSize}, 5, "3+2", func(t *testing.T, f *fixture) {
		f.putCodedObjects(1, 3*chunkSize)
		decoding, receiver := f.describeRebuild(), f.listHolders()[0]
		requireAdminCall(t, receiver, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(2 << 10))})
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		body, err := receiver.GetNode().Fragments.FetchFragment(t.Context(), decoding)
		require.NoError(t, err)
		body.Release()
		require.Greater(t, time.Since(startTime), 2*fragments.BackgroundTimeout)
	})
}
