package chunkstore

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/async"
)

const (
	// checkInterval is the period of the file checks, and bounds how long index rows stay unsynced.
	checkInterval = 2 * time.Second
	// segmentsPerCheck bounds the files that one check examines while it finds no damage.
	segmentsPerCheck        = 64
	quarantineRetryInterval = time.Minute
	// Between rounds, maintenance pauses for pauseFactor times as long as it spent freeing space.
	pauseFactor        = 4
	minPause, maxPause = 100 * time.Millisecond, time.Second
)

// maintenance is the state of the one goroutine that seals, punches, removes and checks segments.
type maintenance struct {
	*Store
	garbageCursor, quarantineCursor []byte
	uncheckedSegments               []*segment
	nextQuarantineRetry             time.Time
}

func (s *Store) runMaintenance() {
	m := maintenance{Store: s}
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	s.wakeMaintenance()
	for {
		var err error
		select {
		case <-s.lifetime.Done():
			return
		case <-s.wakeup:
		case <-ticker.C:
			err = m.runChecks()
		}
		err = errors.Join(err, s.resolveDamage(), s.applyPendingDeletes(), s.sealRetiredSegments())
		pause, reclaimErr := m.reclaimRound()
		if err = errors.Join(err, reclaimErr); err != nil && s.lifetime.Err() == nil {
			s.config.Logger.Warn("body store maintenance failed", "error", err)
			pause = maxPause
		}
		if pause > 0 && !async.Sleep(s.lifetime, pause) {
			return
		}
	}
}

// reclaimRound frees some garbage, if there is any, and returns the pause that keeps it from delaying writes.
func (m *maintenance) reclaimRound() (pause time.Duration, err error) {
	m.mutex.Lock()
	hasWork := m.hasGarbage || m.garbageCursor != nil
	if m.garbageCursor == nil {
		m.hasGarbage = false
	}
	isFull := slices.ContainsFunc(m.volumes, func(v *volume) bool { return v.getState() == DiskFull })
	m.mutex.Unlock()
	if !hasWork {
		return 0, nil
	}
	startTime := time.Now()
	m.garbageCursor, err = m.reclaimSpace(m.garbageCursor)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasGarbage = m.hasGarbage || err != nil; m.hasGarbage || m.garbageCursor != nil {
		m.wakeMaintenance()
	}
	if isFull {
		return minPause / 10, err
	}
	return min(max(pauseFactor*time.Since(startTime), minPause), maxPause), err
}

func (m *maintenance) runChecks() (err error) {
	for index, v := range m.listVolumes() {
		m.checkVolume(index, v)
		m.retireIdleWriters(v, func(segment *segment) bool { return segment.row.isEmpty() })
	}
	m.checkSegments()
	m.mutex.Lock()
	hasQuarantinedBodies := m.quarantinedCount > 0
	m.mutex.Unlock()
	if hasQuarantinedBodies && !time.Now().Before(m.nextQuarantineRetry) {
		m.nextQuarantineRetry = time.Now().Add(quarantineRetryInterval)
		m.quarantineCursor, err = m.retryQuarantine(m.quarantineCursor)
	}
	return errors.Join(err, m.syncIndex())
}

// checkVolume notices a directory that was emptied or replaced, and returns an emptied one to service.
func (m *maintenance) checkVolume(index int, v *volume) {
	if m.isVolumeFailed(v) {
		m.replaceEmptiedVolume(index, v)
		return
	}
	_, err := m.config.FileSystem.GetSize(filepath.Join(v.directory, labelName))
	if errors.Is(err, fs.ErrNotExist) && m.hasSegmentFiles(v) {
		err = m.writeLabel(v)
	}
	if err == nil {
		_, err = m.refreshUsage(v)
	}
	if err != nil && !isResourceError(err) {
		m.failVolume(v, fmt.Errorf("check disk: %w", err))
	}
}

// hasSegmentFiles reports whether the directory of v still holds one of its segments.
func (m *maintenance) hasSegmentFiles(v *volume) bool {
	names, _ := m.config.FileSystem.List(v.directory)
	return slices.ContainsFunc(names, func(name string) bool {
		id, isSegment := parseSegmentName(name)
		segment := m.getSegment(id)
		return isSegment && segment != nil && segment.volume == v
	})
}

func (m *maintenance) replaceEmptiedVolume(index int, failed *volume) {
	names, err := m.config.FileSystem.List(failed.directory)
	isInUse := slices.ContainsFunc(names, func(name string) bool {
		return name == labelName || strings.HasSuffix(name, segmentSuffix)
	})
	if isInUse || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
		return
	}
	v := m.newVolume(DiskID(generateID()), failed.directory)
	if m.writeLabel(v) != nil {
		return
	}
	m.mutex.Lock()
	m.volumes[index] = v
	m.mutex.Unlock()
	m.checkVolume(index, v)
	m.config.Logger.Info("empty body disk is in service", "directory", v.directory, "disk", v.id)
}

// checkSegments checks the sizes of the next few files, and of all files if one of those is wrong.
func (m *maintenance) checkSegments() {
	listSegments := func() []*segment {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return slices.Collect(maps.Values(m.segments))
	}
	countDamaged := func(segments []*segment) (count int) {
		for _, segment := range segments {
			m.mutex.Lock()
			isIntact := m.isIntact(segment)
			m.mutex.Unlock()
			if isIntact && m.checkSize(segment) != nil {
				count++
			}
		}
		return count
	}
	if len(m.uncheckedSegments) == 0 {
		m.uncheckedSegments = listSegments()
	}
	count := min(len(m.uncheckedSegments), segmentsPerCheck)
	if countDamaged(m.uncheckedSegments[:count]) > 0 {
		countDamaged(listSegments())
	}
	m.uncheckedSegments = m.uncheckedSegments[count:]
}
