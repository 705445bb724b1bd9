package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// captureImages returns a function that restores and starts machines.
func (f *fixture) captureImages(machines ...*machine) (restoreMachines func()) {
	var restoreFunctions []func()
	for _, m := range machines {
		restoreFunctions = append(restoreFunctions, m.CaptureMemoryImage())
	}
	f.startMachines(machines...)
	f.requireHealed()
	return func() {
		for _, restoreImage := range restoreFunctions {
			restoreImage()
		}
		f.startMachines(machines...)
		time.Sleep(10 * time.Second)
	}
}

// addOutsider adds a machine without replicas.
func (f *fixture) addOutsider() *machine {
	requireAdminCall(f.t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
	outsider := f.AddMachine()
	f.startMachines(outsider)
	f.requireHealed()
	return outsider
}

func (f *fixture) getStatusWithKey(m *machine, key *adminapi.Key, target string) int {
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodHead, Target: target, Key: key})
	require.NoError(f.t, err)
	return response.Status
}

func (f *fixture) revokeKey(m *machine, key *adminapi.Key) {
	_, err := m.GetNode().Control.RevokeAccessKey(f.t.Context(), key.AccessKey)
	require.NoError(f.t, err)
}

func TestRecoveryMergesTheBranchesOfAForkedMap(t *testing.T) {
	for _, test := range []struct {
		lostKeyCount, restoredKeyCount int
		isOutsiderAsked, isPaused      bool
	}{{60, 0, false, false}, {60, 0, true, true}, {0, 20, true, false}, {0, 20, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 4}, func(t *testing.T, f *fixture) {
				voters := f.ListMachines()
				asked, outsider := voters[0], f.addOutsider()
				createKey := func() *adminapi.Key { return requireAdminCall(t, asked, adminapi.CreateKey, adminapi.Key{Name: "key"}) }
				revokedInLost, revokedInRestored := createKey(), createKey()
				restoreVoters := f.captureImages(voters...)

				f.writeHistory(outsider, "lost", test.lostKeyCount, 0)
				createdInLost := createKey()
				f.revokeKey(asked, revokedInLost)
				startOutsider := func() { f.startMachines(outsider) }
				if test.isPaused {
					startOutsider = outsider.Pause()
				} else {
					outsider.Kill()
				}
				restoreVoters()
				added := f.AddMachine()
				f.startMachines(added)
				f.writeHistory(asked, "restored", test.restoredKeyCount, 5)
				createdInRestored := createKey()
				f.revokeKey(asked, revokedInRestored)
				addedNode := added.GetNode()
				startOutsider()
				time.Sleep(30 * time.Second)

				require.Equal(t, http.StatusServiceUnavailable, f.getStatusWithKey(outsider, revokedInRestored, "/bucket"))
				for _, m := range append(slices.Clone(voters), added) {
					require.NotEqual(t, http.StatusOK, f.getStatusWithKey(m, revokedInRestored, "/bucket"))
					require.Equal(t, http.StatusOK, f.getStatusWithKey(m, createdInRestored, "/restored/"+formatKey(0)))
				}
				if test.isOutsiderAsked {
					asked = outsider
				}
				plan := requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{})
				require.Len(t, plan.Groups, 1)
				require.Empty(t, plan.Conflicts)
				f.requireHealed()
				require.Same(t, addedNode, added.GetNode())
				for _, m := range f.ListMachines() {
					require.Equal(t, http.StatusForbidden, f.getStatusWithKey(m, revokedInLost, "/bucket"))
					require.Equal(t, http.StatusForbidden, f.getStatusWithKey(m, revokedInRestored, "/bucket"))
					require.Equal(t, http.StatusOK, f.getStatusWithKey(m, createdInRestored, "/lost"))
					for index := range 5 {
						require.Equal(t, http.StatusOK, f.getStatusWithKey(m, createdInLost, "/restored/"+formatKey(index)))
					}
				}
			})
		})
	}
}

func TestRecoveryOfAnotherBranchDoesNotReplaceLaterChanges(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		voters := f.ListMachines()
		asked, outsider := voters[0], f.addOutsider()
		revoked := requireAdminCall(t, asked, adminapi.CreateKey, adminapi.Key{Name: "revoked"})
		restoreVoters := f.captureImages(voters...)
		require.NoError(t, asked.GetNode().Host.GetGroup(cluster.ControlGroup).StopAsOutdated(t.Context()))
		time.Sleep(10 * time.Second)
		requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{})
		f.requireHealed()
		outsider.Kill()
		restoreVoters()
		f.writeHistory(asked, "restored", 0, 1)
		f.revokeKey(asked, revoked)
		f.startMachines(outsider)
		time.Sleep(30 * time.Second)

		require.True(t, requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{}).IsMerge)
		f.requireHealed()
		for _, m := range f.ListMachines() {
			require.Equal(t, http.StatusForbidden, f.getStatusWithKey(m, revoked, "/bucket"))
			require.Equal(t, http.StatusOK, f.getStatusWithKey(m, nil, "/restored/"+formatKey(0)))
		}
	})
}

func TestRecoveryAfterARelayedMapKeepsTheRemoval(t *testing.T) {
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
		f.writeHistory(restored[0], "restored", 0, 1)
		time.Sleep(time.Minute)
		for _, m := range restored {
			m.Kill()
		}
		f.startMachines(removed, relay)
		time.Sleep(20 * time.Second)
		require.Contains(t, relay.GetNode().Control.GetMap().Buckets, "lost")
		f.startMachines(restored...)
		time.Sleep(30 * time.Second)

		require.Empty(t, requireAdminCall(t, restored[0], adminapi.Recover, adminapi.RecoverRequest{}).Conflicts)
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, removed.GetExitError(), control.ErrNodeRemoved)
		f.requireHealed()
		require.Equal(t, http.StatusOK, f.getStatusWithKey(relay, nil, "/lost"))
		require.Equal(t, http.StatusOK, f.getStatusWithKey(relay, nil, "/restored/"+formatKey(0)))
	})
}

func TestRemovedNodeWithAForkedMapStopsWhenItResumes(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		removed, restored := f.GetMachine(0), f.ListMachines()[1:]
		restoreMachines := f.captureImages(restored...)
		f.writeHistory(removed, "lost", 60, 0)
		resume := removed.Pause()
		restoreMachines()
		f.startMachines(f.AddMachine())
		time.Sleep(10 * time.Second)
		require.NoError(t, restored[0].GetNode().Control.RemoveNode(t.Context(), removed.String(), true))
		time.Sleep(30 * time.Second)

		resume()
		time.Sleep(20 * time.Second)
		require.ErrorIs(t, removed.GetExitError(), control.ErrNodeRemoved)
		requireAdminCall(t, restored[0], adminapi.CreateKey, adminapi.Key{Name: "later"})
	})
}
