package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// hasRefusedEntry reports whether Config.AcceptsEntry refuses a proposal in received. To Raft that message is lost,
// and the leader sends it again after each heartbeat.
func (h *Host) hasRefusedEntry(received envelope) bool {
	return h.config.AcceptsEntry != nil && received.message.GetType() == raftpb.MsgApp &&
		slices.ContainsFunc(received.message.GetEntries(), func(entry *raftpb.Entry) bool {
			data := entry.GetData()
			return entry.GetType() == raftpb.EntryNormal && len(data) >= proposalIDSize && !h.config.AcceptsEntry(received.group, data[proposalIDSize:])
		})
}
