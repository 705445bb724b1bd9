package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// runOnSettledCluster runs test once every voter has the write "old" and the lineages of the others.
func runOnSettledCluster(t *testing.T, voterCount int, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, voterCount, voterCount)
		c.write("old")
		c.waitForRegistrations()
		test(t, c)
	})
}

func (*testCluster) waitForRegistrations() { time.Sleep(2 * (probeTimeout + maxProbeRetryInterval)) }

func (c *testCluster) crashNodes(indexes ...int) {
	for _, index := range indexes {
		c.crashNode(index)
	}
}

func (c *testCluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		c.startNode(index)
	}
}

// stopNode stops the node at index cleanly, and returns the error of its host.
func (c *testCluster) stopNode(index int) error {
	c.nodes[index].host.PrepareStop()
	return c.closeNode(index)
}

func (c *testCluster) closeNode(index int) error {
	node := c.nodes[index]
	require.NoError(c.t, c.Endpoints[index].Close())
	err := node.host.Close()
	require.NoError(c.t, node.store.Close())
	node.host = nil
	return err
}

// requireWriteSurvives requires the group to wait for the nodes at holders, which alone have the write "new".
func (c *testCluster) requireWriteSurvives(holders ...int) {
	c.t.Helper()
	c.requireNoLeader(20 * time.Second)
	c.startNodes(holders...)
	for index := range c.nodes {
		require.Equal(c.t, []string{"old", "new"}, c.readValues(index))
	}
}

// moveToOtherHost restarts node 1 with another runtime directory. restore puts back its disk and marker of before.
func moveToOtherHost(c *testCluster) (restore func()) {
	c.crashNode(1)
	node := c.nodes[1]
	image, runtime := c.captureImage(1), node.runtime
	rebootNodes(c, 1)
	c.readValues(1)
	return func() { node.disk, node.runtime = image, runtime }
}

func TestPeerExposesAnOldMarkerDespiteADelayedRequest(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		delayed := probeRequest{Group: testGroup, Lineage: c.getGroup(1).lineage.Load().ID, ExpectedRecord: drawLineageID()}
		restore := moveToOtherHost(c)
		_, err := c.nodes[2].host.handleProbe(t.Context(), c.Endpoints[1].Node(), &delayed)
		require.NoError(t, err)
		c.crashNode(2)
		c.write("new")
		c.crashNodes(0, 1)
		restore()
		c.startNodes(1, 2)
		c.requireWriteSurvives(0)
	})
}

func TestVoterThatMissedAFullCheckCannotConfirmAloneAmongFive(t *testing.T) {
	runOnSettledCluster(t, 5, func(_ *testing.T, c *testCluster) {
		c.crashNode(4)
		restore := moveToOtherHost(c)
		c.crashNode(3)
		c.write("new")
		c.crashNodes(0, 1, 2)
		restore()
		c.startNodes(1, 3, 4)
		c.requireWriteSurvives(0, 2)
	})
}

func TestCrashedVotersConfirmEachOther(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.crashNodes(0, 1, 2)
		c.startNodes(0, 1)
		c.write("first")
		c.crashNode(0)
		c.startNode(2)
		require.Equal(t, []string{"old", "first"}, c.readValues(2))
	})
}

func TestRestoredVoterLearnsTheLineagesThatItForgot(t *testing.T) {
	runOnSettledCluster(t, 3, func(_ *testing.T, c *testCluster) {
		image := c.captureImage(2)
		restore := moveToOtherHost(c)
		c.waitForRegistrations()
		c.crashNode(2)
		c.nodes[2].disk = image
		c.startNode(2)
		c.readValues(2)
		c.waitForRegistrations()
		c.Network.Isolate(transporttest.GetHostName(2))
		c.write("new")
		c.crashNodes(0, 1)
		restore()
		c.Network.ResetConnections(transporttest.GetHostName(2))
		c.Network.Reconnect(transporttest.GetHostName(2))
		c.startNode(1)
		c.requireWriteSurvives(0)
	})
}

func TestVoterThatMissedATokenStartConfirmsALaterCrash(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		require.NoError(t, c.stopNode(1))
		rebootNodes(c, 1)
		c.write("first")
		c.startNode(2)
		c.waitForRegistrations()
		c.crashNodes(0, 1)
		c.startNode(1)
		require.Equal(t, []string{"old", "first"}, c.readValues(1))
	})
}

func TestCleanStopBesideAllVotersKeepsTheMarker(t *testing.T) {
	for _, absent := range []int{0, 2} {
		runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
			require.NoError(t, c.stopNode(1))
			c.crashNode(absent)
			c.startNode(1)
			require.Equal(t, []string{"old"}, c.readValues(1))
		})
	}
}

func TestCleanRebootWithTwoOfFiveVotersAbsent(t *testing.T) {
	runOnSettledCluster(t, 5, func(t *testing.T, c *testCluster) {
		c.crashNodes(3, 4)
		require.NoError(t, c.stopNode(1))
		c.crashNode(0)
		rebootNodes(c, 1)
		c.startNode(0)
		require.Equal(t, []string{"old"}, c.readValues(1))
	})
}

func TestOnlyTheHolderConfirmsAStartWithAToken(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		require.NoError(t, c.stopNode(1))
		c.crashNode(0)
		c.startNodes(1, 2)
		c.requireNoLeader(20 * time.Second)
		require.Equal(t, []cluster.NodeID{c.Endpoints[0].Node()}, c.getGroup(1).GetStatus().AwaitedNodes)
		c.getGroup(1).SkipVoter(c.Endpoints[0].Node())
		require.Equal(t, []string{"old"}, c.readValues(1))
	})
}

func TestHolderThatMayHaveBeenRestoredConfirmsNoToken(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		require.NoError(t, c.stopNode(1))
		rebootNodes(c, 0, 1)
		c.requireNoLeader(20 * time.Second)
		require.True(t, c.getGroup(1).GetStatus().State.IsChecking())
		c.startNode(2)
		require.Equal(t, []string{"old"}, c.readValues(1))
	})
}

func TestVotersThatStopTogetherRestartWithoutTheThird(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		c.nodes[0].host.PrepareStop()
		require.NoError(t, c.stopNode(1))
		require.NoError(t, c.closeNode(0))
		c.startNodes(0, 1)
		require.Equal(t, []string{"old"}, c.readValues(1))
	})
}

// unwritableFile has the effect of a crash between a sync and the write of the marker.
type unwritableFile struct{ vfs.File }

func (unwritableFile) WriteAt([]byte, int64) (int, error) { return 0, vfs.ErrUnsupported }

func TestTokenThatTheMarkerMissedIsNotUsable(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.crashNode(2)
		c.waitForRegistrations()
		node := c.nodes[1]
		earlierImage, marker := c.captureImage(1), node.host.writer.marker
		marker.file = unwritableFile{marker.file}
		require.ErrorIs(t, c.stopNode(1), vfs.ErrUnsupported)
		tokenImage := c.captureImage(1)
		c.crashNode(0)
		node.disk = earlierImage
		c.startNodes(1, 2)
		c.write("new")
		c.crashNode(1)
		// Node 0 passes its check, but receives no entry.
		c.crashNode(2)
		c.startNode(0)
		answer := probeAnswer{Record: c.getGroup(0).lineage.Load().ID}
		probeMethod.Handle(c.RestartNode(t, 2), func(context.Context, cluster.NodeID, *probeRequest) (*probeAnswer, error) { return &answer, nil })
		c.waitUntil("node 0 is confirmed", func() bool { return !c.getGroup(0).GetStatus().State.IsChecking() })
		c.Hosts[2].Crash()
		node.disk = tokenImage
		rebootNodes(c, 1)
		c.requireWriteSurvives(2)
	})
}

func TestLostSyncPositionStartsTheFullCheckWithoutARollback(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.nodes[1].store.Delete(makeSyncPositionKey(), pebble.Sync))
		c.crashNodes(1, 0)
		c.startNode(1)
		c.requireNoLeader(10 * time.Second)
		c.getGroup(1).SkipVoter(c.Endpoints[0].Node())
		require.Equal(t, []string{"old"}, c.readValues(1))
	})
}
