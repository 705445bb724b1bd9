package metastore

import (
	"fmt"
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
// the database as corrupt, so the next process salvages it.
type stuckFlushDetector struct {
	exitProcess     func(error)
	timeout         time.Duration
	lastFailureTime time.Time
	failedDuration  time.Duration
}

// recordFlush is called for one flush at a time.
func (d *stuckFlushDetector) recordFlush(info pebble.FlushInfo) {
	if !info.Ingest || !isDamage(info.Err) {
		return
	}
	d.failedDuration += min(time.Since(d.lastFailureTime), maxFlushRetryInterval)
	if d.lastFailureTime = time.Now(); d.failedDuration >= d.timeout {
		d.failedDuration = 0
		d.exitProcess(fmt.Errorf("%w, and has blocked a flush for %s; the next start salvages it: %w", ErrCorrupt, d.timeout, info.Err))
	}
}
