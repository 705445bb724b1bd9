package chunkstore

import (
	"errors"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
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

// runRounds calls runRound after each wakeup, and every checkInterval with isCheckDue set, until Close.
func (e *environment) runRounds(wakeup <-chan struct{}, runRound func(isCheckDue bool) (pause time.Duration, err error)) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		isCheckDue := false
		select {
		case <-e.lifetime.Done():
			return
		case <-wakeup:
		case <-ticker.C:
			isCheckDue = true
		}
		pause, err := runRound(isCheckDue)
		if err != nil && e.lifetime.Err() == nil {
			e.config.Logger.Warn("body store maintenance failed", "error", err)
			pause = maxPause
		}
		if pause > 0 && !async.Sleep(e.lifetime, pause) {
			return
		}
	}
}

// maintenance is the state of the goroutine that attaches one disk and seals, punches, removes and checks its segments.
type maintenance struct {
	*volume
	garbageCursor, quarantineCursor []byte
	uncheckedSegments               []*segment
	nextQuarantineRetry             time.Time
}

func (v *volume) runMaintenance() { v.runRounds(v.wakeup, (&maintenance{volume: v}).runRound) }

func (m *maintenance) runRound(isCheckDue bool) (pause time.Duration, err error) {
	defer m.unbindIfDrained()
	if err := m.requireDirectory(); isResourceError(err) {
		return 0, err
	} else if err != nil {
		// This has no effect on a volume that is out of service.
		m.leaveService(err)
	}
	switch {
	case isCheckDue && m.isInService.Load():
		err = m.runChecks()
	case isCheckDue, m.isAwaitingMap() && m.getMap() != nil:
		m.uncheckedSegments = nil
		m.reattachDisk()
	}
	if !m.isInService.Load() {
		return 0, err
	}
	err = errors.Join(err, m.quarantineLateErrors(), m.checkDeferredSegments(), m.resolveDamage(true), m.sealRetiredSegments())
	pause, reclaimErr := m.reclaimRound()
	return pause, errors.Join(err, reclaimErr)
}

// reclaimRound frees some garbage, if there is any, and returns the pause that keeps it from delaying writes.
func (m *maintenance) reclaimRound() (pause time.Duration, err error) {
	if m.garbageCursor == nil && !m.hasGarbage.Swap(false) {
		return 0, nil
	}
	isFull, startTime := m.getStatus().State == DiskFull, time.Now()
	if m.garbageCursor, err = m.reclaimSpace(m.garbageCursor); err != nil {
		m.hasGarbage.Store(true)
	}
	if m.hasGarbage.Load() || m.garbageCursor != nil {
		m.wakeMaintenance()
	}
	if isFull {
		return minPause / 10, err
	}
	return min(max(pauseFactor*time.Since(startTime), minPause), maxPause), err
}

func (m *maintenance) runChecks() (err error) {
	if err := m.checkDisk(); isResourceError(err) {
		m.recordReadError(err)
	} else if err != nil {
		m.leaveService(err)
		return nil
	}
	m.configureScheduler()
	m.retireIdleWriters(func(segment *segment) bool { return segment.getRow().isEmpty() || m.lacksOwner(segment) })
	checked := m.checkSegments()
	if err := m.addOwners(checked); err != nil {
		return err
	}
	if m.catalog.getTotals(m.getDiskID()).quarantinedCount > 0 && !time.Now().Before(m.nextQuarantineRetry) {
		m.nextQuarantineRetry = time.Now().Add(quarantineRetryInterval)
		m.quarantineCursor, err = m.retryQuarantine(m.quarantineCursor)
	}
	return errors.Join(err, m.auditSegments(checked))
}

// checkDisk notices a disk that was emptied, replaced, unmounted or mounted over, is read-only, fails every read or hangs.
func (m *maintenance) checkDisk() error {
	if _, err := m.refreshUsage(classMaintenance); err != nil {
		return err
	}
	found, err := m.checkLabel()
	if err != nil {
		return err
	}
	if err := m.device.checkPath(); err != nil {
		return err
	}
	return m.updateLabel(found)
}

// checkSegments checks the sizes of the next few files, and of all files if one of those is wrong. It returns the former.
func (m *maintenance) checkSegments() (checked []*segment) {
	countDamaged := func(segments []*segment) (count int) {
		for _, segment := range segments {
			if m.isModifiable(segment) && m.checkSize(segment) != nil {
				count++
			}
		}
		return count
	}
	if len(m.uncheckedSegments) == 0 {
		m.uncheckedSegments = m.catalog.listSegments(m.getDiskID())
	}
	count := min(len(m.uncheckedSegments), segmentsPerCheck)
	if countDamaged(m.uncheckedSegments[:count]) > 0 {
		countDamaged(m.catalog.listSegments(m.getDiskID()))
	}
	checked, m.uncheckedSegments = m.uncheckedSegments[:count], m.uncheckedSegments[count:]
	return checked
}
