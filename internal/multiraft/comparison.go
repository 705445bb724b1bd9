package multiraft

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Voters that were restored to before a move continue a shard in their earlier membership, while the later one runs on
// other nodes. Raft assumes that the two have one history. A replica therefore compares its history with that of a
// peer before it accepts its removal, or a leader or candidate from outside its membership. Two histories stop both.
// The replica waits for no other voter: it saves the entries of which the comparison proves nothing.

// quorumCheckTimeout bounds hasObsoleteQuorum.
const quorumCheckTimeout = time.Second

// appliedHistory identifies the entries that a replica has applied.
type appliedHistory struct {
	Applied EntryID `cbor:"1,keyasint"`
	// Generation and Digest are those of the membership and the entry at Applied.
	Generation uint32 `cbor:"2,keyasint,omitempty"`
	Digest     []byte `cbor:"3,keyasint,omitempty"`
	// IsDiverged means that the replica has stopped for a divergence.
	IsDiverged bool `cbor:"4,keyasint,omitempty"`
	// HasPendingMembership means that a membership change follows Applied in the log. Only ff7e82e reads it.
	HasPendingMembership bool `cbor:"5,keyasint,omitempty"`
	// IsContinuation, in an answer, means that the log has the last entry that the asking replica has applied.
	IsContinuation bool `cbor:"6,keyasint,omitempty"`
	// LastRecord and RecoveryTerm are those of the replica's termHistory, or zero.
	LastRecord   entryRecord `cbor:"7,keyasint,omitzero"`
	RecoveryTerm uint64      `cbor:"8,keyasint,omitempty"`
	// PendingRecords are those of listPendingRecords. MissingRecord, in an answer, is the first of the asking
	// replica's that the termHistory lacks, or zero.
	PendingRecords []entryRecord `cbor:"9,keyasint,omitempty"`
	MissingRecord  entryRecord   `cbor:"10,keyasint,omitzero"`
	// Epochs and, in an answer, BaseTerm, Records and BaseIndex are those of the termHistory.
	Epochs    epochHistory  `cbor:"160,keyasint,omitempty" since:"4"`
	BaseTerm  uint64        `cbor:"161,keyasint,omitempty" since:"4"`
	Records   []entryRecord `cbor:"162,keyasint,omitempty" since:"4"`
	BaseIndex uint64        `cbor:"163,keyasint,omitempty" since:"5"`
}

type historyVerdict uint8

const (
	// historyUnresolved means that a node did not answer, that one of the two replicas has stopped, or that
	// a recovery has discarded the peer's history.
	historyUnresolved historyVerdict = iota
	// historyAccepted means that nothing shows a second history, or that a recovery has discarded this replica's.
	historyAccepted
	// historyRemoved is historyAccepted with a later membership that lacks this replica.
	historyRemoved
)

// isRecoveredSince reports whether an operator's recovery, which discards other histories, is in later and not in earlier.
// The applied term is only a fallback, because discarded voters can learn the term of the recovery and elect a leader above it.
func isRecoveredSince(later, earlier appliedHistory) bool {
	return cmp.Or(later.RecoveryTerm, later.Applied.Term) >= cmp.Or(earlier.RecoveryTerm, earlier.Applied.Term)+skippedTermCount/2
}

func (h appliedHistory) isComparable(other appliedHistory) bool {
	return h.Generation > 0 && other.Generation > 0 && !isRecoveredSince(h, other) && !isRecoveredSince(other, h)
}

// requiresHistoryComparison exempts the control group, because its recovery merges the maps of all nodes.
func (g *Group) requiresHistoryComparison() bool {
	return g.id != cluster.ControlGroup && g.status.Load().Membership.Generation > 0 && g.host.hasClusterVersion(cluster.Version3)
}

func (h *Host) hasClusterVersion(version uint32) bool {
	clusterMap := h.config.Maps.GetMap()
	return clusterMap != nil && clusterMap.ClusterVersion >= version
}

func (g *Group) getAppliedHistory() appliedHistory {
	return appliedHistory{
		Applied: g.storage.applied, Generation: g.storage.membership.Generation,
		Digest: g.storage.computeEntryDigest(g.storage.applied.Index), IsDiverged: g.getState().IsDiverged(),
		HasPendingMembership: g.hasPendingMembership(),
		LastRecord:           g.storage.terms.findRecord(g.storage.applied.Index), RecoveryTerm: g.storage.terms.RecoveryTerm,
		PendingRecords: g.storage.listPendingRecords(), Epochs: g.storage.terms.Epochs,
	}
}

// contradictsHistory reports whether other and this replica cannot have applied the entries of one log.
// Only the one that is ahead can compare the entries, so both evaluate it.
func (g *Group) contradictsHistory(other appliedHistory) bool {
	own := g.getAppliedHistory()
	if !own.isComparable(other) {
		return false
	}
	if _, isDifferent := own.Epochs.compare(other.Epochs); isDifferent {
		return true
	}
	if other.Applied.Index > own.Applied.Index {
		return other.Applied.Term < own.Applied.Term || other.Generation < own.Generation
	}
	term, err := g.storage.Term(other.Applied.Index)
	return g.storage.terms.contradictsRecord(other) || err == nil && term != other.Applied.Term || other.Applied.Term > own.Applied.Term || other.Generation > own.Generation ||
		areDigestsDifferent(g.storage.computeEntryDigest(other.Applied.Index), other.Digest)
}

// stopIfContradicted stops this replica if other, which is on node, has another history or has stopped for that reason.
func (g *Group) stopIfContradicted(node cluster.NodeID, other appliedHistory) {
	if g.contradictsHistory(other) || other.IsDiverged && g.getAppliedHistory().isComparable(other) {
		g.stopForDivergence(cluster.NewReplicaID(node, other.Generation))
	}
}

// answerHistory returns this replica's history for a probe from node.
func (g *Group) answerHistory(node cluster.NodeID, other appliedHistory) *appliedHistory {
	g.stopIfContradicted(node, other)
	own := g.getAppliedHistory()
	own.IsContinuation = len(other.Digest) > 0 && bytes.Equal(other.Digest, g.storage.computeEntryDigest(other.Applied.Index))
	own.MissingRecord, own.BaseTerm, own.Records = g.storage.terms.findMissingRecord(other.PendingRecords), g.storage.terms.BaseTerm, g.storage.terms.Records
	own.BaseIndex = g.storage.terms.BaseIndex
	if other.Generation > own.Generation && !own.IsDiverged && own.isComparable(other) && g.status.Load().IsLeader {
		// Only the earlier membership can evaluate hasObsoleteQuorum.
		g.startHistoryComparison(node, func(historyVerdict) {})
	}
	return &own
}

// isAdmittedByHistory drops a request from outside the membership until compareHistory has accepted its sender, and
// then delivers it again. It stops this replica for a snapshot of another history.
func (g *Group) isAdmittedByHistory(message *raftpb.Message) bool {
	sender, kind := cluster.ReplicaID(message.GetFrom()), message.GetType()
	if g.isRemoved {
		return false
	}
	if !isLeaderMessage(message) && kind != raftpb.MsgVote && kind != raftpb.MsgPreVote {
		return true
	}
	if kind == raftpb.MsgSnap && g.requiresHistoryComparison() {
		if g.isForeignSnapshot(message.GetSnapshot()) {
			g.stopForDivergence(sender)
			return false
		}
		// Two histories can assign the same replica ID, so the sender of a discarded one may pass for a member.
		if isRecoveredSince(g.getAppliedHistory(), appliedHistory{Applied: EntryID{Term: message.GetSnapshot().GetMetadata().GetTerm()}, RecoveryTerm: g.receivedTerms.RecoveryTerm}) {
			return false
		}
	}
	if g.isMember(sender) || slices.Contains(g.comparedSenders, sender) || !g.requiresHistoryComparison() {
		return true
	}
	g.startHistoryComparison(sender.Node(), func(result historyVerdict) {
		if result != historyAccepted {
			return
		}
		g.post(func() {
			g.comparedSenders = append(g.comparedSenders, sender)
			// The rows of a snapshot are deleted by now.
			if kind != raftpb.MsgSnap {
				g.stepPeerMessage(message)
			}
		})
	})
	return false
}

func (g *Group) isForeignSnapshot(snapshot *raftpb.Snapshot) bool {
	var membership cluster.Membership
	entry := EntryID{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
	if codec.Unmarshal(snapshot.GetData(), &membership) != nil {
		return false
	}
	own, other := g.getAppliedHistory(), appliedHistory{Applied: entry, Generation: membership.Generation, RecoveryTerm: g.receivedTerms.RecoveryTerm, Epochs: g.receivedTerms.Epochs}
	return g.contradictsHistory(other) || g.receivedTerms.contradictsRecord(own) && entry.Index >= own.Applied.Index && own.isComparable(other)
}

// startHistoryComparison runs compareHistory in the background, destroys the replica if it is removed, and then calls
// onResult. It does nothing while an earlier call has not ended.
func (g *Group) startHistoryComparison(node cluster.NodeID, onResult func(historyVerdict)) {
	if !g.isComparingHistory.CompareAndSwap(false, true) {
		return
	}
	g.host.tasks.Go(func() {
		defer g.isComparingHistory.Store(false)
		result := g.compareHistory(node)
		if result == historyRemoved {
			g.host.destroyRemovedReplica(g)
		}
		onResult(result)
	})
}

// compareHistory exchanges histories with node. It must not run on the group's goroutine.
func (g *Group) compareHistory(node cluster.NodeID) historyVerdict {
	sent, err := callInGroup(g.ctx, g, g.getAppliedHistory)
	if err != nil {
		return historyUnresolved
	}
	answer, err := g.host.probe(g.ctx, node, probeRequest{Group: g.id, History: &sent})
	if err != nil {
		return historyUnresolved
	}
	other := appliedHistory{Applied: answer.Applied, Generation: answer.Membership.Generation}
	if answer.History != nil {
		other = *answer.History
	}
	isRestored := !sent.IsDiverged && !other.IsDiverged && sent.isComparable(other) && other.Generation > sent.Generation && g.hasObsoleteQuorum(other.Generation)
	verdict, _ := callInGroup(g.ctx, g, func() historyVerdict {
		verdict := g.judgeHistory(node, sent, other, g.isExcludedBy(answer.Membership), isRestored)
		if err := g.prepareToYield(verdict, sent, other); err != nil {
			g.logger.Warn("could not save the entries that the later membership may lack", "error", err)
			return historyUnresolved
		}
		return verdict
	})
	return verdict
}

// judgeHistory evaluates other, the answer of node to sent. isExcluded means that its membership lacks this replica.
func (g *Group) judgeHistory(node cluster.NodeID, sent, other appliedHistory, isExcluded, isRestored bool) historyVerdict {
	own := g.getAppliedHistory()
	// In one history, every membership from this replica's first to its current one has it.
	other.IsDiverged = other.IsDiverged || isRestored || isExcluded && other.Generation <= own.Generation && g.isMember(g.replica) && own.isComparable(other)
	g.stopIfContradicted(node, other)
	switch {
	case other.IsDiverged:
		return historyUnresolved
	case isExcluded && other.BaseTerm == 0 && g.host.hasClusterVersion(cluster.Version4):
		// The peer sends its records once it has applied an entry and received the map.
		return historyUnresolved
	case isExcluded && isRecoveredSince(other, own):
		return historyRemoved
	case g.getState().IsDiverged() && own.isComparable(other):
		return historyUnresolved
	case isRecoveredSince(own, other):
		// A discarded history must neither reach Raft nor remove this replica, whatever its term and generation.
		return historyUnresolved
	case !isExcluded || other.Generation <= own.Generation:
		return historyAccepted
	case own.Applied != sent.Applied:
		// The peer has not compared the latest entries.
		return historyUnresolved
	}
	return historyRemoved
}

// prepareToYield saves the unproven entries that verdict lets a later membership destroy or overwrite.
func (g *Group) prepareToYield(verdict historyVerdict, sent, other appliedHistory) error {
	if verdict == historyUnresolved || verdict == historyAccepted && other.Generation <= g.storage.membership.Generation {
		return nil
	}
	firstIndex := g.storage.findFirstUnprovenIndex(sent, other)
	if verdict == historyAccepted && firstIndex != 0 {
		// A member keeps what it has applied.
		firstIndex = max(firstIndex, g.storage.applied.Index+1)
	}
	err := g.saveUnprovenLog(firstIndex)
	g.isRemoved = g.isRemoved || verdict == historyRemoved && err == nil
	return err
}

// hasObsoleteQuorum reports whether a quorum confirms a read at this replica that lacks the membership of generation,
// which a peer has applied before the call. That shows two histories even if the logs are too short to compare.
func (g *Group) hasObsoleteQuorum(generation uint32) bool {
	ctx, cancel := context.WithTimeout(g.ctx, quorumCheckTimeout)
	defer cancel()
	// The peer's start-up check may have caused an election.
	for status := g.status.Load(); status.Leader != 0 || time.Since(status.LeaderChangeTime) < quorumCheckTimeout; status = g.status.Load() {
		if _, err := g.ReadIndex(ctx); err == nil {
			return g.status.Load().Membership.Generation < generation
		}
		if !async.Sleep(ctx, minProbeRetryInterval) {
			break
		}
	}
	return false
}
