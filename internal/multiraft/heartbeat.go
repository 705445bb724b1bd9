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
	"github.com/kavrel/kavrel/internal/network/transport"
)

// A leader without pending work is quiescent, and gets no Raft tick. One message to each other node stands for the
// heartbeats of all such groups. The receiver compares it with the summaries of its replicas, without running them,
// and names those that differ. Each of these then gets a Raft heartbeat.
//
// These messages confirm no read and acknowledge no entry. They decide only when an election starts.

const (
	heartbeatMethod       = "raft.heartbeat"
	heartbeatAnswerMethod = "raft.heartbeat-answer"

	heartbeatInterval = 500 * time.Millisecond
	// idleHeartbeatInterval applies to a node that has not written to its log for idleLogTimeout, towards the nodes that
	// have answered. It is below leaderTimeout, so followers need not know which interval applies.
	idleHeartbeatInterval = 2 * heartbeatInterval
	idleLogTimeout        = 5 * time.Second
	// maxUnansweredCount is the number of unanswered heartbeats after which a node counts towards no leader's quorum.
	maxUnansweredCount = 6
)

// groupPosition means that the sender leads Group in Term, and has committed its log through Commit.
// Commit is zero if the receiver is not known to be receiving that log.
type groupPosition struct {
	_      struct{} `cbor:",toarray"`
	Group  cluster.GroupID
	Term   uint64
	Commit uint64
}

type nodeHeartbeat struct {
	Positions []groupPosition `cbor:"1,keyasint,omitempty"`
	// BusyPositions are the groups that get Raft's heartbeats, which a backlog of work may delay. They have no Commit.
	BusyPositions []groupPosition `cbor:"3,keyasint,omitempty"`
	// IsNotice means that the message only advances commit indexes, and gets no answer.
	IsNotice bool `cbor:"2,keyasint,omitempty"`
	// QueueDelay is the sender's estimate of its own. A notice has none.
	QueueDelay time.Duration `cbor:"4,keyasint,omitempty"`
}

type heartbeatAnswer struct {
	// UnmatchedGroups need a Raft heartbeat.
	UnmatchedGroups []cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// QueueDelay is the sender's estimate of its own.
	QueueDelay time.Duration `cbor:"2,keyasint,omitempty"`
}

// unansweredCounts has the number of heartbeats since the latest answer of each node that shares a group which this one leads.
type unansweredCounts struct {
	mutex  sync.Mutex
	counts map[cluster.NodeID]int
}

func (h *Host) hasNodeHeartbeats() bool {
	return h.config.Endpoint.GetClusterVersion() >= cluster.Version5
}

// IgnoresHeartbeats reports whether node, a member of a group that this one leads, has left maxUnansweredCount heartbeats unanswered.
func (h *Host) IgnoresHeartbeats(node cluster.NodeID) bool {
	h.unanswered.mutex.Lock()
	defer h.unanswered.mutex.Unlock()
	return h.unanswered.counts[node] >= maxUnansweredCount
}

func (h *Host) runTicker() {
	lastWriteTime := time.Now()
	for hasSkipped := false; async.WaitForTick(h.ctx, heartbeatInterval); {
		if h.writer.getSyncAge() > transport.MinSlowDelay {
			h.config.Endpoint.ExamineNode(h.node)
		}
		h.writer.syncIfIdle(diskHangTimeout)
		h.writer.sampleSlowness(func() bool { return h.config.Endpoint.IsSlow(h.node) })
		h.queueDelays.update(&h.workers)
		if h.writer.hasNewWrite.Swap(false) {
			lastWriteTime = time.Now()
		}
		// All nodes skip the same ticks of the wall clock. hasSkipped bounds the interval if that clock jumps.
		now := time.Now().Round(heartbeatInterval)
		hasSkipped = !hasSkipped && !now.Truncate(idleHeartbeatInterval).Equal(now) && time.Since(lastWriteTime) >= idleLogTimeout
		h.tickLeaders(hasSkipped)
	}
}

func (h *Host) tickLeaders(shouldSkipAnswered bool) {
	hasNodeHeartbeats, isStalled := h.hasNodeHeartbeats(), h.writer.isStalled()
	h.unanswered.mutex.Lock()
	defer h.unanswered.mutex.Unlock()
	heartbeats := map[cluster.NodeID]*nodeHeartbeat{}
	var leaderlessCount int32
	h.tickCount++
	for _, group := range h.ListGroups() {
		status := group.status.Load()
		if status.Leader == 0 {
			leaderlessCount++
		}
		if !status.IsLeader {
			continue
		}
		summary, isRunning := group.getSummary()
		// A replica that is executing may be blocked, and its followers must then time out.
		isResponsive := !group.isExecuting.Load() && !isStalled
		isQuiescent := summary.isQuiescent && !isRunning && hasNodeHeartbeats && !isStalled
		if hasNodeHeartbeats && !isStalled && (h.tickCount+uint64(group.id))%h.queueDelays.getTickStride(summary.members) != 0 {
			// The followers get no commit index to compare, because each difference would cost a Raft heartbeat.
			isQuiescent = false
		} else if !isQuiescent {
			group.enqueue(func(in *inbox) { in.isTickDue = true })
		}
		if hasNodeHeartbeats {
			h.checkQuorum(group, status)
			summary.addPositions(heartbeats, group, isQuiescent, isResponsive)
		}
	}
	h.leaderlessCount.Store(leaderlessCount)
	counts := make(map[cluster.NodeID]int, len(heartbeats))
	for node, heartbeat := range heartbeats {
		if count := h.unanswered.counts[node]; count > 0 || !shouldSkipAnswered {
			counts[node], heartbeat.QueueDelay = count+1, h.queueDelays.getOwn()
			h.config.Endpoint.Send(node, heartbeatMethod, codec.Marshal(heartbeat))
		}
	}
	h.unanswered.counts = counts
}

// addPositions gives each node of another member an element of heartbeats, which names group if either flag is set.
func (s *summary) addPositions(heartbeats map[cluster.NodeID]*nodeHeartbeat, group *Group, isQuiescent, isResponsive bool) {
	for _, member := range s.members {
		heartbeat, position := heartbeats[member.Node()], groupPosition{Group: group.id, Term: s.term}
		if heartbeat == nil {
			heartbeat = &nodeHeartbeat{}
			heartbeats[member.Node()] = heartbeat
		}
		if isQuiescent {
			if !slices.Contains(s.laggingMembers, member) {
				position.Commit = s.commit
			}
			heartbeat.Positions = append(heartbeat.Positions, position)
		} else if isResponsive {
			heartbeat.BusyPositions = append(heartbeat.BusyPositions, position)
		}
	}
}

// checkQuorum makes the leader of group step down if no majority answers. The caller holds h.unanswered.mutex.
func (h *Host) checkQuorum(group *Group, status *Status) {
	isSilent := func(member cluster.ReplicaID) bool {
		excessCount := h.unanswered.counts[member.Node()] - maxUnansweredCount
		return excessCount >= 0 && excessCount >= int(h.queueDelays.getAllowance(member.Node())/heartbeatInterval)
	}
	membership := status.Membership
	if !slices.ContainsFunc(membership.Voters, isSilent) && !slices.ContainsFunc(membership.OutgoingVoters, isSilent) ||
		membership.HasQuorum(slices.DeleteFunc(membership.ListMembers(), isSilent)) ||
		time.Since(status.LeaderChangeTime) < maxUnansweredCount*heartbeatInterval {
		return
	}
	group.post(func() {
		if current := group.status.Load(); current.IsLeader && current.Term == status.Term && group.pendingWriteCount.Load() == 0 {
			group.restartRaft()
		}
	})
}

// receiveHeartbeat runs on a connection's read goroutine, so a backlog of the groups' work does not delay it.
func (h *Host) receiveHeartbeat(from cluster.NodeID, payload []byte) {
	var heartbeat nodeHeartbeat
	if err := codec.Unmarshal(payload, &heartbeat); err != nil {
		h.config.Logger.Warn("dropped a heartbeat", "from", from, "error", err)
		return
	}
	for _, position := range heartbeat.BusyPositions {
		if group := h.GetGroup(position.Group); group != nil {
			group.matchPosition(from, position)
		}
	}
	answer := heartbeatAnswer{QueueDelay: h.queueDelays.getOwn()}
	for _, position := range heartbeat.Positions {
		if group := h.GetGroup(position.Group); group == nil || !group.matchPosition(from, position) {
			answer.UnmatchedGroups = append(answer.UnmatchedGroups, position.Group)
		}
	}
	if !heartbeat.IsNotice {
		h.queueDelays.recordReport(from, heartbeat.QueueDelay)
		h.config.Endpoint.Send(from, heartbeatAnswerMethod, codec.Marshal(&answer))
	}
}

// matchPosition reports whether the replica follows the leader on node, has its log, and waits for nothing else.
func (g *Group) matchPosition(node cluster.NodeID, position groupPosition) bool {
	summary, _ := g.getSummary()
	if summary.leader.Node() != node || summary.term != position.Term {
		return false
	}
	g.recordLeaderContact()
	if summary.commit < position.Commit {
		g.enqueue(func(in *inbox) { in.notice = position })
	}
	return summary.isQuiescent && position.Commit != 0 && position.Commit <= summary.last.Index
}

func (h *Host) receiveHeartbeatAnswer(from cluster.NodeID, payload []byte) {
	var answer heartbeatAnswer
	if err := codec.Unmarshal(payload, &answer); err != nil {
		h.config.Logger.Warn("dropped the answer to a heartbeat", "from", from, "error", err)
		return
	}
	h.queueDelays.recordReport(from, answer.QueueDelay)
	h.unanswered.mutex.Lock()
	delete(h.unanswered.counts, from)
	h.unanswered.mutex.Unlock()
	for _, id := range answer.UnmatchedGroups {
		if group := h.GetGroup(id); group != nil {
			group.enqueue(func(in *inbox) {
				if !slices.Contains(in.unmatchedNodes, from) {
					in.unmatchedNodes = append(in.unmatchedNodes, from)
				}
			})
		}
	}
}

// sendHeartbeats sends the members on nodes what a tick would. A burst of ticks would make Raft find no active quorum.
func (g *Group) sendHeartbeats(nodes []cluster.NodeID) {
	g.processReady()
	if !g.status.Load().IsLeader {
		return
	}
	state := g.storage.state
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if slices.Contains(nodes, cluster.ReplicaID(id).Node()) {
			g.scratch, _ = g.host.send(g.id, &raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(g.replica)), To: new(id), Term: new(state.Term), Commit: new(min(progress.Match, state.Commit)),
			}, g.scratch)
		}
	})
}
