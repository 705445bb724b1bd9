package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// handleSlowNode makes this node's replicas campaign against a leader on node. They need the pre-votes of a
// majority, each of which must consider that leader slow or stalled too, and nothing from the leader.
func (h *Host) handleSlowNode(node cluster.NodeID) {
	for _, group := range h.ListGroups() {
		if status := group.status.Load(); status.Leader.Node() == node {
			var delay time.Duration
			// Two candidates need no campaignStagger, because one yields to the other.
			if len(status.Membership.Voters) > 3 {
				delay = getCampaignDelay(status.Membership, status.ID, status.Leader)
			}
			time.AfterFunc(delay, func() {
				group.post(func() {
					if group.hasSlowLeader() && !group.supportEarlierCampaign() {
						group.startCampaign()
					}
				})
			})
		}
	}
}

// hasSlowLeader requires present evidence, so that unrelated stalls of two followers' connections do not add up.
func (g *Group) hasSlowLeader() bool {
	leader := cluster.ReplicaID(g.raft.BasicStatus().Lead)
	// A slow replica ignores the comparison, because two of them in one distant site would replace every other leader.
	isSlower := leader == g.election.slowerLeader && time.Since(g.election.comparisonTime) < comparisonLifetime && !g.isSlow(g.replica)
	endpoint := g.host.config.Endpoint
	return leader != 0 && leader != g.replica && (isSlower || endpoint.IsStillLate(leader.Node()) || endpoint.IsStalled(leader.Node()))
}

// isAdmittedByElection reports whether Raft should receive message, for which a refusal is a lost message.
// Before a pre-vote it clears a leader that should be replaced.
func (g *Group) isAdmittedByElection(message *raftpb.Message) bool {
	e, sender := &g.election, cluster.ReplicaID(message.GetFrom())
	if message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() {
		return !e.hasYielded
	}
	if message.GetType() != raftpb.MsgPreVote {
		return !isLeaderMessage(message) || message.GetTerm() != e.rejectedTerm || time.Since(e.rejectionTime) >= voteTimeout
	}
	e.lastPreVote, e.preVoteTime = message, time.Now()
	// A leader that asks for a vote has stepped down.
	g.suspectLeader(sender.Node())
	if g.hasSlowLeader() && !g.isSlow(sender) && time.Since(e.rejectionTime) >= leaderTimeout {
		// Each further message of that leader would end the election.
		e.rejectedTerm, e.rejectionTime = g.raft.BasicStatus().GetTerm(), time.Now()
		_ = g.raft.ForgetLeader()
	} else if leader := cluster.ReplicaID(g.raft.BasicStatus().Lead); leader != 0 && leader != g.replica {
		// The sender may have found the leader slow, and this node may see no late request to it.
		g.host.queueComparison(leader.Node())
	}
	return g.resolveRivalCampaign(message)
}
