package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

func TestReadFallsBackToReadIndexWithoutConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		prepare            func(c *fakeCluster)
		expectedRoundCount int
	}{
		"same term":      {func(*fakeCluster) {}, 0},
		"later term":     {func(c *fakeCluster) { c.modify(func() { c.nodes[2].term, c.nodes[3].term = 2, 2 }) }, 1},
		"start-up check": {func(c *fakeCluster) { c.modify(func() { c.nodes[2].term, c.nodes[3].term = 0, 0 }) }, 1},
		"slow witness":   {func(c *fakeCluster) { c.setDelay(shardrpc.GetTerm.Name, time.Minute, 2, 3) }, 1},
		"former voter": {func(c *fakeCluster) {
			c.modify(func() {
				membership := &c.shards[0].membership
				membership.Generation, membership.Learners = 2, membership.Voters[1:]
				membership.Voters = []cluster.ReplicaID{membership.Voters[0], cluster.NewReplicaID(4, 2), cluster.NewReplicaID(5, 2)}
			})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
				require.NoError(t, c.putObject("key", []byte("value")))
				test.prepare(c)
				startTime := time.Now()
				c.requireObject("key", []byte("value"))
				require.Equal(t, test.expectedRoundCount, c.getCallCount(readIndexName))
				require.LessOrEqual(t, time.Since(startTime), 2*shardclient.MinWitnessTimeout)
			})
		})
	}
}
