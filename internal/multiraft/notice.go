package multiraft

import (
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// maxNoticeDelay bounds how long a follower's commit index lags behind its leader's.
	maxNoticeDelay = 100 * time.Millisecond
	// followerApplyCount is the number of entries after which an append carries the commit index of a busy group.
	// Its followers then apply that many entries in one batch.
	followerApplyCount = 8
)

// commitNotices holds appends that have no entries and only advance a follower's commit index. To Raft they are
// delayed or lost messages. One nodeHeartbeat carries the commit indexes of all groups instead.
type commitNotices struct {
	// messages has at most one element per follower.
	messages []*raftpb.Message
	// isProbing means that this round has stepped a heartbeat response. Raft sends a follower that may have lost an append
	// an empty one, and repeats the entries only after the follower has rejected that.
	isProbing bool
	// suppressedResponseCount is the number of heartbeat responses that stepNotice has caused.
	suppressedResponseCount int
}

// noticeQueue has the work of the next round of runNotices.
type noticeQueue struct {
	wakeup chan struct{}
	mutex  sync.Mutex
	// positions has the newest notice of each group for each node. probes are the groups that send Raft's messages instead.
	positions map[noticeTarget]groupPosition
	probes    map[*Group]struct{}
}

type noticeTarget struct {
	group *Group
	node  cluster.NodeID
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
	case raftpb.MsgHeartbeatResp:
		isSuppressed := n.suppressedResponseCount > 0 && len(message.GetContext()) == 0
		if isSuppressed {
			n.suppressedResponseCount--
		}
		return isSuppressed
	default:
		return false
	}
	isReplicating, entryCount := g.isReplicating(message.GetTo()), uint64(len(message.GetEntries()))
	if index := slices.IndexFunc(n.messages, func(held *raftpb.Message) bool { return held.GetTo() == message.GetTo() }); index >= 0 {
		if held := n.messages[index]; isReplicating && entryCount > 0 && held.GetTerm() == message.GetTerm() &&
			held.GetCommit() == message.GetCommit() && message.GetIndex() >= message.GetCommit() && message.GetIndex()%followerApplyCount+entryCount < followerApplyCount {
			message.Commit = nil
			return false
		}
		n.messages = slices.Delete(n.messages, index, index+1)
	}
	if !isReplicating {
		g.addPreviousEntryDigest(message)
	}
	// The control group's followers distribute the map, so they apply immediately.
	if entryCount > 0 || g.id == cluster.ControlGroup || !isReplicating {
		return false
	}
	n.messages = append(n.messages, message)
	g.host.queueNotice(g, message, n.isProbing || !g.host.hasNodeHeartbeats())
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

func (h *Host) queueNotice(group *Group, message *raftpb.Message, isProbe bool) {
	q := &h.notices
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.positions == nil {
		q.positions, q.probes = map[noticeTarget]groupPosition{}, map[*Group]struct{}{}
		async.Signal(q.wakeup)
	}
	if isProbe {
		q.probes[group] = struct{}{}
	} else {
		q.positions[noticeTarget{group, cluster.ReplicaID(message.GetTo()).Node()}] = groupPosition{Group: group.id, Term: message.GetTerm(), Commit: message.GetCommit()}
	}
}

func (h *Host) runNotices() {
	for q := &h.notices; ; {
		select {
		case <-h.ctx.Done():
		case <-q.wakeup:
		}
		if !async.Sleep(h.ctx, maxNoticeDelay) {
			return
		}
		q.mutex.Lock()
		positions, probes := q.positions, q.probes
		q.positions, q.probes = nil, nil
		q.mutex.Unlock()
		for group := range probes {
			group.post(group.sendNotices)
		}
		positionsByNode := map[cluster.NodeID][]groupPosition{}
		for target, position := range positions {
			// The last acknowledgement makes the group quiescent.
			target.group.runDeferredWork()
			positionsByNode[target.node] = append(positionsByNode[target.node], position)
		}
		for node, nodePositions := range positionsByNode {
			h.config.Endpoint.Send(node, heartbeatMethod, codec.Marshal(&nodeHeartbeat{Positions: nodePositions, IsNotice: true}))
		}
	}
}

// stepNotice advances a follower's commit index. A log that ends in the term of the notice is a prefix of the leader's.
func (g *Group) stepNotice(notice groupPosition) {
	g.processReady()
	status, state := g.status.Load(), g.storage.state
	if status.Leader == 0 || status.IsLeader || g.check != nil || g.isRemoved || state.Term != notice.Term || state.Last.Term != notice.Term {
		return
	}
	g.notices.suppressedResponseCount++
	_ = g.raft.Step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(status.Leader)), To: new(uint64(g.replica)), Term: new(notice.Term),
		Commit: new(min(notice.Commit, state.Last.Index)),
	})
}
