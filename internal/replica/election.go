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
