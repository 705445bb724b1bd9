package repair

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair/background"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

const (
	// minScanInterval is the least time between the starts of two rounds of periodic scans.
	minScanInterval = time.Minute
	// A periodic scan pauses scanIdleFactor times as long as each page took, so a node spends 3% of a core on them.
	// maxScanPause keeps a page that has waited for a disk from stopping the scan.
	scanIdleFactor = 32
	maxScanPause   = time.Second
)

func (s *Service) readScanBasis(group *multiraft.Group) (basis inventory.ScanBasis, isScanRequired bool, err error) {
	status := group.GetStatus()
	return s.store.GetShard(group.ID()).ReadScanBasis(status.ID, status.SnapshotIndex)
}

// runRequiredScan finds the bodies that are missing without a row in the missing set. It passes each page to onPage.
func (w *worker) runRequiredScan(basis inventory.ScanBasis, onPage func(inventory.ScannedPage)) error {
	s := w.service
	if err := s.scans.Acquire(w.ctx, 1); err != nil {
		return err
	}
	defer s.scans.Release(1)
	if err := w.scan(true, onPage); err != nil {
		return err
	}
	return w.inventory.FinishScan(basis)
}

// runPeriodicScans scans one replica after another. They delete orphans, and find a missing body that no event announced.
func (s *Service) runPeriodicScans() {
	for delay := minScanInterval/2 + rand.N(minScanInterval); async.Sleep(s.ctx, delay); {
		start := time.Now()
		for _, w := range s.listWorkers() {
			if w.isBodyTarget() {
				appliedIndex := w.group.GetStatus().AppliedIndex
				s.logError("scan shard "+w.group.ID().String(), w.scan(false, func(inventory.ScannedPage) {}))
				w.endGracePeriod(appliedIndex)
				w.requestPass()
			}
		}
		delay = minScanInterval - time.Since(start)
	}
}

func (w *worker) scan(isRequired bool, onPage func(inventory.ScannedPage)) (err error) {
	for page := (inventory.ScannedPage{}); !page.IsDone && err == nil; {
		start := time.Now()
		if err = w.ctx.Err(); err == nil {
			page, err = w.inventory.ScanPage(page.Last, isRequired)
			onPage(page)
			err = errors.Join(err, w.service.Deleter.DeleteOrphans(w.ctx, w.group, page.Unreferenced, !isRequired))
		}
		if !isRequired {
			async.Sleep(w.ctx, min(scanIdleFactor*time.Since(start), maxScanPause))
		} else if !page.IsDone && w.service.HasClientLoad() {
			background.YieldAfter(start)
		}
	}
	return err
}
