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

// importDiscardedMap restores the buckets and the given keys of the map that a recovery has replaced on m.
func (f *fixture) importDiscardedMap(m *machine, keys ...string) {
	export := requireAdminCall(f.t, m, adminapi.ExportDiscarded, adminapi.Empty{})
	requireAdminCall(f.t, m, adminapi.Import, adminapi.ImportRequest{Backup: *export, RestoredKeys: keys})
}

func TestRecoveryKeepsOneBranchOfAForkedMapAndAllRevocations(t *testing.T) {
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
				require.Equal(t, []string{fmt.Sprintf("Access key %s (\"key\") is revoked.", revokedInLost.AccessKey)}, plan.Restrictions)
				require.Len(t, plan.DiscardedMaps, 1)
				require.Equal(t, []string{outsider.Name}, plan.DiscardedMaps[0].Nodes)
				require.Len(t, plan.DiscardedMaps[0].Differences, test.lostKeyCount+2)
				require.Contains(t, plan.DiscardedMaps[0].Differences, fmt.Sprintf("Access key %s (\"key\") is lost, until an import restores it.", createdInLost.AccessKey))
				require.Contains(t, plan.DiscardedMaps[0].Differences, `Bucket "lost" is lost with 0 objects, until an import restores it.`)
				f.requireHealed()
				require.Equal(t, http.StatusForbidden, f.getStatusWithKey(outsider, createdInLost, "/bucket"))
				f.importDiscardedMap(outsider, createdInLost.AccessKey)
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

				f.requireExcluded(voters...)
				outsider.Wipe()
				requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{})
				f.startMachines(outsider)
				time.Sleep(30 * time.Second)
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

func TestRestoredVotersCannotStopTheRecoveredGroup(t *testing.T) {
	for _, isVoterAbsent := range []bool{false, true} {
		t.Run(fmt.Sprintf("isVoterAbsent=%t", isVoterAbsent), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
				restored, revoked := f.forkBeforeRecovery(isVoterAbsent)
				f.requireExcluded(restored)
				successor := f.GetMachine(3)
				requireAdminCall(t, successor, adminapi.CreateKey, adminapi.Key{Name: "later"})
				f.requireProblem(successor, "other_history", restored.Name)
				export := requireAdminCall(t, restored, adminapi.Export, adminapi.Empty{})
				result := requireAdminCall(t, successor, adminapi.Import, adminapi.ImportRequest{Backup: *export, IsDryRun: true})
				require.Equal(t, []string{revoked.AccessKey}, result.RevokedKeys)
			})
		})
	}
}

// Unless both histories change the map, that of the discarded one descends from the survivor's.
func TestRecoveryOfADivergedGroupKeepsARevocationOfTheOtherHistory(t *testing.T) {
	for _, changesBothMaps := range []bool{false, true} {
		t.Run(fmt.Sprint("changesBothMaps=", changesBothMaps), func(t *testing.T) {
			runScenario(t, simcluster.Config{RetainedEntryCount: 1024}, func(t *testing.T, f *fixture) {
				intact := f.GetMachine(0)
				revoked := requireAdminCall(t, intact, adminapi.CreateKey, adminapi.Key{Name: "revoked"})
				f.createTwoHistories(func(m *machine) {
					if changesBothMaps {
						requireAdminCall(t, m, adminapi.CreateKey, adminapi.Key{Name: "original"})
					}
					// A refused command is a log entry without a change of the map.
					for range 20 {
						_, err := m.GetNode().Control.RevokeAccessKey(t.Context(), "absent")
						require.ErrorIs(t, err, control.ErrNoSuchKey)
					}
					f.putObjects(m, 60)
				}, func(m *machine) { f.revokeKey(m, revoked) })
				plan := requireAdminCall(t, f.GetMachine(1), adminapi.Recover, adminapi.RecoverRequest{})
				require.Equal(t, adminapi.GroupRecovery{Group: "control", Survivor: intact.Name, IsDiverged: true, LastIndex: plan.Groups[0].LastIndex}, plan.Groups[0])
				for _, discarded := range plan.DiscardedMaps {
					require.Empty(t, discarded.Differences)
				}
				f.requireHealed()
				for _, m := range f.ListMachines() {
					require.Equal(t, http.StatusForbidden, f.getStatusWithKey(m, revoked, "/bucket"))
				}
			})
		})
	}
}

// relayRemovedMap makes the map of a removed node reach the restored voters through relay, which has missed the removal.
func (f *fixture) relayRemovedMap() (removed, relay *machine, restored []*machine) {
	removed, restored = f.GetMachine(0), f.ListMachines()[1:]
	relay = f.addOutsider()
	relay.Kill()
	restoreMachines := f.captureImages(restored...)
	f.writeHistory(removed, "lost", 60, 0)
	removed.Stop()
	restoreMachines()
	restored = append(restored, f.AddMachine())
	f.startMachines(restored[2])
	time.Sleep(10 * time.Second)
	require.NoError(f.t, restored[0].GetNode().Control.RemoveNode(f.t.Context(), removed.String(), true))
	f.writeHistory(restored[0], "restored", 0, 1)
	time.Sleep(time.Minute)
	for _, m := range restored {
		m.Kill()
	}
	f.startMachines(removed, relay)
	time.Sleep(20 * time.Second)
	require.Contains(f.t, relay.GetNode().Control.GetMap().Buckets, "lost")
	f.startMachines(restored...)
	time.Sleep(30 * time.Second)
	return removed, relay, restored
}

func TestRecoveryAfterARelayedMapKeepsTheRemoval(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		removed, relay, restored := f.relayRemovedMap()
		require.Len(t, requireAdminCall(t, restored[0], adminapi.Recover, adminapi.RecoverRequest{}).DiscardedMaps, 1)
		time.Sleep(30 * time.Second)
		require.Nil(t, f.GetMap().FindNode(removed.Name))
		if err := removed.GetExitError(); err != nil {
			require.ErrorIs(t, err, control.ErrNodeRemoved)
		} else {
			// The node has learned of the recovery before its removal.
			exclusion := removed.GetNode().Control.GetExclusion()
			require.NotNil(t, exclusion)
			require.True(t, exclusion.IsRemoved)
			require.Equal(t, http.StatusServiceUnavailable, f.getStatusWithKey(removed, nil, "/lost"))
		}
		f.requireHealed()
		f.importDiscardedMap(relay)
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

func TestRecoveryKeepsTheRemovalOfALifecycleRule(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 1024}, func(t *testing.T, f *fixture) {
		intact := f.GetMachine(0)
		f.configureBucket(intact, "lifecycle", "<LifecycleConfiguration><Rule><ID>expiry</ID><Status>Enabled</Status><Filter><Prefix>kept/</Prefix></Filter>"+
			"<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>")
		f.createTwoHistories(func(m *machine) {
			f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "?lifecycle", nil)
			f.putObject(m, "kept/photo", objectSize)
			f.putObjects(m, 60)
		}, func(m *machine) { f.writeHistory(m, "restored", 1, 0) })
		// The shard continues the first history, and the map the second, which has every bucket.
		plan := requireAdminCall(t, intact, adminapi.Recover, adminapi.RecoverRequest{})
		f.requireHealed()
		require.Contains(t, f.GetMap().Buckets, "restored")
		f.startLifecycleScan(intact)
		f.requireObjects(intact)
		require.Equal(t, []string{`Lifecycle rule "expiry" of bucket "bucket" is disabled, because the other history lacks it.`}, plan.Restrictions)
	})
}
