package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxNoticeDelay bounds how long a follower's commit index lags behind its leader's.
const maxNoticeDelay = 100 * time.Millisecond

// commitNotices holds appends that have no entries and only advance a follower's commit index. The next append
// carries that index too and replaces them, which halves the Raft messages of a busy group. To Raft this is a
// delayed or lost message.
type commitNotices struct {
	// messages has at most one element per follower.
	messages []*raftpb.Message
	timer    *time.Timer
}

// deferNotice reports whether message is a commit notice, which it then holds. Otherwise it drops or sends the
// notices that must not arrive after message.
func (g *Group) deferNotice(message *raftpb.Message) bool {
	n := &g.notices
	switch message.GetType() {
	case raftpb.MsgApp:
	case raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
		g.sendNotices()
		return false
	default:
		return false
	}
	n.messages = slices.DeleteFunc(n.messages, func(held *raftpb.Message) bool { return held.GetTo() == message.GetTo() })
	// The control group's followers distribute the map, so they apply immediately.
	if len(message.GetEntries()) > 0 || g.id == cluster.ControlGroup || !g.isReplicating(message.GetTo()) {
		return false
	}
	n.messages = append(n.messages, message)
	if len(n.messages) == 1 {
		n.timer.Reset(maxNoticeDelay)
	}
	return true
}

// isReplicating reports whether follower takes pipelined appends, so that an empty one is not a probe.
func (g *Group) isReplicating(follower uint64) (isReplicating bool) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == follower {
			isReplicating = progress.State == tracker.StateReplicate && !progress.IsPaused()
		}
	})
	return isReplicating
}

func (g *Group) sendNotices() {
	for _, message := range g.notices.messages {
		g.transmit(message)
	}
	g.notices.messages = resetSlice(g.notices.messages)
}
