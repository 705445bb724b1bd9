package metastore

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// defaultStuckFlushTimeout far exceeds the time in which a node closes a corrupt database.
	defaultStuckFlushTimeout = 30 * time.Second
	// maxFlushRetryInterval keeps a pause of the process from counting toward the timeout.
	maxFlushRetryInterval = time.Second
)

// stuckFlushDetector ends the process if the flush of an ingest keeps reading a damaged table. Pebble repeats that flush
// until it is closed, while Open waits for it, and Close for any write that it has stalled. The failed read has marked
// the database as corrupt, so the next process salvages it. During Open, any other lasting error of a flush ends the process too.
type stuckFlushDetector struct {
	exitProcess     func(error)
	timeout         time.Duration
	lastFailureTime time.Time
	failedDuration  time.Duration
	isOpen          atomic.Bool
}

// recordFlush is called for one flush at a time.
func (d *stuckFlushDetector) recordFlush(info pebble.FlushInfo) {
	isDamaged := info.Ingest && isDamage(info.Err)
	if !isDamaged && (info.Err == nil || d.isOpen.Load()) {
		return
	}
	d.failedDuration += min(time.Since(d.lastFailureTime), maxFlushRetryInterval)
	if d.lastFailureTime = time.Now(); d.failedDuration >= d.timeout {
		d.failedDuration = 0
		if isDamaged {
			d.exitProcess(fmt.Errorf("%w, and has blocked a flush for %s; the next start salvages it: %w", ErrCorrupt, d.timeout, info.Err))
		} else {
			d.exitProcess(fmt.Errorf("the flush that opens the metadata has failed for %s: %w", d.timeout, info.Err))
		}
	}
}
