package scenarios

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// loseControlMajority stops one control voter, calls changeMap, kills the other two and starts the first again.
// It returns that voter, a node that is no control voter, and the killed voters.
func (f *fixture) loseControlMajority(changeMap func(outsider *machine)) (survivor, outsider *machine, lost []*machine) {
	voters := f.listVoters(cluster.ControlGroup)
	require.Len(f.t, voters, 3)
	survivor, outsider, lost = voters[0], excludeMachines(f.ListMachines(), voters...)[0], voters[1:]
	f.putObjects(outsider, 12)
	require.NoError(f.t, f.WaitHealed(time.Minute))
	survivor.Stop()
	time.Sleep(5 * time.Second)
	changeMap(outsider)
	for _, m := range lost {
		m.Kill()
	}
	f.startMachines(survivor)
	time.Sleep(10 * time.Second)
	return survivor, outsider, lost
}

func listMachineNames(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.Name)
	}
	return slices.Sorted(slices.Values(names))
}

// requireRecoveredCluster requires a new change of the map to reach every running node, and every object to be healed.
func (f *fixture) requireRecoveredCluster(asked *machine) {
	f.t.Helper()
	key := requireAdminCall(f.t, asked, adminapi.CreateKey, adminapi.Key{Name: "after"})
	f.waitUntil("every node has the new key", time.Minute, func() bool {
		return !slices.ContainsFunc(f.ListRunningMachines(), func(m *machine) bool { return m.GetNode().Control.GetMap().AccessKeys[key.AccessKey] == nil })
	})
	f.requireHealed()
}

func TestRecoveryFromALaggingControlVoterKeepsTheNewestMap(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 4}, func(t *testing.T, f *fixture) {
		revoked := requireAdminCall(t, f.GetMachine(0), adminapi.CreateKey, adminapi.Key{Name: "revoked"})
		added := f.AddMachine()
		var expected *cluster.Map
		survivor, outsider, lost := f.loseControlMajority(func(outsider *machine) {
			requireAdminCall(t, outsider, adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
			requireAdminCall(t, outsider, adminapi.CreateBucket, adminapi.Bucket{Name: "newer"})
			requireAdminCall(t, outsider, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: revoked.AccessKey})
			f.startMachines(added)
			f.waitUntil("the node has joined", time.Minute, func() bool { return added.GetNode().Control.GetMap() != nil })
			expected = f.GetMap()
		})
		addedID := added.GetNode().Endpoint.Node()

		plan := requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(lost)})
		actual := f.GetMap()
		require.Equal(t, expected.Settings, actual.Settings)
		require.Empty(t, actual.AccessKeys)
		require.Contains(t, actual.Buckets, "newer")
		require.Contains(t, actual.Nodes, addedID)
		require.GreaterOrEqual(t, plan.MapVersion, expected.Version)
		f.requireRecoveredCluster(outsider)
		require.Equal(t, addedID, added.GetNode().Endpoint.Node())
	})
}

func TestNodeThatARecoveredMapLacksKeepsItsMetadata(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 4}, func(t *testing.T, f *fixture) {
		added := f.AddMachine()
		var addedID cluster.NodeID
		survivor, outsider, lost := f.loseControlMajority(func(outsider *machine) {
			outsider.Stop()
			f.startMachines(added)
			f.waitUntil("the node has joined", time.Minute, func() bool { return added.GetNode().Control.GetMap() != nil })
			addedID = added.GetNode().Endpoint.Node()
			added.Stop()
		})
		f.startMachines(outsider)
		time.Sleep(10 * time.Second)
		requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: listMachineNames(lost)})
		require.NotContains(t, f.GetMap().Nodes, addedID)

		f.startMachines(added)
		time.Sleep(time.Minute)
		require.Equal(t, addedID, added.GetNode().Endpoint.Node())
		f.requireExcluded(added)
		added.WipeMetadata()
		f.startMachines(added)
		time.Sleep(10 * time.Second)
		f.requireRecoveredCluster(outsider)
	})
}

// describeRecoveryProgress changes whenever a node has a new map, or a replica has a new membership.
func (f *fixture) describeRecoveryProgress() string {
	description := fmt.Sprint(f.GetMap().Version)
	for _, m := range f.ListRunningMachines() {
		var generationSum uint32
		for _, group := range m.GetNode().Host.ListGroups() {
			generationSum += group.GetStatus().Membership.Generation / 16
		}
		description += fmt.Sprint(" ", generationSum)
	}
	return description
}

// interruptRecovery cancels request after stepCount visible steps, and reports whether it was still running then.
func (f *fixture) interruptRecovery(asked *machine, request *adminapi.RecoverRequest, stepCount int) bool {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := simcluster.CallAdmin(ctx, asked, adminapi.Recover, request)
		result <- err
	}()
	for previous := f.describeRecoveryProgress(); stepCount > 0 && len(result) == 0; {
		time.Sleep(400 * time.Microsecond)
		synctest.Wait()
		if current := f.describeRecoveryProgress(); current != previous {
			previous, stepCount = current, stepCount-1
		}
	}
	cancel()
	return <-result != nil
}

func TestInterruptedRecoveryCanBeRepeated(t *testing.T) {
	for _, cutsPower := range []bool{false, true} {
		for stepCount := 1; stepCount <= 5; stepCount++ {
			t.Run(fmt.Sprintf("power loss %t after step %d", cutsPower, stepCount), func(t *testing.T) {
				runScenario(t, simcluster.Config{NodeCount: 5, ShardCount: 10}, func(t *testing.T, f *fixture) {
					const missedChangeCount = 30
					_, outsider, lost := f.loseControlMajority(func(outsider *machine) {
						for range missedChangeCount {
							requireAdminCall(t, outsider, adminapi.CreateKey, adminapi.Key{Name: "missed"})
						}
					})
					request := adminapi.RecoverRequest{LostNodes: listMachineNames(lost)}
					isInterrupted := f.interruptRecovery(outsider, &request, stepCount)
					require.True(t, isInterrupted || stepCount > 1)
					if running := f.ListRunningMachines(); cutsPower {
						for _, m := range running {
							m.CutPower(0)
						}
						f.startMachines(running...)
					}
					time.Sleep(10 * time.Second)

					requireAdminCall(t, outsider, adminapi.Recover, request)
					f.requireRecoveredCluster(outsider)
					require.Len(t, f.GetMap().AccessKeys, missedChangeCount+1)
					for _, name := range request.LostNodes {
						require.Nil(t, f.GetMap().FindNode(name))
					}
				})
			})
		}
	}
}
