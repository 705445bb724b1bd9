package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// startEpochOn restarts voters, whose election starts a map epoch, and returns a key that is created in it.
func (f *fixture) startEpochOn(voters []*machine) *adminapi.Key {
	for _, m := range voters {
		m.Stop()
	}
	f.startMachines(voters...)
	time.Sleep(10 * time.Second)
	return requireAdminCall(f.t, voters[0], adminapi.CreateKey, adminapi.Key{Name: "discarded"})
}

// recoverOn kills the lost machines, and starts and recovers survivor.
func (f *fixture) recoverOn(survivor *machine, lost []*machine) {
	for _, m := range lost {
		m.Kill()
	}
	f.startMachines(survivor)
	time.Sleep(10 * time.Second)
	requireAdminCall(f.t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{lost[0].Name, lost[1].Name}})
}

// recoverRemovedSurvivor recovers the cluster on a machine that the lost ones have removed, and writes "recovered" there.
func (f *fixture) recoverRemovedSurvivor() (survivor *machine, lost []*machine) {
	survivor, lost = f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
	survivor.Kill()
	f.startEpochOn(lost)
	require.NoError(f.t, lost[0].GetNode().Control.RemoveNode(f.t.Context(), survivor.Name, true))
	f.recoverOn(survivor, lost)
	time.Sleep(10 * time.Second)
	require.Equal(f.t, http.StatusOK, send(survivor, http.MethodPut, "recovered", nil).Status)
	return survivor, lost
}

func TestDiscardedRemovalDoesNotStopTheSurvivor(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.recoverRemovedSurvivor()
		added := []*machine{f.AddMachine(), f.AddMachine()}
		f.startMachines(added...)
		time.Sleep(2 * time.Minute)
		for _, m := range append(added, survivor) {
			m.Stop()
		}
		f.startMachines(lost...)
		time.Sleep(10 * time.Second)

		// Without a control leader, the survivor polls its seeds.
		f.startMachines(survivor)
		time.Sleep(time.Minute)
		require.NoError(t, survivor.GetExitError())
		f.startMachines(added...)
		time.Sleep(30 * time.Second)
		require.Equal(t, http.StatusOK, send(survivor, http.MethodGet, "recovered", nil).Status)
	})
}

// restoreToDiscardedBranch restores one machine to a copy with a key that a recovery has discarded. Between the copy and
// that recovery, the machine has followed laterEpochCount more epochs.
func (f *fixture) restoreToDiscardedBranch(laterEpochCount int, hasLaterChange bool) (restored *machine, discarded *adminapi.Key) {
	survivor, lost := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
	restored = f.addOutsider()
	survivor.Kill()
	discarded = f.startEpochOn(lost)
	restoreImage := restored.CaptureMemoryImage()
	f.startMachines(restored)
	time.Sleep(10 * time.Second)
	for range laterEpochCount {
		f.startEpochOn(lost)
	}
	if hasLaterChange {
		f.writeHistory(restored, "late", 0, 0)
	}
	restored.Kill()
	f.recoverOn(survivor, lost)
	f.startMachines(restored)
	time.Sleep(time.Minute)
	require.Equal(f.t, http.StatusForbidden, f.getStatusWithKey(restored, discarded, "/bucket"))

	restoreImage()
	f.startMachines(restored)
	time.Sleep(time.Minute)
	return restored, discarded
}

func TestNodeRestoredToADiscardedBranchCatchesUp(t *testing.T) {
	for _, hasLaterChange := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasLaterChange=%t", hasLaterChange), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
				restored, discarded := f.restoreToDiscardedBranch(0, hasLaterChange)
				require.Equal(t, http.StatusForbidden, f.getStatusWithKey(restored, discarded, "/bucket"))
				requireAdminCall(t, restored, adminapi.CreateKey, adminapi.Key{Name: "later"})
			})
		})
	}
}

func TestMajorityKeepsItsWritesAfterRemovingANodeThatRecoveredInIsolation(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		isolated, majority := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		isolated.Kill()
		f.startEpochOn(majority)
		require.NoError(t, majority[0].GetNode().Control.RemoveNode(t.Context(), isolated.Name, true))
		added := f.AddMachine()
		f.startMachines(added)
		time.Sleep(time.Minute)
		f.Partition(isolated)
		f.startMachines(isolated)
		time.Sleep(30 * time.Second)
		requireAdminCall(t, isolated, adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{majority[0].Name, majority[1].Name}})
		require.Equal(t, http.StatusOK, send(added, http.MethodPut, "majority", nil).Status)
		time.Sleep(30 * time.Second)

		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		for _, m := range append(majority, added) {
			require.NoError(t, m.GetExitError())
			require.Equal(t, http.StatusOK, send(m, http.MethodGet, "majority", nil).Status)
		}
	})
}
