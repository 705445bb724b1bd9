package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
