package scenarios

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// splitSteps says for each step of the first split whether the node of the parent's leader has seen it.
var splitSteps = map[string]func(phase cluster.SplitPhase, parent, child shard.SplitState) bool{
	"requested": func(cluster.SplitPhase, shard.SplitState, shard.SplitState) bool { return true },
	"copying":   func(_ cluster.SplitPhase, _, child shard.SplitState) bool { return child.PageCount > 0 },
	"cut":       func(_ cluster.SplitPhase, parent, _ shard.SplitState) bool { return parent.HasRange() },
	"activated": func(_ cluster.SplitPhase, _, child shard.SplitState) bool { return child.HasRange() },
	"published": func(phase cluster.SplitPhase, _, _ shard.SplitState) bool { return phase >= cluster.SplitInheriting },
	"finished":  func(phase cluster.SplitPhase, _, _ shard.SplitState) bool { return phase == cluster.SplitFinished },
}

// runAtEachSplitStep stores objects, and calls scenario with a function that splits onlyShard up to one step.
func runAtEachSplitStep(t *testing.T, scenario func(f *fixture, splitToStep func() (leader, follower, other *machine))) {
	for name, isReached := range splitSteps {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				f.putObjects(f.GetMachine(0), splitKeyCount)
				f.requireHealed()
				scenario(f, func() (leader, follower, other *machine) {
					leader, follower, other = f.getShardMachines()
					f.requestSplit(onlyShard)
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					require.True(t, simcluster.WaitUntil(ctx, 200*time.Microsecond, func() bool {
						synctest.Wait()
						return isReached(f.GetMap().Shards[firstChild].GetSplitPhase(), f.readShardState(leader, onlyShard).Split, f.readShardState(leader, firstChild).Split)
					}))
					return leader, follower, other
				})
				f.requireSplitCluster()
				f.putObjects(f.ListRunningMachines()[0], splitKeyCount/2)
				// The bodies that either side has released are deleted by then.
				time.Sleep(10 * time.Minute)
				f.requireSplitCluster()
			})
		})
	}
}

// startWriter writes new keys until the result is called. That repeats each write whose outcome is unknown.
func (f *fixture) startWriter() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writer sync.WaitGroup
	var failedKeys []string
	writer.Go(func() {
		for index := 0; ctx.Err() == nil && index < 60; index++ {
			key, body := fmt.Sprint("concurrent", index), makeBody(objectSize)
			if f.objects[key] = body; send(f.GetMachine(index%3), http.MethodPut, key, body).Status != http.StatusOK {
				failedKeys = append(failedKeys, key)
			}
		}
	})
	return func() {
		cancel()
		writer.Wait()
		require.NoError(f.t, f.WaitHealed(healTimeout))
		for _, key := range failedKeys {
			f.requireStatus(http.StatusOK, f.GetMachine(0), http.MethodPut, key, f.objects[key])
		}
	}
}

func TestSplitLosesNothingAfterAFaultAtAnyStep(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, leader, follower *machine, image simcluster.Disks){
		"leader killed": func(_ *fixture, leader, _ *machine, _ simcluster.Disks) { leader.Kill() },
		"leader wiped":  func(_ *fixture, leader, _ *machine, _ simcluster.Disks) { leader.Wipe() },
		"leader isolated": func(f *fixture, leader, _ *machine, _ simcluster.Disks) {
			f.Partition(leader)
		},
		"bodies wiped":      func(_ *fixture, _, follower *machine, _ simcluster.Disks) { follower.WipeBodies() },
		"follower restored": func(_ *fixture, _, follower *machine, image simcluster.Disks) { follower.RestoreImage(image) },
		"power cut": func(f *fixture, _, _ *machine, _ simcluster.Disks) {
			for _, m := range f.ListMachines() {
				m.CutPower(0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachSplitStep(t, func(f *fixture, splitToStep func() (*machine, *machine, *machine)) {
				images := map[*machine]simcluster.Disks{}
				for _, m := range f.ListMachines() {
					images[m] = m.CaptureImage()
				}
				stopWriter := f.startWriter()
				leader, follower, _ := splitToStep()
				injectFault(f, leader, follower, images[follower])
				time.Sleep(20 * time.Second)
				f.Network.Heal()
				f.startMachines(excludeMachines(f.ListMachines(), f.ListRunningMachines()...)...)
				stopWriter()
			})
		})
	}
}

func TestKeysAreServedWhileTheLeaderOfASplitStaysDown(t *testing.T) {
	runAtEachSplitStep(t, func(f *fixture, splitToStep func() (*machine, *machine, *machine)) {
		leader, follower, _ := splitToStep()
		leader.Kill()
		startTime := time.Now()
		f.requireObjects(follower)
		require.Less(f.t, time.Since(startTime), 10*time.Second)
		f.startMachines(leader)
	})
}

// The survivor has the state of the step, and the lost nodes have finished the split.
func TestRecoveryToAnyStepOfASplitLosesNothing(t *testing.T) {
	for survivorIndex, name := range []string{"leader survives", "follower survives"} {
		t.Run(name, func(t *testing.T) {
			runAtEachSplitStep(t, func(f *fixture, splitToStep func() (*machine, *machine, *machine)) {
				leader, follower, other := splitToStep()
				machines := []*machine{leader, follower, other}
				survivor, image := machines[survivorIndex], machines[survivorIndex].CaptureImage()
				f.waitForSplits()
				survivor.RestoreImage(image)
				lost := slices.Delete(machines, survivorIndex, survivorIndex+1)
				f.recoverOn(survivor, lost)
				for _, m := range lost {
					m.Wipe()
				}
				f.startMachines(lost...)
			})
		})
	}
}

// The outsider's map has the children, of which the survivor knows nothing. Its replica of their ancestor has all their rows.
func TestRecoveryFromBeforeSeveralSplitsRefillsTheChildren(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		f.putObjects(f.GetMachine(0), 2*splitKeyCount)
		f.requireHealed()
		leader, follower, survivor := f.getShardMachines()
		image := survivor.CaptureImage()
		f.splitShard(f.splitShard(onlyShard))
		f.splitShard(onlyShard)
		leader.Kill()
		follower.Kill()
		survivor.RestoreImage(image)
		f.startMachines(survivor)
		f.recoverLostMajority(survivor)
		leader.Wipe()
		follower.Wipe()
		f.startMachines(leader, follower)
		f.requireSplitCluster()
		require.Equal(t, 4, f.GetMap().CountShards())
		time.Sleep(codingTimeout)
		f.requireSplitCluster()
	})
}

// A rebuilt body index has no links, so the only copies of the child's bodies are orphans in the parent's space.
func TestChildFindsItsBodiesAfterALossOfTheBodyIndex(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), splitKeyCount)
		f.splitShard(f.splitShard(onlyShard))
		time.Sleep(codingTimeout)
		f.requireSplitCluster()
		holder := f.GetMachine(0)
		holder.WipeMetadata()
		f.wipeBodies(f.GetMachine(1), f.GetMachine(2))
		f.startMachines(holder)
		f.requireSplitCluster()
		time.Sleep(codingTimeout)
		f.requireSplitCluster()
	})
}
