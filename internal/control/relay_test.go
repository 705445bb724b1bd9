package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestCallReachesTheControlLeaderDespiteABlockedLink(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, c *testCluster) {
		voters, others := c.splitByControlRole()
		for _, voter := range voters {
			c.network.Partition([]string{others[0].hostName}, []string{voter.hostName})
			_, err := others[0].client.CreateBucket(t.Context(), nil, cluster.Bucket{Name: voter.hostName})
			require.NoError(t, err)
			c.network.Heal()
		}
	})
}

// splitByLeadership returns the control leader, its followers and a node without a control replica.
func (c *testCluster) splitByLeadership() (leader *testNode, followers []*testNode, outsider *testNode) {
	time.Sleep(10 * time.Second)
	voters, others := c.splitByControlRole()
	leader = voters[slices.IndexFunc(voters, (*testNode).IsLeader)]
	return leader, slices.DeleteFunc(voters, func(voter *testNode) bool { return voter == leader }), others[0]
}

func TestCallThroughARemovedRelayDoesNotStopTheCaller(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, followers, caller := c.splitByLeadership()
		// The relay keeps running, as a node does whose disk hangs.
		require.NoError(t, leader.RemoveNode(t.Context(), followers[0].config.Name, true))
		time.Sleep(5 * time.Second)
		c.network.Partition([]string{caller.hostName}, []string{leader.hostName, followers[1].hostName})
		time.Sleep(10 * time.Second)
		caller.history.publish(leader.history.getBranch(), nil)
		caller.client.mu.Lock()
		caller.client.leaderHint = followers[0].config.Node
		caller.client.mu.Unlock()

		_, err := caller.SyncMap(t.Context())
		require.False(t, caller.IsRemoved())
		require.NoError(t, err)
	})
}

func TestRelayedCallOfARemovedNodeDoesNotStopTheControlGroup(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		leader, followers, caller := c.splitByLeadership()
		c.network.Partition([]string{caller.hostName}, []string{leader.hostName, followers[0].hostName, followers[1].hostName})
		require.NoError(t, leader.RemoveNode(t.Context(), caller.config.Name, true))
		time.Sleep(10 * time.Second)
		abandoned := *caller.GetMap()
		abandoned.Version, abandoned.Hash = abandoned.Version+1000, abandoned.Hash+1
		caller.history.publish(Branch{&abandoned, chain{abandoned.GetPosition().GetLink()}}, nil)

		c.network.Heal()
		c.network.Partition([]string{caller.hostName}, []string{leader.hostName})
		time.Sleep(10 * time.Second)
		_, err := caller.SyncMap(t.Context())
		require.ErrorIs(t, err, ErrUnavailable)
		_, err = leader.CreateBucket(t.Context(), nil, cluster.Bucket{Name: "later"})
		require.NoError(t, err)
		c.requireFailure(caller, ErrNodeRemoved)
	})
}
