package replica

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
)

// stallTimeout is the time without progress after which a leader reports a Stall.
const stallTimeout = time.Minute

// Stall is what a leader has not achieved for stallTimeout.
type Stall struct {
	// IsMoveStalled means that the placement is not settled, and that no membership step, snapshot page or body has brought that closer.
	IsMoveStalled bool `cbor:"1,keyasint,omitempty"`
	// SnapshotTarget, unless zero, is a member to which every snapshot has failed, the latest with SnapshotError.
	SnapshotTarget cluster.ReplicaID `cbor:"2,keyasint,omitempty"`
	SnapshotError  string            `cbor:"3,keyasint,omitempty"`
}

// moveState identifies one step of a move under one leader.
type moveState struct {
	term, placementVersion uint64
	generation             uint32
}

// moveProgress has the time at which the move of a group last advanced.
type moveProgress struct {
	mutex       sync.Mutex
	state       moveState
	advanceTime time.Time
	// missingCounts has the backlog of each member whose latest report was incomplete.
	missingCounts map[cluster.ReplicaID]int64
}

func getMoveState(status *multiraft.Status, placement *cluster.Placement) moveState {
	return moveState{status.Term, placement.Version, status.Membership.Generation}
}

func (p *moveProgress) recordState(state moveState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.state != state {
		p.state, p.advanceTime, p.missingCounts = state, time.Now(), map[cluster.ReplicaID]int64{}
	}
}

// recordReports follows recordState.
func (p *moveProgress) recordReports(reports []Report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, report := range reports {
		if report.Backlog.BodyCount < p.missingCounts[report.ID] {
			p.advanceTime = time.Now()
		}
		if p.missingCounts[report.ID] = report.Backlog.BodyCount; report.IsComplete {
			delete(p.missingCounts, report.ID)
		}
	}
}

func (p *moveProgress) isStalledIn(state moveState) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state == state && time.Since(p.advanceTime) >= stallTimeout
}

// findStall returns the zero value unless this replica leads group.
func (s *Service) findStall(group *multiraft.Group) (stall Stall) {
	status, m := group.GetStatus(), s.config.Control.GetMap()
	if !status.IsLeader || m == nil {
		return stall
	}
	if failure := group.GetSnapshotFailure(); failure != nil && time.Since(failure.FirstTime) >= stallTimeout {
		stall.SnapshotTarget, stall.SnapshotError = failure.Target, failure.Err.Error()
	}
	if placement := m.GetPlacement(group.ID()); placement != nil && !placement.IsSettled() && time.Since(group.GetSnapshotPageTime()) >= stallTimeout {
		r, isRunning := s.reconcilers.Load(group)
		stall.IsMoveStalled = isRunning && r.(*reconciler).progress.isStalledIn(getMoveState(status, placement))
	}
	return stall
}
