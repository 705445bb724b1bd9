package multiraft

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// resolvePendingMembership asks the other members whether a membership change in this log is committed.
//
// A change takes effect when it is applied, and in Raft only a leader announces a commit. Without one, members can
// disagree about the voters for good: one needs the vote of another whose log is longer, and which may not campaign.
func (g *Group) resolvePendingMembership() {
	if !g.hasPendingMembership() {
		return
	}
	for _, node := range g.host.ListPeers(g.id, g.storage.membership) {
		g.tasks.Go(func() {
			if answer, err := g.host.probe(g.ctx, node, probeRequest{Group: g.id}); err == nil && !answer.IsRolledBack {
				g.post(func() { g.adoptCommittedEntry(answer.Applied) })
			}
		})
	}
}

// hasPendingMembership reports whether a membership change follows the commit index.
func (g *Group) hasPendingMembership() bool {
	entries, err := g.storage.Entries(g.storage.state.Commit+1, g.storage.state.Last.Index+1, math.MaxUint64)
	return err == nil && slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 })
}

// adoptCommittedEntry advances the commit index to an entry that another member has applied, if this log has it.
// It does nothing once a leader is known.
func (g *Group) adoptCommittedEntry(committed EntryID) {
	state := &g.storage.state
	if g.isUnchecked() || g.status.Load().Leader != 0 || committed.Index <= state.Commit {
		return
	}
	if term, err := g.storage.Term(committed.Index); err == nil && term == committed.Term && g.waitForWrites() {
		state.Commit = committed.Index
		g.restartRaft()
	}
}
