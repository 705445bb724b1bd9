package multiraft

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// lateDisconnect describes a crash of the leader that one follower notices after delay, and the other immediately.
type lateDisconnect struct {
	delay time.Duration
	// lateOffset is the index of the late follower, relative to the leader.
	lateOffset int
	// hasShorterLog makes the late follower miss the last entry.
	hasShorterLog bool
	// isPaused makes it receive the other follower's pre-votes only after the disconnect.
	isPaused bool
}

func TestElectionFollowsALateDisconnectWithoutATimer(t *testing.T) {
	for _, delay := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond, 330 * time.Millisecond, 800 * time.Millisecond} {
		for variant := range 8 {
			fault := lateDisconnect{delay: delay, lateOffset: 1 + variant&1, hasShorterLog: variant&2 != 0, isPaused: variant&4 != 0}
			t.Run(fmt.Sprintf("%+v", fault), func(t *testing.T) { synctest.Test(t, fault.checkElection) })
		}
	}
}

func (fault lateDisconnect) checkElection(t *testing.T) {
	const linkDelay = time.Millisecond
	c := newTestCluster(t, 3, 3)
	leader := c.waitForLeader()
	late, early := (leader+fault.lateOffset)%3, (leader+3-fault.lateOffset)%3
	c.Endpoints[late].PrepareConnection(c.Endpoints[early].Node(), transport.ClassMetadata)
	c.Endpoints[early].PrepareConnection(c.Endpoints[late].Node(), transport.ClassMetadata)
	time.Sleep(time.Second)
	c.write("first")
	time.Sleep(10 * linkDelay)
	group, lateGroup := c.getGroup(leader), c.getGroup(late)
	term := group.GetStatus().Term

	c.Network.Block(transporttest.GetHostName(leader), transporttest.GetHostName(late))
	if fault.hasShorterLog {
		c.write("second")
	}
	if fault.isPaused {
		c.Network.Block(transporttest.GetHostName(early), transporttest.GetHostName(late))
	}
	c.Network.Isolate(transporttest.GetHostName(leader))
	c.getGroup(early).host.handleDisconnect(group.replica.Node())
	time.Sleep(fault.delay)
	require.Equal(t, group.replica, lateGroup.GetStatus().Leader, "the late follower has noticed the crash too early")
	lateGroup.host.handleDisconnect(group.replica.Node())
	synctest.Wait()
	if fault.isPaused {
		c.Network.Unblock(transporttest.GetHostName(early), transporttest.GetHostName(late))
	}

	// The late follower's pre-vote, two round trips of votes, and the first append with its acknowledgement.
	time.Sleep(8 * linkDelay)
	for _, survivor := range []*Group{lateGroup, c.getGroup(early)} {
		require.NotZero(t, survivor.GetStatus().Leader)
		require.Equal(t, term+1, survivor.GetTermView().Term)
	}
}
