package multiraft

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A quarantine file is a Pebble table with a QuarantinedReplica under recordKey, followed by log and state rows.
const (
	quarantineDirectoryName = "quarantine"
	quarantineFileSuffix    = ".sst"
	groupFilePrefix         = "group-"
	recordKey               = "\x00"
	// sizeMarker precedes the file's size in its name. A table is read from its end, and a truncated one could end
	// with a footer that a client has put into a row. A name of release 0.4.0 has no size.
	sizeMarker = "-size-"
)

const (
	// CauseReplaced is the QuarantinedReplica.Cause of an earlier incarnation whose database could be opened.
	CauseReplaced = "the node was replaced by a later incarnation"
	// IntactFilePrefix begins the name of a file with CauseReplaced that lacks no row.
	IntactFilePrefix = "intact-"
)

// QuarantinedReplica describes the saved rows of a replica.
type QuarantinedReplica struct {
	// FileName is not stored.
	FileName string          `cbor:"1,keyasint,omitempty"`
	Node     cluster.NodeID  `cbor:"2,keyasint,omitempty"`
	Group    cluster.GroupID `cbor:"3,keyasint,omitempty"`
	Cause    string          `cbor:"4,keyasint,omitempty"`
	// Unreadable are the keys of the replica whose rows the file lacks.
	Unreadable metastore.KeyRanges `cbor:"5,keyasint,omitempty"`
	// Membership is that at AppliedIndex. If the group's Raft rows were unreadable, it is zero,
	// and the state is assumed to include the whole log.
	Membership   cluster.Membership `cbor:"6,keyasint"`
	AppliedIndex uint64             `cbor:"7,keyasint,omitempty"`
	// The file has every entry from FirstIndex, which is at most AppliedIndex+1, through Last.
	FirstIndex uint64  `cbor:"8,keyasint,omitempty"`
	Last       EntryID `cbor:"9,keyasint"`
	Term       uint64  `cbor:"10,keyasint,omitempty"`
	// FormerCluster is set if the replica is that of an earlier incarnation of the node, and names its cluster.
	FormerCluster *cluster.ID `cbor:"11,keyasint,omitempty"`
	// Outline is empty if Membership is zero, and in a file of a release without cluster.Version3.
	Outline LogOutline `cbor:"70,keyasint,omitempty"`
	// NodeName is that of Node, which may not have joined. It is not stored.
	NodeName string `cbor:"71,keyasint,omitempty"`
	// ReadError, which is not stored, is why the file's record cannot be read. Only FileName and Node are then set.
	ReadError string `cbor:"140,keyasint,omitempty" since:"5"`
}

// MayBelongTo reports whether the name of the file allows that it has a replica of group.
func (r *QuarantinedReplica) MayBelongTo(group string) bool {
	suffix, hasGroup := strings.CutPrefix(strings.TrimPrefix(r.FileName, IntactFilePrefix), groupFilePrefix)
	return !hasGroup || strings.HasPrefix(suffix, group+"-")
}

// getQuarantinePath returns a path beside the database, so that its files outlast a salvage.
func getQuarantinePath(store *metastore.Store, fileName string) string {
	fileSystem := store.Options.FS
	return fileSystem.PathJoin(getQuarantineDirectory(fileSystem, store.Directory), fileName)
}

// readPositions sets the fields that describe the log. It keeps the run of consecutive entries that continues the state.
func (r *QuarantinedReplica) readPositions(store *metastore.Store) error {
	var state hardState
	var truncated EntryID
	isKnown, err := readRows(store, r.Group, namedRow{rowApplied, &r.Last}, namedRow{rowHardState, &state},
		namedRow{rowMembership, &r.Membership}, namedRow{rowTruncated, &truncated})
	if err != nil {
		return err
	}
	isOutdated, err := hasLostInstallRow(store, r.Group, r.Last.Index, r.Unreadable)
	if err != nil {
		return err
	}
	isKnown = isKnown && !isOutdated
	r.AppliedIndex, r.FirstIndex = r.Last.Index, r.Last.Index+1
	r.Outline = LogOutline{r.Last}
	var runStart uint64
	var previous EntryID
	err = metastore.ScanPrefix(store, metastore.SpaceLog.MakeGroupKey(r.Group), func(_, value []byte) error {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(value, entry); err != nil {
			return fmt.Errorf("decode the log entry after index %d: %w", previous.Index, err)
		}
		id := getEntryID(entry)
		// A row is obsolete if a snapshot or a shorter append has replaced it.
		if id.Index <= truncated.Index || isKnown && id.Index > state.Last.Index || id.Term < previous.Term {
			return nil
		}
		if id.Index != previous.Index+1 {
			runStart = id.Index
		}
		if previous = id; id.Index >= r.AppliedIndex && (!isKnown || runStart <= r.AppliedIndex+1) {
			r.FirstIndex, r.Last, r.Outline = runStart, id, r.Outline.appendEntry(id)
		}
		return nil
	})
	if r.Term = max(state.Term, previous.Term, r.Last.Term); !isKnown {
		r.AppliedIndex, r.Membership, r.Outline = r.Last.Index, cluster.Membership{}, nil
	}
	return err
}

// saveReplica durably writes a quarantine file. The name of an unfinished one lacks quarantineFileSuffix.
func saveReplica(store *metastore.Store, record QuarantinedReplica) error {
	fileSystem, directory := store.Options.FS, getQuarantinePath(store, "")
	if err := errors.Join(finishInstall(store, record.Group), record.readPositions(store), fileSystem.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	if record.FormerCluster != nil && record.Last.Index == 0 {
		// The replica was destroyed or never had state.
		return nil
	}
	name := fmt.Sprintf("%s%s-%s", groupFilePrefix, record.Group, GenerateQuarantineLabel())
	if record.Cause == CauseReplaced && len(record.Unreadable) == 0 {
		name = IntactFilePrefix + name
	}
	temporaryPath := getQuarantinePath(store, "unfinished-"+fileSystem.PathBase(store.Directory))
	writer, err := createTableFile(store, temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = errors.Join(writer.Set([]byte(recordKey), codec.Marshal(&record)),
		metastore.ScanPrefix(store, metastore.SpaceLog.MakeGroupKey(record.Group), writer.Set),
		metastore.ScanPrefix(store, metastore.SpaceState.MakeGroupKey(record.Group), writer.Set), writer.Close())
	if err != nil {
		return err
	}
	info, err := fileSystem.Stat(temporaryPath)
	if err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(temporaryPath, getQuarantinePath(store, fmt.Sprint(name, sizeMarker, info.Size(), quarantineFileSuffix))),
		metastore.SyncDirectory(fileSystem, directory), metastore.SyncDirectory(fileSystem, fileSystem.PathDir(directory)))
}

// GenerateQuarantineLabel returns a unique part of a file name that shows the present time.
func GenerateQuarantineLabel() string {
	return fmt.Sprintf("%s-%08x", time.Now().UTC().Format("20060102T150405Z"), rand.Uint32())
}

// errEndOfPage ends scanQuarantineFile early without an error.
var errEndOfPage = errors.New("end of page")

// scanQuarantineFile passes the rows in [start, end) to visit. A nil end is unbounded.
func (h *Host) scanQuarantineFile(fileName string, start, end []byte, visit func(key, value []byte) error) error {
	store := h.config.Metadata
	path := getQuarantinePath(store, store.Options.FS.PathBase(fileName))
	if _, expectedSize, hasSize := strings.Cut(strings.TrimSuffix(fileName, quarantineFileSuffix), sizeMarker); hasSize {
		info, err := store.Options.FS.Stat(path)
		if err != nil {
			return err
		}
		if fmt.Sprint(info.Size()) != expectedSize {
			return fmt.Errorf("%s has %d bytes, expected %s", path, info.Size(), expectedSize)
		}
	}
	return h.scanTableFile(path, start, end, visit)
}

func (h *Host) scanTableFile(path string, start, end []byte, visit func(key, value []byte) error) error {
	store := h.config.Metadata
	file, err := store.Options.FS.Open(path)
	if err != nil {
		return err
	}
	var reader *sstable.Reader
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = sstable.NewReader(context.Background(), readable, store.Options.MakeReaderOptions())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("open %s: %w", path, err), file.Close())
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, end, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for row := iterator.SeekGE(start, 0); row != nil && err == nil; row = iterator.Next() {
		var value []byte
		if value, _, err = row.Value(nil); err == nil {
			err = visit(row.K.UserKey, value)
		}
	}
	if errors.Is(err, errEndOfPage) {
		err = nil
	}
	return errors.Join(err, iterator.Error(), iterator.Close())
}

// ListQuarantineFiles returns the sorted names of the node's quarantine files.
func (h *Host) ListQuarantineFiles() ([]string, error) {
	return listQuarantineNames(h.config.Metadata.Options.FS, getQuarantinePath(h.config.Metadata, ""))
}

// ListQuarantinedReplicas describes the quarantine files of this incarnation of the node, of earlier ones that the map
// names, and those of SaveFormerReplicas.
// A file that cannot be read is an error before cluster.Version5, and from then on has a ReadError.
func (h *Host) ListQuarantinedReplicas() (replicas []QuarantinedReplica, err error) {
	names, err := h.ListQuarantineFiles()
	clusterMap := h.config.Maps.GetMap()
	for _, name := range names {
		var record QuarantinedReplica
		readErr := h.scanQuarantineFile(name, []byte(recordKey), metastore.GetPrefixEnd([]byte(recordKey)),
			func(_, value []byte) error { return codec.Unmarshal(value, &record) })
		switch {
		case readErr != nil && clusterMap != nil && clusterMap.ClusterVersion >= cluster.Version5:
			replicas = append(replicas, QuarantinedReplica{FileName: name, Node: h.node, ReadError: readErr.Error()})
		case readErr != nil:
			err = errors.Join(err, readErr)
		case record.Node == h.node || record.FormerCluster != nil || clusterMap != nil && clusterMap.Nodes[record.Node] != nil:
			record.FileName, record.Node = name, h.node
			replicas = append(replicas, record)
		}
	}
	return replicas, err
}
