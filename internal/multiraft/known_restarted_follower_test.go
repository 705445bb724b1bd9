package multiraft

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueRestartedFollowerWaitsForAHeartbeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.waitForRegistrations()
		leader := c.waitForLeader()
		restarted, other := (leader+1)%3, (leader+2)%3
		// The restart follows a heartbeat.
		time.Sleep(time.Until(time.Now().Truncate(heartbeatInterval).Add(heartbeatInterval + 10*time.Millisecond)))
		c.crashNode(restarted)
		c.write("first")
		time.Sleep(50 * time.Millisecond)
		c.write("again")
		c.startNode(restarted)
		c.waitUntil("the start-up check has ended", func() bool { return !c.getGroup(restarted).GetStatus().State.IsChecking() })
		c.crashNode(other)
		startTime := time.Now()
		_, err := c.getGroup(leader).Propose(t.Context(), []byte("second"))
		require.NoError(t, err)
		var violation error
		if elapsed := time.Since(startTime); elapsed > 50*time.Millisecond {
			violation = fmt.Errorf("a commit took %s of simulated time with two running voters", elapsed)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
