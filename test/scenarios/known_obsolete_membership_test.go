package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Of the first three voters, one is restored, one is wiped and one has missed every change. No later voter runs.
func TestKnownIssueClusterContinuesInAnObsoleteMembership(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		restored, wiped, lagging := f.getShardMachines()
		image := restored.CaptureImage()
		lagging.Kill()
		added := []*machine{f.AddMachine(), f.AddMachine()}
		for index, replaced := range []*machine{lagging, wiped} {
			replaced.Kill()
			f.startMachines(added[index])
			f.waitUntil("the added node joins", time.Minute, func() bool { return f.GetMap().FindNode(added[index].Name) != nil })
			requireAdminCall(t, restored, adminapi.RemoveNode, adminapi.RemoveRequest{Node: replaced.Name, IsForced: true})
			require.NoError(t, f.WaitHealed(healTimeout))
			require.NotContains(t, f.listVoters(cluster.ControlGroup), replaced)
		}
		f.putObject(restored, "key", objectSize)
		f.requireHealed()

		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		restored.RestoreImage(image)
		wiped.Wipe()
		f.startMachines(restored, wiped, lagging)
		time.Sleep(time.Minute)
		var violation error
		if response := send(restored, http.MethodGet, "key", nil); response.Status == http.StatusNotFound {
			violation = fmt.Errorf("an object that two voters have gets %.200q", response.Body)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
