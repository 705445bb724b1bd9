package multiraft

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// The leader of the third term commits entries of the first, and its append to one follower ends before its own entry.
func TestOutlineShowsAnAppliedEntryThatALogOfAHigherTermLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("a")
		for index := range c.nodes {
			c.readValues(index)
		}
		leader := c.waitForLeader()
		sender, first, second := c.getGroup(leader).replica, c.getGroup((leader+1)%3), c.getGroup((leader+2)%3)
		c.crashNode(leader)
		c.Network.Isolate(transporttest.GetHostName((leader + 1) % 3))
		outline, err := first.GetLogOutline(t.Context())
		require.NoError(t, err)
		base := outline.GetLast()
		require.Equal(t, LogOutline{base}, outline)

		appendEntries := func(group *Group, termOffset, commitOffset uint64, entryTermOffsets ...uint64) LogOutline {
			message := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(sender)), To: new(uint64(group.replica)), Term: new(base.Term + termOffset),
				LogTerm: new(base.Term), Index: new(base.Index), Commit: new(base.Index + commitOffset),
			}
			for position, offset := range entryTermOffsets {
				message.Entries = append(message.Entries, &raftpb.Entry{Term: new(base.Term + offset), Index: new(base.Index + 1 + uint64(position))})
			}
			group.deliver(message)
			synctest.Wait()
			outline, err := group.GetLogOutline(t.Context())
			require.NoError(t, err)
			return outline
		}
		deposed, committed := appendEntries(first, 1, 0, 0, 0, 1, 1, 1), appendEntries(second, 2, 5, 0, 0, 0, 0)
		require.Equal(t, LogOutline{base, {Term: base.Term, Index: base.Index + 2}, {Term: base.Term + 1, Index: base.Index + 5}}, deposed)
		require.Equal(t, LogOutline{{Term: base.Term, Index: base.Index + 4}}, committed)
		require.Positive(t, deposed.GetLast().Compare(committed.GetLast()))
		require.False(t, deposed.ContainsCommitted(committed.GetApplied()))
		require.True(t, deposed.ContainsCommitted(EntryID{Term: base.Term, Index: base.Index + 1}))
		require.True(t, committed.ContainsCommitted(deposed.GetApplied()))

		require.NoError(t, first.host.QuarantineReplica(testGroup, errors.New("test")))
		files, err := first.host.ListQuarantinedReplicas()
		require.NoError(t, err)
		require.Equal(t, deposed, files[0].Outline)
	})
}
