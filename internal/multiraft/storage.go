package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// cachedAppliedEntryCount bounds the applied entries that stay in memory for lagging followers.
	cachedAppliedEntryCount = 64
	// entryOverheadBytes is the memory of a cached entry without its data.
	entryOverheadBytes = 128
)

// storage implements raft.Storage for one group. Only the group's goroutine uses it.
//
// It includes the appends that are still being written. Invariants:
//   - truncated.Index <= applied.Index <= state.Commit <= state.Last.Index
//   - cache is a suffix of the log and holds every entry that may not be durable yet
type storage struct {
	host               *Host
	group              cluster.GroupID
	state              hardState
	truncated, applied EntryID
	membership         cluster.Membership
	terms              termHistory
	cache              []*raftpb.Entry
	weights            logWeights
	// isProbing limits the result of Entries to one entry.
	isProbing bool
	catchUp   catchUpState
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)},
		makeConfState(s.membership), nil
}

func (s *storage) FirstIndex() (uint64, error) { return s.truncated.Index + 1, nil }

func (s *storage) LastIndex() (uint64, error) { return s.state.Last.Index, nil }

func (s *storage) getFirstCachedIndex() uint64 { return s.state.Last.Index + 1 - uint64(len(s.cache)) }

func (s *storage) Term(index uint64) (uint64, error) {
	for _, known := range [...]EntryID{s.state.Last, s.applied, s.truncated, s.catchUp.lastEntry} {
		if index == known.Index && index >= s.truncated.Index {
			return known.Term, nil
		}
	}
	entries, err := s.getEntries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	if s.isEvicted(index) {
		// Raft asks again for each acknowledgement, and a resumed follower sends hundreds at once.
		s.catchUp.lastEntry = getEntryID(entries[0])
	}
	return entries[0].GetTerm(), nil
}

// Entries reads no applied entry from the disk, except for a probe. Raft needs those only for a lagging follower,
// and then accepts an empty result.
func (s *storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if s.isProbing {
		high = min(high, low+1)
	} else if s.isEvicted(low) {
		return s.catchUp.getPageFrom(low), nil
	}
	return s.getEntries(low, high, maxBytes)
}

// isEvicted reports whether the entry at index is applied, and only on the disk.
func (s *storage) isEvicted(index uint64) bool {
	return s.truncated.Index < index && index <= s.applied.Index && index < s.getFirstCachedIndex()
}

// getEntries returns the entries in [low, high), of which all but the first fit in maxBytes.
func (s *storage) getEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.truncated.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.state.Last.Index+1 || low >= high {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var byteCount uint64
	addEntry := func(entry *raftpb.Entry) bool {
		if byteCount += uint64(proto.Size(entry)); len(entries) > 0 && byteCount > maxBytes {
			return false
		}
		entries = append(entries, entry)
		return true
	}
	firstCached := s.getFirstCachedIndex()
	if low < firstCached {
		s.host.requireNoError(s.readEntries(low, min(high, firstCached), addEntry))
	}
	for index := low + uint64(len(entries)); index >= firstCached && index < high; index++ {
		if !addEntry(s.cache[index-firstCached]) {
			break
		}
	}
	return entries, nil
}

// readEntries passes the stored entries in [low, high) to visit until it returns false.
func (s *storage) readEntries(low, high uint64, visit func(*raftpb.Entry) bool) (err error) {
	iterator, err := s.host.config.Metadata.NewIter(&pebble.IterOptions{
		LowerBound: makeEntryKey(s.group, low), UpperBound: makeEntryKey(s.group, high),
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	iterator.First()
	for index := low; index < high; index++ {
		entry := &raftpb.Entry{}
		if !iterator.Valid() || proto.Unmarshal(iterator.Value(), entry) != nil || entry.GetIndex() != index {
			return fmt.Errorf("group %s: log entry %d is missing or malformed", s.group, index)
		}
		if !visit(entry) {
			break
		}
		iterator.Next()
	}
	return nil
}

// Snapshot returns only metadata. The sender reads the rows when it starts the transfer.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return makeSnapshot(s.applied, s.membership), nil
}

// append adds entries to the log in memory, replacing any from the first one's index on.
func (s *storage) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	firstCached := s.getFirstCachedIndex()
	keptCount := max(entries[0].GetIndex(), firstCached) - firstCached
	s.cache = append(s.cache[:keptCount], entries...)
	s.state.Last = getEntryID(entries[len(entries)-1])
}

// evictAppliedEntries shrinks the cache. An applied entry is durable, so it can be read back.
func (s *storage) evictAppliedEntries() {
	appliedCount := max(len(s.cache)-int(s.state.Last.Index-s.applied.Index), 0)
	evictedCount := appliedCount
	for freeBytes := s.host.getEntryCacheShare(); evictedCount > 0 && appliedCount-evictedCount < cachedAppliedEntryCount; evictedCount-- {
		if freeBytes -= int64(len(s.cache[evictedCount-1].GetData())) + entryOverheadBytes; freeBytes < 0 {
			break
		}
	}
	s.cache = slices.Delete(s.cache, 0, evictedCount)
}

// truncate deletes the entries through index, which is applied, when batch is committed.
func (s *storage) truncate(batch *pebble.Batch, index uint64) error {
	term, err := s.Term(index)
	if err != nil {
		return err
	}
	s.truncated = EntryID{Term: term, Index: index}
	return errors.Join(
		batch.DeleteRange(makeEntryKey(s.group, 0), makeEntryKey(s.group, index+1), nil),
		setRow(batch, s.group, rowTruncated, s.truncated))
}

func getEntryID(entry *raftpb.Entry) EntryID {
	return EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
