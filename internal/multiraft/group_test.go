package multiraft

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func makeValues(count, size int) (values []string) {
	for index := range count {
		values = append(values, fmt.Sprint(index, strings.Repeat("x", size)))
	}
	return values
}

func TestAcknowledgedEntriesSurviveCrashOfAllNodes(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, voterCount, voterCount)
			expected := makeValues(50, 1)
			c.write(expected...)
			for index := range voterCount {
				c.crashNode(index)
			}
			for index := range voterCount {
				c.startNode(index)
			}
			for index := range voterCount {
				require.Equal(t, expected, c.readValues(index))
			}
		})
	}
}

func TestFailoverDoesNotWaitForTimeoutAfterCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		for range 20 {
			time.Sleep(time.Second)
			leader, start := c.waitForLeader(), time.Now()
			c.crashNode(leader)
			c.write("value")
			require.Less(t, time.Since(start), leaderTimeout/2, "simulated time")
			c.startNode(leader)
		}
	})
}

// With jitter, either follower may notice the crash first, and either may have the longer log.
func TestFailoverAfterCrashTakesOneTermAndNoTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDelay = time.Millisecond
		c := newTestCluster(t, 3, 3)
		c.Network.SetConditions(transporttest.Conditions{Jitter: maxDelay})
		for round := range 100 {
			time.Sleep(time.Second)
			leader := c.waitForLeader()
			first, second := (leader+1)%3, (leader+2)%3
			c.Endpoints[first].PrepareConnection(c.Endpoints[second].Node(), transport.ClassMetadata)
			c.Endpoints[second].PrepareConnection(c.Endpoints[first].Node(), transport.ClassMetadata)
			time.Sleep(time.Second)
			group := c.getGroup(leader)
			term := group.GetStatus().Term
			go func() { _, _ = group.Propose(t.Context(), []byte("value")) }()
			time.Sleep(maxDelay * time.Duration(round) / 100)
			c.crashNode(leader)
			// The reset, two round trips of votes and the first append.
			time.Sleep(6 * maxDelay)
			for _, survivor := range []int{first, second} {
				require.Equal(t, term+1, c.getGroup(survivor).GetTermView().Term, "round %d", round)
			}
			c.startNode(leader)
		}
	})
}

func TestIgnoredPreVoteIsGrantedAfterTheLeaderTimeout(t *testing.T) {
	for firstOffset := range 2 {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			time.Sleep(time.Second)
			leader := c.waitForLeader()
			term := c.getGroup(leader).GetStatus().Term
			c.Network.Isolate(transporttest.GetHostName(leader))
			followers := []*Group{c.getGroup((leader + 1 + firstOffset) % 3), c.getGroup((leader + 2 - firstOffset) % 3)}
			for _, group := range followers {
				group.post(func() { group.suspectLeader(c.Endpoints[leader].Node()) })
				time.Sleep(60 * time.Millisecond)
			}
			require.Equal(t, term+1, followers[0].GetTermView().Term)
		})
	}
}

func TestIsolatedLeaderConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		isolated := c.waitForLeader()
		c.Network.Isolate(transporttest.GetHostName(isolated))
		require.Error(t, c.readIndex(isolated))
		_, err := c.getGroup(isolated).Propose(context.Background(), []byte("minority"))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		c.write("majority")
		c.Network.Heal()
		require.Equal(t, []string{"majority"}, c.readValues(isolated))
	})
}

func TestSwappedReplicaIsDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 3)
		c.write("before")
		outgoingIndex := (c.waitForLeader() + 1) % 3
		outgoing, learner := c.getGroup(outgoingIndex).replica, cluster.NewReplicaID(c.Endpoints[3].Node(), 2)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = []cluster.ReplicaID{learner} }))
		require.Equal(t, []string{"before"}, c.readValues(3))
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) {
			next.OutgoingVoters, next.Learners, next.Retiring = next.Voters, nil, []cluster.ReplicaID{outgoing}
			next.Voters = append(slices.DeleteFunc(slices.Clone(next.Voters), func(id cluster.ReplicaID) bool { return id == outgoing }), learner)
		}))
		c.crashNode(3)
		c.startNode(3)
		c.write("joint")
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
		c.crashNode(outgoingIndex)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Retiring = nil }))
		c.startNode(outgoingIndex)
		c.waitUntil("the removed replica is destroyed", func() bool { return c.getGroup(outgoingIndex) == nil })
		c.crashNode(c.waitForLeader())
		c.write("after")
		require.Equal(t, []string{"before", "joint", "after"}, c.readValues(c.waitForLeader()))
	})
}

func TestInvalidMembershipChangeIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		require.ErrorIs(t, c.changeMembership(func(next *cluster.Membership) { next.Generation = 1 }), ErrStaleMembership)
		require.ErrorContains(t, c.changeMembership(func(next *cluster.Membership) { next.Voters = next.Voters[:2] }), "cannot follow")
		require.ErrorContains(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = next.Voters[:1] }), "repeated")
		require.Equal(t, uint32(1), c.getGroup(0).GetStatus().Membership.Generation)
	})
}

func TestForcedMembershipRecoversLostMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 5)
		c.write("before")
		c.readValues(3)
		for index := range 3 {
			c.crashNode(index)
		}
		c.requireNoLeader(5 * time.Second)
		require.NoError(t, c.getGroup(3).ForceMembership(context.Background(), []cluster.ReplicaID{c.getGroup(3).replica, c.getGroup(4).replica}, RecoveryFloor{}))
		c.write("after")
		require.Equal(t, []string{"before", "after"}, c.readValues(4))
	})
}

func TestAbandonedReadsWithoutARoundAreBounded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var queue readQueue
	for range 3 * maxInboxLength {
		queue.add([]*readRequest{{ctx: ctx}})
	}
	require.LessOrEqual(t, len(queue.waiting), maxInboxLength)
}

func FuzzParseEnvelope(f *testing.F) {
	valid, err := envelope{testGroup, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(2))}}.appendTo(nil)
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if parsed, err := parseEnvelope(payload); err == nil {
			encoded, err := parsed.appendTo(nil)
			require.NoError(t, err)
			_, err = parseEnvelope(encoded)
			require.NoError(t, err)
		}
	})
}

func FuzzParseField(f *testing.F) {
	f.Add(appendField(nil, []byte("key")))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if field, rest, err := parseField(encoded); err == nil {
			require.Less(t, len(field)+len(rest), len(encoded))
		}
	})
}

func TestFollowerLearnsCommitIndexBeforeNextHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		follower := c.getGroup((leader + 1) % 3)
		for range 10 {
			index, err := c.getGroup(leader).Propose(t.Context(), []byte("value"))
			require.NoError(t, err)
			time.Sleep(maxNoticeDelay + 5*time.Millisecond)
			require.Equal(t, index, follower.GetStatus().AppliedIndex)
		}
	})
}

func TestNoFollowerConfirmsDeposedLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("value")
		leader := c.waitForLeader()
		view := c.getGroup(leader).GetTermView()
		require.True(t, view.IsLeading)
		followers := []*Group{c.getGroup((leader + 1) % 3), c.getGroup((leader + 2) % 3)}
		for _, follower := range followers {
			c.waitUntil("the follower confirms the term", func() bool { return follower.GetTermView() == TermView{Term: view.Term} })
		}
		c.crashNode(leader)
		c.waitForLeader()
		for _, follower := range followers {
			require.Greater(t, follower.GetTermView().Term, view.Term)
		}
	})
}
