package multiraft

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kavrel/kavrel/internal/transport/transporttest"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueHungReceiverDelaysOtherSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 5)
		leader := c.waitForLeader()
		sender, hung, healthy := c.getGroup(leader), (leader+1)%5, (leader+2)%5
		c.write("first")
		for _, follower := range []int{hung, healthy} {
			c.readValues(follower)
			c.Network.Isolate(transporttest.GetHostName(follower))
		}
		// These slots stand for the transfers of other groups to the hung receiver.
		for range maxOutgoingSnapshotCount - 1 {
			sender.host.snapshotSlots <- struct{}{}
		}
		time.Sleep(10 * time.Second)
		c.write(makeValues(600, 10)...)
		incoming := <-c.getGroup(hung).incomingSnapshot
		for _, follower := range []int{hung, healthy} {
			c.Network.Reconnect(transporttest.GetHostName(follower))
			time.Sleep(30 * time.Second)
		}
		var violation error
		if sender.GetStatus().SentSnapshotCount == 0 {
			violation = errors.New("a healthy follower has received no snapshot for 30 s")
		}
		c.getGroup(hung).incomingSnapshot <- incoming
		c.readValues(healthy)
		knownissues.ExpectFailure(t, violation)
	})
}
