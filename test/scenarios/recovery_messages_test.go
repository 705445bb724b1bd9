package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestIntactMetadataOfAReplacedIncarnationIsNotCalledDamaged(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 4}, func(t *testing.T, f *fixture) {
		_, other := f.replaceAllShardVoters()
		f.recoverLostMajority(other)
		status := requireAdminCall(t, other, adminapi.GetStatus, adminapi.Empty{})
		require.False(t, hasProblem("metadata_quarantined")(status), "problems: %v", status.Problems)
		require.True(t, hasProblem("former_metadata_kept")(status), "problems: %v", status.Problems)
	})
}

func TestRecoveryPlanNamesANodeThatHasNotJoined(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		replaced, lost, survivor := f.getShardMachines()
		survivor.Stop()
		f.putObjects(replaced, 5)
		lost.Kill()
		require.NoError(t, replaced.GetNode().Metadata.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		for range 8 {
			require.NoError(t, replaced.GetNode().Metadata.Set(metastore.SpaceNode.MakeNamedKey("padding"), makeBody(8<<10), nil))
		}
		replaced.Kill()
		f.damageMetadata(replaced, ".log", func([]byte) []byte { return nil })
		f.startMachines(survivor, replaced)
		time.Sleep(10 * time.Second)
		plan := requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
		require.NotContains(t, f.GetMap().Nodes, replaced.GetNode().Endpoint.Node())
		require.NotNil(t, plan.Groups[1].Quarantined)
		require.Equal(t, replaced.Name, plan.Groups[1].Quarantined.Node)
	})
}

func TestLoserOfConcurrentRecoveriesNamesTheOtherRecovery(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		_, outsider, lost := f.loseControlMajority(func(*machine) {})
		err := errors.Join(async.Map([]*machine{outsider, outsider}, func(m *machine) error {
			_, err := simcluster.CallAdmin(t.Context(), m, adminapi.Recover, &adminapi.RecoverRequest{LostNodes: listMachineNames(lost)})
			return err
		})...)
		require.ErrorContains(t, err, "group "+cluster.ControlGroup.String())
		require.NotContains(t, err.Error(), "release")
		require.ErrorContains(t, err, "another recovery")
		f.requireRecoveredCluster(outsider)
	})
}
