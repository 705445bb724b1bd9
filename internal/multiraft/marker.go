package multiraft

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// syncPosition counts the log syncs of a disk. Series changes whenever the disk did not match the marker,
// so two images of one disk that have diverged never compare as older and newer.
type syncPosition struct {
	Series uint64 `cbor:"1,keyasint"`
	Count  uint64 `cbor:"2,keyasint"`
}

// marker mirrors the disk's syncPosition in the runtime directory, where restoring the disk does not reach it.
// The file is never synced: it is valid only until the machine restarts, which BootID detects.
// It names its own inode number and change time, which no copy of the file has.
type marker struct {
	file     vfs.File
	inode    uint64
	bootID   string
	position syncPosition
	// loadedTickets are those that this start has moved from the disk to the runtime directory.
	loadedTickets savedTickets
}

// markerFormat has fixed-width numbers, so each write replaces the previous one completely.
// Earlier releases read and write only the first line, which has the position and the boot ID.
const markerFormat = "kavrel-marker-1 %016x %016x %q\n%016x %016x\n"

// maxChangeTimeError bounds the difference between the time in a marker and the change time of its file.
const maxChangeTimeError = 100 * time.Millisecond

// maxMarkerWriteCount bounds the delay of a sync if every write to the runtime directory is slow.
const maxMarkerWriteCount = 3

func makeSyncPositionKey() []byte { return metastore.SpaceNode.MakeNamedKey("sync-position") }

func openMarkerFile(config Config, name string) (*marker, error) {
	fileSystem := config.RuntimeFileSystem
	if err := fileSystem.MkdirAll(config.RuntimeDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create runtime directory: %w", err)
	}
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(config.RuntimeDirectory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open sync marker: %w", err)
	}
	return &marker{file: file, bootID: config.BootID}, nil
}

// openMarker compares the disk with the marker. It durably records how each of groups starts, before it makes
// the marker match the disk.
func openMarker(config Config, node cluster.NodeID, groups []cluster.GroupID) (_ *marker, err error) {
	m, err := openMarkerFile(config, node.String()+".marker")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, m.close())
		}
	}()
	hasPosition, err := metastore.GetRow(config.Metadata, makeSyncPositionKey(), &m.position)
	if err != nil {
		return nil, err
	}
	marked, isMarked, isOriginal := m.read()
	isMatched := isMarked && isOriginal && marked.Series == m.position.Series && marked.Count <= m.position.Count
	// A salvage may have lost the position alone, which says nothing about the replicas.
	isRolledBack := hasPosition && isMarked && marked.Count > m.position.Count
	if isRolledBack {
		config.Logger.Warn("the data directory is older than this node's last sync; its replicas will not vote until they have caught up",
			"disk_sync_count", m.position.Count, "marker_sync_count", marked.Count)
	}
	if isMarked {
		m.position.Count = max(m.position.Count, marked.Count)
	}
	// Writing a matched marker first keeps every copy of the disk at most one sync ahead of it. The commit below
	// uses up that count, so no copy matches after the next sync.
	if !isMatched {
		m.position.Series = rand.Uint64()
	} else if err := m.write(); err != nil {
		return nil, err
	}
	batch := config.Metadata.NewBatch()
	defer batch.Close()
	isOutdated, err := metastore.GetRow(config.Metadata, makeRollbackKey(), nil)
	if err = errors.Join(err, batch.Delete(makeRollbackKey(), nil)); err != nil {
		return nil, err
	}
	isRolledBack = isRolledBack || isOutdated
	if m.loadedTickets, err = loadTickets(config, node, batch, (isMatched || !isMarked) && !isRolledBack && !config.IsCopy); err != nil {
		return nil, err
	}
	for _, group := range groups {
		if err := planStart(config, batch, group, isMatched, isRolledBack); err != nil {
			return nil, err
		}
	}
	return m, m.commit(batch)
}

// planStart schedules the full check of group, unless its marker or its token needs only a confirmation.
func planStart(config Config, batch *pebble.Batch, group cluster.GroupID, isMatched, isRolledBack bool) error {
	var check *checkRow
	var lineage *lineageRow
	for _, row := range []namedRow{{rowCheck, &check}, {rowLineage, &lineage}} {
		if _, err := metastore.GetRow(config.Metadata, makeRowKey(group, row.name), row.value); err != nil {
			return err
		}
	}
	state := max(check.decode(), StateChecking)
	switch {
	case config.IsCopy:
		if err := recordCopiedLog(config.Metadata, batch, group); err != nil {
			return err
		}
		state = max(state, StateCopied)
	case check != nil || isRolledBack:
	case lineage != nil && (isMatched || lineage.Token.IsSealed):
		lineage.Token.HasMarker = len(lineage.Token.Tickets) > 0 && isMatched && (lineage.ID == 0 || lineage.Token.HasMarker)
		if lineage.ID == 0 || !isMatched {
			lineage.ID = drawLineageID()
		}
		return setRow(batch, group, rowLineage, lineage)
	}
	if isRolledBack {
		state = max(state, StateRolledBack)
	}
	return setRow(batch, group, rowCheck, state.encode())
}

// read also sets m.inode. Unless isOriginal, the file may be a copy, and position is only a lower bound of the last sync.
func (m *marker) read() (position syncPosition, isValid, isOriginal bool) {
	var bootID string
	var inode uint64
	var writeTime int64
	_, scanErr := fmt.Fscanf(io.NewSectionReader(m.file, 0, 1024), markerFormat, &position.Series, &position.Count, &bootID, &inode, &writeTime)
	info, statErr := m.file.Stat()
	if isOriginal = scanErr == nil && statErr == nil; statErr == nil {
		if stat, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
			m.inode = stat.Ino
			isOriginal = isOriginal && inode == stat.Ino && getChangeTime(stat).Sub(time.Unix(0, writeTime)).Abs() <= maxChangeTimeError
		}
	}
	return position, bootID != "" && bootID == m.bootID, isOriginal
}

// commit syncs batch together with the next sync position, and then records that position in the marker.
func (m *marker) commit(batch *pebble.Batch) error {
	m.position.Count++
	if err := batch.Set(makeSyncPositionKey(), codec.Marshal(&m.position), nil); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return m.write()
}

// write repeats a write that stalled, because read would take its result for a copy.
func (m *marker) write() error {
	for range maxMarkerWriteCount {
		writeTime := time.Now()
		if _, err := m.file.WriteAt(fmt.Appendf(nil, markerFormat, m.position.Series, m.position.Count, m.bootID, m.inode, writeTime.UnixNano()), 0); err != nil {
			return fmt.Errorf("write sync marker: %w", err)
		}
		if time.Since(writeTime) <= maxChangeTimeError/2 {
			break
		}
	}
	return nil
}

func (m *marker) close() error { return m.file.Close() }
