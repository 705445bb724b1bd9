package multiraft

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestLargeEntriesAreRetainedByTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entrySize = 1 << 20
		c := newTestCluster(t, 1, 1)
		for range 2 {
			c.crashNode(0)
			c.startNode(0)
			for range 4 {
				c.write(strings.Repeat("v", entrySize))
			}
		}
		storedBytes := 0
		require.NoError(t, metastore.ScanPrefix(c.nodes[0].store, metastore.SpaceLog.MakeGroupKey(testGroup), func(_, value []byte) error {
			storedBytes += len(value)
			return nil
		}))
		require.Less(t, storedBytes, 2*entrySize)
		cachedCount, err := callInGroup(t.Context(), c.getGroup(0), func() int { return len(c.getGroup(0).storage.cache) })
		require.NoError(t, err)
		require.LessOrEqual(t, cachedCount*entrySize, 4<<20)
	})
}

// blockedFile delays WriteAt until released is closed.
type blockedFile struct {
	vfs.File
	released chan struct{}
}

func (f blockedFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.released
	return f.File.WriteAt(data, offset)
}

func TestSnapshotUnderWritesIsSentOnce(t *testing.T) {
	// The second count exceeds maxRetentionFactor times the retained entries.
	for _, writeCount := range []int{100, 600} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			leader := c.waitForLeader()
			follower := (leader + 1) % 3
			c.write("first")
			c.readValues(follower)
			c.Network.Isolate(transporttest.GetHostName(follower))
			time.Sleep(10 * time.Second)
			c.write(makeValues(600, 10)...)
			receiver := c.getGroup(follower)
			incoming := <-receiver.incomingSnapshot
			c.Network.Reconnect(transporttest.GetHostName(follower))
			time.Sleep(10 * time.Second)
			c.write(makeValues(writeCount, 10)...)
			// The acknowledgement follows the next write of the marker, so it now arrives after the end of the transfer.
			synctest.Wait()
			marker, released := c.nodes[follower].host.writer.marker, make(chan struct{})
			marker.file = blockedFile{marker.file, released}
			receiver.incomingSnapshot <- incoming
			c.waitUntil("the transfer has ended", func() bool { return c.getGroup(leader).GetStatus().SentSnapshotCount > 0 })
			c.write("last")
			close(released)
			require.Len(t, c.readValues(follower), 602+writeCount)
			time.Sleep(time.Second)
			require.Equal(t, 1, c.getGroup(leader).GetStatus().SentSnapshotCount)
		})
	}
}

func TestQueuedSnapshotRetainsNoLogAndIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		sender, follower := c.getGroup(leader), (leader+1)%3
		c.write("first")
		c.readValues(follower)
		sender.host.getReservedSnapshotSlot(c.getGroup(follower).replica.Node()) <- struct{}{}
		for range maxOutgoingSnapshotCount {
			sender.host.snapshotSlots <- struct{}{}
		}
		c.Network.Isolate(transporttest.GetHostName(follower))
		time.Sleep(10 * time.Second)
		c.write(makeValues(600, 10)...)
		c.Network.Reconnect(transporttest.GetHostName(follower))
		time.Sleep(10 * time.Second)
		c.write(makeValues(600, 10)...)
		entryCount, err := callInGroup(t.Context(), sender, func() uint64 { return sender.storage.applied.Index - sender.storage.truncated.Index })
		require.NoError(t, err)
		require.Less(t, entryCount, 2*sender.host.config.RetainedEntryCount)

		// The blocked marker delays the acknowledgement, so Raft probes at the truncated index that it first asked for.
		synctest.Wait()
		marker, released := c.nodes[follower].host.writer.marker, make(chan struct{})
		marker.file = blockedFile{marker.file, released}
		<-sender.host.snapshotSlots
		c.waitUntil("the transfer has ended", func() bool { return sender.GetStatus().SentSnapshotCount > 0 })
		c.write("last")
		time.Sleep(time.Second)
		close(released)
		require.Len(t, c.readValues(follower), 1202)
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, sender.GetStatus().SentSnapshotCount)
		require.Len(t, sender.host.snapshotSlots, maxOutgoingSnapshotCount-1)
	})
}

func TestNodeWithoutSpaceRetainsOnlyTheEntriesThatAMemberNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 3 * criticalRetainedWeight
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		group := c.getGroup(leader)
		writeEntries := func() (retainedCount uint64) {
			for range entryCount {
				c.write("entry")
			}
			retainedCount, err := callInGroup(t.Context(), group, func() uint64 { return group.storage.applied.Index - group.storage.truncated.Index })
			require.NoError(t, err)
			return retainedCount
		}
		_, err := callInGroup(t.Context(), group, func() bool {
			group.host.config.RetainedEntryCount, group.host.config.LacksSpace = defaultRetainedEntryCount, func() bool { return true }
			return true
		})
		require.NoError(t, err)
		require.Less(t, writeEntries(), uint64(2*criticalRetainedWeight))

		c.Network.Isolate(transporttest.GetHostName((leader + 1) % 3))
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(t, writeEntries(), uint64(entryCount))
	})
}

func TestReplicasShareTheRetainedLogBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount, retainedCount = 4, 50
		c := newTestCluster(t, 1, 1)
		c.addGroups(groupCount-1, 0)
		group := c.getGroup(0)
		_, err := callInGroup(t.Context(), group, func() bool {
			group.host.config.RetainedEntryCount, group.host.config.RetainedLogBytes = defaultRetainedEntryCount, groupCount*retainedCount*entryWeightBytes
			return true
		})
		require.NoError(t, err)
		for range 3 * retainedCount {
			c.write("entry")
			truncatedIndex, err := group.GetTruncatedIndex(t.Context())
			require.NoError(t, err)
			require.LessOrEqual(t, group.GetStatus().AppliedIndex-truncatedIndex, uint64(retainedCount))
		}
	})
}
