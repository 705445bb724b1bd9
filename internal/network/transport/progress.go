package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// minProgressBytes exceeds what the keep-alives of a connection send in several minutes.
const minProgressBytes = 64 << 10

// WithRepairTimeout returns the context of a ClassRepair call to node. It ends after a period of timeout in which the calls to node
// have transferred almost nothing, with that as its context.Cause.
// A fixed timeout would end every attempt of a call that a low repair rate makes longer.
func (t *Transport) WithRepairTimeout(parent context.Context, node cluster.NodeID, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	remote := t.getRemoteNode(node)
	previousCount := remote.countRepairBytes()
	timer := time.AfterFunc(timeout, func() {
		// The count falls when a connection closes, which ends its calls too.
		for count := remote.countRepairBytes(); count-previousCount >= minProgressBytes && async.Sleep(ctx, timeout); {
			previousCount, count = count, remote.countRepairBytes()
		}
		cancel(fmt.Errorf("no progress for %s: %w", timeout, context.DeadlineExceeded))
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// countRepairBytes returns the bytes that the open ClassRepair connections to the node have read and written.
func (r *remoteNode) countRepairBytes() (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, c := range r.connections[ClassRepair] {
		byteCount += c.socket.repairByteCount.Load()
	}
	return byteCount
}
