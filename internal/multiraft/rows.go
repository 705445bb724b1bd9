package multiraft

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Suffixes of a group's rows in metastore.SpaceGroup, in key order.
const (
	rowApplied    = 'a' // EntryID
	rowBegunIndex = 'b' // index of the latest snapshot whose installation has begun; absent before cluster.Version3
	rowCheck      = 'c' // checkRow; present until the start-up check has ended
	_             = 'd' // no longer read
	rowTerms      = 'e' // termHistory; absent before cluster.Version3
	rowHardState  = 'h' // hardState
	rowInstall    = 'i' // installRow; present between the two steps of a snapshot's installation
	rowLineage    = 'l' // lineageRow
	rowMembership = 'm' // cluster.Membership at the applied index
	rowCopiedLog  = 'o' // EntryID at the end of the log when a start last found a copied directory
	rowReplica    = 'r' // cluster.ReplicaID; present exactly while the replica exists
	rowSnapshot   = 's' // index of the latest installed snapshot
	rowTruncated  = 't' // EntryID of the entry before the first one in the log
	rowDigest     = 'v' // digestRow; absent before cluster.Version4, and until the replica's first sum has ended
	rowTombstone  = 'x' // generation of the newest destroyed replica
)

// EntryID identifies a log entry.
type EntryID struct {
	_     struct{} `cbor:",toarray"`
	Term  uint64
	Index uint64
}

// Compare orders logs by their last entries, as a Raft election does.
func (id EntryID) Compare(other EntryID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Index, other.Index))
}

// hardState is written with each append. Log rows above Last.Index are obsolete and never read.
type hardState struct {
	_      struct{} `cbor:",toarray"`
	Term   uint64
	Vote   uint64
	Commit uint64
	Last   EntryID
}

func makeRowKey(group cluster.GroupID, row byte) []byte {
	return metastore.SpaceGroup.MakeGroupKey(group, row)
}

func makeEntryKey(group cluster.GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(metastore.SpaceLog.MakeGroupKey(group), index)
}

func setRow(writer pebble.Writer, group cluster.GroupID, row byte, value any) error {
	return writer.Set(makeRowKey(group, row), codec.Marshal(value), pebble.NoSync)
}

type namedRow struct {
	name  byte
	value any
}

// setInitialRows writes the rows of a replica whose state is exactly that at entry.
func setInitialRows(writer pebble.Writer, group cluster.GroupID, entry EntryID, state hardState, membership cluster.Membership) (err error) {
	state.Commit, state.Last = entry.Index, entry
	for _, row := range []namedRow{
		{rowApplied, entry}, {rowHardState, state}, {rowMembership, membership},
		{rowSnapshot, entry.Index}, {rowTruncated, entry},
	} {
		err = errors.Join(err, setRow(writer, group, row.name, row.value))
	}
	return err
}

// GetSnapshotIndex returns the index of the latest snapshot that the node's replica of group installed,
// or zero if the replica is absent or has no state yet.
func GetSnapshotIndex(reader pebble.Reader, group cluster.GroupID) (index uint64, err error) {
	_, err = metastore.GetRow(reader, makeRowKey(group, rowSnapshot), &index)
	return index, err
}

func listStoredGroups(reader pebble.Reader) (groups []cluster.GroupID, err error) {
	err = metastore.ScanPrefix(reader, []byte{byte(metastore.SpaceGroup)}, func(key, _ []byte) error {
		if key[metastore.GroupPrefixSize] == rowReplica {
			groups = append(groups, metastore.ParseGroup(key))
		}
		return nil
	})
	return groups, err
}
