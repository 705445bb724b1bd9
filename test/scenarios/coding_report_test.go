package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The delay makes three pages of stripes take longer than a report may.
func TestHolderIsCompleteDuringAFastTransition(t *testing.T) {
	const chunkSize, stripeCount = 4096, 2*fragments.ListPageSize + 4
	runCodingScenario(t, simcluster.Config{NodeCount: 3, ChunkSize: chunkSize}, 3, "2+1", func(t *testing.T, f *fixture) {
		f.putCodedObjects(10, 2*stripeCount/10*chunkSize)
		time.Sleep(30 * time.Second)
		m, expectedCount := excludeMachines(f.listHolders(), f.waitForLeader(onlyShard))[0], stripeCount
		f.waitUntil("the worker has not seen the latest stripe", codingTimeout, func() bool {
			expectedCount += 8
			f.putCodedObject(formatKey(expectedCount), 16*chunkSize)
			f.waitUntil("the object is coded", time.Minute, func() bool {
				return f.readShardState(f.waitForLeader(onlyShard), onlyShard).Coding.CommitCount == uint64(expectedCount)
			})
			cursor, err := m.GetNode().Repair.GetStore().GetFragments(onlyShard).ReadCursor()
			require.NoError(t, err)
			return cursor.CommitCount < uint64(expectedCount)
		})
		f.Network.SetConditions(transporttest.Conditions{Delay: 110 * time.Millisecond})
		defer f.Network.SetConditions(transporttest.Conditions{})
		reports := m.GetNode().Holder.BuildReports(t.Context())
		require.Len(t, reports, 1)
		require.True(t, reports[0].IsComplete)
	})
}
