package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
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
