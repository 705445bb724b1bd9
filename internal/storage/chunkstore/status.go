package chunkstore

import (
	"fmt"
	"time"
)

// statusLifetime is how long DiskStatus shows a failed read or a write duration.
const statusLifetime = time.Minute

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
	// DiskStalled has an operation that is older than stallTimeout, so writes prefer the other disks.
	DiskStalled DiskState = "stalled"
	// DiskDraining serves reads and takes no writes.
	DiskDraining DiskState = "draining"
	// DiskFailed is out of service: it is not modified and its bodies do not count, but it serves the reads that it can.
	DiskFailed DiskState = "failed"
)

// DiskStatus describes one body directory.
type DiskStatus struct {
	// ID is zero until the directory's label has been read or written.
	ID        DiskID
	Directory string
	State     DiskState
	// IsStalled is the condition of DiskStalled, which every other state but DiskActive overrides.
	IsStalled bool
	// Error is the cause of DiskFailed. In other states it is that of a read within statusLifetime, or empty.
	Error string
	// CapacityBytes, FreeBytes and UsedBytes describe the whole volume, which other programs may share.
	// As in df, the space that is reserved for root is neither free nor used.
	CapacityBytes, FreeBytes, UsedBytes int64
	// ReservedBytes is the free space that client writes leave.
	ReservedBytes int64
	// DeviceNumber, InodeCount and FreeInodeCount are those of disk.Usage.
	DeviceNumber               uint64
	InodeCount, FreeInodeCount int64
	// LiveBytes is the total size of the BodyCount indexed bodies.
	LiveBytes, BodyCount int64
	// OccupiedBytes estimates LiveBytes with the padding and the headers of the bodies.
	OccupiedBytes int64
	// QuarantinedCount is the number of copies that failed verification and are not yet replaced.
	QuarantinedCount int64
	// BadCopyCount is the number of copies that failed verification since Open, including the replaced ones.
	BadCopyCount int64
	// WriteDuration is the median time to write and sync a recent client batch, or zero if it is unknown.
	WriteDuration time.Duration
}

func (v *volume) getStatus() DiskStatus {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	totals := v.catalog.getTotals(v.getDiskID())
	status := DiskStatus{
		ID: v.getDiskID(), Directory: v.device.directory, State: DiskActive, IsStalled: v.device.isStalled(), WriteDuration: v.writeTimes.getMedian(),
		CapacityBytes: v.usage.CapacityBytes, FreeBytes: v.usage.FreeBytes, DeviceNumber: v.usage.DeviceNumber,
		UsedBytes: v.usage.CapacityBytes - v.usage.FreeBytes - v.usage.PrivilegedBytes, ReservedBytes: v.usage.FreeBytes - v.getAvailableBytes(v.usage, ClassClient),
		InodeCount: v.usage.InodeCount, FreeInodeCount: v.usage.FreeInodeCount,
		LiveBytes: totals.liveBytes, OccupiedBytes: totals.occupiedBytes, BodyCount: totals.bodyCount, QuarantinedCount: totals.quarantinedCount,
		BadCopyCount: v.badCopyCount.Load(),
	}
	if v.readError != nil && time.Since(v.readErrorTime) < statusLifetime {
		status.Error = v.readError.Error()
	}
	switch {
	case v.failure != nil:
		status.State, status.Error = DiskFailed, v.failure.Error()
	case v.isDraining.Load():
		status.State = DiskDraining
	case v.getAvailableBytes(v.usage, ClassClient) < minAllocationSize:
		status.State = DiskFull
	case status.IsStalled:
		status.State = DiskStalled
	}
	return status
}

func (v *volume) recordReadError(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.readError, v.readErrorTime = err, time.Now()
}
