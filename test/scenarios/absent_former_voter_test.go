package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestChunksAreNotLostUntilAnAbsentFormerVoterIsRemoved(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(3)
		f.startMachines(voters...)
		f.requireNotHealed(voters[0], time.Minute)
		status := requireAdminCall(t, voters[0], adminapi.GetStatus, adminapi.Empty{})
		require.Equal(t, adminapi.HealthUnavailable, status.Health)
		require.Zero(t, status.Repair.LostChunks)
		require.EqualValues(t, 3, status.Repair.UnreachableChunks)

		requireAdminCall(t, voters[0], adminapi.RemoveNode, adminapi.RemoveRequest{Node: former.Name, IsForced: true})
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("chunks_lost")))
	})
}
