package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// runWithStoppedCluster calls test with the stopped nodes of a cluster whose version is 2 and held.
func runWithStoppedCluster(t *testing.T, test func(t *testing.T, c *testCluster, voters, others []*testNode)) {
	runWithNodes(t, 0, 0, func(t *testing.T, c *testCluster) {
		for range 4 {
			c.startWithVersion(cluster.Version2, c.addNode(3))
		}
		c.initialize(4)
		_, err := c.nodes[0].UpdateSettings(t.Context(), func(settings *cluster.Settings) error {
			settings.IsUpgradeHeld = true
			return nil
		})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		voters, others := c.splitByControlRole()
		for _, node := range c.nodes {
			require.ErrorIs(t, node.CheckMap(), ErrObsoleteVersion)
			node.stop()
		}
		test(t, c, voters, others)
	})
}

func (c *testCluster) startWithVersion(version uint32, nodes ...*testNode) {
	for _, node := range nodes {
		node.stop()
		node.config.MaxClusterVersion = version
		c.start(node)
	}
}

func hasSupportedVersion(m *cluster.Map) bool { return m.ClusterVersion == cluster.SupportedVersion }

func TestObsoleteVersionRisesDespiteAbsentNodesAndTheHold(t *testing.T) {
	runWithStoppedCluster(t, func(t *testing.T, c *testCluster, voters, others []*testNode) {
		startTime := time.Now()
		c.startWithVersion(cluster.SupportedVersion, voters[:2]...)
		c.waitForMaps(voters[:2], hasSupportedVersion)
		m := voters[0].GetMap()
		require.NoError(t, voters[0].CheckMap())
		require.False(t, m.Settings.IsUpgradeHeld)
		require.WithinRange(t, time.UnixMilli(m.CallFenceUnixMilli), startTime.Truncate(time.Second), time.Now())

		c.startWithVersion(cluster.SupportedVersion, voters[2], others[0])
		c.waitForMaps(c.nodes, func(later *cluster.Map) bool { return later.CallFenceUnixMilli == m.CallFenceUnixMilli })
	})
}

func TestObsoleteVersionStaysWhileAnEarlierReleaseAnswers(t *testing.T) {
	runWithStoppedCluster(t, func(t *testing.T, c *testCluster, voters, others []*testNode) {
		c.startWithVersion(cluster.Version2, others[0])
		c.startWithVersion(cluster.SupportedVersion, voters...)
		require.ErrorIs(t, voters[0].CheckObsoletePeers(voters[0].services.Endpoint), ErrObsoletePeer)
		time.Sleep(time.Minute)
		require.EqualValues(t, cluster.Version2, voters[0].GetMap().ClusterVersion)
		require.True(t, voters[0].GetMap().Settings.IsUpgradeHeld)

		others[0].stop()
		c.waitForMaps(voters, hasSupportedVersion)
	})
}

func TestEmptyNodeDoesNotJoinAClusterOfAnObsoleteVersion(t *testing.T) {
	runWithStoppedCluster(t, func(t *testing.T, c *testCluster, voters, _ []*testNode) {
		c.startWithVersion(cluster.Version2, c.nodes...)
		joiner := c.addNode(3)
		c.start(joiner)
		time.Sleep(time.Minute)
		require.Len(t, joiner.Failure(), 1)
		require.ErrorIs(t, <-joiner.Failure(), ErrObsoletePeer)
		require.Len(t, voters[0].GetMap().Nodes, 4)
	})
}

func TestRiseFromAServingVersionFencesNoCall(t *testing.T) {
	runWithNodes(t, 0, 0, func(t *testing.T, c *testCluster) {
		for range 3 {
			c.startWithVersion(cluster.Version3, c.addNode(3))
		}
		c.initialize(4)
		c.startWithVersion(cluster.SupportedVersion, c.nodes...)
		c.waitForMaps(c.nodes, hasSupportedVersion)
		require.Zero(t, c.nodes[0].GetMap().CallFenceUnixMilli)
	})
}
