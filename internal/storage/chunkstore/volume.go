package chunkstore

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

// volume owns one body directory: its device, write queues, open files and maintenance.
// No volume waits for the disk of another.
type volume struct {
	*environment
	catalog *catalog
	device  *device
	files   fileCache
	wakeup  chan struct{}
	// bindLock serializes the binding of the directory while the volume is in service. It is held across I/O.
	bindLock chan struct{}
	// diskID is set by catalog.claimDisk, and only while the volume is out of service.
	diskID atomic.Uint64
	// badCopyCount is DiskStatus.BadCopyCount.
	badCopyCount atomic.Int64
	// preallocatedBytes is the space in the writers' segments that has no record yet.
	preallocatedBytes atomic.Int64
	// isInService is written under mutex.
	isInService, isDraining atomic.Bool
	// isEligible means that the volume is in service, or accepts writes and awaits only its indexing.
	isEligible atomic.Bool
	// isDiskAbsent means that the volume is out of service and did not find its disk, which another volume may then claim.
	isDiskAbsent atomic.Bool
	// isIndexed means that the index has been compared with the disk, so a body without a row is not on it.
	isIndexed atomic.Bool
	// hasGarbage means that garbage rows were added since the current pass over them began.
	hasGarbage atomic.Bool
	// deferredSegments were not yet checked after the disk was attached.
	deferredSegments atomic.Pointer[[]*segment]
	writeTimes       writeTimes
	// compactedSegment is set from requestCompaction until its end. compactionRequests has capacity for its rows.
	compactedSegment   atomic.Pointer[segment]
	compactionRequests chan []indexRow

	mutex  sync.Mutex
	queues [queueCount]writeQueue
	usage  disk.Usage
	// failure says why the volume is out of service.
	failure error
	// pendingLossCount is the number of departures from service for which OnBodiesLost is not yet committed.
	pendingLossCount int
	readError        error
	readErrorTime    time.Time
	// damagedSegments may have lost bodies and await resolveDamage.
	damagedSegments map[*segment]struct{}
	// retiredSegments take no more writes and await their footer or their removal.
	retiredSegments []retiredSegment
}

func newVolume(catalog *catalog, directory string) *volume {
	v := &volume{
		environment: catalog.environment, catalog: catalog, device: newDevice(catalog.environment, directory), bindLock: make(chan struct{}, 1),
		files: fileCache{
			capacity: maxCachedFileCount / len(catalog.config.Directories), files: map[*segment]cachedFile{},
		},
		wakeup: make(chan struct{}, 1), damagedSegments: map[*segment]struct{}{}, compactionRequests: make(chan []indexRow, 1),
	}
	v.files.volume = v
	for index, class := range [queueCount]Class{clientQueue: ClassClient, backgroundQueue: ClassRepair} {
		for range writerCounts[index] {
			v.queues[index].idleWriters = append(v.queues[index].idleWriters, &writer{volume: v, class: class})
		}
	}
	return v
}

func (v *volume) getDiskID() DiskID { return DiskID(v.diskID.Load()) }

func (v *volume) isWritable() bool { return v.isInService.Load() && !v.isDraining.Load() }

// isUsable includes a disk that awaits the map, because the cluster places a node's replicas as soon as it has joined.
func (v *volume) isUsable() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return (v.isInService.Load() || errors.Is(v.failure, errAwaitingMap)) && !v.isDraining.Load()
}

func (v *volume) wakeMaintenance() { async.Signal(v.wakeup) }

func (v *volume) reportGarbage() {
	v.hasGarbage.Store(true)
	v.wakeMaintenance()
}

// getAvailableBytes returns the free space above the reserve of class. Repair leaves one reserve
// for metadata, and clients leave a second one for repair.
func (v *volume) getAvailableBytes(usage disk.Usage, class Class) int64 {
	reserve := v.config.Reserve.GetBytes(usage.CapacityBytes)
	if class == ClassClient {
		reserve *= 2
	}
	return usage.GetUsableBytes() - reserve
}

// refreshUsage measures the volume's free space.
func (v *volume) refreshUsage(class Class) (disk.Usage, error) {
	usage, err := v.device.getUsage(class)
	if err == nil {
		v.mutex.Lock()
		v.usage = usage
		v.mutex.Unlock()
	}
	return usage, err
}

// configureScheduler describes the device that refreshUsage last found.
func (v *volume) configureScheduler() {
	v.mutex.Lock()
	usage := v.usage
	v.mutex.Unlock()
	hasLog := !usage.IsInMemory && v.device.fileSystem.MayShareDisk(usage.DeviceNumber, v.config.MetadataDeviceNumber)
	v.device.admission.setDevice(v.device.fileSystem.GetRateLimits(usage.DeviceNumber), hasLog, usage.IsInMemory)
}

func (v *volume) enterService() {
	v.configureScheduler()
	v.mutex.Lock()
	hadFailed := v.failure != nil
	v.failure, v.readError = nil, nil
	v.isInService.Store(true)
	v.mutex.Unlock()
	if hadFailed {
		v.config.Logger.Info("body disk is in service", "directory", v.device.directory, "disk", v.getDiskID())
	}
	v.reportGarbage()
}

// leaveService stops all changes to the disk and has its bodies repaired. Maintenance then tries to attach it again.
func (v *volume) leaveService(cause error) {
	v.mutex.Lock()
	// Close abandons the operations of a disk that is merely slow.
	if v.lifetime.Err() != nil || !v.isInService.Swap(false) {
		v.mutex.Unlock()
		return
	}
	v.isEligible.Store(false)
	v.failure = cause
	v.pendingLossCount++
	v.mutex.Unlock()
	v.logFailure(cause)
	if err := v.catalog.update((*transaction).notifyBodiesLost); err != nil {
		// The damage stays unresolved until the next start, which records it.
		v.config.Logger.Error("could not record the loss of a body disk", "directory", v.device.directory, "error", err)
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.pendingLossCount--
}

func (v *volume) logFailure(cause error) {
	v.config.Logger.Error("body disk is out of service", "directory", v.device.directory, "disk", v.getDiskID(), "error", cause)
}

func (v *volume) hasUnresolvedDamage() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, hasLateError := v.device.lateErrors.getPending()
	return v.pendingLossCount > 0 || v.isInService.Load() && (hasLateError || len(v.damagedSegments)+len(v.getDeferredSegments()) > 0)
}

// isIntact reports whether no damage to segment is known. The caller holds v.mutex.
func (v *volume) isIntact(segment *segment) bool {
	_, isDamaged := v.damagedSegments[segment]
	return !isDamaged && !segment.getRow().IsLost
}

// isModifiable reports whether maintenance may change the file of segment.
func (v *volume) isModifiable(segment *segment) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.isInService.Load() && v.isIntact(segment) && v.lifetime.Err() == nil
}

// closeFiles closes the files that are not in use, so that the disk can be unmounted.
func (v *volume) closeFiles() {
	v.retireIdleWriters(func(*segment) bool { return true })
	v.files.evictAll()
}
