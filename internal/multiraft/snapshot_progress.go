package multiraft

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// snapshotFailureLifetime exceeds the time between two failures of a transfer that is repeated.
const snapshotFailureLifetime = snapshotPageTimeout + time.Minute

// SnapshotFailure describes consecutive failed transfers to one member.
type SnapshotFailure struct {
	Target cluster.ReplicaID
	// Err is the error of the latest, at lastTime.
	Err                 error
	FirstTime, lastTime time.Time
}

// recordSnapshotResult runs in the group's goroutine.
func (g *Group) recordSnapshotResult(target cluster.ReplicaID, err error) {
	previous := g.GetSnapshotFailure()
	isRepeated := previous != nil && previous.Target == target
	switch {
	case err == nil && isRepeated:
		g.snapshotFailure.Store(nil)
	case isRepeated:
		g.snapshotFailure.Store(&SnapshotFailure{target, err, previous.FirstTime, time.Now()})
	case err != nil && (previous == nil || g.storage.membership.FindMember(previous.Target.Node()) != previous.Target):
		g.snapshotFailure.Store(&SnapshotFailure{target, err, time.Now(), time.Now()})
	}
}

// GetSnapshotFailure returns the recent failures of the transfers to one member, or nil.
func (g *Group) GetSnapshotFailure() *SnapshotFailure {
	if failure := g.snapshotFailure.Load(); failure != nil && time.Since(failure.lastTime) < snapshotFailureLifetime {
		return failure
	}
	return nil
}

// GetSnapshotPageTime returns when this replica last delivered a page of a snapshot, or zero.
func (g *Group) GetSnapshotPageTime() time.Time {
	if pageTime := g.snapshotPageTime.Load(); pageTime != nil {
		return *pageTime
	}
	return time.Time{}
}
