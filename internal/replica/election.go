package replica

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/multiraft"
)

// maxElectionWait is how long after the loss of a leader a replica delays its answers in order to name the next one.
const maxElectionWait = 100 * time.Millisecond

// waitForElection returns once group knows a leader, or has lacked one for timeout.
func waitForElection(ctx context.Context, group *multiraft.Group, timeout time.Duration) {
	for status := group.GetStatus(); status.Leader == 0; status = group.GetStatus() {
		select {
		case <-status.Changed:
		case <-time.After(timeout - time.Since(status.LeaderChangeTime)):
			return
		case <-ctx.Done():
			return
		}
	}
}

// waitForStallCheck returns once the leader of group has changed or has answered, or after maxElectionWait.
func (s *Service) waitForStallCheck(ctx context.Context, group *multiraft.Group) {
	status := group.GetStatus()
	if status.Leader == 0 {
		return
	}
	if ended := s.config.Endpoint.WatchStallCheck(status.Leader.Node()); ended != nil {
		select {
		case <-ended:
		case <-status.Changed:
		case <-time.After(maxElectionWait):
		case <-ctx.Done():
		}
	}
}
