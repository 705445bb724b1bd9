package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCandidateRequestsNoVoteBeforeItsTermIsDurable(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader()
		candidate, voter := c.getGroup((leader+1)%3), c.getGroup((leader+2)%3)
		synctest.Wait()
		term := voter.GetTermView().Term
		marker, released := candidate.host.writer.marker, make(chan struct{})
		marker.file = blockedFile{marker.file, released}
		c.getGroup(leader).TransferLeadership(candidate.replica)
		time.Sleep(50 * time.Millisecond)
		assert.False(t, candidate.GetStatus().IsLeader)
		assert.Equal(t, term, voter.GetTermView().Term)
		close(released)
		c.waitUntil("the candidate leads", func() bool { return candidate.GetStatus().IsLeader })
	})
}
