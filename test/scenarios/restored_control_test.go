package scenarios

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestRestoredControlGroupContinuesFromTheNewestMap(t *testing.T) {
	for _, outsiderState := range []string{"running", "down", "partitioned"} {
		t.Run(outsiderState, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 1}, func(t *testing.T, f *fixture) {
				const keyCount = 30
				outsider, voters, restoreVoters := f.createKeysAfterControlImages(keyCount)
				switch outsiderState {
				case "down":
					outsider.Kill()
				case "partitioned":
					f.Partition(outsider)
				}
				restoreVoters()
				restoredKeyCount, isConfirmed := 0, false
				switch outsiderState {
				case "down":
					f.startMachines(outsider)
				case "partitioned":
					// These changes take the versions of earlier keys, of which the outsider still has the deltas.
					restoredKeyCount = keyCount / 2
					for range restoredKeyCount {
						requireAdminCall(t, voters[0], adminapi.CreateKey, adminapi.Key{Name: "restored"})
					}
					f.Network.Heal()
					time.Sleep(10 * time.Second)
					// The outsider may send the leader nothing until it is asked to confirm a change.
					_, err := simcluster.CallAdmin(t.Context(), voters[0], adminapi.CreateKey, &adminapi.Key{Name: "unconfirmed"})
					isConfirmed = err == nil
				}
				time.Sleep(10 * time.Second)

				plan := requireAdminCall(t, voters[0], adminapi.Recover, adminapi.RecoverRequest{})
				require.NotEmpty(t, plan.Groups)
				require.Equal(t, cluster.ControlGroup.String(), plan.Groups[0].Group)
				f.requireHealed()
				if restoredKeyCount > 0 {
					// Each history has keys of its own, so those of one need an import.
					require.Len(t, plan.DiscardedMaps, 1)
					holder := f.GetMachine(slices.IndexFunc(f.ListMachines(), func(m *machine) bool { return m.Name == plan.DiscardedMaps[0].Nodes[0] }))
					discarded, err := holder.GetNode().Control.ReadReplacedMap()
					require.NoError(t, err)
					f.importDiscardedMap(holder, slices.Collect(maps.Keys(discarded.AccessKeys))...)
				}
				requireAdminCall(t, voters[0], adminapi.CreateKey, adminapi.Key{Name: "later"})
				for _, m := range f.ListMachines() {
					keyCounts := map[string]int{"restored": 0}
					for _, key := range m.GetNode().Control.GetMap().AccessKeys {
						keyCounts[key.Name]++
					}
					require.LessOrEqual(t, keyCounts["unconfirmed"], 1)
					require.True(t, !isConfirmed || keyCounts["unconfirmed"] == 1, "an acknowledged key is lost")
					require.Equal(t, voters[0].GetNode().Control.GetMap().AccessKeys, m.GetNode().Control.GetMap().AccessKeys)
					delete(keyCounts, "unconfirmed")
					require.Equal(t, map[string]int{"earlier": keyCount, "restored": restoredKeyCount, "later": 1}, keyCounts)
				}
			})
		})
	}
}

func TestRemovedNodeWithANewerMapDoesNotStopTheControlGroup(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		removed, restored := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		restoreFirst, restoreSecond := restored[0].CaptureMemoryImage(), restored[1].CaptureMemoryImage()
		f.startMachines(restored...)
		f.requireHealed()
		for range 60 {
			requireAdminCall(t, removed, adminapi.CreateKey, adminapi.Key{Name: "lost"})
		}
		removed.Stop()
		restoreFirst()
		restoreSecond()
		f.startMachines(restored...)
		f.startMachines(f.AddMachine())
		time.Sleep(10 * time.Second)
		require.NoError(t, restored[0].GetNode().Control.RemoveNode(t.Context(), removed.String(), true))
		f.requireHealed()

		f.startMachines(removed)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, removed.GetExitError(), control.ErrNodeRemoved)
		// A member that had taken the removed node's map would stop the group once it leads.
		for _, m := range restored {
			m.Kill()
			f.startMachines(m)
			time.Sleep(10 * time.Second)
		}
		requireAdminCall(t, restored[0], adminapi.CreateKey, adminapi.Key{Name: "later"})
		for _, m := range f.ListMachines()[1:] {
			require.Len(t, m.GetNode().Control.GetMap().AccessKeys, 1)
		}
	})
}

// createKeysAfterControlImages captures the control voters of four machines, and then creates keyCount keys.
func (f *fixture) createKeysAfterControlImages(keyCount int) (outsider *machine, voters []*machine, restoreVoters func()) {
	isOutsider := func(m *machine) bool { return m.GetNode().Host.GetGroup(cluster.ControlGroup) == nil }
	outsider = f.GetMachine(slices.IndexFunc(f.ListMachines(), isOutsider))
	voters = slices.DeleteFunc(slices.Clone(f.ListMachines()), isOutsider)
	var restoreFunctions []func()
	for _, voter := range voters {
		restoreFunctions = append(restoreFunctions, voter.CaptureMemoryImage())
	}
	f.startMachines(voters...)
	f.requireHealed()
	for range keyCount {
		requireAdminCall(f.t, outsider, adminapi.CreateKey, adminapi.Key{Name: "earlier"})
	}
	return outsider, voters, func() {
		for _, restoreImage := range restoreFunctions {
			restoreImage()
		}
		f.startMachines(voters...)
		time.Sleep(10 * time.Second)
	}
}

// planAfterLateMap wipes a restored control voter, and then starts a node whose newer map has its former incarnation.
func (f *fixture) planAfterLateMap() *adminapi.RecoveryPlan {
	outsider, voters, restoreVoters := f.createKeysAfterControlImages(30)
	outsider.Kill()
	restoreVoters()
	voters[2].Wipe()
	f.startMachines(voters[2])
	time.Sleep(10 * time.Second)
	successor := voters[2].GetNode()
	f.startMachines(outsider)
	time.Sleep(30 * time.Second)
	require.Same(f.t, successor, voters[2].GetNode(), "the successor has set its metadata aside")
	plan, err := simcluster.CallAdmin(f.t.Context(), voters[0], adminapi.Recover, &adminapi.RecoverRequest{IsDryRun: true})
	if err == nil {
		return plan
	}
	require.ErrorContains(f.t, err, "--keep-history-of")
	// The shard may have diverged too, and then only the operator can relate it to the control group.
	return requireAdminCall(f.t, voters[0], adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true, HistoryNodes: []string{voters[0].Name, voters[1].Name}})
}

func TestLateMapEvictsNoNodeAndAllowsARecovery(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 1}, func(t *testing.T, f *fixture) {
		plan := f.planAfterLateMap()
		require.Equal(t, cluster.ControlGroup.String(), plan.Groups[0].Group)
		require.Empty(t, plan.LostNodes)
	})
}
