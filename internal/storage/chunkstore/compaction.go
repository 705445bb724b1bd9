package chunkstore

import (
	"errors"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// compactionBatchBytes bounds the bytes that compaction moves between two pauses.
	compactionBatchBytes = 2 << 20
	compactionRetryDelay = time.Minute
)

func (v *volume) mayCompact() bool {
	return v.isWritable() && (v.config.LacksMetadataSpace == nil || !v.config.LacksMetadataSpace())
}

// requestCompaction reports whether compaction has taken the segment, whose indexed bodies are rows.
func (v *volume) requestCompaction(segment *segment, rows []indexRow) bool {
	if !v.compactedSegment.CompareAndSwap(nil, segment) {
		return false
	}
	v.compactionRequests <- rows
	return true
}

// runCompaction empties the sparse segments of v, one at a time. Maintenance removes each like any other empty segment.
// A move needs no state of its own: it writes an ordinary record, and then replaces the index row if that is unchanged.
func (s *Store) runCompaction(v *volume) {
	for {
		var rows []indexRow
		select {
		case <-s.lifetime.Done():
			return
		case rows = <-v.compactionRequests:
		}
		if err := s.compactBodies(v, rows); err != nil && s.lifetime.Err() == nil {
			if !errors.Is(err, ErrFull) && !errors.Is(err, ErrNoDisk) {
				s.config.Logger.Warn("could not compact a segment", "directory", v.device.directory, "error", err)
			}
			async.Sleep(s.lifetime, compactionRetryDelay)
			v.compactedSegment.Load().lastAudit.Store(nil)
		}
		v.compactedSegment.Store(nil)
	}
}

func (s *Store) compactBodies(v *volume, rows []indexRow) error {
	for batch := range splitRows(rows, compactionBatchBytes) {
		if !v.mayCompact() {
			return ErrNoDisk
		}
		var startTime time.Time
		err := s.paceMove(s.lifetime, ClassScrub, batch, func() error {
			startTime = time.Now()
			return s.moveBodies(s.lifetime, batch)
		})
		if err != nil {
			return err
		}
		s.metrics.compactedBytes.Add(float64(sumRowSizes(batch)))
		async.Sleep(s.lifetime, min(pauseFactor*time.Since(startTime), maxPause))
	}
	return nil
}
