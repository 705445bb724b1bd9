package simulation

import (
	"errors"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/node"
)

// stableSeedCount machines keep their addresses, so that every --join list names some node.
const stableSeedCount = 2

// joinTimeout is when the operator restarts a node whose --join list may name no running node.
const joinTimeout = time.Minute

// changeAddresses restarts several machines together, each at a peer address that no map or --join list has.
func (f *fault) changeAddresses() {
	hosts := f.listHosts()
	if isSeedRetired := hosts[stableSeedCount-1].Index >= stableSeedCount; isSeedRetired {
		return
	}
	for _, h := range hosts[stableSeedCount:] {
		if h == f.target || f.random.IntN(3) > 0 {
			defer increment(&h.downCount)()
			h.ChangePeerAddress()
			f.drawCrash()(h)
		}
	}
	f.wait()
}

// runRejoinProcedure does what the documentation asks of an operator whose node is empty and has another address than
// the map: remove the predecessor.
func (r *run) runRejoinProcedure(h *host) {
	// The supervisor clears the exit error at multiples of restartInterval.
	async.Sleep(r.ctx, restartInterval*9/10)
	var unjoinedNode *node.Node
	var unjoinedTime time.Time
	for async.Sleep(r.ctx, commandRetryInterval) && !h.isRetired.Load() {
		n, err, clusterMap := h.GetNode(), h.GetExitError(), r.cluster.GetMap()
		if clusterMap == nil || !errors.Is(err, control.ErrDuplicateName) && (n == nil || n.Control.GetMap() != nil) {
			continue
		}
		if n != unjoinedNode {
			unjoinedNode, unjoinedTime = n, time.Now()
		} else if n != nil && time.Since(unjoinedTime) > joinTimeout && r.overrides.addressSource.Load() != nil {
			h.Stop()
		}
		holder := clusterMap.FindNode(h.Name)
		if holder == nil || n != nil && n.Endpoint.Node() == holder.ID || h.copyCount.Load() > 0 {
			continue
		}
		// Peers know the address of a copy before the map has it.
		if holder.PeerAddress != h.GetPeerAddress() || h.hadCopy.Load() {
			r.removeNode(h.Name)
		}
	}
}
