package chunkstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// environment is what the parts of one Store share.
type environment struct {
	config   Config
	metrics  *metrics
	detached detachedCalls
	// lifetime is cancelled by Close.
	lifetime context.Context
	// tasks counts the running method calls and goroutines, except the calls of the file system.
	tasks sync.WaitGroup
	// workers runs the writers and the calls of the file system.
	workers async.Pool
	// punchRoundCount rises before holes are punched. While it is unchanged, the locations in the index stay readable.
	punchRoundCount atomic.Uint64
	// lastClientWriteSeconds is the Unix time of the latest client write to any disk.
	lastClientWriteSeconds atomic.Int64
}

// Store holds the bodies of one node. It routes each call to the catalog or to the volume of a disk.
// Its methods are safe for concurrent use. Lock order: catalog.transactionLock, volume.mutex, catalog.mutex.
type Store struct {
	*environment
	catalog *catalog
	// volumes is in the order of Config.Directories.
	volumes []*volume
	stop    context.CancelFunc
	// closeMutex orders beginTask and the cancellation of lifetime.
	closeMutex sync.RWMutex
	// placementMutex keeps concurrent writes from all choosing the disk that was idle before them. It precedes volume.mutex.
	placementMutex sync.Mutex
	// drainMutex keeps concurrent drains from leaving no writable disk.
	drainMutex sync.Mutex
}

// Open checks the disks against the metadata, recovers the index and starts background maintenance.
// A disk that cannot be used is reported by ListDisks and is no error.
func Open(config Config) (*Store, error) {
	s := &Store{environment: &environment{config: config, metrics: newMetrics()}}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.catalog = newCatalog(s.environment)
	for _, directory := range config.Directories {
		s.volumes = append(s.volumes, newVolume(s.catalog, directory))
	}
	err := s.recover()
	if err == nil && config.Registerer != nil {
		err = config.Registerer.Register(collector{s})
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.tasks.Go(s.catalog.runMaintenance)
	if config.Maps != nil {
		s.tasks.Go(s.wakeVolumesAfterJoin)
	}
	for _, v := range s.volumes {
		s.tasks.Go(v.runMaintenance)
		s.tasks.Go(func() { s.runCompaction(v) })
	}
	return s, nil
}

// Close waits for running calls, but not for a stalled disk, and syncs the index. Later calls return ErrClosed.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	wasClosed := s.lifetime.Err() != nil
	s.stop()
	s.closeMutex.Unlock()
	if wasClosed {
		return nil
	}
	for _, v := range s.volumes {
		v.device.beginClose()
	}
	s.tasks.Wait()
	for _, v := range s.volumes {
		v.closeFiles()
		v.device.unbindDirectory()
	}
	s.workers.Stop()
	return s.catalog.sync()
}

// beginTask delays Close until the caller calls s.tasks.Done.
func (s *Store) beginTask() error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.lifetime.Err() != nil {
		return ErrClosed
	}
	s.tasks.Add(1)
	return nil
}

// ListDisks returns the status of each directory, in the order of Config.Directories.
func (s *Store) ListDisks() []DiskStatus {
	statuses := make([]DiskStatus, len(s.volumes))
	for index, v := range s.volumes {
		statuses[index] = v.getStatus()
	}
	return statuses
}

// GetDiskSetID returns the sum of the random disk IDs. It outlasts restarts, and changes when a disk is added, removed,
// replaced or emptied.
func (s *Store) GetDiskSetID() (sum uint64) {
	for _, v := range s.volumes {
		sum += uint64(v.getDiskID())
	}
	return sum
}

// IsUsable reports whether some disk is neither failed nor draining. A full disk is usable.
func (s *Store) IsUsable() bool { return slices.ContainsFunc(s.volumes, (*volume).isUsable) }

// IsDiskInService reports whether the indexed bodies of a disk count as copies. The index keeps the bodies of
// a disk that is out of service, because they may be readable now or later. OnBodiesLost follows each change to false.
func (s *Store) IsDiskInService(id DiskID) bool { return s.catalog.isDiskInService(id) }

// HasCountedBody reports whether the index names a body on a disk that is in service.
func (s *Store) HasCountedBody(space SpaceID, id chunk.ID) (bool, error) {
	entry, isFound, err := tableIndex.getEntry(s.config.Metadata, bodyKey{space, id})
	return isFound && s.IsDiskInService(entry.DiskID), err
}

// HasUnresolvedDamage reports whether bodies of a damaged or unchecked file may still count as copies.
// Once it is false, OnBodiesLost has been called for every such body.
func (s *Store) HasUnresolvedDamage() bool {
	return slices.ContainsFunc(s.volumes, (*volume).hasUnresolvedDamage)
}
