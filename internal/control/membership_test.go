package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// wipeAndWait restarts node with an empty disk and returns the first map that has no replica on its old ID.
func wipeAndWait(c *testCluster, node *testNode) *cluster.Map {
	oldID := node.config.Node
	c.wipe(node)
	c.start(node)
	c.waitForMaps(c.nodes, func(m *cluster.Map) bool {
		return m.IsGone(oldID) && placement.GetDrainProgress(m, oldID).WaitingCount == 0
	})
	return node.GetMap()
}

func settleAll(c *testCluster, node *testNode) {
	for group, current := range node.GetMap().IteratePlacements {
		require.NoError(c.t, node.ReportSettled(c.t.Context(), group, current.Version))
	}
}

func setReplaceAfter(c *testCluster, replaceAfter time.Duration) {
	_, err := c.nodes[0].UpdateSettings(c.t.Context(), func(settings *cluster.Settings) error {
		settings.ReplaceAfter = replaceAfter
		return nil
	})
	require.NoError(c.t, err)
}

func TestWipedControlLeaderThatKeptItsBodiesGetsItsShardsBack(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, c *testCluster) {
		voters, _ := c.splitByControlRole()
		leader := voters[slices.IndexFunc(voters, func(node *testNode) bool { return node.getControlGroup().GetStatus().IsLeader })]
		leader.storedBytes.Store(1 << 20)
		m := wipeAndWait(c, leader)
		require.Equal(t, 12, countShards(m, leader.config.Node))
		require.Equal(t, cluster.MoveRebuild, m.Control.Reason)
	})
}

func TestRebuildIsSpreadAndRefilledAfterwards(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, c *testCluster) {
		_, others := c.splitByControlRole()
		node := others[0]
		require.LessOrEqual(t, countShards(wipeAndWait(c, node), node.config.Node), 3)
		settleAll(c, node)
		time.Sleep(rebalanceDelay)
		c.waitUntil("the refill", time.Minute, func() bool {
			settleAll(c, node)
			return countShards(node.GetMap(), node.config.Node) == 12
		})
	})
}

func TestWipedSoleSeedIsInvited(t *testing.T) {
	runWithNodes(t, 3, 1, func(_ *testing.T, c *testCluster) {
		c.initialize(3)
		wipeAndWait(c, c.nodes[0])
	})
}

func TestOldImageOfAWipedNodeIsToldSo(t *testing.T) {
	runWithCluster(t, 4, func(_ *testing.T, c *testCluster) {
		node := c.nodes[3]
		oldID, oldFileSystem := node.config.Node, node.fileSystem
		wipeAndWait(c, node)
		node.stop()
		node.config.Node, node.fileSystem = oldID, oldFileSystem
		c.start(node)
		c.requireFailure(node, ErrNodeReplaced)
	})
}

func TestDuplicateNameIsRefusedUntilItsHolderIsRemoved(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		original, duplicate := c.nodes[3], c.addNode(3)
		duplicate.config.Name = original.config.Name
		c.start(duplicate)
		c.requireFailure(duplicate, ErrDuplicateName)
		require.False(t, c.nodes[0].GetMap().IsGone(original.config.Node))

		duplicate.stop()
		original.stop()
		c.waitForMaps(c.nodes[:3], func(m *cluster.Map) bool { return m.Nodes[original.config.Node].IsDown })
		c.start(duplicate)
		c.requireFailure(duplicate, ErrDuplicateName)
		require.False(t, c.nodes[0].GetMap().IsGone(original.config.Node))

		duplicate.stop()
		require.NoError(t, c.nodes[0].RemoveNode(t.Context(), original.config.Name, false))
		c.start(duplicate)
		c.waitForMaps(c.listNodesExcept(original), func(m *cluster.Map) bool { return m.Nodes[duplicate.config.Node] != nil })
	})
}

func TestRestartRegistersAddressAndZone(t *testing.T) {
	runWithCluster(t, 4, func(_ *testing.T, c *testCluster) {
		node := c.nodes[3]
		node.stop()
		node.hostName, node.config.Zone = "moved", "other"
		c.start(node)
		c.waitForMaps(c.nodes, func(m *cluster.Map) bool {
			record := m.Nodes[node.config.Node]
			return record.PeerAddress == "moved:7000" && record.Zone == "other" && !record.IsDown
		})
	})
}

func TestLostNodeIsReplacedAndTakesItsShardsBack(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
		setReplaceAfter(c, 10*time.Second)
		node := c.nodes[4]
		id, survivors := node.config.Node, c.listNodesExcept(node)
		require.NoError(t, node.SetMaintenance(t.Context(), node.config.Name, true))
		node.stop()
		time.Sleep(20 * time.Second)
		m := c.nodes[0].GetMap()
		require.True(t, m.Nodes[id].IsDown)
		require.Equal(t, cluster.NodeActive, m.Nodes[id].State)

		require.NoError(t, c.nodes[0].SetMaintenance(t.Context(), node.config.Name, false))
		c.waitForMaps(survivors, func(m *cluster.Map) bool { return m.Nodes[id].State == cluster.NodeLost && countShards(m, id) == 0 })
		c.start(node)
		c.waitForMaps(c.nodes, func(m *cluster.Map) bool { return m.Nodes[id].State == cluster.NodeActive && countShards(m, id) == 12 })
	})
}

func TestNodeWithoutAUsableDiskCountsAsDown(t *testing.T) {
	runWithCluster(t, 3, func(_ *testing.T, c *testCluster) {
		node := c.nodes[2]
		for _, isBroken := range []bool{true, false} {
			node.isDiskBroken.Store(isBroken)
			c.waitForMaps(c.nodes, func(m *cluster.Map) bool { return m.Nodes[node.config.Node].IsDown == isBroken })
		}
	})
}

func TestDrainCancelAndRemove(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		voters, others := c.splitByControlRole()
		operator, node, ctx := voters[0], others[0], t.Context()
		id, name := node.config.Node, node.config.Name
		require.ErrorIs(t, operator.RemoveNode(ctx, name, false), ErrUnsafe)
		require.ErrorIs(t, operator.DrainNode(ctx, "unknown"), ErrNoSuchNode)
		transfers, err := operator.PreviewDrain(ctx, name)
		require.NoError(t, err)
		require.Len(t, transfers, 12)

		require.NoError(t, operator.DrainNode(ctx, name))
		require.ErrorIs(t, operator.DrainNode(ctx, operator.config.Name), ErrUnsafe)
		c.waitForMaps(c.nodes, func(m *cluster.Map) bool { return countShards(m, id) == 12-placement.MaxMovesPerNode })
		require.NoError(t, operator.CancelDrain(ctx, name))
		c.waitForMaps(c.nodes, func(m *cluster.Map) bool { return countShards(m, id) == 12 })

		require.NoError(t, operator.DrainNode(ctx, name))
		c.waitUntil("the end of the drain", time.Minute, func() bool {
			settleAll(c, operator)
			return placement.GetDrainProgress(operator.GetMap(), id).IsSafeToRemove()
		})
		require.NoError(t, operator.RemoveNode(ctx, name, false))
		c.requireFailure(node, ErrNodeRemoved)
	})
}

func TestRecoveredControlGroupReplacesTheMapsThatItNames(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		voters, others := c.splitByControlRole()
		survivor, gateway, ctx := voters[0], others[0], t.Context()
		survivor.stop()
		bucket, err := gateway.CreateBucket(ctx, nil, cluster.Bucket{Name: "photos"})
		require.NoError(t, err)
		exported, err := gateway.Export(ctx)
		require.NoError(t, err)
		voters[1].stop()
		voters[2].stop()
		gateway.stop()
		c.start(survivor)

		require.NoError(t, survivor.RecoverControlGroup(ctx, Recovery{
			ID: NewRecoveryID(), Voter: cluster.NewReplicaID(survivor.config.Node, 256), Kept: survivor.history.getBranch(),
			ReplacedMaps: []cluster.MapLink{gateway.GetMap().GetPosition().GetLink()},
		}))
		c.start(gateway)
		live := []*testNode{survivor, gateway}
		c.waitForMaps(live, func(m *cluster.Map) bool { return m.Version > exported.Version && len(m.Buckets) == 0 })

		replaced, err := gateway.ReadReplacedMap()
		require.NoError(t, err)
		require.NoError(t, gateway.Import(ctx, replaced))
		c.waitForMaps(live, func(m *cluster.Map) bool { return len(m.Buckets) == 1 && m.Buckets["photos"].ID == bucket.ID })
	})
}
