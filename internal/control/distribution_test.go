package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// The offsets place the election at each phase of the voters' periodic check.
func TestElectionDoesNotDisconnectTheDistributionTree(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.network.SetConditions(transporttest.Conditions{Delay: 5 * time.Millisecond})
		for offset := time.Duration(0); offset < maxRetryDelay; offset += 20 * time.Millisecond {
			time.Sleep(time.Until(time.Now().Truncate(maxRetryDelay).Add(10*maxRetryDelay + offset)))
			leader, followers, _ := c.splitByLeadership()
			var disconnections []<-chan struct{}
			for _, follower := range followers {
				isConnected, disconnected := follower.distributor.watchConnected()
				require.True(t, isConnected)
				disconnections = append(disconnections, disconnected)
			}
			leader.stop()
			time.Sleep(2 * maxRetryDelay)
			for _, disconnected := range disconnections {
				select {
				case <-disconnected:
					require.FailNow(t, "a control voter was disconnected by an election", "offset %s", offset)
				default:
				}
			}
			c.start(leader)
		}
	})
}

func TestControlVoterWithoutAQuorumIsDisconnected(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *testCluster) {
		time.Sleep(2 * time.Second)
		leader, followers, outsider := c.splitByLeadership()
		leader.stop()
		followers[0].stop()
		for _, node := range []*testNode{followers[1], outsider} {
			c.waitUntil("the disconnection", 2*time.Second, func() bool { isConnected, _ := node.distributor.watchConnected(); return !isConnected })
		}
	})
}
