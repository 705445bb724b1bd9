package multiraft

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func (c *testCluster) readUnprovenValues(index int) (values []string) {
	host := c.nodes[index].host
	logs, err := host.ListUnprovenLogs()
	require.NoError(c.t, err)
	require.Equal(c.t, len(logs) > 0, HasUnprovenLog(host.config.Metadata, testGroup))
	for _, log := range logs {
		require.NoError(c.t, host.ScanUnprovenLog(log, 0, func(_ uint64, data []byte) (bool, error) {
			values = append(values, string(data))
			return true, nil
		}))
	}
	return values
}

func TestEarlierRecoveryKeepsTheWritesOfRestoredVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNode(movedNodeIndex)
		moved := c.getGroup(movedNodeIndex)
		require.NoError(t, moved.ForceMembership(t.Context(), []cluster.ReplicaID{moved.replica}, RecoveryFloor{}))
		synctest.Wait()
		c.crashNode(movedNodeIndex)
		c.startNodes(0, 1, 2)
		c.write("restored")
		c.readValues(0)
		learner := c.addLearnerOnFirstNode()
		require.Equal(t, learner, c.getGroup(0).replica)
		require.Equal(t, []string{"restored"}, c.readUnprovenValues(0))
	})
}

func TestVoterOfBothMembershipsKeepsAnUnappliedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 3)
		c.write("old")
		c.waitForRegistrations()
		c.crashNodes(0, 1, 2)
		images := []*vfs.MemFS{c.captureImage(0), c.captureImage(1), c.captureImage(2)}
		c.startNodes(0, 1, 2)
		c.replaceVoter(1, 3)
		c.replaceVoter(2, 4)
		c.waitForRegistrations()
		c.crashNodes(0, 1, 2)
		for range 10 {
			c.write(slices.Repeat([]string{"moved"}, 10)...)
			synctest.Wait()
			c.crashNodes(3, 4)
			c.startNodes(3, 4)
		}
		c.waitForRegistrations()
		c.crashNodes(3, 4)
		for index, image := range images {
			*c.nodes[index] = testNode{disk: image, runtime: vfs.NewMem()}
		}
		c.startNodes(0, 1, 2)
		c.readValues(0)
		c.readValues(1)
		c.waitForRegistrations()
		c.write("restored")
		c.crashNodes(0, 1, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNodes(3, 4, 2)
		c.waitForLeader()
		for _, index := range []int{0, 1} {
			c.startNode(index)
			time.Sleep(time.Minute)
		}
		require.NotContains(t, c.readValues(0), "restored")
		for _, index := range []int{0, 1} {
			require.Equal(t, []string{"restored"}, c.readUnprovenValues(index))
		}
	})
}

func TestLastHolderKeepsAnUnappliedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNodes(0, 1, 2)
		c.readValues(0)
		c.waitForRegistrations()
		c.crashNode(1)
		c.write("restored")
		c.crashNodes(0, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNodes(2, 0)
		learner := c.addLearnerOnFirstNode()
		c.startNode(1)
		time.Sleep(time.Minute)
		require.Equal(t, learner, c.getGroup(0).replica)
		require.Equal(t, []string{"restored"}, c.readUnprovenValues(0))
	})
}

func TestRestoredVotersKeepAWriteThatIsOnlyInTheirLogs(t *testing.T) {
	for _, version := range []uint32{cluster.Version3, cluster.Version4} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := moveAndRestoreVoters(t, 3)
				c.setClusterVersion(version)
				c.startNodes(0, 1, 2)
				c.readValues(0)
				c.waitForRegistrations()
				c.crashNode(2)
				c.write("restored")
				c.crashNodes(0, 1)
				c.startNode(0)
				learner := c.addLearnerOnFirstNode()
				require.Equal(t, learner, c.getGroup(0).replica, "the former voter waits for its silent peers")
				c.crashNode(0)
				c.startNode(0)
				require.Equal(t, []string{"restored"}, c.readUnprovenValues(0))
				require.Len(t, c.readValues(0), 101)

				logs, err := c.nodes[0].host.ListUnprovenLogs()
				require.NoError(t, err)
				require.NoError(t, c.nodes[0].host.DeleteUnprovenLog(logs[0]))
				require.False(t, HasUnprovenLog(c.nodes[0].store, testGroup))
			})
		})
	}
}

func TestRestoredVotersKeepTheirWriteAfterALaggingOneWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNodes(0, 1, 2)
		c.readValues(0)
		c.waitForRegistrations()
		c.crashNode(0)
		c.write("restored")
		c.crashNodes(1, 2)
		c.startNode(0)
		learner := c.addLearnerOnFirstNode()
		require.Equal(t, learner, c.getGroup(0).replica)
		for _, index := range []int{1, 2} {
			c.startNode(index)
			time.Sleep(time.Minute)
			if group := c.getGroup(index); group == nil || !group.GetStatus().State.IsDiverged() {
				require.Equal(t, []string{"restored"}, c.readUnprovenValues(index))
			}
		}
	})
}

func TestFormerVoterIsReplacedWhileItsPeersAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 1)
		c.startNode(0)
		learner := c.addLearnerOnFirstNode()
		require.Equal(t, learner, c.getGroup(0).replica)
		require.Len(t, c.readValues(0), 101)
		require.False(t, HasUnprovenLog(c.nodes[0].store, testGroup))
	})
}

// replaceIsolatedLeader removes node 0, which has logged "uncommitted" as the leader, and returns once it has destroyed its replica.
func (c *testCluster) replaceIsolatedLeader(prepareReturn func(former *Group)) {
	former := c.getGroup(0)
	c.Network.Isolate(transporttest.GetHostName(0))
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	_, err := former.Propose(ctx, []byte("uncommitted"))
	require.Error(c.t, err)
	c.Network.ResetConnections(transporttest.GetHostName(0))
	c.removeFirstVoter()
	former.post(func() { prepareReturn(former) })
	c.Network.Heal()
	c.waitUntil("the former leader is destroyed", func() bool { return c.getGroup(0) == nil })
}

// removeFirstVoter removes node 0, which is absent, and then truncates the log.
func (c *testCluster) removeFirstVoter() {
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) {
		next.OutgoingVoters, next.Retiring, next.Voters = next.Voters, next.Voters[:1], next.Voters[1:]
	}))
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) { next.Retiring = nil }))
	c.write(slices.Repeat([]string{"later"}, 100)...)
}

func TestReplacedLeaderKeepsOnlyTheEntriesOfATermThatTheShardLacks(t *testing.T) {
	for _, hasTermRecord := range []bool{false, true} {
		t.Run(fmt.Sprint("hasTermRecord=", hasTermRecord), func(t *testing.T) {
			runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
				c.transferLeadership(1)
				c.transferLeadership(0)
				expected := []string{"uncommitted"}
				if hasTermRecord {
					c.write("first", "second")
					expected = nil
				}
				c.replaceIsolatedLeader(func(*Group) {})
				require.Equal(t, expected, c.readUnprovenValues(0))
			})
		})
	}
}

func TestReplicaThatIsOlderThanEveryRecordKeepsItsState(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.transferLeadership(0)
		c.write(slices.Repeat([]string{"earlier"}, 50)...)
		c.replaceIsolatedLeader(func(former *Group) { former.storage.terms = termHistory{} })
		host := c.nodes[0].host
		logs, err := host.ListUnprovenLogs()
		require.NoError(t, err)
		require.Len(t, logs, 1)
		require.True(t, logs[0].HasState())
		rowCount, prefix := 0, metastore.SpaceState.MakeGroupKey(testGroup)
		require.NoError(t, host.scanTableFile(getUnprovenPath(c.nodes[0].store, logs[0].getFileName()), prefix, metastore.GetPrefixEnd(prefix), func(_, _ []byte) error {
			rowCount++
			return nil
		}))
		require.Equal(t, 51, rowCount)
	})
}

func TestVoterThatARecoveryRemovedKeepsTheWritesThatTheSurvivorLacks(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.transferLeadership(1)
		c.write("common")
		c.readValues(0)
		c.crashNode(0)
		c.write("first", "second")
		c.crashNodes(1, 2)
		c.startNode(0)
		require.NoError(t, c.getGroup(0).ForceMembership(t.Context(), []cluster.ReplicaID{c.getGroup(0).replica}, RecoveryFloor{}))
		c.startNode(1)
		c.waitUntil("the removed voter is destroyed", func() bool { return c.getGroup(1) == nil })
		require.Equal(t, []string{"first", "second"}, c.readUnprovenValues(1))
	})
}
