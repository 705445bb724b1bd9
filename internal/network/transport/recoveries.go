package transport

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Two nodes whose maps end with different recoveries exchange only the calls with which one of them can learn the
// other's map. So a node that a recovery has excluded can neither vote nor report a divergence nor replace a process.

const (
	// foreignNodeLifetime is how long ListForeignNodes has a node after its last handshake.
	foreignNodeLifetime = time.Minute
	// foreignNodeQueueSize bounds WatchForeignNodes. The next handshake repeats a notification that is dropped.
	foreignNodeQueueSize = 16
)

// ErrOtherRecovery means that the maps of two nodes end with different recoveries.
var ErrOtherRecovery = errors.New("the nodes' maps end with different recoveries")

// ForeignNode is a node whose map ended with another recovery than this node's at their last handshake.
type ForeignNode struct {
	Node       cluster.NodeID     `cbor:"1,keyasint,omitempty"`
	Name       string             `cbor:"2,keyasint,omitempty"`
	Address    string             `cbor:"3,keyasint,omitempty"`
	RecoveryID cluster.RecoveryID `cbor:"4,keyasint,omitempty"`

	handshakeTime time.Time
}

type foreignNodeTable struct {
	notifications chan ForeignNode

	mutex sync.Mutex
	nodes map[cluster.NodeID]ForeignNode
}

// AllowAcrossRecoveries lets a foreign node call methods, by CallAddress only.
func (t *Transport) AllowAcrossRecoveries(methods ...string) {
	for _, method := range methods {
		t.unrestrictedMethods.set(method, true)
	}
}

// WatchForeignNodes delivers the peer of each handshake with a foreign node.
func (t *Transport) WatchForeignNodes() <-chan ForeignNode { return t.foreignNodes.notifications }

// ListForeignNodes returns the foreign nodes of the last minute that still differ from this node, in any order.
func (t *Transport) ListForeignNodes() []ForeignNode {
	recoveryID := t.getMap().RecoveryID
	t.foreignNodes.mutex.Lock()
	defer t.foreignNodes.mutex.Unlock()
	maps.DeleteFunc(t.foreignNodes.nodes, func(_ cluster.NodeID, node ForeignNode) bool {
		return node.RecoveryID == recoveryID || time.Since(node.handshakeTime) > foreignNodeLifetime
	})
	return slices.Collect(maps.Values(t.foreignNodes.nodes))
}

// CloseConnections closes every connection, so that each peer has to pass the handshake again.
func (t *Transport) CloseConnections(reason error) {
	for _, c := range t.listConnections() {
		_ = c.close(reason)
	}
}

// isForeign is false while either node has no map.
func (h *hello) isForeign(clusterMap *cluster.Map) bool {
	return h.ClusterID != 0 && clusterMap.ClusterID != 0 && h.RecoveryID != clusterMap.RecoveryID
}

// compareRecoveries sets c.isForeign for the sender of h, which is reachable at address.
func (c *connection) compareRecoveries(h *hello, address string, clusterMap *cluster.Map) {
	c.recoveryID, c.isForeign = clusterMap.RecoveryID, h.isForeign(clusterMap)
	table := &c.transport.foreignNodes
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !c.isForeign {
		delete(table.nodes, h.Node)
		return
	}
	table.nodes[h.Node] = ForeignNode{Node: h.Node, Name: h.Name, Address: address, RecoveryID: h.RecoveryID, handshakeTime: time.Now()}
	async.TrySend(table.notifications, table.nodes[h.Node])
}

// checkSender returns an error unless the dialer may call method. A connection from before this node's last recovery
// stays in use only for the members of the recovered map, which close it themselves if they do not take that map.
func (c *connection) checkSender(method []byte) error {
	clusterMap := c.transport.getMap()
	isFormerMember := c.recoveryID != clusterMap.RecoveryID && (clusterMap.Nodes[c.node] == nil || clusterMap.IsGone(c.node))
	if (c.isForeign || isFormerMember) && !c.transport.unrestrictedMethods.get(method) {
		return fmt.Errorf("node %s sent %q: %w", c.node, method, ErrOtherRecovery)
	}
	return nil
}
