package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The delay makes three pages of stripes take longer than a report may.
func TestKnownIssueHolderIsUnconfirmedDuringAFastTransition(t *testing.T) {
	const chunkSize, stripeCount = 4096, 2*fragments.ListPageSize + 4
	runCodingScenario(t, simcluster.Config{NodeCount: 3, ChunkSize: chunkSize}, 3, "2+1", func(t *testing.T, f *fixture) {
		f.putCodedObjects(10, 2*stripeCount/10*chunkSize)
		f.putCodedObject("new", 2*chunkSize)
		f.waitUntilCoded()
		f.Network.SetConditions(transporttest.Conditions{Delay: 110 * time.Millisecond})
		defer f.Network.SetConditions(transporttest.Conditions{})
		m := excludeMachines(f.listHolders(), f.waitForLeader(onlyShard))[0]
		reports := m.GetNode().Holder.BuildReports(t.Context())
		require.Len(t, reports, 1)
		var err error
		if !reports[0].IsComplete {
			err = fmt.Errorf("%s has every fragment and does not confirm it", m)
		}
		knownissues.ExpectFailure(t, err)
	})
}
