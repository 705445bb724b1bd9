package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestCleanRebootServesAfterAnotherNodeFailedDuringIt(t *testing.T) {
	for _, nodeCount := range []int{4, 6, 12} {
		runScenario(t, simcluster.Config{NodeCount: nodeCount, ShardCount: 24}, func(t *testing.T, f *fixture) {
			failed, rebooted, third := f.getShardMachines()
			f.putObjects(third, 48)
			f.requireHealed()
			rebooted.Stop()
			rebooted.CutPower(0)
			failed.CutPower(0)
			f.startMachines(rebooted)
			time.Sleep(10 * time.Second)
			f.requireObjects(rebooted, third)
			f.putObjects(rebooted, 48)
			f.startMachines(failed)
			f.requireHealed()
		})
	}
}

// The first start commits with b. The second one finds c, which has not heard of the first.
func TestCopyOfAWitnessedStopStartsOnlyOnce(t *testing.T) {
	for name, disturbWitness := range map[string]func(m *machine, image simcluster.Disks){
		"running witnesses":   func(*machine, simcluster.Disks) {},
		"restarted witnesses": func(m *machine, _ simcluster.Disks) { m.Kill() },
		"rebooted witnesses":  func(m *machine, _ simcluster.Disks) { m.CutPower(0) },
		"restored witnesses":  func(m *machine, image simcluster.Disks) { m.RestoreImage(image) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
				a, b, c := f.getShardMachines()
				controlVoters := f.listVoters(cluster.ControlGroup)
				a.Stop()
				image, witnessImages := a.CaptureImage(), map[*machine]simcluster.Disks{}
				for _, m := range excludeMachines(f.ListMachines(), a, b, c) {
					witnessImages[m] = m.CaptureImage()
				}
				// A leader would send c the write, or expose the restore by a heartbeat.
				c.Kill()
				a.CutPower(0)
				f.startMachines(a)
				f.putObjects(b, 2)
				b.Kill()
				a.RestoreImage(image)
				a.CutPower(100)
				for m, witnessImage := range witnessImages {
					disturbWitness(m, witnessImage)
				}
				f.startMachines(excludeMachines(f.ListMachines(), append(f.ListRunningMachines(), b)...)...)
				f.requireUnavailable(formatKey(0), a, c)
				f.startMachines(b)
				// The placement is random, and a restored majority of the control group is outside the fault model.
				if name == "restored witnesses" && len(excludeMachines(controlVoters, b, c)) > len(controlVoters)/2 {
					f.recoverControlGroupIfRolledBack(b)
				}
				f.requireHealed()
			})
		})
	}
}

// recoverControlGroupIfRolledBack follows the advice of status, and fails if a shard needs the recovery too.
func (f *fixture) recoverControlGroupIfRolledBack(asked *machine) {
	f.t.Helper()
	if f.WaitHealed(time.Minute) == nil {
		return
	}
	require.True(f.t, hasProblem("rolled_back")(requireAdminCall(f.t, asked, adminapi.GetStatus, adminapi.Empty{})))
	plan := requireAdminCall(f.t, asked, adminapi.Recover, adminapi.RecoverRequest{})
	require.Len(f.t, plan.Groups, 1)
	require.Equal(f.t, cluster.ControlGroup.String(), plan.Groups[0].Group)
}

// No witness learns of the first start, and c is restored to before its answer to that full check.
func TestTicketsNeedAVoterThatWasNotRestored(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 8}, func(t *testing.T, f *fixture) {
		a, b, c := f.getShardMachines()
		a.Stop()
		c.Stop()
		images := []simcluster.Disks{a.CaptureImage(), c.CaptureImage()}
		f.Partition(a, b, c)
		f.startMachines(a, c)
		time.Sleep(20 * time.Second)
		f.putObjects(b, 2)
		for index, m := range []*machine{a, c} {
			m.RestoreImage(images[index])
			m.CutPower(100)
		}
		// The skip applies to c alone, and stands for any start of c in a new lineage.
		b.Kill()
		f.Network.Heal()
		f.startMachines(a, c)
		time.Sleep(10 * time.Second)
		c.GetNode().Host.GetGroup(onlyShard).SkipVoter(getAwaitedNode(t, c))
		f.requireUnavailable(formatKey(0), a, c)
		// The marker of the previous start matches, but it has not observed the time since the stop.
		a.Kill()
		f.startMachines(a)
		f.requireUnavailable(formatKey(0), a, c)
	})
}

func getAwaitedNode(t *testing.T, m *machine) cluster.NodeID {
	nodes := m.GetNode().Host.GetGroup(onlyShard).GetStatus().AwaitedNodes
	require.Len(t, nodes, 1)
	return nodes[0]
}
