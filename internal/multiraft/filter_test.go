package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestRefusingFollowersDoNotBlockTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		first, second := (leader+1)%3, (leader+2)%3
		c.nodes[first].refusesEntries.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		checkpoint, err := c.getGroup(leader).ProposeCheckpoint(ctx)
		require.NoError(t, err)
		c.write("committed")
		time.Sleep(5 * blockedCommitTimeout)
		require.Equal(t, checkpoint.Index, c.getGroup(first).GetStatus().AppliedIndex, "a checkpoint is accepted, and a committed proposal is not")

		c.nodes[second].refusesEntries.Store(true)
		_, err = c.getGroup(leader).Propose(ctx, []byte("blocking"))
		require.NoError(t, err)
		require.Equal(t, []string{"committed", "blocking"}, c.readValues(second))
		require.Equal(t, checkpoint.Index, c.getGroup(first).GetStatus().AppliedIndex)
	})
}

func TestRefusingFollowerAcceptsAllBlockingEntriesAfterOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const proposalCount = 60
		c := newTestCluster(t, 3, 3)
		c.write("first")
		time.Sleep(time.Second)
		leader := c.waitForLeader()
		follower, other := (leader+1)%3, (leader+2)%3
		c.nodes[follower].refusesEntries.Store(true)
		c.Network.Isolate(transporttest.GetHostName(other))
		ctx, cancel := context.WithTimeout(t.Context(), 3*blockedCommitTimeout)
		defer cancel()
		results := make(chan error, proposalCount)
		for range proposalCount {
			go func() {
				_, err := c.getGroup(leader).Propose(ctx, []byte("blocking"))
				results <- err
			}()
		}
		for range proposalCount {
			require.NoError(t, <-results)
		}

		time.Sleep(blockedCommitTimeout)
		startTime := time.Now()
		c.write("later")
		require.GreaterOrEqual(t, time.Since(startTime), blockedCommitTimeout, "the follower refuses entries again")
	})
}
