package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Every witness of first restarts, and no machine reboots.
func TestNodesStoppedInTurnServeWithoutTheSecondVoter(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6} {
		runScenario(t, simcluster.Config{NodeCount: nodeCount}, func(t *testing.T, f *fixture) {
			first, absent, last := f.getShardMachines()
			f.putObjects(first, 3)
			f.requireHealed()
			others := excludeMachines(f.ListMachines(), first, absent, last)
			for _, m := range slices.Concat([]*machine{first, absent, last}, others) {
				m.Stop()
			}
			f.startMachines(append(others, first, last)...)
			time.Sleep(10 * time.Second)
			f.requireObjects(first, last)
			f.putObjects(first, 3)
		})
	}
}

// The only running voter has changed its lineage since the stop of first, which keeps its marker.
func TestRestartServesBesideAVoterThatRestartedMeanwhile(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		first, restarted, failed := f.getShardMachines()
		f.putObjects(first, 3)
		f.requireHealed()
		first.Stop()
		restarted.Stop()
		f.startMachines(restarted)
		time.Sleep(10 * time.Second)
		failed.Kill()
		f.startMachines(first)
		time.Sleep(10 * time.Second)
		f.requireObjects(first, restarted)
		f.putObjects(first, 3)
	})
}

func TestRollingRestartServesBesideAFailedNode(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6} {
		runScenario(t, simcluster.Config{NodeCount: nodeCount, ShardCount: 8}, func(t *testing.T, f *fixture) {
			failed, gateway, _ := f.getShardMachines()
			f.putObjects(gateway, 16)
			f.requireHealed()
			failed.Kill()
			for _, m := range f.ListRunningMachines() {
				m.Stop()
				f.startMachines(m)
				time.Sleep(10 * time.Second)
				f.requireObjects(m)
			}
		})
	}
}

// The first start redeems its tickets, and crashes before a voter can confirm it.
func TestCrashAfterTheRedemptionServesBesideAFailedVoter(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 8}, func(t *testing.T, f *fixture) {
		restarted, late, failed := f.getShardMachines()
		f.putObjects(restarted, 3)
		f.requireHealed()
		restarted.Stop()
		late.Kill()
		failed.Kill()
		f.startMachines(restarted)
		time.Sleep(10 * time.Second)
		restarted.Kill()
		f.startMachines(restarted, late)
		time.Sleep(10 * time.Second)
		f.requireObjects(restarted, late)
	})
}
