package chunkstore

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// Space sums the disks that are neither failed nor draining, without the reserves that client writes leave.
type Space struct {
	// LiveBytes includes the padding and the headers of the bodies.
	CapacityBytes, LiveBytes, AvailableBytes int64
	// OverheadBytesPerBody is the mean space that a body occupies beyond its size.
	OverheadBytesPerBody int64
}

func (d *DiskStatus) isWritable() bool { return d.State != DiskFailed && d.State != DiskDraining }

func (d *DiskStatus) getAvailableBytes() int64 { return max(d.FreeBytes-d.ReservedBytes, 0) }

// GetSpace returns the space that the node has for bodies. A file system with several body directories counts once.
func (s *Store) GetSpace() (space Space) {
	isCounted := map[uint64]bool{}
	var overheadBytes, bodyCount int64
	for _, v := range s.volumes {
		if !v.isUsable() {
			continue
		}
		status := v.getStatus()
		space.LiveBytes += status.OccupiedBytes
		overheadBytes, bodyCount = overheadBytes+status.OccupiedBytes-status.LiveBytes, bodyCount+status.BodyCount
		if !isCounted[status.DeviceNumber] {
			isCounted[status.DeviceNumber] = true
			space.CapacityBytes += max(status.CapacityBytes-status.ReservedBytes, 0)
			space.AvailableBytes += status.getAvailableBytes()
			// Repair may have written into the reserve.
			space.LiveBytes -= min(max(status.ReservedBytes-status.FreeBytes, 0), status.OccupiedBytes)
		}
	}
	space.OverheadBytesPerBody = overheadBytes / max(bodyCount, 1)
	return space
}

// MeasureWritableBytes returns an upper bound of the bodies that clients can store until space is freed.
// Unlike GetSpace, it asks the file systems. It fails while a disk is out of service, because that may return at any time.
func (s *Store) MeasureWritableBytes() (byteCount int64, err error) {
	for _, v := range s.volumes {
		if v.isDraining.Load() {
			continue
		}
		if !v.isUsable() {
			return 0, fmt.Errorf("measure %s: %w", v.device.directory, ErrNoDisk)
		}
		if _, err := v.refreshUsage(ClassClient); err != nil {
			return 0, err
		}
		byteCount += v.preallocatedBytes.Load()
	}
	return byteCount + s.GetSpace().AvailableBytes, nil
}

// checkDrainSpace returns ErrFull unless the bodies of drained fit on the other disks.
func (s *Store) checkDrainSpace(drained *volume) error {
	var requiredBytes, availableBytes int64
	var descriptions []string
	isCounted := map[uint64]bool{}
	for _, status := range s.ListDisks() {
		if status.State == DiskDraining || status.Directory == drained.device.directory {
			requiredBytes += status.OccupiedBytes
		} else if status.isWritable() && !isCounted[status.DeviceNumber] {
			isCounted[status.DeviceNumber] = true
			availableBytes += status.getAvailableBytes()
			descriptions = append(descriptions, humanize.IBytes(uint64(status.getAvailableBytes()))+" on "+status.Directory)
		}
	}
	if requiredBytes <= availableBytes {
		return nil
	}
	return fmt.Errorf("%s of space is missing: %s of bodies must move, and the free space above the reserve is %s; add a disk or drain the node: %w",
		humanize.IBytes(uint64(requiredBytes-availableBytes)), humanize.IBytes(uint64(requiredBytes)), strings.Join(descriptions, ", "), ErrFull)
}
