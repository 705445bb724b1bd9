package transport

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Requests meet nodes at random. On demand alone, a gateway with 15 writes per second needs five minutes to connect to
// 99% of 1,000 leaders, and until then its slowest requests are those that wait for a handshake.

const (
	// preconnectNodesPerRequest bounds the handshakes that one request causes, so a rarely used gateway opens few connections.
	preconnectNodesPerRequest = 4
	// preconnectPassInterval separates two passes over the map.
	preconnectPassInterval = time.Minute
)

var preconnectedClasses = [...]Class{ClassMetadata, ClassBody}

// Preconnect lets this node connect to a few more storage nodes in the background. A gateway calls it for each request.
// It does not block.
func (t *Transport) Preconnect() { async.Signal(t.preconnectDemand) }

// IsConnected reports whether a call of class to node starts without waiting for a handshake.
func (t *Transport) IsConnected(node cluster.NodeID, class Class) bool {
	if node == t.Node() {
		return true
	}
	remote := t.getRemoteNode(node)
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	return slices.ContainsFunc(remote.listConnectionsLocked(class), func(c *connection) bool { return c.isEstablished.Load() })
}

// runPreconnector dials one node at a time, so its pace falls when this node, its peers or the network are overloaded.
func (t *Transport) runPreconnector() {
	for t.waitForPreconnectDemand() {
		nodeCount := 0
		for _, node := range t.listPreconnectTargets() {
			if !t.getRemoteNode(node).connect() {
				continue
			}
			if nodeCount++; nodeCount%preconnectNodesPerRequest == 0 && !t.waitForPreconnectDemand() {
				return
			}
		}
		async.Sleep(t.ctx, preconnectPassInterval)
	}
}

func (t *Transport) waitForPreconnectDemand() bool {
	select {
	case <-t.preconnectDemand:
	case <-t.ctx.Done():
	}
	return t.ctx.Err() == nil
}

// listPreconnectTargets returns the other storage nodes that are up, in random order.
// It returns none if the limit of idle connections would close some of theirs again.
func (t *Transport) listPreconnectTargets() []cluster.NodeID {
	m := t.getMap()
	nodes := slices.DeleteFunc(slices.Collect(maps.Keys(m.Nodes)), func(id cluster.NodeID) bool {
		return id == t.Node() || m.Nodes[id].IsDown || m.Nodes[id].IsGatewayOnly || m.IsGone(id)
	})
	if len(nodes)*len(preconnectedClasses) > t.getMaxIdleCount() {
		return nil
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// connect dials each of preconnectedClasses that has no connection, unless the node is suspected.
// It waits for the handshakes in progress to end, and reports whether there were any.
func (r *remoteNode) connect() (hasWaited bool) {
	if r.isSuspected.Load() {
		return false
	}
	var pending []*connection
	for _, class := range preconnectedClasses {
		if c, err := r.selectConnection(class); err == nil && !c.isEstablished.Load() {
			pending = append(pending, c)
		}
	}
	for _, c := range pending {
		select {
		case <-c.established:
		case <-c.ctx.Done():
		}
	}
	return len(pending) > 0
}
