package transport

import (
	"context"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// The dialer of a ClassRepair connection bounds the response bytes in flight. As it reads them, it sends frameCredit with
// the stream offset up to which the acceptor may write. So a busy link or core on either node stops the transfer within
// one window. Offsets count every byte of the socket, including the handshake.

const (
	// minWindowBytes is the smallest window. Only a Pacer can make a transfer slower than this per round trip.
	minWindowBytes = 8 << 10
	// creditsPerWindow bounds the number of credit frames, each of which costs both nodes a packet.
	creditsPerWindow = 4
)

// SetRepairWindow bounds the bytes of ClassRepair responses that node has written and this node has not read.
// It takes effect at the next read. There is no bound before the first call.
func (t *Transport) SetRepairWindow(node cluster.NodeID, windowBytes int64) {
	t.getRemoteNode(node).repairWindowBytes.Store(max(windowBytes, minWindowBytes))
}

// ClearRepairWindow removes the bound of SetRepairWindow at the next read.
func (t *Transport) ClearRepairWindow(node cluster.NodeID) {
	t.getRemoteNode(node).repairWindowBytes.Store(0)
}

// creditState is the flow control of one socket.
type creditState struct {
	// readOffset and grantedOffset belong to the reading goroutine, and writeOffset to the writing one.
	readOffset, grantedOffset, writeOffset int64
	// writeLimit is the offset of the latest frameCredit, or zero if there is no bound.
	writeLimit atomic.Int64
	raised     chan struct{}
}

// grantCredit follows each read. An acceptor that waits has written up to grantedOffset, so reading that far grants more.
func (c *connection) grantCredit() {
	if c.remote == nil || c.class != ClassRepair || !c.isEstablished.Load() {
		return
	}
	state, windowBytes := &c.socket.credit, c.remote.repairWindowBytes.Load()
	if windowBytes == 0 && state.grantedOffset != 0 {
		state.grantedOffset = 0
		c.sendControl(frameCredit, 0)
	}
	if limit := state.readOffset + windowBytes; windowBytes > 0 && limit-state.grantedOffset >= min(windowBytes, max(windowBytes/creditsPerWindow, minPacerSliceSize)) {
		state.grantedOffset = limit
		c.sendControl(frameCredit, uint64(limit))
	}
}

func (s *creditState) setWriteLimit(offset uint64) {
	s.writeLimit.Store(int64(offset))
	async.Signal(s.raised)
}

// waitForCredit returns how many of size bytes may be written now, which is at least one.
func (s *socket) waitForCredit(ctx context.Context, size int) (int, error) {
	for {
		limit := s.credit.writeLimit.Load()
		if limit == 0 || s.pacer == nil {
			return size, nil
		}
		if limit > s.credit.writeOffset {
			return int(min(int64(size), limit-s.credit.writeOffset)), nil
		}
		s.pacer.hasWaited.Store(true)
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-s.credit.raised:
		}
	}
}
