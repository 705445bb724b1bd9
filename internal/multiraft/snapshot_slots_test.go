package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestHungReceiverDelaysNoSnapshotToAnotherNode(t *testing.T) {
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
		for range maxOutgoingSnapshotCount {
			sender.host.snapshotSlots <- struct{}{}
		}
		time.Sleep(10 * time.Second)
		c.write(makeValues(600, 10)...)
		incoming := <-c.getGroup(hung).incomingSnapshot
		for _, follower := range []int{hung, healthy} {
			c.Network.Reconnect(transporttest.GetHostName(follower))
			time.Sleep(30 * time.Second)
		}
		sentCount := sender.GetStatus().SentSnapshotCount
		c.getGroup(hung).incomingSnapshot <- incoming
		require.Equal(t, 1, sentCount)
		for _, follower := range []int{hung, healthy} {
			require.Len(t, c.readValues(follower), 601)
			time.Sleep(time.Second)
			require.Empty(t, sender.host.getReservedSnapshotSlot(c.getGroup(follower).replica.Node()))
		}
	})
}
