package scenarios

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueNodesThatRemovedTheSurvivorMissItsRecovery(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		survivor.Kill()
		added := []*machine{f.AddMachine(), f.AddMachine()}
		f.startMachines(added...)
		time.Sleep(10 * time.Second)
		require.NoError(t, lost[1].GetNode().Control.RemoveNode(t.Context(), survivor.Name, true))
		require.NoError(t, lost[1].GetNode().Control.DrainNode(t.Context(), lost[0].Name))
		time.Sleep(3 * time.Minute)
		for _, m := range slices.Concat(lost, added) {
			m.Stop()
		}
		f.recoverOn(survivor, lost)
		time.Sleep(10 * time.Second)
		require.Equal(t, http.StatusOK, send(survivor, http.MethodPut, "recovered", nil).Status)
		survivor.Stop()

		f.startMachines(added...)
		time.Sleep(10 * time.Second)
		f.startMachines(survivor)
		time.Sleep(2 * time.Minute)
		var violation error
		if send(added[0], http.MethodGet, "recovered", nil).Status == http.StatusNotFound {
			violation = errors.New("a node that the recovery did not remove answers 404 for a write that the survivor has acknowledged")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
