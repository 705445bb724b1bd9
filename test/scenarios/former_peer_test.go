package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestFormerPeerDoesNotRestartARestoredNode(t *testing.T) {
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
		require.True(t, restored.GetNode() == process, "%s has restarted at its first contact with %s, which has no replica", restored, former)
		require.True(t, process.Endpoint.IsConnected(former.GetNode().Endpoint.Node(), transport.ClassMetadata))
	})
}

func TestLateRefusalOfAMemberRestartsARestoredNode(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 3}, func(t *testing.T, f *fixture) {
		restored, absent, witness := f.getShardMachines()
		absentID, image := absent.GetNode().Endpoint.Node(), restored.CaptureImage()
		restored.Stop()
		f.startMachines(restored)
		require.NoError(t, f.WaitHealed(healTimeout))

		// Only the witness pins a process at the new address.
		absent.Stop()
		restored.Stop()
		restored.ChangePeerAddress()
		f.startMachines(restored)
		time.Sleep(10 * time.Second)
		restored.CutPower(0)
		restored.RestoreImage(image)
		f.startMachines(restored)
		process := restored.GetNode()
		for _, group := range process.Host.ListGroups() {
			group.SkipVoter(absentID)
		}
		f.waitUntil("all start-up checks have ended", time.Minute, func() bool {
			return !slices.ContainsFunc(process.Host.ListGroups(), func(group *multiraft.Group) bool { return group.GetStatus().State.IsChecking() })
		})
		require.True(t, restored.GetNode() == process)

		f.startMachines(absent)
		f.waitUntil("the restored node restarts", time.Minute, func() bool { return restored.GetNode() != process })
		require.NoError(t, f.WaitHealed(healTimeout))
		f.putObjects(witness, 5)
	})
}
