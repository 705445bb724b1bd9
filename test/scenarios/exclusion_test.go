package scenarios

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// recoverOn kills the lost machines, starts and recovers survivor, and returns the ID of the recovery.
func (f *fixture) recoverOn(survivor *machine, lost []*machine) string {
	for _, m := range lost {
		m.Kill()
	}
	f.startMachines(survivor)
	time.Sleep(10 * time.Second)
	id := requireAdminCall(f.t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(lost)}).RecoveryID
	require.NotEmpty(f.t, id)
	return id
}

// recoverWithoutLateChange recovers the cluster on survivor. The lost machines, which stay off, have a bucket that it lacks.
func (f *fixture) recoverWithoutLateChange(survivor *machine, lost []*machine) string {
	survivor.Kill()
	time.Sleep(10 * time.Second)
	f.writeHistory(lost[0], "late", 0, 0)
	return f.recoverOn(survivor, lost)
}

// sendThroughProxy returns the status of a request with the header of the recovery with id.
func (f *fixture) sendThroughProxy(m *machine, id, method, key string) int {
	return f.sendWithHeader(m, method, "/"+bucketName+"/"+key, http.Header{cluster.RecoveryHeader: {id}})
}

// requireExcluded requires each of machines to run, to refuse reads and changes, and to say why.
func (f *fixture) requireExcluded(machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		require.NoError(f.t, m.GetExitError())
		require.ErrorIs(f.t, m.GetNode().Control.CheckMap(), control.ErrExcluded, m.Name)
		require.Equal(f.t, http.StatusServiceUnavailable, send(m, http.MethodGet, "key", nil).Status)
		require.Equal(f.t, http.StatusServiceUnavailable, send(m, http.MethodPut, "key", nil).Status)
		_, err := m.GetNode().Control.CreateAccessKey(f.t.Context(), cluster.AccessKey{Name: "key"})
		require.ErrorIs(f.t, err, control.ErrUnavailable)
		f.requireProblem(m, "excluded", "serves no client")
	}
}

func (f *fixture) requireProblem(m *machine, code, text string) {
	f.t.Helper()
	problems := requireAdminCall(f.t, m, adminapi.GetStatus, adminapi.Empty{}).Problems
	require.True(f.t, slices.ContainsFunc(problems, func(problem adminapi.Problem) bool {
		return problem.Code == code && strings.Contains(problem.Message, text)
	}), "problems on %s: %v", m.Name, problems)
}

func (f *fixture) restartMachines(machines ...*machine) {
	for _, m := range machines {
		m.CutPower(0)
	}
	f.startMachines(machines...)
}

func TestRemovedVotersStayExcludedAfterARestart(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 16}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		f.recoverWithoutLateChange(survivor, lost)
		for range 5 {
			f.startMachines(f.AddMachine())
		}
		time.Sleep(3 * time.Minute)
		// The recovered group has no leader when the removed voters return.
		for _, m := range excludeMachines(f.listVoters(cluster.ControlGroup), survivor)[:2] {
			m.Kill()
		}
		time.Sleep(10 * time.Second)
		f.startMachines(lost...)
		time.Sleep(30 * time.Second)
		f.requireExcluded(lost...)

		for _, m := range excludeMachines(f.ListRunningMachines(), lost...) {
			m.Kill()
		}
		f.restartMachines(lost...)
		for index := range 16 {
			require.Equal(t, http.StatusServiceUnavailable, send(lost[index%2], http.MethodPut, formatKey(index), nil).Status)
		}
		time.Sleep(time.Minute)
		f.requireExcluded(lost...)
	})
}

func TestRemovedVotersAreExcludedByTheMapOfAGateway(t *testing.T) {
	configureGateway := func(m *machine, config *node.Config) {
		if m.Name == "node3" {
			config.IsGatewayOnly, config.JoinAddresses = true, config.JoinAddresses[:1]
		}
	}
	runScenario(t, simcluster.Config{ConfigureNode: configureGateway}, func(_ *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		f.recoverWithoutLateChange(survivor, lost)
		f.startMachines(f.AddMachine())
		time.Sleep(10 * time.Second)
		survivor.Kill()

		f.startMachines(lost...)
		time.Sleep(30 * time.Second)
		f.requireExcluded(lost...)
	})
}

func TestGatewayThatFollowsExcludedVotersRefusesRequests(t *testing.T) {
	configureGateway := func(m *machine, config *node.Config) { config.IsGatewayOnly = m.Name == "node3" }
	runScenario(t, simcluster.Config{ConfigureNode: configureGateway}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		gateway := f.AddMachine()
		f.startMachines(gateway)
		time.Sleep(10 * time.Second)
		gateway.Kill()
		f.recoverWithoutLateChange(survivor, lost)
		f.startMachines(lost...)
		time.Sleep(30 * time.Second)
		survivor.Kill()

		f.startMachines(gateway)
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusServiceUnavailable, send(gateway, http.MethodPut, "key", nil).Status)
		f.startMachines(survivor)
		time.Sleep(30 * time.Second)
		require.Equal(t, http.StatusOK, send(gateway, http.MethodPut, "key", nil).Status)
	})
}

func TestRemovedVotersWithTheirOwnLeaderAreExcludedWhenAPartitionEnds(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		f.Partition(survivor)
		time.Sleep(30 * time.Second)
		requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(lost)})
		require.Equal(t, http.StatusOK, send(lost[0], http.MethodPut, "majority", nil).Status)
		time.Sleep(30 * time.Second)

		f.Network.Heal()
		time.Sleep(time.Minute)
		f.requireExcluded(lost...)
		f.requireProblem(survivor, "other_history", "node1, node2")
		require.Equal(t, http.StatusOK, send(survivor, http.MethodPut, "recovered", nil).Status)

		// The recovery was a mistake, so the operator returns to the excluded history.
		_, err := simcluster.CallAdmin(t.Context(), lost[0], adminapi.Recover, &adminapi.RecoverRequest{IsDryRun: true})
		require.ErrorContains(t, err, "stop them first")
		survivor.Stop()
		requireAdminCall(t, lost[0], adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{survivor.Name}})
		time.Sleep(30 * time.Second)
		f.startMachines(survivor)
		time.Sleep(time.Minute)
		for _, m := range lost {
			require.Equal(t, http.StatusOK, send(m, http.MethodGet, "majority", nil).Status)
		}
		f.requireProblem(lost[0], "other_history", "second cluster")
		f.requireProblem(survivor, "other_history", "second cluster")
	})
}

func TestProxyHeaderFencesRemovedVotersThatReachNoLaterNode(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		id := f.recoverWithoutLateChange(survivor, lost)
		require.Equal(t, id, requireAdminCall(t, survivor, adminapi.GetStatus, adminapi.Empty{}).RecoveryID)
		require.Equal(t, id, requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{}).RecoveryID)
		require.Equal(t, http.StatusOK, f.sendThroughProxy(survivor, id, http.MethodPut, "key"))
		require.Equal(t, http.StatusServiceUnavailable, f.sendThroughProxy(survivor, "none", http.MethodGet, "key"))
		survivor.Kill()

		f.startMachines(lost...)
		time.Sleep(30 * time.Second)
		require.NoError(t, lost[0].GetNode().Control.CheckMap())
		require.Equal(t, http.StatusServiceUnavailable, f.sendThroughProxy(lost[0], id, http.MethodPut, "key"))
		require.Equal(t, http.StatusServiceUnavailable, f.sendThroughProxy(lost[0], id, http.MethodGet, "key"))
	})
}

func TestHistoriesThatRemovedEachOtherBothReportIt(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		survivor.Kill()
		time.Sleep(10 * time.Second)
		require.NoError(t, lost[0].GetNode().Control.RemoveNode(t.Context(), survivor.Name, true))
		id := f.recoverOn(survivor, lost)
		time.Sleep(10 * time.Second)
		require.Equal(t, http.StatusOK, send(survivor, http.MethodPut, "recovered", nil).Status)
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
		time.Sleep(3 * time.Minute)
		require.Equal(t, http.StatusOK, f.sendThroughProxy(survivor, id, http.MethodGet, "recovered"))
		require.Equal(t, http.StatusServiceUnavailable, f.sendThroughProxy(lost[0], id, http.MethodGet, "recovered"))
		f.requireProblem(survivor, "other_history", "node1, node2")
		f.requireProblem(lost[0], "other_history", "second cluster")
	})
}

func TestProxyHeaderFencesNodesThatHadRemovedTheSurvivor(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		survivor.Kill()
		added := []*machine{f.AddMachine(), f.AddMachine()}
		f.startMachines(added...)
		time.Sleep(10 * time.Second)
		require.NoError(t, lost[1].GetNode().Control.RemoveNode(t.Context(), survivor.Name, true))
		require.NoError(t, lost[1].GetNode().Control.DrainNode(t.Context(), lost[0].Name))
		time.Sleep(3 * time.Minute)
		for _, m := range slices.Concat(lost, added) {
			m.Stop()
		}
		id := f.recoverOn(survivor, lost)
		time.Sleep(10 * time.Second)
		require.Equal(t, http.StatusOK, f.sendThroughProxy(survivor, id, http.MethodPut, "recovered"))
		survivor.Stop()

		f.startMachines(added...)
		time.Sleep(10 * time.Second)
		f.startMachines(survivor)
		time.Sleep(2 * time.Minute)
		require.Equal(t, http.StatusServiceUnavailable, f.sendThroughProxy(added[0], id, http.MethodGet, "recovered"))
		require.Equal(t, http.StatusOK, f.sendThroughProxy(survivor, id, http.MethodGet, "recovered"))
	})
}

func TestMajorityKeepsItsWritesAfterRemovingANodeThatRecoveredInIsolation(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		isolated, majority := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		isolated.Kill()
		time.Sleep(10 * time.Second)
		require.NoError(t, majority[0].GetNode().Control.RemoveNode(t.Context(), isolated.Name, true))
		added := f.AddMachine()
		f.startMachines(added)
		time.Sleep(time.Minute)
		f.Partition(isolated)
		f.startMachines(isolated)
		time.Sleep(30 * time.Second)
		requireAdminCall(t, isolated, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(majority)})
		require.Equal(t, http.StatusOK, send(added, http.MethodPut, "majority", nil).Status)
		time.Sleep(30 * time.Second)

		f.Network.Heal()
		time.Sleep(2 * time.Minute)
		for _, m := range append(majority, added) {
			require.NoError(t, m.GetExitError())
			require.Equal(t, http.StatusOK, send(m, http.MethodGet, "majority", nil).Status)
		}
		f.requireProblem(added, "other_history", isolated.Name)
	})
}

func TestAbsentNodeWithADiscardedMapIsExcludedAndCanBeExported(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		outsider := f.addOutsider()
		revoked := requireAdminCall(t, survivor, adminapi.CreateKey, adminapi.Key{Name: "revoked"})
		survivor.Kill()
		time.Sleep(10 * time.Second)
		discarded := requireAdminCall(t, outsider, adminapi.CreateKey, adminapi.Key{Name: "discarded"})
		f.revokeKey(outsider, revoked)
		restoreImage := outsider.CaptureMemoryImage()
		f.startMachines(outsider)
		f.writeHistory(outsider, "late", 0, 0)
		outsider.Kill()
		// No clock orders the histories.
		survivor.SetClockOffset(-5 * time.Minute)
		f.recoverOn(survivor, lost)
		survivor.SetClockOffset(0)

		requireUnchangedCluster := func() {
			time.Sleep(time.Minute)
			f.requireExcluded(outsider)
			require.Equal(t, http.StatusForbidden, f.getStatusWithKey(survivor, discarded, "/bucket"))
			requireAdminCall(t, survivor, adminapi.CreateKey, adminapi.Key{Name: "later"})
		}
		f.startMachines(outsider)
		requireUnchangedCluster()
		export := requireAdminCall(t, outsider, adminapi.Export, adminapi.Empty{})
		restoreImage()
		f.startMachines(outsider)
		requireUnchangedCluster()

		result := requireAdminCall(t, survivor, adminapi.Import, adminapi.ImportRequest{Backup: *export, RestoredKeys: []string{discarded.AccessKey}})
		require.Equal(t, []string{revoked.AccessKey}, result.RevokedKeys)
		outsider.WipeMetadata()
		f.startMachines(outsider)
		time.Sleep(30 * time.Second)
		require.Equal(t, http.StatusOK, f.getStatusWithKey(outsider, discarded, "/late"))
	})
}

func TestNodeThatMissesTheRecoveryOfAShardTakesItsID(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 9, ShardCount: 1}, func(t *testing.T, f *fixture) {
				controlVoters := f.listVoters(cluster.ControlGroup)
				lost := slices.Clone(f.listVoters(onlyShard)[:2])
				absent := excludeMachines(f.ListMachines(), slices.Concat(controlVoters, f.listVoters(onlyShard))...)[0]
				asked := excludeMachines(controlVoters, lost...)[0]
				var resumeFunctions []func()
				for _, m := range append(slices.Clone(lost), absent) {
					if isPaused {
						resumeFunctions = append(resumeFunctions, m.Pause())
					} else {
						m.Kill()
						resumeFunctions = append(resumeFunctions, func() { f.startMachines(m) })
					}
				}
				time.Sleep(10 * time.Second)
				plan := requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(lost)})
				require.Len(t, plan.Groups, 1)
				require.Equal(t, onlyShard.String(), plan.Groups[0].Group)
				require.Equal(t, http.StatusOK, f.sendThroughProxy(asked, plan.RecoveryID, http.MethodPut, "recovered"))

				for _, resume := range resumeFunctions {
					resume()
				}
				time.Sleep(30 * time.Second)
				require.Equal(t, http.StatusOK, f.sendThroughProxy(absent, plan.RecoveryID, http.MethodGet, "recovered"))
				f.requireExcluded(lost...)
				requireAdminCall(t, absent, adminapi.CreateKey, adminapi.Key{Name: "later"})
			})
		})
	}
}

func TestSecondRecoveryOnExcludedNodesDoesNotStopTheFirst(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		outsider := f.addOutsider()
		survivor.Kill()
		time.Sleep(10 * time.Second)
		f.writeHistory(outsider, "late", 0, 0)
		outsider.Kill()
		f.recoverOn(survivor, lost)
		f.startMachines(outsider)
		time.Sleep(30 * time.Second)
		f.requireExcluded(outsider)

		// The recovered map has the survivor of the second recovery as a member.
		f.Partition(outsider)
		time.Sleep(2 * time.Minute)
		plan := requireAdminCall(t, outsider, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
		requireAdminCall(t, outsider, adminapi.Recover, adminapi.RecoverRequest{LostNodes: plan.LostNodes, ShouldRecreate: true})
		require.NoError(t, outsider.GetNode().Control.CheckMap())
		f.Network.Heal()
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusOK, send(survivor, http.MethodPut, "key", nil).Status)
		requireAdminCall(t, survivor, adminapi.CreateKey, adminapi.Key{Name: "later"})
		f.requireProblem(survivor, "other_history", "second cluster")
	})
}

func TestNodeThatFollowsExcludedVotersCanRecoverTheirHistory(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		isolated, majority := f.GetMachine(0), slices.Clone(f.ListMachines()[1:])
		outsider := f.addOutsider()
		outsider.Kill()
		f.Partition(isolated)
		time.Sleep(30 * time.Second)
		requireAdminCall(t, isolated, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(majority)})
		f.putObject(majority[0], "majority", objectSize)
		f.Network.Heal()
		time.Sleep(time.Minute)
		f.requireExcluded(majority...)
		isolated.Stop()
		f.startMachines(outsider)
		time.Sleep(30 * time.Second)

		f.requireProblem(outsider, "excluded", "its control nodes are excluded")
		require.NotEmpty(t, requireAdminCall(t, outsider, adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{isolated.Name}}).Groups)
		f.requireObjects(append(majority, outsider)...)
	})
}

func TestRecoveryOfExcludedVotersKeepsTheChangesOfTheirLeader(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		voters := f.listVoters(cluster.ControlGroup)
		isolated := excludeMachines(f.ListMachines(), voters...)[0]
		f.Partition(isolated)
		time.Sleep(30 * time.Second)
		plan := requireAdminCall(t, isolated, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
		requireAdminCall(t, isolated, adminapi.Recover, adminapi.RecoverRequest{LostNodes: plan.LostNodes, ShouldRecreate: true})
		// The leader never meets the recovered node, and commits with its excluded followers.
		leader := voters[slices.IndexFunc(voters, func(m *machine) bool { return m.GetNode().Control.IsLeader() })]
		for _, m := range excludeMachines(voters, leader) {
			f.Network.Unblock(m.Name, isolated.Name)
			f.Network.Unblock(isolated.Name, m.Name)
		}
		time.Sleep(30 * time.Second)
		isolated.Kill()
		f.requireProblem(leader, "excluded", "so they serve no client")

		// A slow follower leaves time for a change at the end of the plan.
		f.Network.SetConditions(transporttest.Conditions{Delay: 100 * time.Millisecond}, excludeMachines(voters, leader)[0].Name)
		startTime := time.Now()
		require.NotEmpty(t, requireAdminCall(t, leader, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true}).Groups)
		delay := time.Since(startTime) - 100*time.Millisecond
		var client sync.WaitGroup
		var key *cluster.AccessKey
		var err error
		client.Go(func() {
			time.Sleep(delay)
			key, err = leader.GetNode().Control.CreateAccessKey(t.Context(), cluster.AccessKey{})
		})
		_, recoveryError := simcluster.CallAdmin(t.Context(), leader, adminapi.Recover, &adminapi.RecoverRequest{})
		client.Wait()
		require.NoError(t, errors.Join(err, recoveryError))
		time.Sleep(30 * time.Second)
		for _, m := range voters {
			require.NoError(t, m.GetNode().Control.CheckMap(), m.Name)
			require.Contains(t, m.GetNode().Control.GetMap().AccessKeys, key.ID)
		}
	})
}
