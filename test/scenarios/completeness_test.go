package scenarios

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// runSlowVoterUnderLoad runs scenario under write load. The voter slow stores no body as fast as a report waits for it.
func runSlowVoterUnderLoad(t *testing.T, scenario func(f *fixture, leader, follower, slow *machine)) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, follower, slow := f.getShardMachines()
		f.Network.SetConditions(transporttest.Conditions{Delay: 150 * time.Millisecond}, slow.Name)
		restoreDisk := slowDownVolumes(slow, 250*time.Millisecond, simcluster.VolumeBodies)
		defer restoreDisk()
		var writes sync.WaitGroup
		stopWrites := repeatFault(func() func() {
			writes.Go(func() { send(leader, http.MethodPut, fmt.Sprint("load", time.Now().UnixNano()), makeBody(objectSize)) })
			return func() {}
		}, 0, loadInterval)
		defer writes.Wait()
		defer stopWrites()
		time.Sleep(8 * time.Second)
		require.False(t, requireAdminCall(t, leader, adminapi.GetStatus, adminapi.Empty{}).IsHealed)
		scenario(f, leader, follower, slow)
		stopWrites()
		writes.Wait()
		restoreDisk()
		f.requireHealed()
	})
}

// pollHealed calls WaitHealed as the command does, at most callCount times.
func (f *fixture) pollHealed(m *machine, request *adminapi.WaitRequest, callCount int) bool {
	for range callCount {
		result := requireAdminCall(f.t, m, adminapi.WaitHealed, *request)
		if result.IsHealed {
			return true
		}
		request.ContinuationToken, request.MaxWaitMillis = result.ContinuationToken, 1000
	}
	return false
}

func TestWaitHealedEndsUnderLoadWithASlowVoter(t *testing.T) {
	runSlowVoterUnderLoad(t, func(f *fixture, leader, _, slow *machine) {
		earlierBodies := f.listBodies(leader)
		require.True(f.t, f.pollHealed(leader, &adminapi.WaitRequest{}, 10))
		require.Subset(f.t, f.listBodies(slow), earlierBodies)
	})
}

func TestWaitHealedRequiresLaterWritesOfAVoterThatCannotStoreThem(t *testing.T) {
	runScenario(t, simcluster.Config{ChunkSize: largeChunkSize}, func(t *testing.T, f *fixture) {
		leader, restarted, failing := f.getShardMachines()
		f.putObject(leader, "earlier", objectSize)
		f.requireHealed()
		restarted.Kill()
		var request adminapi.WaitRequest
		require.False(t, f.pollHealed(leader, &request, 1))
		f.startMachines(restarted)
		require.NoError(t, f.WaitHealed(healTimeout))
		failing.GetDisks().Bodies.SetCapacity(2 << 20)
		f.putLargeObjects(4 << 20)
		time.Sleep(5 * time.Second)
		require.False(t, f.pollHealed(leader, &request, 5))

		_, err := simcluster.CallAdmin(t.Context(), leader, adminapi.WaitHealed, &adminapi.WaitRequest{ContinuationToken: []byte("invalid")})
		require.ErrorContains(t, err, "continuation_token")
	})
}

func TestStopIsSafeUnderLoadWithASlowVoter(t *testing.T) {
	runSlowVoterUnderLoad(t, func(f *fixture, leader, follower, slow *machine) {
		for range 2 {
			earlierBodies := f.listBodies(leader)
			require.True(f.t, requireAdminCall(f.t, leader, adminapi.CheckStop, adminapi.StopRequest{Nodes: []string{follower.Name}}).IsSafe)
			require.Subset(f.t, f.listBodies(slow), earlierBodies)
		}
	})
}

func TestDrainEndsUnderLoadWithASlowVoter(t *testing.T) {
	runSlowVoterUnderLoad(t, func(f *fixture, leader, drained, _ *machine) {
		requireAdminCall(f.t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		f.waitUntil("the drained voter retires", 30*time.Second, func() bool {
			membership := f.getMembership(onlyShard)
			return len(membership.Retiring) > 0 && !membership.IsJoint()
		})
		drainedBodies := f.listBodies(drained)
		f.waitUntil("the drained voter is released", 30*time.Second, func() bool { return len(f.getMembership(onlyShard).Retiring) == 0 })
		for _, voter := range f.listVoters(onlyShard) {
			require.Subset(f.t, f.listBodies(voter), drainedBodies, "bodies on %s", voter)
		}
		f.waitUntil("the drain ends", 30*time.Second, func() bool {
			return requireAdminCall(f.t, leader, adminapi.GetDrainProgress, adminapi.NodeRequest{Node: drained.Name}).IsSafeToRemove
		})
	})
}
