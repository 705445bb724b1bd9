package chunkstore

import (
	"cmp"
	"slices"
	"time"
)

// A client's sync waits for the background bytes in a hard disk's cache, so the two use separate disks where they can.
// journal/hard-disks.md has the measurements.
const (
	// Background writes avoid the disks of the latest client writes for clientDiskHold, but at most 1/clientDiskDivisor of all.
	// Without that hold, they avoid at least one of those, and up to half of all to keep each below maxClientUtilization.
	clientDiskHold       = 2 * time.Second
	clientDiskDivisor    = 4
	maxClientUtilization = 0.65
	// A client prefers a disk without background writes, unless it has maxPreferredBodyCount unfinished bodies of clients.
	maxPreferredBodyCount = 2
	// assumedCacheBytes is the background work that a client's sync is assumed to wait for on a disk with a write cache.
	assumedCacheBytes = 32 << 20
	// No disk is avoided for one with less than 1/minSpaceDivisor of its free space.
	minSpaceDivisor = 8
)

// writeLoad describes a disk to a write of one class.
type writeLoad struct {
	volume *volume
	// unfinishedBytes is the work that the write waits for.
	unfinishedBytes, availableBytes         int64
	lastClientTime                          time.Time
	hasBackgroundWork, isStalled, isAvoided bool
}

func (v *volume) getWriteLoad(class Class) writeLoad {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	clients, background, own := &v.queues[clientQueue], &v.queues[backgroundQueue], v.getQueue(class)
	load := writeLoad{
		volume: v, unfinishedBytes: own.unfinishedBytes - own.stagedBytes, availableBytes: max(v.getAvailableBytes(v.usage, class), 1),
		lastClientTime: clients.lastEnqueueTime, hasBackgroundWork: background.unfinishedCount > 0, isStalled: v.device.isStalled(),
	}
	if class == ClassClient {
		load.isAvoided = load.hasBackgroundWork || clients.unfinishedCount >= maxPreferredBodyCount
		if load.hasBackgroundWork && v.device.admission.getWritePolicy().DelaysSyncs {
			load.unfinishedBytes += assumedCacheBytes
		}
	}
	return load
}

// getCost returns the unfinished work per free byte.
func (l writeLoad) getCost() float64 {
	return float64(l.unfinishedBytes+blockSize) / float64(l.availableBytes)
}

// chooseVolume returns the writable disk with the lowest cost, or nil. Avoided disks come late, and stalled ones last.
// A hedge, which duplicates a write, goes only to a disk with spare throughput, so that it never adds to an overload.
// isExclusive means that another disk is kept free for the writes of clients.
func (s *Store) chooseVolume(class Class, excluded []*volume, isHedge bool) (_ *volume, isExclusive bool) {
	loads := make([]writeLoad, 0, 16)
	for _, v := range s.volumes {
		if !v.isWritable() || slices.Contains(excluded, v) {
			continue
		}
		if load := v.getWriteLoad(class); !isHedge || !load.isStalled && load.unfinishedBytes <= 2*maxClientBatchBytes {
			loads = append(loads, load)
		}
	}
	if len(loads) == 0 {
		return nil, false
	}
	if class != ClassClient {
		avoidClientDisks(loads)
	}
	slices.SortStableFunc(loads, func(a, b writeLoad) int { return cmp.Compare(a.getCost(), b.getCost()) })
	var cheapest *writeLoad
	for index := range loads {
		if load := &loads[index]; !load.isStalled {
			if cheapest = cmp.Or(cheapest, load); !load.isAvoided && load.availableBytes >= cheapest.availableBytes/minSpaceDivisor {
				return load.volume, slices.ContainsFunc(loads, func(other writeLoad) bool {
					return other.isAvoided && other.availableBytes >= load.availableBytes/minSpaceDivisor
				})
			}
		}
	}
	return cmp.Or(cheapest, &loads[0]).volume, false
}

// avoidClientDisks reorders loads.
func avoidClientDisks(loads []writeLoad) {
	// A client's write to a disk with background work does not displace a disk that has already finished its own.
	slices.SortStableFunc(loads, func(a, b writeLoad) int {
		switch {
		case a.hasBackgroundWork == b.hasBackgroundWork:
			return b.lastClientTime.Compare(a.lastClientTime)
		case a.hasBackgroundWork:
			return 1
		default:
			return -1
		}
	})
	requiredCount := 0
	if len(loads) >= clientDiskDivisor {
		utilization := 0.0
		for _, load := range loads {
			utilization += load.volume.writeTimes.getUtilization()
		}
		requiredCount = min(int(utilization/maxClientUtilization)+1, len(loads)/2)
	}
	for index := range loads {
		load := &loads[index]
		if index < requiredCount || index < len(loads)/clientDiskDivisor && time.Since(load.lastClientTime) < clientDiskHold {
			load.isAvoided = load.volume.device.admission.getWritePolicy().DelaysSyncs
		}
	}
}
