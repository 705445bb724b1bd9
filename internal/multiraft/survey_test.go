package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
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

func TestCheckStopsWaitingForEntriesThatTheirHolderHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("committed")
		var last atomic.Pointer[EntryID]
		last.Store(&EntryID{Term: 100, Index: 100})
		reportLastEntry(c, 0, &last)
		rebootNodes(c, 1, 2)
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
