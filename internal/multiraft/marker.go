package multiraft

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/metastore"
)

// syncPosition counts the log syncs of a disk. Lineage changes whenever the disk was not known to be current,
// so two images of one disk that have diverged never compare as older and newer.
type syncPosition struct {
	Lineage uint64 `cbor:"1,keyasint"`
	Count   uint64 `cbor:"2,keyasint"`
}

// marker mirrors the disk's syncPosition in the runtime directory, where restoring the disk does not reach it.
// The file is never synced: it is valid only until the machine restarts, which BootID detects.
type marker struct {
	file     vfs.File
	bootID   string
	position syncPosition
}

// markerFormat has fixed-width numbers, so each write replaces the previous one completely.
const markerFormat = "kavrel-marker-1 %016x %016x %q\n"

func makeSyncPositionKey() []byte { return metastore.SpaceNode.MakeNamedKey("sync-position") }

// openMarker compares the disk with the marker. Unless the disk is current, it durably schedules the
// start-up check for each of groups before it writes the marker.
func openMarker(config Config, node cluster.NodeID, groups []cluster.GroupID) (_ *marker, err error) {
	fileSystem := config.RuntimeFileSystem
	if err := fileSystem.MkdirAll(config.RuntimeDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create runtime directory: %w", err)
	}
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(config.RuntimeDirectory, node.String()+".marker"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open sync marker: %w", err)
	}
	m := &marker{file: file, bootID: config.BootID}
	defer func() {
		if err != nil {
			err = errors.Join(err, m.close())
		}
	}()
	if _, err := metastore.GetRow(config.Metadata, makeSyncPositionKey(), &m.position); err != nil {
		return nil, err
	}
	marked, isMarked := m.read()
	if isMarked && marked.Lineage == m.position.Lineage && marked.Count <= m.position.Count {
		return m, nil
	}
	if isMarked {
		config.Logger.Warn("the data directory is older than this node's last sync; its replicas will not vote until they have caught up",
			"disk_sync_count", m.position.Count, "marker_sync_count", marked.Count)
	}
	batch := config.Metadata.NewBatch()
	defer batch.Close()
	for _, group := range groups {
		var row checkRow
		if _, err := metastore.GetRow(config.Metadata, makeRowKey(group, rowCheck), &row); err != nil {
			return nil, err
		}
		if err := setRow(batch, group, rowCheck, checkRow{IsRolledBack: row.IsRolledBack || isMarked}); err != nil {
			return nil, err
		}
	}
	m.position.Lineage = rand.Uint64()
	return m, m.commit(batch)
}

func (m *marker) read() (position syncPosition, isValid bool) {
	var bootID string
	_, err := fmt.Fscanf(io.NewSectionReader(m.file, 0, 1024), markerFormat, &position.Lineage, &position.Count, &bootID)
	return position, err == nil && bootID == m.bootID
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
	if _, err := m.file.WriteAt(fmt.Appendf(nil, markerFormat, m.position.Lineage, m.position.Count, m.bootID), 0); err != nil {
		return fmt.Errorf("write sync marker: %w", err)
	}
	return nil
}

func (m *marker) close() error { return m.file.Close() }
