package repair

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/repair/schedule"
)

const (
	// maxUrgencyGap exceeds the longest interval between the probes of a busy link.
	maxUrgencyGap = 2 * time.Second
	// minUrgencyDuration excludes the short backfills of single writes.
	minUrgencyDuration = 5 * time.Second
)

// urgencyTracker has the latest period in which the node sent or received bodies that lack a copy.
type urgencyTracker struct {
	mutex              sync.Mutex
	startTime, endTime time.Time
}

func (u *urgencyTracker) recordPace(pace schedule.Pace) {
	if !pace.IsUrgent() {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	if now.Sub(u.endTime) > maxUrgencyGap {
		u.startTime = now
	}
	u.endTime = now
}

// IsRestoringCopies reports whether the node has been sending or receiving bodies that lack a copy for minUrgencyDuration.
func (s *Service) IsRestoringCopies() bool {
	u := &s.dispatcher.urgency
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return time.Since(u.endTime) <= maxUrgencyGap && u.endTime.Sub(u.startTime) >= minUrgencyDuration
}
