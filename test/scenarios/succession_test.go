package scenarios

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// quarantineAllMetadata restarts machines together, each with damage in its log that follows every write of the cluster.
func (f *fixture) quarantineAllMetadata(machines ...*machine) {
	for _, m := range machines {
		for range 8 {
			require.NoError(f.t, m.GetNode().Metadata.Set(metastore.SpaceNode.MakeNamedKey("padding"), makeBody(8<<10), pebble.Sync))
		}
	}
	for _, m := range machines {
		m.Kill()
	}
	for _, m := range machines {
		f.damageMetadata(m, ".log", func(content []byte) []byte { return bytes.Replace(content, []byte("padding"), []byte("PADDING"), 1) })
		require.NoError(f.t, m.Start())
	}
	time.Sleep(time.Minute)
	for _, m := range machines {
		require.Nil(f.t, m.GetNode().Control.GetMap())
	}
}

func TestRecoveryAfterEveryNodeHasQuarantinedItsMetadata(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount          int
		isLost, hasGateway bool
	}{
		"one node": {nodeCount: 1}, "six nodes": {nodeCount: 6}, "a lost node": {nodeCount: 3, isLost: true}, "an intact gateway": {nodeCount: 3, hasGateway: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{NodeCount: test.nodeCount, ShardCount: 4, ConfigureNode: func(m *machine, config *node.Config) {
				config.IsGatewayOnly = m.Index == test.nodeCount
			}}
			runScenario(t, config, func(t *testing.T, f *fixture) {
				machines := f.ListMachines()
				asked, lostNames := machines[0], []string{}
				if test.hasGateway {
					asked = f.AddMachine()
					f.startMachines(asked)
				}
				f.putObjects(machines[0], 40)
				f.deleteObject(machines[0], formatKey(0))
				f.requireHealed()
				if test.isLost {
					machines[2].Kill()
					machines, lostNames = machines[:2], []string{machines[2].Name}
				}
				f.quarantineAllMetadata(machines...)

				problem := requireAdminCall(t, machines[0], adminapi.GetStatus, adminapi.Empty{}).Problems[0]
				require.Contains(t, problem.Message, "metadata.suspect-")
				require.Contains(t, problem.Action, "cluster recover")
				require.NotContains(t, problem.Action, "cluster init")

				plan := requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
				require.Equal(t, lostNames, plan.LostNodes)
				require.Len(t, plan.Groups, 1+config.ShardCount)
				_, err := simcluster.CallAdmin(t.Context(), asked, adminapi.Recover, &adminapi.RecoverRequest{LostNodes: []string{machines[0].Name}})
				require.ErrorContains(t, err, "the absent voters are")
				for _, m := range machines {
					require.Nil(t, m.GetNode().Control.GetMap(), "neither a dry run nor a refused command changes a node")
				}

				requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{LostNodes: lostNames})
				if test.isLost {
					f.GetMachine(2).Wipe()
					f.startMachines(f.GetMachine(2))
				}
				f.putNewObjects(asked, 3)
				f.requireHealed()
			})
		})
	}
}

func TestRecoveryResumesAfterOnlyTheMapWasInstalled(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 20)
		f.requireHealed()
		f.quarantineAllMetadata(f.ListMachines()...)
		agent := f.GetMachine(0).GetNode().Control
		succession, err := agent.PlanSuccession(t.Context(), nil)
		require.NoError(t, err)
		succession.Successors = succession.Successors[:1]
		require.NoError(t, agent.InstallSuccession(t.Context(), succession))
		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		for _, m := range f.ListMachines() {
			require.NoError(t, m.Start())
		}
		// The collection of orphans would run meanwhile, and no shard references the bodies yet.
		time.Sleep(3 * time.Hour)
		requireAdminCall(t, f.GetMachine(1), adminapi.Recover, adminapi.RecoverRequest{})
		f.requireHealed()
	})
}

// The map of the returning node lacks a shard, whose keys its parent has removed.
func TestRecoveryPrefersAQuarantinedMapToThatOfALaggingNode(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), splitKeyCount)
		lagging := f.AddMachine()
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		f.startMachines(lagging)
		f.waitUntil("the node has joined", time.Minute, func() bool { return lagging.GetNode().Control.GetMap() != nil })
		lagging.Kill()
		f.splitShard(onlyShard)
		time.Sleep(5 * time.Second)
		f.quarantineAllMetadata(f.ListRunningMachines()...)
		f.startMachines(lagging)

		plan := requireAdminCall(t, lagging, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
		require.Len(t, plan.Groups, 3)
		requireAdminCall(t, lagging, adminapi.Recover, adminapi.RecoverRequest{})
		f.requireSplitCluster()
	})
}

func TestRecoveryFromAQuarantinedMapAnnouncesItsUpgradeAndNeedsEveryRelease(t *testing.T) {
	var upgradedCount atomic.Int64
	config := simcluster.Config{ConfigureNode: func(m *machine, config *node.Config) {
		config.IsGatewayOnly = m.Index == 3
		if int64(m.Index) >= upgradedCount.Load() {
			config.MaxClusterVersion = cluster.Version3
		}
	}}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		asked, gateway := f.GetMachine(0), f.AddMachine()
		f.startMachines(gateway)
		f.waitUntil("the gateway has joined", time.Minute, func() bool { return gateway.GetNode().Control.GetMap() != nil })
		f.putObjects(asked, 10)
		f.requireHealed()
		upgradedCount.Store(3)
		f.quarantineAllMetadata(f.ListMachines()[:3]...)
		_, err := simcluster.CallAdmin(t.Context(), asked, adminapi.Recover, &adminapi.RecoverRequest{})
		require.ErrorContains(t, err, "the release of node3 lacks")
		require.Nil(t, asked.GetNode().Control.GetMap())

		upgradedCount.Store(4)
		gateway.Stop()
		require.NoError(t, gateway.Start())
		time.Sleep(time.Minute)
		for _, isDryRun := range []bool{true, false} {
			require.True(t, requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: isDryRun}).IsUpgrade)
		}
		f.requireHealed()
	})
}

func TestNodeWithQuarantinedMetadataRecoversNothingBesideAMember(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.quarantineAllMetadata(f.ListMachines()[:2]...)
		_, err := simcluster.CallAdmin(t.Context(), f.GetMachine(0), adminapi.Recover, &adminapi.RecoverRequest{})
		require.ErrorContains(t, err, "node2 has; send the command there")
		require.NotContains(t, err.Error(), "cluster init")
	})
}
