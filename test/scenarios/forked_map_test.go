package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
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
	// Without SignedTime, the root key signs each request to a machine whose clock has been set.
	response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodHead, Target: target, Key: key, SignedTime: time.Now()})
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
	for _, clockOffset := range []time.Duration{0, 2 * time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
				voters := f.ListMachines()
				asked, outsider := voters[0], f.addOutsider()
				revoked := requireAdminCall(t, asked, adminapi.CreateKey, adminapi.Key{Name: "revoked"})
				restoreVoters := f.captureImages(voters...)
				require.NoError(t, asked.GetNode().Host.GetGroup(cluster.ControlGroup).StopAsOutdated(t.Context()))
				time.Sleep(10 * time.Second)
				f.setClockOffsets(clockOffset)
				requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{})
				f.setClockOffsets(0)
				f.requireHealed()
				outsider.Kill()
				restoreVoters()
				f.writeHistory(asked, "restored", 0, 1)
				f.revokeKey(asked, revoked)
				f.startMachines(outsider)
				time.Sleep(30 * time.Second)

				require.Equal(t, http.StatusServiceUnavailable, f.getStatusWithKey(outsider, revoked, "/bucket"))
				require.True(t, requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{}).IsMerge)
				f.requireHealed()
				for _, m := range f.ListMachines() {
					require.Equal(t, http.StatusForbidden, f.getStatusWithKey(m, revoked, "/bucket"))
					require.Equal(t, http.StatusOK, f.getStatusWithKey(m, nil, "/restored/"+formatKey(0)))
				}
			})
		})
	}
}

func (f *fixture) setClockOffsets(offset time.Duration) {
	for _, m := range f.ListMachines() {
		m.SetClockOffset(offset)
	}
}

func TestRecoverySupersedesAnAbsentNodeDespiteASlowClock(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		outsider := f.addOutsider()
		survivor.Kill()
		// The election starts an epoch that the survivor lacks.
		for _, m := range lost {
			m.Stop()
		}
		f.startMachines(lost...)
		time.Sleep(10 * time.Second)
		f.writeHistory(outsider, "late", 0, 0)
		for _, m := range append(slices.Clone(lost), outsider) {
			m.Kill()
		}
		survivor.SetClockOffset(-5 * time.Minute)
		f.startMachines(survivor)
		time.Sleep(10 * time.Second)
		requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{lost[0].Name, lost[1].Name}})
		survivor.SetClockOffset(0)
		f.startMachines(outsider)
		time.Sleep(30 * time.Second)

		require.NoError(t, outsider.GetNode().Control.CheckMap())
		f.writeHistory(outsider, "fresh", 1, 1)
		require.NotContains(t, outsider.GetNode().Control.GetMap().Buckets, "late")
	})
}

// forkBeforeRecovery recovers and moves the control group, restores its first voters to before that, revokes a key there,
// and starts both groups. With isVoterAbsent, the voter of the recovery stops before the revocation.
func (f *fixture) forkBeforeRecovery(isVoterAbsent bool) (asked *machine, revoked *adminapi.Key) {
	voters := f.ListMachines()
	asked = voters[0]
	revoked = requireAdminCall(f.t, asked, adminapi.CreateKey, adminapi.Key{Name: "revoked"})
	restoreVoters := f.captureImages(voters...)
	require.NoError(f.t, asked.GetNode().Host.GetGroup(cluster.ControlGroup).StopAsOutdated(f.t.Context()))
	time.Sleep(10 * time.Second)
	f.setClockOffsets(2 * time.Hour)
	survivor := requireAdminCall(f.t, asked, adminapi.Recover, adminapi.RecoverRequest{}).Groups[0].Survivor
	f.setClockOffsets(0)
	successors := []*machine{f.AddMachine(), f.AddMachine(), f.AddMachine()}
	f.startMachines(successors...)
	time.Sleep(10 * time.Second)
	for _, m := range voters {
		require.NoError(f.t, asked.GetNode().Control.DrainNode(f.t.Context(), m.Name))
	}
	f.waitUntil("the control group has moved", 5*time.Minute, func() bool {
		return !slices.ContainsFunc(f.listVoters(cluster.ControlGroup), func(m *machine) bool { return slices.Contains(voters, m) })
	})
	time.Sleep(time.Minute)
	for _, m := range successors {
		m.Kill()
	}
	restoreVoters()
	if isVoterAbsent {
		index := slices.IndexFunc(voters, func(m *machine) bool { return m.Name == survivor })
		voters[index].Kill()
		voters = slices.Delete(slices.Clone(voters), index, index+1)
		asked = voters[0]
		time.Sleep(10 * time.Second)
	}
	f.revokeKey(asked, revoked)
	for _, m := range voters {
		m.Kill()
	}
	f.startMachines(successors...)
	time.Sleep(10 * time.Second)
	f.startMachines(voters...)
	time.Sleep(30 * time.Second)
	return asked, revoked
}

func TestRestoredVotersStopTheRecoveredGroup(t *testing.T) {
	for _, isVoterAbsent := range []bool{false, true} {
		t.Run(fmt.Sprintf("isVoterAbsent=%t", isVoterAbsent), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
				asked, revoked := f.forkBeforeRecovery(isVoterAbsent)
				require.Equal(t, http.StatusServiceUnavailable, f.getStatusWithKey(asked, revoked, "/bucket"))
				for _, m := range f.ListMachines() {
					if m.GetNode() == nil {
						f.startMachines(m)
					}
				}
				time.Sleep(10 * time.Second)
				require.True(t, requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{}).IsMerge)
				time.Sleep(30 * time.Second)
				for _, m := range f.ListMachines() {
					require.Equal(t, http.StatusForbidden, f.getStatusWithKey(m, revoked, "/bucket"))
				}
				requireAdminCall(t, asked, adminapi.CreateKey, adminapi.Key{Name: "later"})
			})
		})
	}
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
