package multiraft

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// leaderTimeout is how long a follower waits for a silent leader.
	leaderTimeout = 1500 * time.Millisecond
	// quorumTimeout is how long a leader keeps its leadership without a response from a majority.
	quorumTimeout = 2 * time.Second
	// voteTimeout is how long a replica that has voted waits for the winner, before backoff.
	voteTimeout = 200 * time.Millisecond
	// campaignStagger separates the first campaigns of a group's voters, which avoids most split votes.
	campaignStagger = 25 * time.Millisecond
	// preVoteTimeout is how long a campaign counts as running without an answer.
	preVoteTimeout = voteTimeout / 2
	// maxCampaignBackoff bounds the wait between failed campaigns. campaignBackoffPerGroup for each replica of the node
	// that knows no leader replaces it if that is longer, so that repeated campaigns cannot saturate the node.
	maxCampaignBackoff      = time.Second
	campaignBackoffPerGroup = 4 * time.Millisecond
	// stallGracePeriod is how long a node that was paused or got no CPU reads its messages before it suspects a leader.
	stallGracePeriod = 250 * time.Millisecond
	// maxGraceCount bounds the consecutive grace periods.
	maxGraceCount = 8
	// maxCaughtUpLag is how many committed entries a follower may lack and still count as caught up.
	maxCaughtUpLag = 256
)

// election drives campaigns. Followers never tick Raft, and have no timer while they know a leader.
type election struct {
	// timer is nil before the first campaign. deadline is zero unless it is armed.
	timer    *time.Timer
	deadline time.Time
	// isTransferring means that Raft may have a transfer of leadership in progress.
	isTransferring bool
	// campaignCount is the number of campaigns since a leader was last known.
	campaignCount int
	// lastLeader is the replica that this one followed last. The others do not wait for its campaign delay.
	lastLeader   cluster.ReplicaID
	campaignTime time.Time
	// hasYielded means that the latest campaign has ended in favor of another one, and counts no more pre-votes.
	hasYielded bool
	// lastPreVote is the latest request, which arrived at preVoteTime. Raft ignores one while it knows a leader.
	lastPreVote *raftpb.Message
	preVoteTime time.Time
	// The messages of the slow leader of rejectedTerm are dropped for voteTimeout after rejectionTime.
	rejectedTerm  uint64
	rejectionTime time.Time
	// slowerLeader was slower than a majority in the comparison that ended at comparisonTime.
	slowerLeader   cluster.ReplicaID
	comparisonTime time.Time
}

// TransferLeadership asks target to become the leader. It does nothing unless this replica leads.
func (g *Group) TransferLeadership(target cluster.ReplicaID) {
	g.post(func() {
		if g.status.Load().IsLeader {
			g.startTransfer(target)
		}
	})
}

func (g *Group) startTransfer(target cluster.ReplicaID) {
	g.election.isTransferring = true
	g.raft.TransferLeader(uint64(target))
}

// ListCaughtUpMembers returns the other members that are receiving the log and lack few committed entries.
// Slow ones come last. It is empty unless this replica leads.
func (g *Group) ListCaughtUpMembers(ctx context.Context) ([]cluster.ReplicaID, error) {
	return callInGroup(ctx, g, g.listCaughtUpMembers)
}

func (g *Group) listCaughtUpMembers() (members []cluster.ReplicaID) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := cluster.ReplicaID(id)
		if member != g.replica && progress.State == tracker.StateReplicate && progress.Match > 0 &&
			progress.Match+maxCaughtUpLag >= g.storage.state.Commit && !g.host.config.Endpoint.IsSuspected(member.Node()) {
			members = append(members, member)
		}
	})
	timely := slices.DeleteFunc(slices.Clone(members), g.isSlow)
	return append(timely, slices.DeleteFunc(members, func(member cluster.ReplicaID) bool { return slices.Contains(timely, member) })...)
}

func (g *Group) isSlow(member cluster.ReplicaID) bool {
	return g.host.config.Endpoint.IsSlow(member.Node())
}

func (g *Group) tickLeader() {
	status := g.raft.BasicStatus()
	if status.RaftState != raft.StateLeader {
		return
	}
	g.election.isTransferring = status.LeadTransferee != raft.None
	g.raft.Tick()
	if g.host.writer.isStalled() {
		candidates := g.listCaughtUpMembers()
		if index := slices.IndexFunc(candidates, g.storage.membership.IsVoter); index >= 0 && !g.isSlow(candidates[index]) {
			g.startTransfer(candidates[index])
		}
	}
}

func (g *Group) recordLeaderContact() { g.leaderContact.Store(int64(g.host.getUptime())) }

// getLeaderTimeLeft returns the time until the leader counts as silent.
func (g *Group) getLeaderTimeLeft(uptime time.Duration) time.Duration {
	return time.Duration(g.leaderContact.Load()) + leaderTimeout + g.host.queueDelays.getAllowance(g.status.Load().Leader.Node()) - uptime
}

// runLeaderTimeouts makes each follower suspect a leader that has been silent for leaderTimeout, plus the allowance for queues.
func (h *Host) runLeaderTimeouts() {
	for delay, graceCount := leaderTimeout, 0; ; {
		deadline := h.getUptime() + delay
		if !async.Sleep(h.ctx, delay) {
			return
		}
		uptime := h.getUptime()
		if graceCount++; uptime-deadline > stallGracePeriod && graceCount <= maxGraceCount {
			delay = stallGracePeriod
			continue
		}
		delay, graceCount = leaderTimeout, 0
		for _, group := range h.ListGroups() {
			if status := group.status.Load(); status.Leader == 0 || status.IsLeader {
				continue
			}
			if timeLeft := group.getLeaderTimeLeft(uptime); timeLeft > 0 {
				delay = min(delay, max(timeLeft, campaignStagger))
			} else {
				group.post(group.suspectSilentLeader)
			}
		}
	}
}

func (g *Group) suspectSilentLeader() {
	if status := g.status.Load(); status.Leader != 0 && !status.IsLeader && g.getLeaderTimeLeft(g.host.getUptime()) <= 0 {
		g.suspectLeader(status.Leader.Node())
	}
}

// suspectLeader clears the known leader if it is on node, so that this replica grants pre-votes and soon campaigns.
// After a false suspicion, the other follower ignores the pre-vote and the next heartbeat restores the leader.
func (g *Group) suspectLeader(node cluster.NodeID) {
	if cluster.ReplicaID(g.raft.BasicStatus().Lead).Node() == node {
		_ = g.raft.ForgetLeader()
	}
}

// replaceDisconnectedLeader starts an election without a delay if the leader is on node.
// Two candidates need no campaignStagger, because one yields to the other.
func (g *Group) replaceDisconnectedLeader(node cluster.NodeID) {
	leader, membership := g.status.Load().Leader, g.storage.membership
	if leader.Node() != node {
		return
	}
	g.suspectLeader(node)
	if !g.supportEarlierCampaign() && (len(membership.Voters) <= 3 || getCampaignDelay(membership, g.replica, leader) == 0) {
		g.startCampaign()
	}
}

// supportEarlierCampaign reports whether a voter with a sufficient log has noticed the leader's failure first.
// It then steps that voter's request again.
func (g *Group) supportEarlierCampaign() bool {
	e := &g.election
	if time.Since(e.preVoteTime) >= preVoteTimeout || getLastEntryOfCandidate(e.lastPreVote).Compare(g.storage.state.Last) < 0 {
		return false
	}
	g.stepPeerMessage(e.lastPreVote)
	e.preVoteTime = time.Time{}
	return true
}

// resolveRivalCampaign lets only one of two campaigns continue, since both would split the vote, and reports whether Raft
// should receive the rival's pre-vote request. With equal logs that is the campaign of the lower ID, unless it has timed out.
func (g *Group) resolveRivalCampaign(request *raftpb.Message) (isAdmitted bool) {
	if g.raft.BasicStatus().RaftState != raft.StatePreCandidate {
		return true
	}
	e, rival := &g.election, cluster.ReplicaID(request.GetFrom())
	isRunning := time.Since(e.campaignTime) < preVoteTimeout+g.host.queueDelays.getAllowance(rival.Node())
	switch order := g.storage.state.Last.Compare(getLastEntryOfCandidate(request)); {
	case order > 0 && !isRunning:
		// The rival cannot get this vote. It may have ignored this replica's request while it still knew a leader.
		g.startCampaign()
	case order != 0 || rival < g.replica:
	case isRunning:
		return false
	default:
		// A rival that was paused may still grant the request of this campaign.
		e.hasYielded = true
		g.scheduleCampaign(voteTimeout)
	}
	return true
}

func getLastEntryOfCandidate(request *raftpb.Message) EntryID {
	return EntryID{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

func (g *Group) resetElectionTimer(state *raft.SoftState) {
	switch {
	case state.RaftState == raft.StateLeader:
		g.election.campaignCount, g.election.isTransferring = 0, false
		g.election.stopTimer()
		g.host.wonElectionCount.Add(1)
	case state.Lead != raft.None:
		g.election.campaignCount, g.election.lastLeader = 0, cluster.ReplicaID(state.Lead)
		g.election.stopTimer()
	case state.RaftState == raft.StateFollower && g.election.campaignCount == 0 && !g.isAwaitingWinner():
		g.scheduleCampaign(getCampaignDelay(g.storage.membership, g.replica, g.election.lastLeader))
	default:
		g.scheduleCampaign(voteTimeout)
	}
}

// getCampaignDelay returns how long self leaves the first campaign after lastLeader to other voters.
func getCampaignDelay(membership cluster.Membership, self, lastLeader cluster.ReplicaID) time.Duration {
	candidates := slices.DeleteFunc(slices.Clone(membership.Voters), func(voter cluster.ReplicaID) bool { return voter == lastLeader && voter != self })
	return campaignStagger * time.Duration(max(slices.Index(candidates, self), 0))
}

// isAwaitingWinner reports whether this replica has voted for another one that has not appended in that term.
func (g *Group) isAwaitingWinner() bool {
	state := g.storage.state
	return state.Vote != raft.None && state.Vote != uint64(g.replica) && state.Last.Term < state.Term
}

// scheduleCampaign arms the timer for delay, plus jitter that grows with each failed campaign.
func (g *Group) scheduleCampaign(delay time.Duration) {
	e := &g.election
	maxBackoff := max(maxCampaignBackoff, time.Duration(g.host.leaderlessCount.Load())*campaignBackoffPerGroup)
	jitter := min(campaignStagger/2<<min(2*e.campaignCount, 16), maxBackoff)
	if e.campaignCount > 0 || delay >= voteTimeout {
		// A campaign is running, and takes two round trips. No heartbeat may have told the delays of the voters.
		jitter += 4 * g.host.queueDelays.getAllowance(g.host.node)
	}
	delay += jitter/2 + rand.N(jitter/2)
	if e.deadline = time.Now().Add(delay); e.timer == nil {
		e.timer = time.AfterFunc(delay, func() { g.enqueue(func(in *inbox) { in.isElectionTimerDue = true }) })
	} else {
		e.timer.Reset(delay)
	}
}

func (e *election) stopTimer() {
	if e.deadline = (time.Time{}); e.timer != nil {
		e.timer.Stop()
	}
}

func (g *Group) handleElectionTimer() {
	switch deadline := g.election.deadline; {
	case deadline.IsZero() || time.Now().Before(deadline) || g.status.Load().Leader != 0:
	case g.pendingWriteCount.Load() > 0:
		// A vote that is not durable yet has not been sent, so a slow disk must not start another term.
		g.scheduleCampaign(0)
	default:
		if g.election.campaignCount++; g.election.campaignCount > 1 || !g.supportEarlierCampaign() {
			g.startCampaign()
		}
		if g.election.campaignCount > 1 {
			g.resolvePendingMembership()
		}
		g.scheduleCampaign(preVoteTimeout)
	}
}

func (g *Group) startCampaign() {
	if g.mayCampaign() && g.storage.membership.IsVoter(g.replica) {
		g.election.campaignTime, g.election.hasYielded = time.Now(), false
		_ = g.raft.Campaign()
	}
}
