package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func checkStop(t *testing.T, asked, stopped *machine) *adminapi.StopResult {
	return requireAdminCall(t, asked, adminapi.CheckStop, adminapi.StopRequest{Nodes: []string{stopped.Name}})
}

func TestNodeInItsStopDelayCountsForNoSafetyCheck(t *testing.T) {
	config := simcluster.Config{ConfigureNode: func(_ *machine, config *node.Config) { config.StopDelay = 10 * time.Second }}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		asked, stopping, next := f.getShardMachines()
		require.True(t, checkStop(t, asked, next).IsSafe)
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			stopping.Stop()
		}()
		defer func() { <-stopped }()
		time.Sleep(time.Second)

		result := checkStop(t, asked, next)
		require.False(t, result.IsSafe)
		require.Equal(t, stopping.Name+" is stopping", result.BlockingGroups[0].Reason)
		require.True(t, checkStop(t, asked, stopping).IsSafe)
		f.requireNotHealed(asked, 3*time.Second)
	})
}

func TestRemovalIsRefusedForATargetThatAlreadyVotes(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
		asked, replaced, lost := f.getShardMachines()
		f.putObjects(asked, 2)
		f.requireHealed()
		syncs := f.stallSegments(disktest.OpSync, excludeMachines(f.ListMachines(), asked, replaced, lost)...)
		replaced.Kill()
		requireAdminCall(t, asked, adminapi.RemoveNode, adminapi.RemoveRequest{Node: replaced.Name})
		f.waitUntil("the target votes", time.Minute, func() bool {
			return !slices.Contains(f.listVoters(onlyShard), replaced) && !f.getMembership(onlyShard).IsJoint()
		})
		target := excludeMachines(f.listVoters(onlyShard), asked, lost)[0]
		time.Sleep(3 * time.Second)
		target.Kill()
		lost.Kill()
		syncs.release()
		time.Sleep(10 * time.Second)

		_, err := simcluster.CallAdmin(t.Context(), asked, adminapi.RemoveNode, &adminapi.RemoveRequest{Node: target.Name})
		require.ErrorContains(t, err, "group 0 would lack a majority")
		f.startMachines(target)
		f.requireHealed()
	})
}

func TestRemovalIsRefusedForTheHolderOfALastCopy(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		holder, first, second := f.getShardMachines()
		f.putObjects(holder, 1)
		f.requireHealed()
		first.WipeBodies()
		second.WipeBodies()
		holder.Kill()
		f.startMachines(first, second)
		time.Sleep(time.Minute)

		_, err := simcluster.CallAdmin(t.Context(), first, adminapi.RemoveNode, &adminapi.RemoveRequest{Node: holder.Name})
		require.ErrorContains(t, err, "may have their last copies")
		f.startMachines(holder)
		f.requireHealed()
	})
}

func TestVerificationFailsForAReplicaWithoutALeader(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, stale := f.getShardMachines()
		f.putObject(leader, "early", objectSize)
		f.requireHealed()
		stale.Stop()
		f.putObjects(leader, 3)
		leader.Kill()
		follower.Kill()
		f.startMachines(stale)

		v := requireAdminCall(t, stale, adminapi.StartVerify, adminapi.VerifyRequest{Node: stale.Name, Bucket: bucketName})
		for len(v.Pending) > 0 {
			v = requireAdminCall(t, stale, adminapi.ContinueVerify, *v)
		}
		require.EqualValues(t, 1, v.CopyCount)
		require.False(t, v.IsClean())
		require.Contains(t, v.Failed[0].Error, "has not caught up with a leader")
	})
}

func TestNodeReportsItsOwnRemovalAsASuccess(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		removed := f.GetMachine(3)
		request := adminapi.NodeRequest{Node: removed.Name}
		requireAdminCall(t, removed, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: removed.Name, IsSet: true})
		for deadline := time.Now().Add(healTimeout); !requireAdminCall(t, removed, adminapi.GetDrainProgress, request).IsSafeToRemove; time.Sleep(time.Second) {
			require.True(t, time.Now().Before(deadline), "the drain has not finished")
		}
		requireAdminCall(t, removed, adminapi.RemoveNode, adminapi.RemoveRequest{Node: removed.Name})
		f.waitUntil("the node has stopped", time.Minute, func() bool { return removed.GetNode() == nil })
		require.Nil(t, f.GetMap().FindNode(removed.Name))
	})
}

func TestVoterWhoseBodyDiskHangsCountsForNoSafetyCheck(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		asked, hung, next := f.getShardMachines()
		f.putObjects(asked, 2)
		f.requireHealed()
		require.True(t, checkStop(t, asked, next).IsSafe)
		operations := f.stallOperations([]*machine{hung}, func(volume simcluster.Volume, _ disktest.Operation, _ string) bool {
			return volume == simcluster.VolumeBodies
		})
		requireRefusal := func(delay time.Duration, expectedReason string) {
			time.Sleep(delay)
			result := checkStop(t, asked, next)
			require.False(t, result.IsSafe)
			require.Equal(t, hung.Name+expectedReason, result.BlockingGroups[0].Reason)
			require.True(t, checkStop(t, asked, hung).IsSafe)
		}
		requireRefusal(3*time.Second, " has a stalled body disk")
		requireRefusal(35*time.Second, " has no body disk in service")
		operations.release()
		f.waitUntil("the stop is safe", time.Minute, func() bool { return checkStop(t, asked, next).IsSafe })
	})
}
