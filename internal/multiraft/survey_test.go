package multiraft

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// rebootNodes restarts nodes together and without their markers.
func rebootNodes(c *testCluster, indexes ...int) {
	for _, index := range indexes {
		c.crashNode(index)
	}
	for _, index := range indexes {
		c.nodes[index].runtime = vfs.NewMem()
		c.startNode(index)
	}
}

// reportLastEntry replaces the node at index with one that only answers probes, with the stored end of its log.
func reportLastEntry(c *testCluster, index int, last *atomic.Pointer[EntryID]) {
	c.crashNode(index)
	probeMethod.Handle(c.RestartNode(c.t, index), func(context.Context, cluster.NodeID, *probeRequest) (*probeAnswer, error) {
		return &probeAnswer{Last: *last.Load()}, nil
	})
}

func TestRestoredReplicaWithTheLongestLogIsElected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("committed")
		leader := c.waitForLeader()
		first, second := (leader+1)%3, (leader+2)%3
		c.crashNode(first)
		c.crashNode(second)
		var image *vfs.MemFS
		for _, value := range []string{"in the image", "forgotten"} {
			image = c.captureImage(leader)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := c.getGroup(leader).Propose(ctx, []byte(value))
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		c.crashNode(leader)
		c.nodes[leader].disk = image
		c.startNode(leader)
		rebootNodes(c, first, second)
		require.Equal(t, []string{"committed", "in the image"}, c.readValues(first))
	})
}

// rebootBehindLongestLog reboots nodes 1 and 2, while node 0 only answers probes, with last as the end of its log.
func rebootBehindLongestLog(t *testing.T) (c *testCluster, last *atomic.Pointer[EntryID]) {
	c, last = newTestCluster(t, 3, 3), &atomic.Pointer[EntryID]{}
	c.write("committed")
	last.Store(&EntryID{Term: 100, Index: 100})
	reportLastEntry(c, 0, last)
	rebootNodes(c, 1, 2)
	return c, last
}

func TestCheckStopsWaitingForEntriesThatTheirHolderHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, last := rebootBehindLongestLog(t)
		c.requireNoLeader(10 * time.Second)
		// A power loss drops entries that were reported but not yet synced.
		last.Store(&EntryID{})
		require.Equal(t, []string{"committed"}, c.readValues(1))
	})
}

func TestCheckDoesNotWaitForTheEntriesOfALearner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 3)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) {
			next.Learners = []cluster.ReplicaID{cluster.NewReplicaID(c.Endpoints[3].Node(), next.Generation)}
		}))
		c.write("committed")
		// A leader sends entries before it has synced them, so after its power loss only the learner may have them.
		var last atomic.Pointer[EntryID]
		last.Store(&EntryID{Term: 100, Index: 100})
		reportLastEntry(c, 3, &last)
		c.crashNode(0)
		rebootNodes(c, 1, 2)
		time.Sleep(time.Second)
		rebootNodes(c, 0)
		require.Equal(t, []string{"committed"}, c.readValues(1))
	})
}

// The leader still counts the acknowledgement that the restored voter has forgotten, and reaches a third voter
// only after that one has answered the check.
func TestEntryThatCommitsAfterTheAnswersSurvivesAmongFive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 5)
		c.write("old")
		for index := range 5 {
			c.readValues(index)
		}
		leader := c.waitForLeader()
		restored := (leader + 1) % 5
		// hosts are the leader, the restored voter, the third voter and the two that never receive the entry.
		var hosts []string
		for offset := range 5 {
			hosts = append(hosts, transporttest.GetHostName((leader+offset)%5))
		}
		image := c.captureImage(restored)
		c.Network.Partition(hosts[:1], hosts[2:])
		outcome, group := make(chan error, 1), c.getGroup(leader)
		go func() {
			_, err := group.Propose(t.Context(), []byte("new"))
			outcome <- err
		}()
		time.Sleep(50 * time.Millisecond)
		c.crashNode(restored)
		c.Network.Partition(hosts[:1], hosts[1:2])
		c.nodes[restored].disk, c.nodes[restored].runtime = image, vfs.NewMem()
		c.startNode(restored)
		time.Sleep(200 * time.Millisecond)

		c.Network.Partition(hosts[2:3], []string{hosts[1], hosts[3], hosts[4]})
		c.Network.Unblock(hosts[0], hosts[2])
		c.Network.Unblock(hosts[2], hosts[0])
		require.NoError(t, <-outcome)
		time.Sleep(20 * time.Second)
		c.Network.Heal()
		// The restored voter's check ends with a new term, which would depose a leader during the next write.
		require.Equal(t, []string{"old", "new"}, c.readValues(restored))
		c.write("last")
		require.Equal(t, []string{"old", "new", "last"}, c.readValues(restored))
	})
}

func TestRebootedVotersOfFiveElectALeaderWithoutTheFifth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 5)
		c.write("first")
		c.crashNode(0)
		rebootNodes(c, 1, 2, 3, 4)
		c.write("second")
		// The rebooted voter is needed for the next majority.
		rebootNodes(c, 1)
		c.readValues(1)
		c.crashNode(2)
		c.write("third")
		require.Equal(t, []string{"first", "second", "third"}, c.readValues(1))
	})
}

func TestAnswerOfARolledBackVoterDoesNotCountAmongFive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 5)
		c.write("old")
		for index := range 5 {
			c.readValues(index)
		}
		firstImage, secondImage := c.captureImage(1), c.captureImage(2)
		c.crashNode(3)
		c.crashNode(4)
		c.write("new")
		for index := range 3 {
			c.crashNode(index)
		}
		// Only node 0 still has the write. Node 2 knows from its marker that it is rolled back, and node 1 does not.
		c.nodes[1].disk, c.nodes[1].runtime, c.nodes[2].disk = firstImage, vfs.NewMem(), secondImage
		for index := 1; index < 5; index++ {
			c.startNode(index)
		}
		c.requireNoLeader(20 * time.Second)
		require.Equal(t, []cluster.NodeID{c.Endpoints[0].Node()}, c.getGroup(1).GetStatus().AwaitedNodes)
		c.startNode(0)
		require.Equal(t, []string{"old", "new"}, c.readValues(1))
	})
}

func TestVoterThatAnsweredWithTheLongestLogAndCrashedIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := rebootBehindLongestLog(t)
		c.requireNoLeader(5 * time.Second)
		c.Hosts[0].Crash()
		c.requireNoLeader(10 * time.Second)
		for index := 1; index < 3; index++ {
			require.Equal(t, []cluster.NodeID{c.Endpoints[0].Node()}, c.getGroup(index).GetStatus().AwaitedNodes)
			c.getGroup(index).SkipVoter(c.Endpoints[0].Node())
		}
		require.Equal(t, []string{"committed"}, c.readValues(1))
	})
}

// replaceVoter moves the vote of the node at outgoing to the node at incoming, and removes the former.
func replaceVoter(c *testCluster, outgoing, incoming int) {
	var added cluster.ReplicaID
	for _, change := range []func(*cluster.Membership){
		func(next *cluster.Membership) {
			added = cluster.NewReplicaID(c.Endpoints[incoming].Node(), next.Generation)
			next.Learners = []cluster.ReplicaID{added}
		},
		func(next *cluster.Membership) {
			c.readValues(incoming)
			index := slices.Index(next.Voters, next.FindMember(c.Endpoints[outgoing].Node()))
			next.OutgoingVoters, next.Voters, next.Learners = next.Voters, slices.Clone(next.Voters), nil
			next.Voters[index] = added
		},
		func(next *cluster.Membership) { next.OutgoingVoters = nil },
	} {
		require.NoError(c.t, c.changeMembership(change))
	}
}

// Node 2 is restored to the first membership, node 0 has missed every change since, and node 1 has left the group.
func TestRestoredVoterElectsNoLeaderInAnObsoleteMembership(t *testing.T) {
	placement := &cluster.Placement{Version: 3, Nodes: []cluster.NodeID{3, 4, 5}}
	for name, leaveGroup := range map[string]func(*testCluster){
		"destroyed replica": func(c *testCluster) {
			c.waitUntil("the replica is destroyed", func() bool { return c.getGroup(1) == nil })
		},
		"wiped node": func(c *testCluster) {
			c.crashNode(1)
			successor := c.RestartNode(c.t, 1, func(_ int, config *transport.Config) { config.Node = 100 })
			probeMethod.Handle(successor, func(context.Context, cluster.NodeID, *probeRequest) (*probeAnswer, error) {
				return &probeAnswer{Placement: placement}, nil
			})
		},
		"wiped node without a map": func(c *testCluster) {
			c.crashNode(1)
			successor := c.RestartNode(c.t, 1, func(_ int, config *transport.Config) { config.Node = 100 })
			joinTime := time.Now().Add(10 * time.Second)
			probeMethod.Handle(successor, func(context.Context, cluster.NodeID, *probeRequest) (*probeAnswer, error) {
				if time.Now().Before(joinTime) {
					return &probeAnswer{}, nil
				}
				return &probeAnswer{Placement: placement}, nil
			})
		},
		"removed node": func(c *testCluster) {
			c.crashNode(1)
			clusterMap, removed := *c.Maps.GetMap(), *c.Maps.GetMap().Nodes[2]
			removed.State, clusterMap.Nodes = cluster.NodeGone, maps.Clone(clusterMap.Nodes)
			clusterMap.Nodes[removed.ID] = &removed
			clusterMap.Shards = slices.Repeat([]*cluster.Placement{placement}, int(testGroup)+1)
			c.Maps.SetMap(&clusterMap)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 5, 3)
				c.write("old")
				c.waitForRegistrations()
				image := c.captureImage(2)
				c.Network.Isolate(transporttest.GetHostName(0))
				replaceVoter(c, 0, 3)
				replaceVoter(c, 1, 4)
				c.write("new")
				leaveGroup(c)
				c.crashNodes(2, 3, 4)
				c.nodes[2].disk = image
				c.Network.ResetConnections(transporttest.GetHostName(0))
				c.Network.Reconnect(transporttest.GetHostName(0))
				rebootNodes(c, 2)
				c.requireNoLeader(20 * time.Second)
				status := c.getGroup(2).GetStatus()
				require.True(t, status.State.IsRolledBack() || len(status.AwaitedNodes) == 2, "the status names no cause")
				c.startNodes(3, 4)
				require.Equal(t, []string{"old", "new"}, c.readValues(2))
			})
		})
	}
}
