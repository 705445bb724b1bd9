package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// stableSeedCount machines keep their addresses, so that every --join list names some node.
const stableSeedCount = 2

// joinTimeout is when the operator restarts a node whose --join list may name no running node.
const joinTimeout = time.Minute

// admissionTimeout covers a peer's probe of the previous address.
const admissionTimeout = 10 * time.Second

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

// checkMovedNodes requires that each node with a changed address reaches every other, and does not restart to do so.
func (r *run) checkMovedNodes() error {
	for _, h := range r.listHosts() {
		if h.GetPeerAddress() == transporttest.GetAddress(h.Index) {
			continue
		}
		var err error
		process := h.GetNode()
		ctx, cancel := context.WithTimeout(r.ctx, admissionTimeout)
		simcluster.WaitUntil(ctx, restartInterval, func() bool {
			err = r.callAllNodes(ctx, h)
			return err == nil
		})
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w", h, err)
		}
		if h.GetNode() != process {
			return fmt.Errorf("%s has restarted at its first contact with a peer", h)
		}
	}
	return nil
}

func (r *run) callAllNodes(ctx context.Context, caller *host) error {
	source := caller.GetNode()
	for _, h := range r.listHosts() {
		target := h.GetNode()
		if source == nil || target == nil {
			return fmt.Errorf("%s or %s is not running", caller, h)
		}
		if _, err := shardrpc.GetRoute.Call(ctx, source.Endpoint, target.Endpoint.Node(), &shardrpc.RouteRequest{}); err != nil {
			return err
		}
	}
	return nil
}
