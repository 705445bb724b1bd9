package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestStoppingHolderIsNeitherSpareNorHealed(t *testing.T) {
	runSmallCodingScenario(t, 8, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, objectSize)
		require.NoError(t, f.WaitHealed(healTimeout))
		// A voter's replicas report its stop by themselves.
		holders := excludeMachines(f.listHolders(), f.listVoters(onlyShard)...)
		stopping, other := holders[0], holders[1]
		isStopSafe := func() bool {
			return requireAdminCall(t, other, adminapi.CheckStop, adminapi.StopRequest{Nodes: []string{other.Name}}).IsSafe
		}
		require.True(t, isStopSafe())
		stopping.GetNode().Replicas.AnnounceStop()
		result := requireAdminCall(t, other, adminapi.CheckStop, adminapi.StopRequest{Nodes: []string{other.Name}})
		require.False(t, result.IsSafe)
		require.Contains(t, result.BlockingGroups[len(result.BlockingGroups)-1].Reason, "complete holders")
		status := requireAdminCall(t, other, adminapi.GetStatus, adminapi.Empty{})
		require.Equal(t, "holder "+stopping.Name+" is stopping", status.Shards[0].Reason)
		require.NotEqual(t, adminapi.HealthHealed, status.Health)
	})
}

func TestWriteOffWaitsForARunningExcludedNode(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		excluded := lost[0]
		f.putObjects(survivor, 2)
		require.NoError(t, f.WaitHealed(healTimeout))
		survivor.WipeBodies()
		f.recoverOn(survivor, lost)
		f.startMachines(excluded)
		time.Sleep(5 * time.Minute)
		writeOff := func(index int, ignoredNames ...string) error {
			_, err := simcluster.CallAdmin(t.Context(), survivor, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(index), IgnoredNodes: ignoredNames})
			return err
		}
		require.ErrorContains(t, writeOff(0), "--ignore-node "+excluded.Name)
		problem := requireAdminCall(t, survivor, adminapi.GetStatus, adminapi.Empty{}).Problems[0]
		require.Contains(t, problem.Action, "with their body disks: "+excluded.Name)
		require.ErrorContains(t, writeOff(1, "unknown"), "node does not exist")
		require.NoError(t, writeOff(1, excluded.Name))

		excluded.WipeMetadata()
		f.startMachines(excluded)
		time.Sleep(20 * time.Second)
		require.False(t, hasProblem("other_history")(requireAdminCall(t, survivor, adminapi.GetStatus, adminapi.Empty{})))
		f.waitUntil("the node has returned the body", healTimeout, func() bool { return send(survivor, http.MethodGet, formatKey(0), nil).Status == http.StatusOK })
	})
}

func TestNodeWithUnprovenWritesIsNotSafeToRemove(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		restored, added := f.restoreToBeforeAMove(makeBody(objectSize))
		holder, asked := restored[0], added[0]
		f.startMachines(holder)
		time.Sleep(30 * time.Second)
		requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{HistoryNodes: listMachineNames(added)})
		time.Sleep(10 * time.Minute)
		progress := requireAdminCall(t, asked, adminapi.GetDrainProgress, adminapi.NodeRequest{Node: holder.Name})
		require.False(t, progress.IsSafeToRemove)
		require.True(t, progress.HasUnprovenWrites)
		require.Contains(t, progress.Reason, "kavrel unproven list")
		_, err := simcluster.CallAdmin(t.Context(), asked, adminapi.RemoveNode, &adminapi.RemoveRequest{Node: holder.Name})
		require.ErrorContains(t, err, "kavrel unproven list")

		requireAdminCall(t, asked, adminapi.DiscardUnprovenLog, (*requireAdminCall(t, asked, adminapi.ListUnprovenLogs, adminapi.Empty{}))[0])
		requireAdminCall(t, asked, adminapi.RemoveNode, adminapi.RemoveRequest{Node: holder.Name})
	})
}
