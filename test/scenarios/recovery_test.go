package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// recoverLostMajority heals the network and runs `cluster recover` on survivor.
func (f *fixture) recoverLostMajority(survivor *machine) *adminapi.RecoveryPlan {
	f.t.Helper()
	// Packets that the lost nodes sent during the partition must not arrive.
	f.Network.ResetConnections(survivor.Name)
	f.client.Close()
	f.Network.Heal()
	// The dry run would take a node that has not reconnected for a lost one.
	time.Sleep(5 * time.Second)
	plan := requireAdminCall(f.t, survivor, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
	return requireAdminCall(f.t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: plan.LostNodes, ShouldRecreate: true})
}

// The lost entries delete a key, close the epochs and store a body. The outsider has seen them as a gateway.
func TestRecoveryToAnEarlierEpochKeepsEveryReferencedBody(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, follower, survivor := f.getShardMachines()
		outsider := excludeMachines(f.ListMachines(), leader, follower, survivor)[0]
		f.putObjects(outsider, 2)
		f.requireHealed()
		f.Partition(survivor)
		restored := f.objects[formatKey(0)]
		f.deleteObject(outsider, formatKey(0))
		f.closeOpenEpochs()
		f.waitUntil("the lost history collects the body", time.Minute, func() bool { return len(f.listBodies(leader)) == 1 })
		f.putObject(outsider, "lost", objectSize)
		late := f.storeBody("late", makeBody(objectSize), leader, follower)
		leader.Kill()
		follower.Kill()
		f.recoverLostMajority(survivor)
		f.objects[formatKey(0)], f.objects["lost"], f.objects["late"] = restored, nil, nil

		require.ErrorIs(t, f.commitCommand(outsider, late), object.ErrChunkEpoch)
		f.putObject(outsider, "after", objectSize)
		f.closeOpenEpochs()
		require.ErrorIs(t, f.commitCommand(outsider, late), object.ErrNoReceiptQuorum)
		f.startMachines(f.AddMachine())
		time.Sleep(10 * time.Minute)
		f.requireHealed()
	})
}

// The learner has applied the closing of epochs that the recovery opens again, and it has the last copy of a body.
// The control group keeps its majority, so the recovery does not remove the learner's node, and maintenance makes
// that node the only target.
func TestLearnerThatMissesARecoveryDiscardsItsLostEntries(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 8}, func(t *testing.T, f *fixture) {
		leader, drained, survivor := f.getShardMachines()
		f.putObjects(leader, 1)
		f.requireHealed()
		syncs := f.stallSegments(disktest.OpSync, excludeMachines(f.ListMachines(), leader, drained, survivor)...)
		requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		time.Sleep(20 * time.Second)
		require.Len(t, excludeMachines(f.listVoters(cluster.ControlGroup), drained), 5)
		learner := f.findMachine(f.getMembership(onlyShard).Learners[0])
		for _, m := range excludeMachines(f.ListMachines(), leader, drained, survivor, learner) {
			requireAdminCall(t, leader, adminapi.SetMaintenance, adminapi.NodeFlagRequest{Node: m.Name, IsSet: true})
		}
		survivor.WipeBodies()
		for range 4 {
			f.closeOpenEpochs()
		}
		time.Sleep(time.Second)
		drained.Kill()
		syncs.release()
		f.waitUntil("the learner has the body", time.Minute, func() bool { return len(f.listBodies(learner)) == 1 })
		leader.Kill()
		learner.Stop()
		f.startMachines(survivor)
		f.recoverLostMajority(survivor)

		// A complete survivor would remove its retiring members before the learner's node becomes a target.
		syncs = f.stallSegments(disktest.OpSync, survivor)
		f.startMachines(learner)
		time.Sleep(time.Minute)
		require.Len(t, f.GetMap().GetPlacement(onlyShard).Nodes, 2)
		syncs.release()
		f.putObjects(survivor, 3)
		time.Sleep(2 * time.Minute)
		require.NoError(t, learner.GetExitError())
		require.Zero(t, f.getMetric(learner, "kavrel_repair_orphan_bodies_total"))
		for _, m := range excludeMachines(f.ListRunningMachines(), survivor, learner) {
			requireAdminCall(t, survivor, adminapi.SetMaintenance, adminapi.NodeFlagRequest{Node: m.Name})
		}
		f.requireHealed()
	})
}

func TestRecoveredShardRegainsItsVotersWhileABodyIsLost(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, survivor := f.getShardMachines()
		f.putObject(leader, "lost", objectSize)
		f.requireHealed()
		leader.Kill()
		follower.Kill()
		survivor.WipeBodies()
		f.startMachines(survivor)
		f.recoverLostMajority(survivor)
		leader.Wipe()
		follower.Wipe()
		f.startMachines(leader, follower)
		time.Sleep(time.Minute)
		require.Len(t, f.listVoters(onlyShard), 3)
		require.Len(t, f.listVoters(cluster.ControlGroup), 3)
		f.putObject(survivor, "after", objectSize)
		survivor.Kill()
		f.requireObject(leader, "after")
	})
}
