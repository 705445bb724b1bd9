package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Before a replica yields to a later membership, it saves the entries that the comparison does not prove.
//
// An entry is proven if the later history has it, or has another entry of its term. That term then had one leader, so
// Raft has either committed the entry or replaced it before any acknowledgement. The entries of any other term may be
// acknowledged writes of restored voters, or proposals of a leader that crashed, and no replica can tell which.

const (
	unprovenDirectoryName = "unproven"
	unprovenFileFormat    = "shard-%d-from-%d-log-%d-%d-term-%d" + quarantineFileSuffix
	// firstAppendedIndex follows the entry that stands for a group's initial state.
	firstAppendedIndex = 2
)

// UnprovenLog describes a Pebble table with the unproven entries of a former replica. Its name has all these fields.
type UnprovenLog struct {
	Group cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// The entries from FirstIndex through Last are unproven, and the file has those from FirstSavedIndex on.
	FirstIndex      uint64  `cbor:"2,keyasint,omitempty"`
	FirstSavedIndex uint64  `cbor:"3,keyasint,omitempty"`
	Last            EntryID `cbor:"4,keyasint"`
}

// HasState reports whether the file also has the replica's state, in place of entries that were truncated.
func (l UnprovenLog) HasState() bool { return l.FirstIndex < l.FirstSavedIndex }

func (l UnprovenLog) getFileName() string {
	return fmt.Sprintf(unprovenFileFormat, uint32(l.Group), l.FirstIndex, l.FirstSavedIndex, l.Last.Index, l.Last.Term)
}

// getUnprovenPath returns a path beside the database, so that its files outlast a salvage.
func getUnprovenPath(store *metastore.Store, fileName string) string {
	return store.Options.FS.PathJoin(store.Options.FS.PathDir(store.Directory), unprovenDirectoryName, fileName)
}

// findFirstUnprovenIndex returns zero if later, the answer of a later membership to own, proves every entry of s.
func (s *storage) findFirstUnprovenIndex(own, later appliedHistory) uint64 {
	if later.BaseTerm == 0 {
		// Below cluster.Version4, only the peer compares records.
		return later.MissingRecord.Entry.Index
	}
	records := slices.Concat(s.terms.Records, s.listPendingRecords())
	common, _ := s.terms.Epochs.compare(later.Epochs)
	proven := common.Entry
	if later.IsContinuation {
		proven = getLaterEntry(proven, own.Applied)
	}
	for _, record := range records {
		if slices.Contains(later.Records, record) {
			proven = getLaterEntry(proven, record.Entry)
		}
	}
	isRecovered := isRecoveredSince(later, own)
	if proven.Term < s.terms.BaseTerm || proven.Index == 0 || isRecovered && proven.Term < later.BaseTerm {
		// No record shows where the term of proven ends.
		if !isRecovered {
			proven.Index = max(proven.Index, min(s.getLastUnrecordedIndex(), later.BaseIndex))
		}
		return max(proven.Index+1, firstAppendedIndex)
	}
	firstIndex := findNextRecordIndex(records, proven.Index)
	// A recovery ends a term at its survivor's log, whatever the other voters had committed.
	if laterIndex := findNextRecordIndex(later.Records, proven.Index); isRecovered && laterIndex != 0 {
		firstIndex = min(cmp.Or(firstIndex, laterIndex), laterIndex)
	}
	return firstIndex
}

// getLastUnrecordedIndex returns the end of the entries that s has from below cluster.Version3. Nothing can prove or disprove
// those, so they count as proven as far as the later history has entries of that time too.
func (s *storage) getLastUnrecordedIndex() uint64 {
	if s.terms.BaseTerm == 0 {
		return s.state.Last.Index
	}
	return s.terms.BaseIndex
}

// findNextRecordIndex returns the index of the first of records after index, or zero.
func findNextRecordIndex(records []entryRecord, index uint64) uint64 {
	if offset := slices.IndexFunc(records, func(record entryRecord) bool { return record.Entry.Index > index }); offset >= 0 {
		return records[offset].Entry.Index
	}
	return 0
}

// saveUnprovenLog durably saves the entries from firstIndex on, unless that is zero or beyond the log.
func (g *Group) saveUnprovenLog(firstIndex uint64) error {
	log := UnprovenLog{Group: g.id, FirstIndex: firstIndex, FirstSavedIndex: max(firstIndex, g.storage.truncated.Index+1), Last: g.storage.state.Last}
	if firstIndex == 0 || firstIndex > log.Last.Index {
		return nil
	}
	if !g.waitForWrites() {
		return ErrStopped
	}
	store := g.host.config.Metadata
	fileSystem, directory, temporaryPath := store.Options.FS, getUnprovenPath(store, ""), getUnprovenPath(store, "unfinished-"+g.id.String())
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	writer, err := createTableFile(store, temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for index := log.FirstSavedIndex; index <= log.Last.Index && err == nil; index++ {
		value, closer, readErr := store.Get(makeEntryKey(g.id, index))
		if err = readErr; err == nil {
			err = errors.Join(writer.Set(makeEntryKey(g.id, index), value), closer.Close())
		}
	}
	if err == nil && log.HasState() {
		err = metastore.ScanPrefix(store, metastore.SpaceState.MakeGroupKey(g.id), writer.Set)
	}
	if err := errors.Join(err, writer.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	g.logger.Info("keeping log entries that the later membership may lack", "file", log.getFileName())
	return errors.Join(fileSystem.Rename(temporaryPath, getUnprovenPath(store, log.getFileName())),
		metastore.SyncDirectory(fileSystem, directory), metastore.SyncDirectory(fileSystem, fileSystem.PathDir(directory)))
}

// ListUnprovenLogs describes the node's files of unproven entries.
func (h *Host) ListUnprovenLogs() ([]UnprovenLog, error) { return listUnprovenLogs(h.config.Metadata) }

func listUnprovenLogs(store *metastore.Store) (logs []UnprovenLog, err error) {
	names, err := listQuarantineNames(store.Options.FS, getUnprovenPath(store, ""))
	for _, name := range names {
		var log UnprovenLog
		if _, err := fmt.Sscanf(name, unprovenFileFormat, &log.Group, &log.FirstIndex, &log.FirstSavedIndex, &log.Last.Index, &log.Last.Term); err == nil && name == log.getFileName() {
			logs = append(logs, log)
		}
	}
	return logs, err
}

// HasUnprovenLog reports whether the node must keep the bodies of group that have no reference. It is true after a read error.
func HasUnprovenLog(store *metastore.Store, group cluster.GroupID) bool {
	logs, err := listUnprovenLogs(store)
	return err != nil || slices.ContainsFunc(logs, func(log UnprovenLog) bool { return log.Group == group })
}

// ScanUnprovenLog passes the proposals of log from firstIndex on to visit, until that returns false or an error.
func (h *Host) ScanUnprovenLog(log UnprovenLog, firstIndex uint64, visit func(index uint64, data []byte) (bool, error)) error {
	end := metastore.GetPrefixEnd(metastore.SpaceLog.MakeGroupKey(log.Group))
	return h.scanTableFile(getUnprovenPath(h.config.Metadata, log.getFileName()), makeEntryKey(log.Group, firstIndex), end, func(_, value []byte) error {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(value, entry); err != nil || entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) <= proposalIDSize || isCheckpoint(entry) {
			return err
		}
		shouldContinue, err := visit(entry.GetIndex(), entry.GetData()[proposalIDSize:])
		if err == nil && !shouldContinue {
			return errEndOfPage
		}
		return err
	})
}

// DeleteUnprovenLog durably deletes the file of log, if it exists.
func (h *Host) DeleteUnprovenLog(log UnprovenLog) error {
	fileSystem := h.config.Metadata.Options.FS
	return errors.Join(fileSystem.RemoveAll(getUnprovenPath(h.config.Metadata, log.getFileName())), metastore.SyncDirectory(fileSystem, getUnprovenPath(h.config.Metadata, "")))
}
