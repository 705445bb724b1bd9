package scenarios

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The asked node has no replica. Each voter's link to it is open for one of three periods, so every round lacks a report.
func TestKnownIssueWaitHealedNeedsAllReportsInOneRound(t *testing.T) {
	const period, waitDuration = observer.ReportTimeout + 100*time.Millisecond, 20 * time.Second
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
		voters := f.listVoters(onlyShard)
		asked := excludeMachines(excludeMachines(f.ListMachines(), voters...), f.listVoters(cluster.ControlGroup)...)[0]
		ctx, cancel := context.WithCancel(t.Context())
		var delays sync.WaitGroup
		for index, voter := range voters {
			delays.Go(func() {
				for time.Sleep(time.Duration(index) * period); ctx.Err() == nil; time.Sleep(period) {
					f.Network.Block(voter.Name, asked.Name)
					time.Sleep(2 * period)
					f.Network.Unblock(voter.Name, asked.Name)
				}
			})
		}
		defer delays.Wait()
		defer cancel()
		time.Sleep(3 * period)
		request := adminapi.WaitRequest{MaxWaitMillis: waitDuration.Milliseconds()}
		if !requireAdminCall(t, asked, adminapi.WaitHealed, request).IsHealed {
			violation = fmt.Errorf("wait-healed did not end in %s, although each node of the healed cluster answered within %s", waitDuration, 2*period)
		}
		require.True(t, requireAdminCall(t, voters[0], adminapi.WaitHealed, request).IsHealed, "a node without late reports")
	})
	knownissues.ExpectFailure(t, violation)
}
