package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// messageCounts counts what one node receives.
type messageCounts struct{ raft, heartbeats, notices atomic.Int32 }

func countMessages(host *Host) *messageCounts {
	counts := &messageCounts{}
	host.config.Endpoint.Receive(raftMethod, func(from cluster.NodeID, payload []byte) {
		counts.raft.Add(1)
		host.receiveMessage(from, payload)
	})
	host.config.Endpoint.Receive(heartbeatMethod, func(from cluster.NodeID, payload []byte) {
		var heartbeat nodeHeartbeat
		if codec.Unmarshal(payload, &heartbeat) == nil && heartbeat.IsNotice {
			counts.notices.Add(1)
		} else {
			counts.heartbeats.Add(1)
		}
		host.receiveHeartbeat(from, payload)
	})
	return counts
}

// countDuring returns the Raft messages, the heartbeats and the notices that arrive within duration.
func (m *messageCounts) countDuring(duration time.Duration) []int32 {
	m.raft.Store(0)
	m.heartbeats.Store(0)
	m.notices.Store(0)
	time.Sleep(duration)
	return []int32{m.raft.Load(), m.heartbeats.Load(), m.notices.Load()}
}

// addGroups creates groupCount more groups with the voters of testGroup, and moves their leaders to the node at leader.
func (c *testCluster) addGroups(groupCount, leader int) (groups []*Group) {
	membership := c.getGroup(leader).GetStatus().Membership
	for id := testGroup + 1; id <= testGroup+cluster.GroupID(groupCount); id++ {
		for _, node := range c.nodes {
			require.NoError(c.t, node.host.Bootstrap(id, membership, nil))
		}
		groups = append(groups, c.nodes[leader].host.GetGroup(id))
	}
	for _, group := range groups {
		c.waitUntil("the group has its leader", func() bool {
			for _, node := range c.nodes {
				node.host.GetGroup(group.id).TransferLeadership(group.replica)
			}
			return group.GetTermView().IsLeading
		})
	}
	return groups
}

func TestQuiescentGroupsShareOneHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		groups := c.addGroups(20, leader)
		follower := c.nodes[(leader+1)%3].host
		counts, electionCount := countMessages(follower), c.nodes[leader].host.CountWonElections()

		time.Sleep(time.Minute + heartbeatInterval/7)
		require.Equal(t, []int32{0, 4, 0}, counts.countDuring(4*time.Second), "an idle node halves its heartbeats")
		for _, group := range groups {
			go func() { _, _ = group.Propose(context.Background(), []byte("value")) }()
		}
		require.Equal(t, []int32{int32(len(groups)), 0, 1}, counts.countDuring(2*maxNoticeDelay))
		for _, group := range groups {
			require.Equal(t, group.GetStatus().AppliedIndex, follower.GetGroup(group.id).GetStatus().AppliedIndex)
		}
		require.Equal(t, []int32{0, 8, 0}, counts.countDuring(4*time.Second))

		c.crashNode((leader + 2) % 3)
		c.write("value")
		time.Sleep(time.Minute)
		require.Equal(t, []int32{0, 4, 0}, counts.countDuring(4*time.Second), "a failed follower causes no ticks")
		require.Equal(t, electionCount, c.nodes[leader].host.CountWonElections())

		c.startNode((leader + 2) % 3)
		c.waitUntil("the restarted follower has the entry that it missed", func() bool {
			return c.getGroup((leader+2)%3).GetStatus().AppliedIndex == c.getGroup(leader).GetStatus().AppliedIndex
		})
	})
}

func TestVersion3SendsOnlyRaftMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 3, 3, cluster.Version3)
		leader := c.waitForLeader()
		time.Sleep(time.Minute + heartbeatInterval/7)
		counts := countMessages(c.nodes[(leader+1)%3].host)
		c.write("value")
		require.Equal(t, []int32{9, 0, 0}, counts.countDuring(4*time.Second))
	})
}

func TestFollowersReplaceAQuiescentLeaderThatIsSilentOrBlocked(t *testing.T) {
	for name, fail := range map[string]func(c *testCluster, leader int){
		"silent": func(c *testCluster, leader int) {
			for _, node := range c.nodes {
				node.host.config.Endpoint.Receive(heartbeatMethod, func(from cluster.NodeID, payload []byte) {
					if from != c.Endpoints[leader].Node() {
						node.host.receiveHeartbeat(from, payload)
					}
				})
			}
		},
		"blocked": func(c *testCluster, leader int) {
			group := c.getGroup(leader)
			group.post(func() { <-group.ctx.Done() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3, 3)
				leader := c.waitForLeader()
				time.Sleep(time.Minute + heartbeatInterval/7)
				follower := c.getGroup((leader + 1) % 3)
				term := follower.GetStatus().Term
				fail(c, leader)
				time.Sleep(leaderTimeout + voteTimeout)
				require.Greater(t, follower.GetTermView().Term, term)
			})
		})
	}
}

func TestQuiescentLeaderStepsDownWithoutAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.getGroup(c.waitForLeader())
		time.Sleep(time.Minute)
		for _, method := range []string{heartbeatAnswerMethod, raftMethod} {
			leader.host.config.Endpoint.Receive(method, func(cluster.NodeID, []byte) {})
		}
		time.Sleep(2*quorumTimeout + heartbeatInterval)
		require.False(t, leader.GetStatus().IsLeader)
	})
}

func TestFollowerThatLostAnAppendReceivesItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		time.Sleep(time.Minute)
		follower := c.getGroup((leader + 1) % 3)
		var hasDropped atomic.Bool
		follower.host.config.Endpoint.Receive(raftMethod, func(from cluster.NodeID, payload []byte) {
			if received, _ := parseEnvelope(payload); received.message.GetType() != raftpb.MsgApp || hasDropped.Swap(true) {
				follower.host.receiveMessage(from, payload)
			}
		})
		c.write("value")
		time.Sleep(idleHeartbeatInterval + 2*maxNoticeDelay)
		require.True(t, hasDropped.Load())
		require.Equal(t, c.getGroup(leader).GetStatus().AppliedIndex, follower.GetStatus().AppliedIndex)
	})
}

// The deposed leader's last entry has the index that its successor has committed.
func TestNoticeCommitsNoEntryOfAnEarlierTerm(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		follower := c.getGroup((c.waitForLeader() + 1) % 3)
		commitIndexes, err := callInGroup(t.Context(), follower, func() [2]uint64 {
			state, leader := follower.storage.state, new(uint64(follower.GetStatus().Leader))
			follower.stepPeerMessage(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: leader, Term: &state.Term, Index: &state.Last.Index, LogTerm: &state.Last.Term,
				Entries: []*raftpb.Entry{{Term: &state.Term, Index: new(state.Last.Index + 1)}},
			})
			follower.stepPeerMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: leader, Term: new(state.Term + 1)})
			follower.stepNotice(groupPosition{Term: state.Term + 1, Commit: state.Last.Index + 1})
			follower.processReady()
			return [2]uint64{state.Commit, follower.storage.state.Commit}
		})
		require.NoError(t, err)
		require.Equal(t, commitIndexes[0], commitIndexes[1])
	})
}

func FuzzReceiveHeartbeat(f *testing.F) {
	f.Add(codec.Marshal(&nodeHeartbeat{Positions: []groupPosition{{Group: testGroup, Term: 2, Commit: 1 << 40}}}))
	f.Add(codec.Marshal(&heartbeatAnswer{UnmatchedGroups: []cluster.GroupID{testGroup}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			leader := c.waitForLeader()
			follower := (leader + 1) % 3
			c.nodes[follower].host.receiveHeartbeat(c.Endpoints[leader].Node(), payload)
			c.nodes[leader].host.receiveHeartbeatAnswer(c.Endpoints[follower].Node(), payload)
			c.write("value")
			require.Equal(t, []string{"value"}, c.readValues(follower))
		})
	})
}
