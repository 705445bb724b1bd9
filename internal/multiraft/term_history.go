package multiraft

import (
	"hash/crc32"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// maxTermRecordCount bounds termHistory.Records.
const maxTermRecordCount = 512

// entryRecord identifies an entry with data. That data has a random proposal ID, so two leaders of one term write
// different records.
type entryRecord struct {
	Entry    EntryID `cbor:"1,keyasint"`
	Checksum uint32  `cbor:"2,keyasint,omitempty"`
}

func makeEntryRecord(entry *raftpb.Entry) entryRecord {
	return entryRecord{getEntryID(entry), crc32.Checksum(entry.GetData(), castagnoliTable)}
}

// termHistory summarizes the applied entries of a shard. Unlike the log, it outlasts truncation and is part of a snapshot.
// It is zero until the replica applies an entry at cluster.Version3.
type termHistory struct {
	// Records has the first entry with data of each term above BaseTerm, in log order.
	BaseTerm uint64        `cbor:"1,keyasint,omitempty"`
	Records  []entryRecord `cbor:"2,keyasint,omitempty"`
	// RecoveryTerm is that of the latest forced membership, or else the first BaseTerm.
	RecoveryTerm uint64       `cbor:"3,keyasint,omitempty"`
	Epochs       epochHistory `cbor:"160,keyasint,omitempty" since:"4"`
	// BaseIndex, unless zero, is that of the last entry which was applied below cluster.Version3, and so has no record.
	BaseIndex uint64 `cbor:"161,keyasint,omitempty" since:"5"`
}

// findRecord returns the last record at or before index, or zero.
func (h termHistory) findRecord(index uint64) entryRecord {
	if count := sort.Search(len(h.Records), func(offset int) bool { return h.Records[offset].Entry.Index > index }); count > 0 {
		return h.Records[count-1]
	}
	return entryRecord{}
}

// contradictsRecord reports whether h lacks the last record of other, which has applied no more entries than h covers.
// It is false if h begins after that record, or other has none.
func (h termHistory) contradictsRecord(other appliedHistory) bool {
	return h.BaseTerm != 0 && other.LastRecord.Entry.Term > h.BaseTerm && h.findRecord(other.Applied.Index) != other.LastRecord
}

// findMissingRecord returns the first of records that h covers and lacks, or zero.
func (h termHistory) findMissingRecord(records []entryRecord) entryRecord {
	for _, record := range records {
		if h.contradictsRecord(appliedHistory{Applied: record.Entry, LastRecord: record}) {
			return record
		}
	}
	return entryRecord{}
}

// addRecord records entry if it is the first with data in its term, and reports whether it is.
func (h *termHistory) addRecord(entry *raftpb.Entry) bool {
	recordedTerm := h.BaseTerm
	if count := len(h.Records); count > 0 {
		recordedTerm = h.Records[count-1].Entry.Term
	}
	if entry.GetTerm() <= recordedTerm || len(entry.GetData()) == 0 {
		return false
	}
	// A snapshot transfer may be reading the previous array.
	h.Records = append(slices.Clip(h.Records), makeEntryRecord(entry))
	if len(h.Records) > maxTermRecordCount {
		h.BaseTerm, h.Records = h.Records[0].Entry.Term, h.Records[1:]
	}
	return true
}

// listPendingRecords returns the records of the unapplied entries that precede any further membership change.
func (s *storage) listPendingRecords() (records []entryRecord) {
	history := s.terms
	// The only error is that of an empty range.
	entries, _ := s.Entries(s.applied.Index+1, s.state.Last.Index+1, math.MaxUint64)
	for _, entry := range entries {
		if history.BaseTerm == 0 || entry.GetType() == raftpb.EntryConfChangeV2 {
			break
		}
		if history.addRecord(entry) {
			records = append(records, history.findRecord(entry.GetIndex()))
		}
	}
	return records
}

// recordTerms adds entries, which follow the applied index, to the termHistory, and writes any change to batch.
// isChanged means that recordEpoch has changed it already.
func (g *Group) recordTerms(batch *pebble.Batch, entries []*raftpb.Entry, isChanged bool) error {
	history, previousTerm := &g.storage.terms, g.storage.applied.Term
	if history.BaseTerm == 0 {
		if !g.requiresHistoryComparison() {
			return nil
		}
		history.BaseTerm, history.RecoveryTerm, isChanged = previousTerm, previousTerm, true
		if g.storage.applied.Index >= firstAppendedIndex {
			history.BaseIndex = g.storage.applied.Index
		}
	}
	for _, entry := range entries {
		// An elected leader begins its term with an empty entry.
		if entry.GetTerm() > previousTerm && entry.GetType() == raftpb.EntryConfChangeV2 {
			history.RecoveryTerm, isChanged = entry.GetTerm(), true
		}
		previousTerm = entry.GetTerm()
		isChanged = history.addRecord(entry) || isChanged
	}
	if !isChanged {
		return nil
	}
	return setRow(batch, g.id, rowTerms, history)
}
