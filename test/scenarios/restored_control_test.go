package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestRestoredControlGroupContinuesFromTheNewestMap(t *testing.T) {
	for _, outsiderState := range []string{"running", "down", "partitioned"} {
		t.Run(outsiderState, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 1}, func(t *testing.T, f *fixture) {
				const keyCount = 30
				isOutsider := func(m *machine) bool { return m.GetNode().Host.GetGroup(cluster.ControlGroup) == nil }
				outsider := f.GetMachine(slices.IndexFunc(f.ListMachines(), isOutsider))
				voters := slices.DeleteFunc(slices.Clone(f.ListMachines()), isOutsider)
				var restoreFunctions []func()
				for _, voter := range voters {
					restoreFunctions = append(restoreFunctions, voter.CaptureMemoryImage())
				}
				f.startMachines(voters...)
				f.requireHealed()
				for range keyCount {
					requireAdminCall(t, outsider, adminapi.CreateKey, adminapi.Key{Name: "earlier"})
				}
				switch outsiderState {
				case "down":
					outsider.Kill()
				case "partitioned":
					f.Partition(outsider)
				}
				for _, restoreImage := range restoreFunctions {
					restoreImage()
				}
				f.startMachines(voters...)
				time.Sleep(10 * time.Second)
				switch outsiderState {
				case "down":
					f.startMachines(outsider)
				case "partitioned":
					// These changes take the versions of earlier keys, of which the outsider still has the deltas.
					for range keyCount / 2 {
						requireAdminCall(t, voters[0], adminapi.CreateKey, adminapi.Key{Name: "discarded"})
					}
					f.Network.Heal()
					time.Sleep(10 * time.Second)
					// The outsider may send the leader nothing until it is asked to confirm a change.
					_, _ = simcluster.CallAdmin(t.Context(), voters[0], adminapi.CreateKey, &adminapi.Key{Name: "discarded"})
				}
				time.Sleep(10 * time.Second)

				plan := requireAdminCall(t, voters[0], adminapi.Recover, adminapi.RecoverRequest{})
				require.NotEmpty(t, plan.Groups)
				require.Equal(t, cluster.ControlGroup.String(), plan.Groups[0].Group)
				f.requireHealed()
				requireAdminCall(t, voters[0], adminapi.CreateKey, adminapi.Key{Name: "later"})
				for _, m := range f.ListMachines() {
					require.Len(t, m.GetNode().Control.GetMap().AccessKeys, keyCount+1)
					for _, key := range m.GetNode().Control.GetMap().AccessKeys {
						require.NotEqual(t, "discarded", key.Name)
					}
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
		// A starting member asks its seeds, which include the removed node.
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
