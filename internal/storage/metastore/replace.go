package metastore

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// openSnapshotTimeout covers a paced scan of 160 MiB. The caller's replica is stopped meanwhile.
	openSnapshotTimeout      = 5 * time.Second
	openSnapshotPollInterval = 10 * time.Millisecond
)

// NewSnapshot is that of pebble.DB, but waits for a running IngestReplacement.
func (s *Store) NewSnapshot() *pebble.Snapshot {
	s.excisionLock <- struct{}{}
	defer func() { <-s.excisionLock }()
	return s.DB.NewSnapshot()
}

// PrefixSnapshot is a snapshot from which IngestReplacement may remove the rows of any other prefix than its own.
type PrefixSnapshot struct {
	*pebble.Snapshot
	store  *Store
	prefix []byte
}

// NewPrefixSnapshot returns a snapshot that delays IngestReplacement only for prefix.
func (s *Store) NewPrefixSnapshot(prefix []byte) *PrefixSnapshot {
	s.excisionLock <- struct{}{}
	defer func() { <-s.excisionLock }()
	snapshot := &PrefixSnapshot{s.DB.NewSnapshot(), s, prefix}
	s.prefixSnapshots = append(s.prefixSnapshots, snapshot)
	return snapshot
}

// Close implements pebble.Reader.
func (p *PrefixSnapshot) Close() error {
	s := p.store
	s.excisionLock <- struct{}{}
	defer func() { <-s.excisionLock }()
	s.prefixSnapshots = slices.DeleteFunc(s.prefixSnapshots, func(other *PrefixSnapshot) bool { return other == p })
	return p.Snapshot.Close()
}

// hasSnapshotOf reports whether an open snapshot needs the rows with prefix. The caller holds excisionLock.
func (s *Store) hasSnapshotOf(prefix []byte) bool {
	return s.Metrics().Snapshots.Count > len(s.prefixSnapshots) ||
		slices.ContainsFunc(s.prefixSnapshots, func(snapshot *PrefixSnapshot) bool { return bytes.Equal(snapshot.prefix, prefix) })
}

// IngestReplacement ingests the tables at paths, one of which must delete all previous rows with prefix. The space of
// those rows is freed without a compaction, which would need space for a second copy of the new rows and may never be due.
// Pebble would remove the rows from an open snapshot too, so they stay if one needs them after openSnapshotTimeout.
func (s *Store) IngestReplacement(ctx context.Context, paths []string, prefix []byte) error {
	for deadline := time.Now().Add(openSnapshotTimeout); time.Now().Before(deadline); time.Sleep(openSnapshotPollInterval) {
		s.excisionLock <- struct{}{}
		if !s.hasSnapshotOf(prefix) {
			_, err := s.IngestAndExcise(ctx, paths, nil, nil, pebble.KeyRange{Start: prefix, End: GetPrefixEnd(prefix)})
			<-s.excisionLock
			return err
		}
		<-s.excisionLock
	}
	return s.Ingest(ctx, paths)
}
