package multiraft

import (
	"hash/crc32"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// maxTermRecordCount bounds termHistory.Records.
const maxTermRecordCount = 512

// termRecord identifies the first entry with data in a term. That data has a random proposal ID, so two leaders of
// one term write different records.
type termRecord struct {
	Entry    EntryID `cbor:"1,keyasint"`
	Checksum uint32  `cbor:"2,keyasint,omitempty"`
}

// termHistory summarizes the applied entries of a shard. Unlike the log, it outlasts truncation and is part of a snapshot.
// It is zero until the replica applies an entry at cluster.Version3.
type termHistory struct {
	// Records has one element for each term above BaseTerm that has an entry with data, in log order.
	BaseTerm uint64       `cbor:"1,keyasint,omitempty"`
	Records  []termRecord `cbor:"2,keyasint,omitempty"`
	// RecoveryTerm is that of the latest forced membership, or else the first BaseTerm.
	RecoveryTerm uint64 `cbor:"3,keyasint,omitempty"`
}

// findRecord returns the last record at or before index, or zero.
func (h termHistory) findRecord(index uint64) termRecord {
	if count := sort.Search(len(h.Records), func(offset int) bool { return h.Records[offset].Entry.Index > index }); count > 0 {
		return h.Records[count-1]
	}
	return termRecord{}
}

// contradictsRecord reports whether h lacks the last record of other, which has applied no more entries than h covers.
// It is false if h begins after that record, or other has none.
func (h termHistory) contradictsRecord(other appliedHistory) bool {
	return h.BaseTerm != 0 && other.LastRecord.Entry.Term > h.BaseTerm && h.findRecord(other.Applied.Index) != other.LastRecord
}

// recordTerms adds entries, which follow the applied index, to the termHistory, and writes any change to batch.
func (g *Group) recordTerms(batch *pebble.Batch, entries []*raftpb.Entry) error {
	history, previousTerm, isChanged := &g.storage.terms, g.storage.applied.Term, false
	if history.BaseTerm == 0 {
		if !g.requiresHistoryComparison() {
			return nil
		}
		history.BaseTerm, history.RecoveryTerm, isChanged = previousTerm, previousTerm, true
	}
	for _, entry := range entries {
		// An elected leader begins its term with an empty entry.
		if entry.GetTerm() > previousTerm && entry.GetType() == raftpb.EntryConfChangeV2 {
			history.RecoveryTerm, isChanged = entry.GetTerm(), true
		}
		previousTerm = entry.GetTerm()
		recordedTerm := history.BaseTerm
		if count := len(history.Records); count > 0 {
			recordedTerm = history.Records[count-1].Entry.Term
		}
		if entry.GetTerm() <= recordedTerm || len(entry.GetData()) == 0 {
			continue
		}
		// A snapshot transfer may be reading the previous array.
		history.Records = append(slices.Clip(history.Records), termRecord{getEntryID(entry), crc32.Checksum(entry.GetData(), castagnoliTable)})
		if isChanged = true; len(history.Records) > maxTermRecordCount {
			history.BaseTerm, history.Records = history.Records[0].Entry.Term, history.Records[1:]
		}
	}
	if !isChanged {
		return nil
	}
	return setRow(batch, g.id, rowTerms, history)
}
