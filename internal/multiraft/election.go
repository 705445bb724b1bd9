package multiraft

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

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
	// maxCampaignBackoff bounds the wait between failed campaigns.
	maxCampaignBackoff = time.Second
	// maxCaughtUpLag is how many committed entries a follower may lack and still count as caught up.
	maxCaughtUpLag = 256
)

// election drives campaigns. Followers never tick Raft, so an idle follower costs one timer.
type election struct {
	timer         *time.Timer
	leaderContact time.Time
	// campaignCount is the number of campaigns since a leader was last known.
	campaignCount int
	// lastLeader is the replica that this one followed last. The others do not wait for its campaign delay.
	lastLeader   cluster.ReplicaID
	campaignTime time.Time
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
			g.raft.TransferLeader(uint64(target))
		}
	})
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
	if g.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	g.unansweredHeartbeatCount.Store(int32(len(g.storage.membership.ListMembers()) - 1))
	g.raft.Tick()
	if g.host.writer.isStalled() {
		candidates := g.listCaughtUpMembers()
		if index := slices.IndexFunc(candidates, g.storage.membership.IsVoter); index >= 0 && !g.isSlow(candidates[index]) {
			g.raft.TransferLeader(uint64(candidates[index]))
		}
	}
}

func (g *Group) recordLeaderContact() { g.election.leaderContact = time.Now() }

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

func getLastEntryOfCandidate(request *raftpb.Message) EntryID {
	return EntryID{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

func (g *Group) resetElectionTimer(state *raft.SoftState) {
	switch {
	case state.RaftState == raft.StateLeader:
		g.election.campaignCount = 0
		g.election.timer.Stop()
		g.host.wonElectionCount.Add(1)
	case state.Lead != raft.None:
		g.election.campaignCount, g.election.lastLeader = 0, cluster.ReplicaID(state.Lead)
		g.election.timer.Reset(leaderTimeout)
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
	jitter := min(campaignStagger/2<<min(2*g.election.campaignCount, 16), maxCampaignBackoff)
	g.election.timer.Reset(delay + jitter/2 + rand.N(jitter/2))
}

func (g *Group) handleElectionTimer() {
	status := g.status.Load()
	switch remaining := leaderTimeout - time.Since(g.election.leaderContact); {
	case status.IsLeader:
	case status.Leader != 0 && remaining > 0:
		g.election.timer.Reset(remaining)
	case status.Leader != 0:
		g.suspectLeader(status.Leader.Node())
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
		g.election.campaignTime = time.Now()
		_ = g.raft.Campaign()
	}
}
