package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/transport"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueFormerPeerRestartsARestoredNode(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		control := f.listVoters(cluster.ControlGroup)
		restored, former, witness := control[0], control[1], control[2]
		image := restored.CaptureImage()
		restored.Stop()
		f.startMachines(restored)
		require.NoError(t, f.WaitHealed(healTimeout))
		requireAdminCall(t, witness, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: former.Name, IsSet: true})
		f.waitUntil("the drained node has no replica", healTimeout, func() bool { return len(former.GetNode().Host.ListGroups()) == 0 })

		// The current members pin a process at the new address, which the former peer does not meet.
		former.Stop()
		restored.Stop()
		restored.ChangePeerAddress()
		f.startMachines(restored)
		time.Sleep(30 * time.Second)
		restored.Stop()
		restored.RestoreImage(image)
		f.startMachines(restored)
		time.Sleep(30 * time.Second)
		f.putObjects(restored, 5)

		process := restored.GetNode()
		f.startMachines(former)
		for range 30 {
			process.Endpoint.PrepareConnection(former.GetNode().Endpoint.Node(), transport.ClassMetadata)
			time.Sleep(time.Second)
		}
		require.NoError(t, f.WaitHealed(healTimeout))
		f.requireObjects(restored, former)
		var violation error
		if restored.GetNode() != process {
			violation = fmt.Errorf("%s has restarted at its first contact with %s, which has no replica", restored, former)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
