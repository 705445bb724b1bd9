package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// delayWorkers keeps the queue of host filled with about delay of work, until ctx ends.
func delayWorkers(ctx context.Context, host *Host, delay time.Duration) {
	// The queue has 64 workers, and takes a longer task for a blocked one.
	const workerCount, taskDuration = 64, 4 * time.Millisecond
	var task func()
	task = func() {
		if ctx.Err() == nil {
			time.Sleep(taskDuration)
			host.workers.Go(task)
		}
	}
	for range workerCount * delay / taskDuration {
		host.workers.Go(task)
	}
}

func TestLeaderOutlastsLongQueuesOfItsFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leaderIndex := c.waitForLeader()
		leader := c.getGroup(leaderIndex)
		term := leader.GetTermView().Term
		for offset := 1; offset <= 2; offset++ {
			delayWorkers(t.Context(), c.nodes[(leaderIndex+offset)%3].host, 4*time.Second)
		}
		time.Sleep(4 * time.Second)
		_, err := leader.Propose(t.Context(), []byte("value"))
		require.NoError(t, err)
		require.Equal(t, term, leader.GetTermView().Term)
	})
}

func TestComparisonAllowsForTheQueuesOfTheMajorityOnly(t *testing.T) {
	const leaderDelay = 200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leaderIndex := c.waitForLeader()
		time.Sleep(time.Second)
		status := c.getGroup((leaderIndex + 1) % 3).GetStatus()
		leader, thirdVoter := status.Leader.Node(), status.listThirdVoters(status.Leader)[0]
		measured := nodeDelays{leader: leaderDelay, thirdVoter: time.Millisecond}
		for backloggedNode, isSlower := range map[cluster.NodeID]bool{leader: true, thirdVoter: false} {
			var queues queueDelays
			queues.recordReport(backloggedNode, leaderDelay)
			require.Equal(t, isSlower, measured.isSlowerThanMajority(status, status.Leader, &queues), "backlog on node %s, leader on %s", backloggedNode, leader)
		}
	})
}

func TestElectionEndsDespiteLongQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		first, second := c.getGroup((leader+1)%3), c.getGroup((leader+2)%3)
		term := first.GetTermView().Term
		delayWorkers(t.Context(), first.host, 1500*time.Millisecond)
		delayWorkers(t.Context(), second.host, 1500*time.Millisecond)
		time.Sleep(2 * time.Second)
		c.crashNode(leader)
		c.waitUntil("a survivor leads", func() bool { return first.GetTermView().IsLeading || second.GetTermView().IsLeading })
		require.Equal(t, term+1, max(first.GetTermView().Term, second.GetTermView().Term), "the first campaign succeeds")
	})
}

func TestQueueAllowanceEndsWithTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		delayed, other := c.nodes[leader].host, c.nodes[(leader+1)%3].host
		ctx, cancel := context.WithCancel(t.Context())
		delayWorkers(ctx, delayed, time.Second)
		time.Sleep(3 * time.Second)
		require.True(t, delayed.IsBacklogged())
		require.False(t, other.IsBacklogged())
		require.Greater(t, other.queueDelays.getAllowance(delayed.node), time.Second)
		cancel()
		time.Sleep(time.Minute)
		require.Zero(t, other.queueDelays.getAllowance(delayed.node))
	})
}
