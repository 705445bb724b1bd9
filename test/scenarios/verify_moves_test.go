package scenarios

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestVerifyComparesAShardWhoseLeaderMovesDuringAStep(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		formerVoters := f.listVoters(onlyShard)
		gateway := excludeMachines(f.ListMachines(), formerVoters...)[0]
		f.putObjects(gateway, 3)
		f.requireHealed()
		initial := *requireAdminCall(t, gateway, adminapi.StartVerify, adminapi.VerifyRequest{})
		cursors := slices.DeleteFunc(initial.Pending, func(cursor adminapi.VerifyCursor) bool {
			return cursor.Kind != adminapi.VerifyState || cluster.GroupID(cursor.Shard) != onlyShard
		})
		// The repetitions stand for many shards: each step compares until its deadline.
		initial.Pending = slices.Repeat(cursors, 3000)
		var verification *adminapi.Verification
		verifyError := make(chan error, 1)
		go func() {
			var err error
			verification, err = simcluster.CallAdmin(t.Context(), gateway, adminapi.ContinueVerify, &initial)
			verifyError <- err
		}()
		time.Sleep(50 * time.Millisecond)
		for _, voter := range formerVoters {
			requireAdminCall(t, gateway, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: voter.Name, IsSet: true})
		}
		require.NoError(t, <-verifyError)
		require.False(t, slices.Contains(formerVoters, f.waitForLeader(onlyShard)), "the move must end within the step")
		require.Zero(t, len(verification.Failed), "first failure: %v", verification.Failed[:min(1, len(verification.Failed))])
		require.Empty(t, verification.BadMetadata)
	})
}

// startVerifyAndDrain starts a verification of the bodies of three objects on four nodes, and then moves a replica from source to target.
func (f *fixture) startVerifyAndDrain() (verification *adminapi.Verification, source, target *machine) {
	voters := f.listVoters(onlyShard)
	source, target = voters[0], excludeMachines(f.ListMachines(), voters...)[0]
	f.putObjects(target, 3)
	f.requireHealed()
	verification = requireAdminCall(f.t, target, adminapi.StartVerify, adminapi.VerifyRequest{})
	verification.Pending = slices.DeleteFunc(verification.Pending, func(cursor adminapi.VerifyCursor) bool { return cursor.Kind != adminapi.VerifyBodies })
	requireAdminCall(f.t, target, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: source.Name, IsSet: true})
	f.waitUntil("the source has neither a replica nor bodies", healTimeout, func() bool {
		return source.GetNode().Host.GetGroup(onlyShard) == nil && len(f.listBodies(source)) == 0
	})
	return verification, source, target
}

func (f *fixture) reverseDrain(source, target *machine) {
	requireAdminCall(f.t, source, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: source.Name})
	requireAdminCall(f.t, source, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: target.Name, IsSet: true})
}

func (f *fixture) finishVerify(m *machine, verification *adminapi.Verification) *adminapi.Verification {
	for len(verification.Pending) > 0 {
		verification = requireAdminCall(f.t, m, adminapi.ContinueVerify, *verification)
	}
	return verification
}

func TestVerifyReadsTheNewVoterInsteadOfALearnerOnTheFormerNode(t *testing.T) {
	for _, corruptCount := range []int64{0, 1} {
		runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
			verification, source, target := f.startVerifyAndDrain()
			f.stallSegments(disktest.OpWrite, source)
			f.reverseDrain(source, target)
			f.waitUntil("the source has a learner with the references", healTimeout, func() bool { return len(f.listChunks(source)) == 3 })
			if corruptCount > 0 {
				f.rotBody(target, f.objects["key0"])
			}
			verification = f.finishVerify(target, verification)
			require.Zero(t, verification.MissingCount)
			require.Empty(t, verification.Failed)
			require.Equal(t, corruptCount, verification.CorruptCount)
			require.EqualValues(t, 9, verification.CopyCount)
		})
	}
}

func TestVerifyRereadsAReplicaThatReturnsDuringAStep(t *testing.T) {
	for _, corruptCount := range []int64{0, 1} {
		runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
			verification, source, target := f.startVerifyAndDrain()
			// The stalled read keeps the step open after the source's cursor has failed.
			stalled := excludeMachines(f.listVoters(onlyShard), target)[0]
			f.stallSegments(disktest.OpRead, stalled)
			verifyError := make(chan error, 1)
			go func() {
				var err error
				verification, err = simcluster.CallAdmin(t.Context(), source, adminapi.ContinueVerify, verification)
				verifyError <- err
			}()
			time.Sleep(6 * time.Second)
			f.reverseDrain(source, target)
			f.waitUntil("the source is a voter", time.Minute, func() bool { return slices.Contains(f.listVoters(onlyShard), source) })
			if corruptCount > 0 {
				f.rotBody(source, f.objects["key0"])
			}
			require.Empty(t, verifyError, "the step must outlast the move")
			f.releaseStalls()
			require.NoError(t, <-verifyError)
			verification = f.finishVerify(source, verification)
			require.Zero(t, verification.MissingCount)
			require.Empty(t, verification.Failed)
			require.Equal(t, corruptCount, verification.CorruptCount)
			require.EqualValues(t, 9, verification.CopyCount)
		})
	}
}

// A voter can answer the leader's request for a digest before it has received a Raft message of that leader.
func TestVerifyWaitsForAReturnedVoterToLearnTheLeader(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		initial := *requireAdminCall(t, f.GetMachine(0), adminapi.StartVerify, adminapi.VerifyRequest{})
		initial.Pending = slices.DeleteFunc(initial.Pending, func(cursor adminapi.VerifyCursor) bool {
			return cursor.Kind != adminapi.VerifyState || cluster.GroupID(cursor.Shard) != onlyShard
		})
		// The partitions end in different phases of the heartbeat interval.
		for round := range time.Duration(20) {
			f.requireHealed()
			former := f.waitForLeader(onlyShard)
			others := excludeMachines(f.ListMachines(), former)
			time.Sleep(round * 37 * time.Millisecond)
			f.Partition(former)
			f.waitUntil("a node suspects the former leader", 6*time.Second, func() bool {
				return slices.ContainsFunc(others, func(m *machine) bool { return m.GetNode().Endpoint.IsSuspected(former.GetNode().Endpoint.Node()) })
			})
			f.Network.Heal()
			time.Sleep(100 * time.Millisecond)
			require.Empty(t, f.finishVerify(others[0], &initial).Failed)
		}
	})
}

// startFragmentVerify codes objects on six nodes. Its verification has only the cursor of source, whose slot can move to target.
func (f *fixture) startFragmentVerify() (verification *adminapi.Verification, source, target *machine) {
	f.putCodedObjects(30, 8<<10)
	source, target = f.listHolders()[0], excludeMachines(f.ListMachines(), f.listHolders()...)[0]
	verification = requireAdminCall(f.t, target, adminapi.StartVerify, adminapi.VerifyRequest{})
	verification.Pending = slices.DeleteFunc(verification.Pending, func(cursor adminapi.VerifyCursor) bool {
		return cursor.Kind != adminapi.VerifyFragments || cursor.Node != source.Name
	})
	return verification, source, target
}

func (f *fixture) continueVerifyInBackground(m *machine, verification *adminapi.Verification) (waitForStep func() *adminapi.Verification) {
	verifyError := make(chan error, 1)
	go func() {
		var err error
		verification, err = simcluster.CallAdmin(f.t.Context(), m, adminapi.ContinueVerify, verification)
		verifyError <- err
	}()
	return func() *adminapi.Verification {
		require.Empty(f.t, verifyError, "the step must outlast the move")
		f.releaseStalls()
		require.NoError(f.t, <-verifyError)
		return verification
	}
}

func TestVerifyFollowsASlotThatMovesDuringItsRehash(t *testing.T) {
	runSmallCodingScenario(t, 6, func(t *testing.T, f *fixture) {
		verification, source, target := f.startFragmentVerify()
		expectedCount := len(f.listFragments(source))
		// The stalled reads are all that the rehash runs at once. Those of the move pass.
		var hasStarted atomic.Bool
		f.stallOperations([]*machine{source}, func(volume simcluster.Volume, operation disktest.Operation, _ string) bool {
			return volume == simcluster.VolumeBodies && operation == disktest.OpRead && !hasStarted.Load()
		})
		waitForStep := f.continueVerifyInBackground(target, verification)
		time.Sleep(100 * time.Millisecond)
		hasStarted.Store(true)
		requireAdminCall(t, target, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: source.Name, IsSet: true})
		f.waitUntil("the source has no fragment", time.Minute, func() bool { return len(f.listFragments(source)) == 0 })
		verification = f.finishVerify(target, waitForStep())
		require.Zero(t, verification.MissingCount)
		require.Empty(t, verification.Failed)
		require.EqualValues(t, expectedCount, verification.CopyCount)
	})
}

func TestVerifyRereadsASlotThatReturnsDuringAStep(t *testing.T) {
	runSmallCodingScenario(t, 6, func(t *testing.T, f *fixture) {
		verification, source, target := f.startFragmentVerify()
		expectedCount, stalled := len(f.listFragments(source)), f.listHolders()[1]
		stalledCursor := verification.Pending[0]
		stalledCursor.Node, stalledCursor.NodeID = stalled.Name, uint64(stalled.GetNode().Endpoint.Node())
		verification.Pending, expectedCount = append(verification.Pending, stalledCursor), expectedCount+len(f.listFragments(stalled))
		requireAdminCall(t, target, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: source.Name, IsSet: true})
		f.waitUntil("the source has no fragment", healTimeout, func() bool { return len(f.listFragments(source)) == 0 })
		// The stalled reads keep the step open after the source's cursor has failed.
		var hasStarted atomic.Bool
		f.stallOperations([]*machine{stalled}, func(volume simcluster.Volume, operation disktest.Operation, _ string) bool {
			return volume == simcluster.VolumeBodies && operation == disktest.OpRead && !hasStarted.Load()
		})
		waitForStep := f.continueVerifyInBackground(source, verification)
		time.Sleep(time.Second)
		hasStarted.Store(true)
		f.reverseDrain(source, target)
		f.waitUntil("the source holds the slot", time.Minute, func() bool { return f.listHolders()[0] == source })
		verification = f.finishVerify(source, waitForStep())
		require.Empty(t, verification.Failed)
		require.EqualValues(t, expectedCount, verification.CopyCount)
	})
}
