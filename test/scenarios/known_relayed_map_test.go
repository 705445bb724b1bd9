package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRelayedMapOfARemovedNodeStopsTheControlGroup(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		removed, restored := f.GetMachine(0), f.ListMachines()[1:]
		relay := f.addOutsider()
		relay.Kill()
		restoreMachines := f.captureImages(restored...)
		f.writeHistory(removed, "lost", 60, 0)
		removed.Stop()
		restoreMachines()
		restored = append(restored, f.AddMachine())
		f.startMachines(restored[2])
		time.Sleep(10 * time.Second)
		require.NoError(t, restored[0].GetNode().Control.RemoveNode(t.Context(), removed.String(), true))
		time.Sleep(time.Minute)
		for _, m := range restored {
			m.Kill()
		}
		f.startMachines(removed, relay)
		time.Sleep(20 * time.Second)
		f.startMachines(restored...)
		time.Sleep(healTimeout)

		var violation error
		if _, err := simcluster.CallAdmin(t.Context(), restored[0], adminapi.CreateKey, &adminapi.Key{Name: "later"}); err != nil {
			violation = fmt.Errorf("create a key %s after the start of all control voters: %w", healTimeout, err)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
