package schedule

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// A link's window is the number of its fetches in flight. They wait at the source, not in the network.
	// Two overlap the source's reads with its sending. The window grows while a fetch takes under maxFetchDuration.
	minWindow        = 2
	maxWindow        = 12
	maxFetchDuration = 250 * time.Millisecond
	// avoidanceDuration is how long a source that has failed gets only the jobs that have no other.
	avoidanceDuration = time.Second
)

// link is what a node knows of the path from one source. It outlasts a rebuild, so the next one starts at full speed.
type link struct {
	source                cluster.NodeID
	fetchCount, window    int
	fetchCountsByPriority [priorityCount]int
	// serviceTime is the smoothed duration of a fetch, without its wait behind the link's other fetches.
	serviceTime  time.Duration
	avoidedUntil time.Time
	pacing
}

func newLink(source cluster.NodeID) *link {
	return &link{source: source, window: minWindow, serviceTime: maxFetchDuration / minWindow, pacing: pacing{windowScale: 1, path: path{ambientRoundTrip: minProbeInterval}}}
}

func (l *link) addFetches(priority Priority, delta int) {
	l.fetchCount += delta
	l.fetchCountsByPriority[priority] += delta
}

// countFetches returns the number of fetches in flight that are at least as urgent as priority.
func (l *link) countFetches(priority Priority) (total int) {
	for _, count := range l.fetchCountsByPriority[:priority+1] {
		total += count
	}
	return total
}

func (l *link) isAvoided(now time.Time) bool { return now.Before(l.avoidedUntil) }

// getLoad ranks the sources of a job. It is below one exactly if the link has capacity and is not avoided.
func (l *link) getLoad(now time.Time) float64 {
	load := min(float64(l.fetchCount)/float64(l.window), 1)
	if l.isAvoided(now) {
		return 2 + load
	}
	return load
}

// recordSuccess takes the duration of a fetch and the number that were in flight once it had started.
func (l *link) recordSuccess(duration time.Duration, position int) {
	l.serviceTime += (max(duration/time.Duration(position), l.minRoundTrip) - l.serviceTime) / 4
	if duration > maxFetchDuration+2*l.minRoundTrip {
		l.window = max(l.window-1, minWindow)
	} else if l.fetchCount+1 >= l.window {
		l.window = min(l.window+1, maxWindow)
	}
}

func (l *link) recordFailure(now time.Time) {
	l.window, l.avoidedUntil = minWindow, now.Add(avoidanceDuration)
}
