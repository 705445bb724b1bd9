package control

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// minRoundInterval and roundIntervalPerNode space the rounds that look for stragglers.
	minRoundInterval     = 125 * time.Millisecond
	progressTimeout      = 250 * time.Millisecond
	roundIntervalPerNode = 2 * time.Millisecond
	// ageRoundCount is the number of rounds in which the age of a rebuild doubles, so a long one causes few.
	ageRoundCount = 8
)

func getRoundInterval(nodeCount int) time.Duration {
	return max(minRoundInterval, time.Duration(nodeCount)*roundIntervalPerNode)
}

// getProgressRound returns the nodes to ask for their progress, and when. It returns none if no idle node could take over.
// m may be nil.
func (r *reconciler) getProgressRound(m *cluster.Map) (targets []cluster.NodeID, dueTime time.Time) {
	targets, startTime := r.progress.ListTargets()
	if m == nil || len(targets) == 0 || len(targets) >= len(listNodes(m, isStorageNodeUp)) {
		return nil, time.Time{}
	}
	if startTime.After(r.progressTime) {
		return targets, startTime.Add(getRoundInterval(len(targets)))
	}
	return targets, r.progressTime.Add(max(getRoundInterval(len(targets)), r.progressTime.Sub(startTime)/ageRoundCount))
}

// refreshProgress asks the targets of the running rebuilds if that is due, and reports whether it was.
// In a large cluster, the rounds that ask every node are too far apart.
func (r *reconciler) refreshProgress(ctx context.Context, m *cluster.Map) bool {
	now := time.Now()
	if r.rebuilds.isRunning || len(r.progress) > 0 {
		r.progress.RecordTargets(m, r.usages, now)
	}
	targets, dueTime := r.getProgressRound(m)
	if len(targets) == 0 || now.Before(dueTime) {
		return false
	}
	r.progress.RecordUsages(r.fetchUsagesOf(ctx, targets, progressTimeout), now)
	r.progressTime = time.Now()
	return true
}
