package scenarios

import (
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestTrafficElectionsAndBackfillContinueWithoutTheControlGroup(t *testing.T) {
	// Placement is random, and the scenario needs a majority of the control voters to have no replica of the shard.
	const maxClusterCount, controlMajority = 30, 3
	isPlacementSuitable := false
	for count := 0; count < maxClusterCount && !isPlacementSuitable && !t.Failed(); count++ {
		runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
			voters := f.listVoters(onlyShard)
			stopped := excludeMachines(f.listVoters(cluster.ControlGroup), voters...)
			if isPlacementSuitable = len(stopped) >= controlMajority; isPlacementSuitable {
				checkControlOutage(t, f, voters, stopped)
			}
		})
	}
	require.True(t, isPlacementSuitable)
}

func checkControlOutage(t *testing.T, f *fixture, voters, stopped []*machine) {
	for _, m := range stopped {
		m.CutPower(0)
	}
	require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("control_unavailable")))
	for round := range 6 {
		leader := f.waitForLeader(onlyShard)
		leader.CutPower(50)
		gateway := excludeMachines(f.ListRunningMachines(), voters...)[0]
		f.putObjects(gateway, 4)
		f.deleteObject(gateway, formatKey(round%4))
		f.startMachines(leader)
		f.waitUntil("the restarted voter is complete", time.Minute, func() bool { return f.isReplicaComplete(leader) })
		f.requireObjects(leader)
		f.requireNotHealed(gateway, 2*time.Minute)
	}
	response, err := voters[0].SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/unknown/key"})
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.Status)
	f.startMachines(stopped...)
	f.requireHealed()
}

func TestFailedNodesAreReplacedUntilNoOriginalVoterIsLeft(t *testing.T) {
	for name, group := range map[string]cluster.GroupID{"shard": onlyShard, "control": cluster.ControlGroup} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
				original := f.listVoters(group)
				for round, failed := range original {
					f.putObjects(failed, 5+round)
					f.requireHealed()
					failed.CutPower(0)
					f.putObjects(f.ListRunningMachines()[0], 2)
					f.requireHealed()
					require.NotContains(t, f.listVoters(group), failed)
					require.Len(t, f.listVoters(group), 3)
				}
				requireAdminCall(t, f.ListRunningMachines()[0], adminapi.CreateBucket, adminapi.Bucket{Name: "created-later"})
				// Together the old voters are a majority of the group's first membership.
				f.Partition(original...)
				f.startMachines(original...)
				f.requireUnavailable(formatKey(0), original[0])
				f.Network.Heal()
				f.requireObjects(original...)
				f.requireHealed()
			})
		})
	}
}

// keepOnlyCopyOn writes an object and rots its copies on all other voters.
func (f *fixture) keepOnlyCopyOn(holder *machine) {
	f.putObjects(holder, 3)
	require.NoError(f.t, f.WaitHealed(time.Minute))
	for _, m := range excludeMachines(f.listVoters(onlyShard), holder) {
		f.rotBody(m, f.objects[formatKey(0)])
	}
}

func TestLostVoterRetiresUntilItsLastCopyIsFetched(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		holder, follower, _ := f.getShardMachines()
		f.keepOnlyCopyOn(holder)
		holder.CutPower(0)
		f.requireNotHealed(follower, 15*time.Minute)
		require.NotContains(t, f.listVoters(onlyShard), holder)
		retiring := f.getMembership(onlyShard).Retiring
		require.Len(t, retiring, 1)
		require.Equal(t, holder, f.findMachine(retiring[0]))
		f.putObject(follower, "new", objectSize)
		f.startMachines(holder)
		f.requireHealed()
		f.waitUntil("no member is retiring", healTimeout, func() bool { return len(f.getMembership(onlyShard).Retiring) == 0 })
	})
}

// The node has bodies but no replica for as long as the group cannot add its new incarnation.
func TestNodeThatLostItsMetadataKeepsTheLastCopy(t *testing.T) {
	for name, isCopyDeleted := range map[string]bool{"rotted copy": false, "deleted copy": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				holder, follower, absent := f.getShardMachines()
				f.keepOnlyCopyOn(holder)
				absent.Kill()
				if isCopyDeleted {
					deleteSegments(absent)
				}
				holder.WipeMetadata()
				f.startMachines(holder)
				f.requireNotHealed(follower, 10*time.Minute)
				f.startMachines(absent)
				returnTime := time.Now()
				if !isCopyDeleted {
					// A rotted copy counts until it is read, and the shard may heal before this node's scrub starts.
					f.waitUntil("the rotted copy is repaired", healTimeout, func() bool { return f.countBadCopies(absent) == 0 })
				}
				f.requireHealed()
				require.Less(t, time.Since(returnTime), healTimeout)
			})
		})
	}
}

func TestLastCopyIsFetchedFromAReplacedNodeThatReturnsWithoutMetadata(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		holder, follower, _ := f.getShardMachines()
		f.keepOnlyCopyOn(holder)
		holder.WipeMetadata()
		f.requireNotHealed(follower, 8*time.Minute)
		require.NotContains(t, f.listVoters(onlyShard), holder)
		f.startMachines(holder)
		f.requireHealed()
	})
}

func TestDrainedNodeKeepsItsBodiesUntilEveryVoterIsComplete(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, holder, _ := f.getShardMachines()
		f.keepOnlyCopyOn(holder)
		// A hung disk would make the holder a lost voter, which is replaced without waiting for a complete learner.
		failBodyOperations(holder, syscall.EMFILE, disktest.OpRead)
		request := adminapi.NodeRequest{Node: holder.Name}
		requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: holder.Name, IsSet: true})
		time.Sleep(10 * time.Minute)
		require.Contains(t, f.listVoters(onlyShard), holder)
		require.Len(t, f.listBodies(holder), 3)
		require.False(t, requireAdminCall(t, leader, adminapi.GetDrainProgress, request).IsSafeToRemove)
		holder.SetInjector(nil)
		f.waitUntil("the drained node has no body", healTimeout, func() bool { return len(f.listBodies(holder)) == 0 })
		require.True(t, requireAdminCall(t, leader, adminapi.GetDrainProgress, request).IsSafeToRemove)
		holder.Kill()
		f.requireHealed()
	})
}

func TestDrainedNodeWhoseDiskHangsKeepsTheLastCopy(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, holder, _ := f.getShardMachines()
		f.keepOnlyCopyOn(holder)
		reads := f.stallSegments(disktest.OpRead, holder)
		request := adminapi.NodeRequest{Node: holder.Name}
		requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: holder.Name, IsSet: true})
		for range 60 {
			time.Sleep(10 * time.Second)
			require.Len(t, f.listBodies(holder), 3)
			require.False(t, requireAdminCall(t, leader, adminapi.GetDrainProgress, request).IsSafeToRemove)
		}
		reads.release()
		f.waitUntil("the drained node has no body", healTimeout, func() bool { return len(f.listBodies(holder)) == 0 })
		holder.Kill()
		f.requireHealed()
	})
}

func TestEmptyNodeAtANewAddressJoinsOnceItsPredecessorIsRemoved(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, moved, rebooted := f.getShardMachines()
		f.putObjects(leader, 3)
		f.requireHealed()
		moved.Wipe()
		moved.ChangePeerAddress()
		rebooted.CutPower(0)
		f.startMachines(moved, rebooted)
		f.requireNotHealed(leader, time.Minute)
		requireAdminCall(t, leader, adminapi.SkipNode, adminapi.NodeRequest{Node: moved.Name})
		time.Sleep(time.Minute)
		f.requireObjects(leader, rebooted)
		requireAdminCall(t, leader, adminapi.RemoveNode, adminapi.RemoveRequest{Node: moved.Name})
		moved.Kill()
		f.startMachines(moved)
		f.waitUntil("the new node is a voter", healTimeout, func() bool { return slices.Contains(f.listVoters(onlyShard), moved) })
		f.requireHealed()
	})
}

func TestNodeWithoutTheSecretOrFromAnotherClusterIsRefused(t *testing.T) {
	const wrongSecretIndex, foreignIndex = 3, 4
	isForeignClusterReady := false
	config := simcluster.Config{ConfigureNode: func(m *machine, config *node.Config) {
		if m.Index == wrongSecretIndex {
			config.ClusterSecrets = [][]byte{[]byte("the secret of another cluster")}
		} else if m.Index == foreignIndex && !isForeignClusterReady {
			config.JoinAddresses = []string{transporttest.GetAddress(foreignIndex)}
		}
	}}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 1)
		wrongSecret, foreign := f.AddMachine(), f.AddMachine()
		f.startMachines(wrongSecret, foreign)
		requireAdminCall(t, foreign, adminapi.InitCluster, adminapi.InitRequest{NodeCount: 1, ShardCount: 1, ChunkSize: 8 << 10})
		foreign.Stop()
		isForeignClusterReady = true
		f.startMachines(foreign)
		time.Sleep(2 * time.Minute)

		status := requireAdminCall(t, f.GetMachine(0), adminapi.GetStatus, adminapi.Empty{})
		require.False(t, slices.ContainsFunc(status.Nodes, func(n adminapi.NodeStatus) bool { return n.Name == wrongSecret.Name || n.Name == foreign.Name }))
		for _, refused := range []*machine{wrongSecret, foreign} {
			require.NotEqual(t, http.StatusOK, send(refused, http.MethodGet, formatKey(0), nil).Status)
			if n := refused.GetNode(); n != nil {
				_, err := shardrpc.GetRoute.CallAddress(t.Context(), n.Endpoint, transporttest.GetAddress(0), &shardrpc.RouteRequest{Shard: onlyShard})
				require.Error(t, err)
			}
			refused.Kill()
		}
		f.requireHealed()
	})
}

func TestNodeThatKnowsNoPresentMemberLearnsTheMapFromThoseThatContactIt(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		original := f.ListMachines()
		isolated := original[0]
		f.putObjects(isolated, 3)
		f.Network.Isolate(isolated.Name)
		added := []*machine{f.AddMachine(), f.AddMachine(), f.AddMachine()}
		f.startMachines(added...)
		time.Sleep(10 * time.Minute)
		for _, m := range original[1:] {
			m.Kill()
			time.Sleep(time.Minute)
			requireAdminCall(t, added[0], adminapi.RemoveNode, adminapi.RemoveRequest{Node: m.Name})
			time.Sleep(time.Minute)
		}
		f.Network.ResetConnections(isolated.Name)
		f.Network.Reconnect(isolated.Name)
		f.waitUntil("the map is current", time.Minute, func() bool { return isolated.GetNode().Control.GetMap().Version == f.GetMap().Version })
		f.requireObjects(isolated)
	})
}
