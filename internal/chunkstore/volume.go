package chunkstore

import (
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/disk"
)

const (
	minSegmentSize = 1 << 20
	maxSegmentSize = 1 << 30
)

// DiskID identifies a body directory. It is drawn at random when an empty directory is first used.
type DiskID uint64

func (id DiskID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// DiskState says what a disk is used for.
type DiskState string

// Disk states.
const (
	DiskActive DiskState = "active"
	// DiskFull refuses client writes. Reads, deletes and, down to a smaller reserve, repair continue.
	DiskFull DiskState = "full"
	// DiskDraining serves reads and takes no writes.
	DiskDraining DiskState = "draining"
	// DiskFailed is out of service until the node restarts or the directory is emptied.
	DiskFailed DiskState = "failed"
)

// DiskStatus describes one body directory.
type DiskStatus struct {
	ID        DiskID
	Directory string
	State     DiskState
	// Error is the cause of DiskFailed.
	Error string
	// CapacityBytes, FreeBytes and UsedBytes describe the whole volume, which other programs may share.
	CapacityBytes, FreeBytes, UsedBytes int64
	// InodeCount and FreeInodeCount are those of disk.Usage.
	InodeCount, FreeInodeCount int64
	// LiveBytes is the total size of the BodyCount indexed bodies.
	LiveBytes, BodyCount int64
	// QuarantinedCount is the number of copies that failed verification and are not yet replaced.
	QuarantinedCount int64
}

// volume is one body directory under one DiskID.
type volume struct {
	id        DiskID
	directory string
	reserve   disk.Reserve
	// readSlots bounds the concurrent reads of each class.
	readSlots [classCount]chan struct{}

	// The remaining fields are guarded by Store.mutex.
	queues                                 [classCount]writeQueue
	usage                                  disk.Usage
	failure                                error
	isDraining                             bool
	liveBytes, bodyCount, quarantinedCount int64
}

func (s *Store) newVolume(id DiskID, directory string) *volume {
	v := &volume{id: id, directory: directory, reserve: s.config.Reserve}
	for class := range classCount {
		policy := getPolicy(class)
		v.readSlots[class] = make(chan struct{}, policy.readConcurrency)
		for range policy.writerCount {
			v.queues[class].idleWriters = append(v.queues[class].idleWriters, &writer{store: s, volume: v, class: class})
		}
	}
	return v
}

func (v *volume) isWritable() bool { return v.failure == nil && !v.isDraining }

// getAvailableBytes returns the free space above the reserve of class. Repair leaves one reserve
// for metadata, and clients leave a second one for repair.
func (v *volume) getAvailableBytes(usage disk.Usage, class Class) int64 {
	reserve := v.reserve.GetBytes(usage.CapacityBytes)
	if class == ClassClient {
		reserve *= 2
	}
	return usage.FreeBytes - reserve
}

func (v *volume) getState() DiskState {
	switch {
	case v.failure != nil:
		return DiskFailed
	case v.isDraining:
		return DiskDraining
	case v.getAvailableBytes(v.usage, ClassClient) < minAllocationSize:
		return DiskFull
	}
	return DiskActive
}

// refreshUsage measures the volume's free space.
func (s *Store) refreshUsage(v *volume) (disk.Usage, error) {
	usage, err := s.config.FileSystem.GetUsage(v.directory)
	if err == nil {
		s.mutex.Lock()
		v.usage = usage
		s.mutex.Unlock()
	}
	return usage, err
}

// failVolume takes v out of service. Maintenance then drops the index rows of its bodies.
func (s *Store) failVolume(v *volume, cause error) {
	s.mutex.Lock()
	wasInService := v.failure == nil
	if wasInService {
		v.failure = cause
		for _, segment := range s.segments {
			if segment.volume == v {
				s.damagedSegments[segment] = struct{}{}
			}
		}
		s.wakeMaintenance()
	}
	s.mutex.Unlock()
	if wasInService {
		s.config.Logger.Error("body disk is out of service", "directory", v.directory, "disk", v.id, "error", cause)
	}
}

func (s *Store) isVolumeFailed(v *volume) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return v.failure != nil
}

func (s *Store) listVolumes() []*volume {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.volumes)
}

// ListDisks returns the status of each directory, in the order of Config.Directories.
func (s *Store) ListDisks() []DiskStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statuses := make([]DiskStatus, len(s.volumes))
	for index, v := range s.volumes {
		statuses[index] = DiskStatus{
			ID: v.id, Directory: v.directory, State: v.getState(),
			CapacityBytes: v.usage.CapacityBytes, FreeBytes: v.usage.FreeBytes,
			UsedBytes:  v.usage.CapacityBytes - v.usage.FreeBytes,
			InodeCount: v.usage.InodeCount, FreeInodeCount: v.usage.FreeInodeCount,
			LiveBytes: v.liveBytes, BodyCount: v.bodyCount, QuarantinedCount: v.quarantinedCount,
		}
		if v.failure != nil {
			statuses[index].Error = v.failure.Error()
		}
	}
	return statuses
}

// IsUsable reports whether some disk is neither failed nor draining. A full disk is usable.
func (s *Store) IsUsable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.volumes, (*volume).isWritable)
}
