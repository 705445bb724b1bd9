package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The command of release 0.4.0 returns the state without the fields that it lacks, so each child would be new at each step.
func TestVerificationByAnEarlierReleaseIsRefusedAfterASplit(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		asked := f.GetMachine(0)
		f.putObjects(asked, 5)
		continueWithoutNewFields := func() (*adminapi.Verification, error) {
			v := requireAdminCall(t, asked, adminapi.StartVerify, adminapi.VerifyRequest{})
			v.FormatVersion, v.ChildShards = 0, nil
			return simcluster.CallAdmin(t.Context(), asked, adminapi.ContinueVerify, v)
		}
		_, err := continueWithoutNewFields()
		require.NoError(t, err)

		f.splitShard(onlyShard)
		_, err = continueWithoutNewFields()
		require.ErrorContains(t, err, "start it again")
		f.requireSplitCluster()
	})
}
