package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// blockedCommitTimeout is how long a follower refuses an entry that the leader cannot commit without it. That entry
// was proposed before the leader knew of the refusals, and blocks all later ones.
const blockedCommitTimeout = 2 * time.Second

// backlogInterval is how long a follower accepts further uncommitted entries after one that blocked the log.
// That one arrives alone, in a probe, and the leader sends the others once it is acknowledged.
const backlogInterval = 500 * time.Millisecond

// refusedEntry is an uncommitted entry that a follower has refused since firstTime.
type refusedEntry struct {
	id        EntryID
	firstTime time.Time
	// backlogDeadline is backlogInterval after the latest acceptance of id, or zero.
	backlogDeadline time.Time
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
		if group == nil || id.Index <= received.message.GetCommit() || !group.admitUncommittedEntry(id) || !h.config.AcceptsBlockingEntries() {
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

// admitUncommittedEntry reports whether the replica has refused the entry id, and no other uncommitted one, for
// blockedCommitTimeout, or id follows such an entry within backlogInterval. Otherwise it records the refusal.
func (g *Group) admitUncommittedEntry(id EntryID) bool {
	previous, now := g.refusedEntry.Load(), time.Now()
	switch {
	case previous != nil && previous.id == id:
		if now.Sub(previous.firstTime) < blockedCommitTimeout {
			return false
		}
		g.refusedEntry.Store(&refusedEntry{id, previous.firstTime, now.Add(backlogInterval)})
	case previous == nil || !now.Before(previous.backlogDeadline):
		g.refusedEntry.Store(&refusedEntry{id: id, firstTime: now})
		return false
	}
	return true
}
