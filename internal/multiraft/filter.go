package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// blockedCommitTimeout is how long a follower refuses an entry that the leader cannot commit without it. That entry
// was proposed before the leader knew of the refusals, and blocks all later ones.
const blockedCommitTimeout = 2 * time.Second

// refusedEntry is an uncommitted entry that a follower has refused since firstTime.
type refusedEntry struct {
	id        EntryID
	firstTime time.Time
}

// hasRefusedEntry reports whether Config.AcceptsEntry refuses a proposal in received. To Raft that message is lost,
// and the leader sends it again after each heartbeat. A checkpoint is no proposal.
func (h *Host) hasRefusedEntry(received envelope) bool {
	if h.config.AcceptsEntry == nil || received.message.GetType() != raftpb.MsgApp {
		return false
	}
	entries := received.message.GetEntries()
	index := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
		data := entry.GetData()
		return entry.GetType() == raftpb.EntryNormal && len(data) > proposalIDSize && !h.config.AcceptsEntry(received.group, data[proposalIDSize:])
	})
	if index >= 0 {
		group, id := h.GetGroup(received.group), getEntryID(entries[index])
		if group == nil || id.Index <= received.message.GetCommit() || group.recordRefusal(id) < blockedCommitTimeout {
			return true
		}
	}
	if h.config.OnEntriesAccepted != nil {
		for _, entry := range entries {
			h.config.OnEntriesAccepted(len(entry.GetData()))
		}
	}
	return false
}

// recordRefusal returns for how long the replica has refused the entry id, and no other uncommitted one.
func (g *Group) recordRefusal(id EntryID) time.Duration {
	if previous := g.refusedEntry.Load(); previous != nil && previous.id == id {
		return time.Since(previous.firstTime)
	}
	g.refusedEntry.Store(&refusedEntry{id, time.Now()})
	return 0
}
