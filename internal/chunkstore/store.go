package chunkstore

import (
	"context"
	"errors"
	"sync"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
)

// Store holds the bodies of one node. Its methods are safe for concurrent use.
// Lock order: indexLock, then mutex.
type Store struct {
	config  Config
	metrics *metrics
	files   fileCache
	// lifetime is cancelled by Close.
	lifetime context.Context
	stop     context.CancelFunc
	// operations counts the running method calls and goroutines.
	operations sync.WaitGroup
	// indexLock serializes transactions. It is a channel because it is held across Pebble calls.
	indexLock chan struct{}
	// newestIDs is guarded by indexLock.
	newestIDs map[cluster.GroupID]newestIDs
	wakeup    chan struct{}

	mutex    sync.Mutex
	isClosed bool
	volumes  []*volume
	segments map[segmentID]*segment
	// damagedSegments may have lost bodies and await resolveDamage.
	damagedSegments map[*segment]struct{}
	// retiredSegments take no more writes and await their footer or their removal.
	retiredSegments []retiredSegment
	pendingDeletes  []bodyKey
	// quarantinedCount is written under both locks and read under either.
	quarantinedCount int64
	isIndexDirty     bool
	hasGarbage       bool
}

// Open checks the disks against the metadata, recovers the index and starts background maintenance.
// A disk that cannot be used is reported by ListDisks and is no error.
func Open(config Config) (*Store, error) {
	s := &Store{
		config:          config,
		metrics:         newMetrics(),
		files:           fileCache{fileSystem: config.FileSystem, files: map[*segment]*cachedFile{}},
		indexLock:       make(chan struct{}, 1),
		newestIDs:       map[cluster.GroupID]newestIDs{},
		wakeup:          make(chan struct{}, 1),
		segments:        map[segmentID]*segment{},
		damagedSegments: map[*segment]struct{}{},
		hasGarbage:      true,
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	err := s.recover()
	if err == nil && config.Registerer != nil {
		err = config.Registerer.Register(collector{s})
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.operations.Go(s.runMaintenance)
	return s, nil
}

// Close waits for running operations and syncs the index. Later operations return ErrClosed.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	s.stop()
	s.operations.Wait()
	for _, v := range s.volumes {
		s.retireIdleWriters(v, func(*segment) bool { return true })
	}
	s.files.evictAll()
	return s.syncIndex()
}

// beginOperation delays Close until the caller calls s.operations.Done.
func (s *Store) beginOperation() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	s.operations.Add(1)
	return nil
}

func (s *Store) wakeMaintenance() { async.Signal(s.wakeup) }

// getSegment returns nil for an unknown id.
func (s *Store) getSegment(id segmentID) *segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.segments[id]
}

func (s *Store) getSegmentRow(segment *segment) segmentRow {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return segment.row
}

// addSegment registers a segment that has no row yet.
func (s *Store) addSegment(id segmentID, v *volume, isActive bool) *segment {
	added := &segment{id: id, volume: v, row: segmentRow{Disk: v.id}, isActive: isActive}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[id] = added
	return added
}

// setSegmentRow replaces the row of segment and updates the totals. The caller holds both locks.
func (s *Store) setSegmentRow(segment *segment, row segmentRow) {
	segment.volume.bodyCount += row.BodyCount - segment.row.BodyCount
	segment.volume.liveBytes += row.LiveBytes - segment.row.LiveBytes
	segment.volume.quarantinedCount += row.QuarantinedCount - segment.row.QuarantinedCount
	s.quarantinedCount += row.QuarantinedCount - segment.row.QuarantinedCount
	segment.row = row
}

// isIntact reports whether no damage to segment or its disk is known. The caller holds s.mutex.
func (s *Store) isIntact(segment *segment) bool {
	_, isDamaged := s.damagedSegments[segment]
	return !isDamaged && !segment.row.IsLost && segment.volume.failure == nil
}
