package disktest

import "time"

// Access is one device request: an OpRead, an OpWrite or an OpSync.
type Access struct {
	Operation    Operation
	Path         string
	Offset, Size int64
}

// Model is the timing of a device. It is not safe for concurrent use.
type Model interface {
	// Serve returns when an access that arrives at now ends. Calls are in the order of now.
	Serve(now time.Time, access Access) time.Time
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

func getTransferTime(size, bytesPerSecond int64) time.Duration {
	return time.Duration(size * int64(time.Second) / bytesPerSecond)
}

// SeekingDisk is a hard disk without a cache that serves accesses in order of arrival.
type SeekingDisk struct {
	// SeekTime precedes each read or write that does not continue the previous one.
	SeekTime       time.Duration
	BytesPerSecond int64

	previous Access
	idleTime time.Time
}

// NewSeekingDisk returns a disk with seeks of 8 ms and 200 MiB/s.
func NewSeekingDisk() *SeekingDisk {
	return &SeekingDisk{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200 << 20}
}

// Serve implements Model.
func (d *SeekingDisk) Serve(now time.Time, access Access) time.Time {
	d.idleTime = getLater(now, d.idleTime).Add(getTransferTime(access.Size, d.BytesPerSecond))
	if access.Operation != OpSync {
		if access.Path != d.previous.Path || access.Offset != d.previous.Offset+d.previous.Size {
			d.idleTime = d.idleTime.Add(d.SeekTime)
		}
		d.previous = access
	}
	return d.idleTime
}

// CachingDisk is a SeekingDisk with a write cache. A write ends once it fits into the cache, a sync waits for all
// cached writes, and a read overtakes them.
type CachingDisk struct {
	*SeekingDisk
	CacheBytes int64

	readEndTime time.Time
}

// Serve implements Model.
func (d *CachingDisk) Serve(now time.Time, access Access) time.Time {
	endTime := d.SeekingDisk.Serve(now, access)
	switch access.Operation {
	case OpWrite:
		const linkBytesPerSecond = 550 << 20
		return getLater(now.Add(getTransferTime(access.Size, linkBytesPerSecond)), endTime.Add(-getTransferTime(d.CacheBytes, d.BytesPerSecond)))
	case OpRead:
		if d.readEndTime = getLater(now, d.readEndTime).Add(d.SeekTime + getTransferTime(access.Size, d.BytesPerSecond)); endTime.Before(d.readEndTime) {
			d.readEndTime = endTime
		}
		return d.readEndTime
	}
	return endTime
}

// BurstDisk is a fast disk that slows to BytesPerSecond once it has transferred BurstBytes beyond that rate.
type BurstDisk struct {
	BurstBytes, BytesPerSecond int64
	Backend                    Model

	// refillTime is when the whole burst is available again.
	refillTime time.Time
}

// Serve implements Model.
func (d *BurstDisk) Serve(now time.Time, access Access) time.Time {
	d.refillTime = getLater(now, d.refillTime).Add(getTransferTime(access.Size, d.BytesPerSecond))
	return d.Backend.Serve(getLater(now, d.refillTime.Add(-getTransferTime(d.BurstBytes, d.BytesPerSecond))), access)
}

// ParallelDisk is an SSD: accesses share its bandwidth, and their latencies overlap.
type ParallelDisk struct {
	Latency        time.Duration
	BytesPerSecond int64

	idleTime time.Time
}

// Serve implements Model.
func (d *ParallelDisk) Serve(now time.Time, access Access) time.Time {
	d.idleTime = getLater(now, d.idleTime).Add(getTransferTime(access.Size, d.BytesPerSecond))
	return d.idleTime.Add(d.Latency)
}

// CappedDisk is a fast disk behind two token buckets that fill in RefillTime.
// An access that finds too few tokens stops the whole disk for RefillTime, as in Firecracker.
type CappedDisk struct {
	IOPS, BytesPerSecond int64
	RefillTime           time.Duration
	Backend              Model

	// ioDeficit and byteDeficit are the times that the buckets need, from admitTime on, to be full.
	ioDeficit, byteDeficit time.Duration
	admitTime              time.Time
}

// NewCappedDisk returns a disk with 400 IOPS and 200 MiB/s.
func NewCappedDisk() *CappedDisk {
	return &CappedDisk{
		IOPS: 400, BytesPerSecond: 200 << 20, RefillTime: 100 * time.Millisecond,
		Backend: &ParallelDisk{Latency: 100 * time.Microsecond, BytesPerSecond: 3 << 30},
	}
}

// Serve implements Model.
func (d *CappedDisk) Serve(now time.Time, access Access) time.Time {
	ioCost, byteCost := getTransferTime(1, d.IOPS), getTransferTime(access.Size, d.BytesPerSecond)
	now = getLater(now, d.admitTime)
	elapsed := now.Sub(d.admitTime)
	d.ioDeficit, d.byteDeficit = max(d.ioDeficit-elapsed, 0)+ioCost, max(d.byteDeficit-elapsed, 0)+byteCost
	if max(d.ioDeficit, d.byteDeficit) > d.RefillTime {
		now, d.ioDeficit, d.byteDeficit = now.Add(max(d.RefillTime, byteCost)), ioCost, byteCost
	}
	d.admitTime = now
	return d.Backend.Serve(now, access)
}

// SlicedDisk is a CappedDisk as Linux's io.max makes it: tokens arrive in one step per RefillTime,
// those of two steps are kept, and an access that finds too few waits for the next step.
type SlicedDisk struct{ *CappedDisk }

// Serve implements Model.
func (d SlicedDisk) Serve(now time.Time, access Access) time.Time {
	ioCost, byteCost := getTransferTime(1, d.IOPS), getTransferTime(access.Size, d.BytesPerSecond)
	for now = getLater(now, d.admitTime); ; now = now.Truncate(d.RefillTime).Add(d.RefillTime) {
		elapsed := now.Truncate(d.RefillTime).Sub(d.admitTime.Truncate(d.RefillTime))
		d.ioDeficit, d.byteDeficit, d.admitTime = max(d.ioDeficit-elapsed, 0), max(d.byteDeficit-elapsed, 0), now
		if max(d.ioDeficit+ioCost, d.byteDeficit+min(byteCost, d.RefillTime)) <= 2*d.RefillTime {
			d.ioDeficit, d.byteDeficit = d.ioDeficit+ioCost, d.byteDeficit+byteCost
			return d.Backend.Serve(now, access)
		}
	}
}

// SplitDisk serves reads apart from writes and syncs.
type SplitDisk struct{ Reads, Writes Model }

// NewProfileDisk returns the disk of the hard-disk profile: io.max with 400 IOPS and 200 MiB/s in each direction.
func NewProfileDisk() SplitDisk {
	return SplitDisk{SlicedDisk{NewCappedDisk()}, SlicedDisk{NewCappedDisk()}}
}

// Serve implements Model.
func (d SplitDisk) Serve(now time.Time, access Access) time.Time {
	if access.Operation == OpRead {
		return d.Reads.Serve(now, access)
	}
	return d.Writes.Serve(now, access)
}
