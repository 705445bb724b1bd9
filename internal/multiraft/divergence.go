package multiraft

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A group has diverged if a member acknowledges an entry that its leader lacks. Raft excludes that, so a majority has
// forgotten writes. Both histories may hold acknowledged writes, so every member stops with its state intact until an
// operator's recovery selects one. A diverged replica stays in a check that never ends, whose probes stop the others.

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

const (
	// A digest has the term and the CRC of each of at most maxDigestEntryCount entries.
	digestTermSize      = 8
	maxDigestEntryCount = 8
)

// computeEntryDigest returns nil unless the log holds the entry at index. The digest includes the data, because
// a restored leader can assign a term and an index twice. Two histories can also have the same empty entry of a new
// leader, so the digest of such an entry continues with its predecessors, as far as the log holds them.
func (s *storage) computeEntryDigest(index uint64) (digest []byte) {
	for offset := range min(index, maxDigestEntryCount) {
		entries, err := s.getEntries(index-offset, index-offset+1, 0)
		if err != nil {
			break
		}
		digest = binary.BigEndian.AppendUint64(slices.Grow(digest, digestTermSize+crc32.Size), entries[0].GetTerm())
		digest = binary.BigEndian.AppendUint32(digest, crc32.Checksum(entries[0].GetData(), castagnoliTable))
		if len(entries[0].GetData()) > 0 {
			break
		}
	}
	return digest
}

// areDigestsDifferent compares the entries that both digests cover.
func areDigestsDifferent(first, second []byte) bool {
	return !bytes.HasPrefix(first, second) && !bytes.HasPrefix(second, first)
}

func isAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// addEntryDigests stores the digest of the acknowledged entry in the context of each acknowledgement, which Raft ignores.
// Raft acknowledges its commit index without any comparison if an append begins below it.
func (g *Group) addEntryDigests(responses []*raftpb.Message) {
	for _, response := range responses {
		// The leader of a later term may have replaced the entry that an earlier response acknowledges.
		if isAcknowledgement(response) && response.GetTo() != uint64(g.replica) && response.GetTerm() == g.storage.state.Term {
			response.Context = g.storage.computeEntryDigest(response.GetIndex())
		}
	}
}

// isForeignAcknowledgement reports whether this replica leads, and message acknowledges an entry that is not in its log.
func (g *Group) isForeignAcknowledgement(message *raftpb.Message) bool {
	if !isAcknowledgement(message) || !g.isMember(cluster.ReplicaID(message.GetFrom())) {
		return false
	}
	if status := g.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != message.GetTerm() {
		return false
	}
	if message.GetIndex() > g.storage.state.Last.Index {
		return true
	}
	if len(message.GetContext()) == 0 {
		return false
	}
	return areDigestsDifferent(g.storage.computeEntryDigest(message.GetIndex()), message.GetContext())
}

// addPreviousEntryDigest stores, in the context of an append that probes a follower's log, the digest of the entry that
// it continues. Raft compares only the term of that entry, and ignores the context.
func (g *Group) addPreviousEntryDigest(message *raftpb.Message) {
	message.Context = g.storage.computeEntryDigest(message.GetIndex())
}

// isForeignAppend reports whether message continues an entry whose term and index this log has with other data.
// The sender may have joined the group in the other history.
func (g *Group) isForeignAppend(message *raftpb.Message) bool {
	received := message.GetContext()
	if len(received) == 0 || message.GetTerm() < g.storage.state.Term {
		return false
	}
	digest := g.storage.computeEntryDigest(message.GetIndex())
	return digest != nil && bytes.HasPrefix(received, digest[:digestTermSize]) && areDigestsDifferent(received, digest)
}

func (g *Group) isMember(replica cluster.ReplicaID) bool {
	return replica != 0 && g.storage.membership.FindMember(replica.Node()) == replica
}

// stopForDivergence durably ends this replica's part in the group. reporter is the member that supplied the evidence,
// or zero if that came from outside the group.
func (g *Group) stopForDivergence(reporter cluster.ReplicaID) {
	if g.getState().IsDiverged() {
		return
	}
	g.logger.Error("the replicas have different histories, so the group stops; see `kavrel status`",
		"reporter", reporter.String(), "applied_index", g.storage.applied.Index)
	state := StateDiverged
	if reporter == 0 {
		state = StateOutdated
	}
	g.startFullCheck(state, 0)
	if g.waitForWrites() {
		g.restartRaft()
	}
}

// MarkRecoverySource makes StartupState.IsRecoverySource hold durably, until the group is recovered. It does nothing unless this
// replica has stopped for a divergence.
func (g *Group) MarkRecoverySource(ctx context.Context) error {
	_, err := callInGroup(ctx, g, func() (_ struct{}) {
		if state := g.getState(); state.IsOutdated() {
			g.startFullCheck(StateOutdatedSource, 0)
		} else if state.IsDiverged() {
			g.startFullCheck(StateDivergedSource, 0)
		}
		return
	})
	return err
}

// StopAsOutdated stops the group as diverged, because a state that it once committed is missing from its leader's log.
func (g *Group) StopAsOutdated(ctx context.Context) error {
	_, err := callInGroup(ctx, g, func() (_ struct{}) {
		g.stopForDivergence(0)
		return
	})
	return err
}
