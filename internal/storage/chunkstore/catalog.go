package chunkstore

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// catalog owns the store's rows in the metadata, and knows which volume has which disk. It never uses a body disk.
type catalog struct {
	*environment
	// transactionLock serializes transactions, and dropLock the calls of dropSegments.
	// They are channels because they are held across Pebble calls.
	transactionLock, dropLock chan struct{}
	// newestIDs and quarantinedCount are guarded by transactionLock.
	newestIDs        map[SpaceID]newestIDs
	quarantinedCount int64
	isDirty          atomic.Bool
	wakeup           chan struct{}

	mutex    sync.RWMutex
	segments map[segmentID]*segment
	// totals has an entry for each disk that has a segment.
	totals         map[DiskID]diskTotals
	owners         map[DiskID]*volume
	pendingDeletes []bodyKey
}

// diskTotals sums the rows of the segments of one disk.
type diskTotals struct{ segmentCount, bodyCount, liveBytes, occupiedBytes, quarantinedCount int64 }

func newCatalog(environment *environment) *catalog {
	return &catalog{
		environment: environment, transactionLock: make(chan struct{}, 1), dropLock: make(chan struct{}, 1),
		newestIDs: map[SpaceID]newestIDs{}, wakeup: make(chan struct{}, 1),
		segments: map[segmentID]*segment{}, totals: map[DiskID]diskTotals{}, owners: map[DiskID]*volume{},
	}
}

// loadSegments registers the stored segment rows.
func (c *catalog) loadSegments() error {
	_, err := tableSegment.scan(c.config.Metadata, nil, func(key, value []byte) (bool, error) {
		var row segmentRow
		err := codec.Unmarshal(value, &row)
		c.setSegmentRow(c.addSegment(segmentName{id: segmentID(tableSegment.parseNumericField(key, 0))}, row.Disk, false), &row)
		return true, err
	})
	return err
}

// addSegment registers a segment with an empty row, which is not stored.
func (c *catalog) addSegment(name segmentName, disk DiskID, isActive bool) *segment {
	added := &segment{id: name.id, disk: disk}
	added.setName(name)
	added.isActive.Store(isActive)
	added.row.Store(&segmentRow{Disk: disk})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totals := c.totals[disk]
	totals.segmentCount++
	c.segments[name.id], c.totals[disk] = added, totals
	return added
}

// setSegmentRow replaces the row of a registered segment and updates the totals. The caller holds transactionLock.
func (c *catalog) setSegmentRow(segment *segment, row *segmentRow) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, totals := segment.row.Swap(row), c.totals[segment.disk]
	totals.bodyCount += row.BodyCount - previous.BodyCount
	totals.liveBytes += row.LiveBytes - previous.LiveBytes
	totals.occupiedBytes += row.getOccupiedBytes() - previous.getOccupiedBytes()
	totals.quarantinedCount += row.QuarantinedCount - previous.QuarantinedCount
	c.quarantinedCount += row.QuarantinedCount - previous.QuarantinedCount
	c.totals[segment.disk] = totals
}

// getSegment returns nil for an unknown id.
func (c *catalog) getSegment(id segmentID) *segment {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.segments[id]
}

// listSegments returns the segments of disks.
func (c *catalog) listSegments(disks ...DiskID) (segments []*segment) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, segment := range c.segments {
		if slices.Contains(disks, segment.disk) {
			segments = append(segments, segment)
		}
	}
	return segments
}

func (c *catalog) getTotals(disk DiskID) diskTotals {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.totals[disk]
}

// confirmDisk reports whether v, which has found disk in its directory, owns it already.
func (c *catalog) confirmDisk(v *volume, disk DiskID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.owners[disk] == v {
		v.isDiskAbsent.Store(false)
	}
	return c.owners[disk] == v
}

// claimDisk makes v the owner of disk instead of its previous one, unless another volume may still have it in its
// directory. It returns the owner.
func (c *catalog) claimDisk(v *volume, disk DiskID) *volume {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if owner := c.owners[disk]; owner != nil && owner.isDiskAbsent.Load() {
		owner.isIndexed.Store(false)
		owner.diskID.Store(0)
		delete(c.owners, disk)
	}
	if c.owners[disk] == nil {
		v.isDiskAbsent.Store(false)
		delete(c.owners, DiskID(v.diskID.Swap(uint64(disk))))
		c.owners[disk] = v
	}
	return c.owners[disk]
}

// getOwner returns nil if disk was found in no directory.
func (c *catalog) getOwner(disk DiskID) *volume {
	owner, _ := c.locateDisk(disk)
	return owner
}

func (c *catalog) isDiskInService(disk DiskID) bool {
	owner := c.getOwner(disk)
	return owner != nil && owner.isInService.Load()
}

func (c *catalog) isDiskEligible(disk DiskID) bool {
	owner := c.getOwner(disk)
	return owner != nil && owner.isEligible.Load()
}

// locateDisk returns the owner of disk. Without one, isRemoved says whether every directory is known to hold another disk.
func (c *catalog) locateDisk(disk DiskID) (owner *volume, isRemoved bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.owners[disk], c.owners[disk] == nil && len(c.owners) == len(c.config.Directories)
}

// listDisks returns the disks that have a segment and match.
func (c *catalog) listDisks(isMatch func(DiskID) bool) []DiskID {
	c.mutex.RLock()
	disks := slices.Collect(maps.Keys(c.totals))
	c.mutex.RUnlock()
	return slices.DeleteFunc(disks, func(disk DiskID) bool { return !isMatch(disk) })
}

// dropRemovedDisks drops the segments of the disks that are known to be in no directory.
func (c *catalog) dropRemovedDisks() error {
	removed := c.listDisks(func(disk DiskID) bool {
		_, isRemoved := c.locateDisk(disk)
		return isRemoved
	})
	if len(removed) == 0 {
		return nil
	}
	return c.dropSegments(c.listSegments(removed...))
}

// dropSegments deletes all rows of segments whose files are lost. It reads the whole index once,
// however many segments there are. After an error it can be repeated.
func (c *catalog) dropSegments(segments []*segment) error {
	if len(segments) == 0 {
		return nil
	}
	c.dropLock <- struct{}{}
	defer func() { <-c.dropLock }()
	lost, nonEmptyCount := map[segmentID]*segment{}, 0
	for _, segment := range segments {
		err := c.update(func(t *transaction) {
			if c.getSegment(segment.id) == segment {
				row := t.editRow(segment)
				lost[segment.id], row.IsLost, row.IsSealed, row.End = segment, true, true, -1
				if !row.isEmpty() {
					nonEmptyCount++
				}
			}
		})
		if err != nil {
			return err
		}
	}
	for _, table := range []table{tableIndex, tableQuarantine} {
		err := table.forEachPage(c.config.Metadata, func(entry IndexEntry) bool { return lost[entry.segment] != nil },
			func(rows []indexRow) error { return c.dropRows(table, rows, false) })
		if err != nil {
			return err
		}
	}
	for _, segment := range lost {
		if err := c.deleteSegmentRows(segment); err != nil {
			return err
		}
	}
	// A crash in removeSegment leaves the row of an empty segment without its file, which loses no body.
	if nonEmptyCount > 0 {
		c.config.Logger.Warn("dropped the bodies of lost segments", "segmentCount", nonEmptyCount)
	}
	return c.sync()
}

// dropRows removes those of rows that table still holds, and optionally quarantines them.
func (c *catalog) dropRows(table table, rows []indexRow, shouldQuarantine bool) error {
	err := c.update(func(t *transaction) {
		for _, row := range rows {
			if !t.hasRow(table, row) {
				continue
			}
			if t.removeRow(table, row); shouldQuarantine {
				t.quarantine(row, true)
			}
		}
		if table == tableIndex && len(rows) > 0 {
			c.metrics.lostBodies.Add(float64(len(rows)))
			t.notifyBodiesLost()
		}
	})
	return errors.Join(err, c.lifetime.Err())
}

// deleteSegmentRows deletes the row and the garbage rows of a segment that holds no bodies.
func (c *catalog) deleteSegmentRows(segment *segment) error {
	return c.update(func(t *transaction) {
		if c.getSegment(segment.id) != segment {
			return
		}
		prefix := tableGarbage.makeNumericKey(uint64(segment.id))
		t.recordError(errors.Join(
			t.batch.Delete(tableSegment.makeNumericKey(uint64(segment.id)), nil),
			t.batch.DeleteRange(prefix, metastore.GetPrefixEnd(prefix), nil)))
		if segment.getRow().LinkCount > 0 {
			t.recordError(metastore.DeletePrefix(t.batch, tableLink.makeNumericKey(uint64(segment.id))))
		}
		c.setSegmentRow(segment, &segmentRow{IsLost: true})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.segments, segment.id)
		totals := c.totals[segment.disk]
		totals.segmentCount--
		if c.totals[segment.disk] = totals; totals.segmentCount == 0 {
			delete(c.totals, segment.disk)
		}
	})
}

// runMaintenance does the background work that involves no body disk.
func (c *catalog) runMaintenance() {
	c.runRounds(c.wakeup, func(isCheckDue bool) (time.Duration, error) {
		err := c.applyPendingDeletes()
		if isCheckDue {
			err = errors.Join(err, c.dropRemovedDisks(), c.sync())
		}
		return minPause / 10, err
	})
}
