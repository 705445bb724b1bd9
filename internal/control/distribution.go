package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// treeFanOut is the number of children per node in the distribution and confirmation trees.
	treeFanOut  = 16
	pollTimeout = 5 * time.Second
	// Polls start pollInterval apart, which merges a series of updates into few deltas and syncs. The first
	// updateBurstCount do not wait, because a rebuild begins with a few updates in a row.
	updateBurstCount = 4
	pollInterval     = 25 * time.Millisecond
	maxPollRetryWait = 2 * time.Second
	// outsideFetchInterval is the period of fetchMapsOutsideTree.
	outsideFetchInterval = time.Second
	// leaderWaitTimeout is how long a control voter without a leader stays connected. It covers an election with a split vote.
	leaderWaitTimeout = 300 * time.Millisecond
)

// distributor keeps the node's map current, and passes updates on to its children in the distribution tree.
type distributor struct {
	*localNode
	machineChanged chan struct{}

	mu sync.Mutex
	// disconnected is nil unless updates from the control leader reach this node, and is closed when they stop.
	disconnected chan struct{}
}

// listNodes returns the sorted IDs of the nodes that are not gone and pass isIncluded.
func listNodes(m *cluster.Map, isIncluded func(*cluster.Node) bool) []cluster.NodeID {
	nodes := make([]cluster.NodeID, 0, len(m.Nodes))
	for id, node := range m.Nodes {
		if node.State != cluster.NodeGone && isIncluded(node) {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// listUpstreams returns the nodes from which self takes the map, best first: its ancestors in a forest rooted at
// the control voters, then the other control nodes. Down nodes keep their position, so a failure moves only the
// children of the failed node.
func listUpstreams(m *cluster.Map, self cluster.NodeID) []cluster.NodeID {
	roots := m.Control.Nodes
	forest := slices.Concat(roots, listNodes(m, func(node *cluster.Node) bool { return !slices.Contains(roots, node.ID) }))
	var upstreams []cluster.NodeID
	for index := slices.Index(forest, self); index >= len(roots); {
		index = (index - len(roots)) / treeFanOut
		upstreams = append(upstreams, forest[index])
	}
	hosts := m.Control.ListHosts()
	for offset := range hosts {
		// Starting at a different host on each node spreads the children of a failed root.
		if host := hosts[(uint64(self)+uint64(offset))%uint64(len(hosts))]; host != self && !slices.Contains(upstreams, host) {
			upstreams = append(upstreams, host)
		}
	}
	return upstreams
}

// installCommittedMaps installs the maps of this node's own control replica.
func (d *distributor) installCommittedMaps() {
	for {
		if group := d.getControlGroup(); group != nil {
			history, b := getMachineHistory(group), d.history.getBranch()
			m := b.Map
			// A recovery leaves the replicas that it has superseded for a moment.
			if committed := history.getMap(); committed != nil && (d.installOrLog(history.getDeltaSince(m.Version), true) ||
				committed.Version <= m.Version && !b.coversPosition(committed.GetPosition())) && haveSameRecoveries(m.GetPosition(), committed.GetPosition()) {
				d.recordFork(m, "")
			}
		}
		select {
		case <-d.ctx.Done():
			return
		case <-d.machineChanged:
		}
	}
}

// followUpstream long-polls for newer maps while this node's own control replica does not supply them.
func (d *distributor) followUpstream() {
	polls := rate.NewLimiter(rate.Every(pollInterval), updateBurstCount)
	for delay := time.Duration(0); async.Sleep(d.ctx, delay) && polls.Wait(d.ctx) == nil; {
		if d.hasCurrentControlReplica() {
			d.setConnected(true)
			delay = maxRetryDelay
		} else if d.pollUpstreams() {
			delay = 0
		} else {
			delay = min(2*max(delay, pollInterval), maxPollRetryWait)
		}
	}
}

// hasCurrentControlReplica reports whether this node is a control voter in contact with a leader.
// A connected one awaits an election, because a disconnection would make its children back off during the new leader's first updates.
func (d *distributor) hasCurrentControlReplica() bool {
	for deadline := time.Now().Add(leaderWaitTimeout); ; {
		group := d.getControlGroup()
		if group == nil {
			return false
		}
		status := group.GetStatus()
		isVoter := status.Membership.IsVoter(status.ID) && slices.Contains(d.GetMap().Control.Nodes, d.self.ID)
		if !isVoter || status.Leader != 0 {
			return isVoter
		}
		if isConnected, _ := d.watchConnected(); !isConnected || time.Now().After(deadline) || !async.Sleep(d.ctx, pollInterval) {
			return false
		}
	}
}

// pollUpstreams polls the first upstream that is connected to the control leader, and reports whether there was one.
func (d *distributor) pollUpstreams() bool {
	m := d.GetMap()
	// Control voters may poll each other, so only their own replica makes them connected.
	isRoot := slices.Contains(m.Control.Nodes, d.self.ID)
	if isRoot {
		d.setConnected(false)
	}
	// A disconnected node does not wait for an update, so that it can soon tell its children that it is connected.
	request := fetchRequest{MapVersion: m.Version}
	if isConnected, _ := d.watchConnected(); isConnected {
		request.Timeout = pollTimeout
	} else if isRoot {
		request.Timeout = maxRetryDelay
	}
	for _, node := range listUpstreams(m, d.self.ID) {
		if m.IsGone(node) || d.services.Endpoint.IsSuspected(node) {
			continue
		}
		if response, err := callNode(d.ctx, d.localNode, fetchMethod, node, request.Timeout+callTimeout, &request); err == nil {
			if d.installFetched(m.Nodes[node].PeerAddress, response) && response.IsConnected {
				d.setConnected(!isRoot)
				return true
			}
			request.MapVersion = d.GetMap().Version
		}
	}
	d.setConnected(false)
	d.fetchFromAnyNode()
	return false
}

// fetchFromAnyNode asks a random member and a random seed for a newer map, in which the control group may have moved,
// and for the new addresses that no map has yet, because the control group may need those nodes for its quorum.
// The handshakes also tell both nodes the address of this one.
func (d *distributor) fetchFromAnyNode() {
	m := d.GetMap()
	addresses := []string{m.Nodes[chooseRandom(listNodes(m, func(*cluster.Node) bool { return true }))].PeerAddress}
	if len(d.config.JoinAddresses) > 0 {
		addresses = append(addresses, chooseRandom(d.config.JoinAddresses))
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, address := range addresses {
		calls.Go(func() { d.fetchMapAndAddresses(address, m.Version) })
	}
}

// fetchMapAndAddresses installs the changes after mapVersion and the unrecorded addresses that the node at address has.
func (d *distributor) fetchMapAndAddresses(address string, mapVersion uint64) {
	response, err := callAddress(d.ctx, d.localNode, fetchMethod, address, callTimeout, &fetchRequest{MapVersion: mapVersion, NeedsAddresses: true})
	if err != nil {
		return
	}
	d.installFetched(address, response)
	for _, suggestion := range response.Addresses {
		d.services.Endpoint.SuggestAddress(suggestion)
	}
}

// fetchMapsOutsideTree installs the later map of nodes that this node's map lacks, because every member and seed that a
// disconnected node knows may have been replaced during its absence. A connected node may follow control voters that were
// restored to before a move, or that a recovery has removed, while the later voters have their own leader. A control
// voter therefore also asks each member that has returned.
func (d *distributor) fetchMapsOutsideTree() {
	// wasDown has the members that have not answered since they were down.
	wasDown := map[cluster.NodeID]bool{}
	for async.WaitForTick(d.ctx, outsideFetchInterval) {
		m := d.GetMap()
		isConnected, _ := d.watchConnected()
		var addresses []string
		for _, unknown := range d.services.Endpoint.ListUnknownNodes() {
			addresses = append(addresses, unknown.Address)
		}
		if slices.Contains(m.Control.Nodes, d.self.ID) {
			for id, node := range m.Nodes {
				if node.IsDown {
					wasDown[id] = true
				} else if wasDown[id] && isConnected {
					addresses = append(addresses, node.PeerAddress)
				}
			}
		}
		if len(addresses) == 0 {
			continue
		}
		if address := chooseRandom(addresses); !isConnected {
			d.fetchMapAndAddresses(address, m.Version)
		} else if response, err := callAddress(d.ctx, d.localNode, fetchMethod, address, callTimeout, &fetchRequest{MapVersion: m.Version}); err == nil {
			d.installOrLog(response.Delta, false)
			delete(wasDown, response.Node)
		}
		if d.GetMap().Version > m.Version {
			// The leader of m stops its group if that lacks the new position.
			d.callLeaderOfBranch(d.ctx, m)
		}
	}
}

func chooseRandom[Element any](elements []Element) Element { return elements[rand.N(len(elements))] }

// setConnected records whether updates reach this node. Losing the connection ends the polls of its children.
func (d *distributor) setConnected(isConnected bool) {
	isConnected = isConnected && d.GetExclusion() == nil
	d.mu.Lock()
	defer d.mu.Unlock()
	if isConnected && d.disconnected == nil {
		d.disconnected = make(chan struct{})
	} else if !isConnected && d.disconnected != nil {
		close(d.disconnected)
		d.disconnected = nil
	}
}

func (d *distributor) watchConnected() (isConnected bool, disconnected <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.disconnected != nil, d.disconnected
}

func (d *distributor) handleFetch(ctx context.Context, _ cluster.NodeID, request *fetchRequest) (*fetchResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, min(request.Timeout, pollTimeout))
	defer cancel()
	for {
		m, changed := d.WatchMap()
		isConnected, disconnected := d.watchConnected()
		if ctx.Err() != nil || !isConnected || getVersion(m) > request.MapVersion {
			response := &fetchResponse{Delta: d.history.getDeltaSince(request.MapVersion), IsConnected: isConnected, Node: d.self.ID}
			if exclusion := d.GetExclusion(); exclusion != nil {
				response.IsExcluded = exclusion.RecoveryID != 0
				// A node that took these changes would be excluded too. A recovery asks for the whole map.
				if request.MapVersion != 0 {
					response.Delta = nil
				}
			}
			if response.Delta != nil {
				response.Position = response.Delta.getPosition()
			} else if m != nil {
				response.Position = m.GetPosition()
			}
			if group := d.getControlGroup(); group != nil {
				if committed := getMachineHistory(group).getBranch(); committed.Map != nil {
					response.ReplicaPosition, response.IsReplicaStopped = committed.Map.GetPosition(), group.GetStatus().State.IsDiverged()
					if response.Delta != nil && committed.Includes(response.Position) {
						response.Delta.addAncestor(committed, request.MapVersion)
					}
				}
			}
			if request.NeedsAddresses {
				response.Addresses = d.services.Endpoint.ListUnrecordedAddresses()
			}
			return response, nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-disconnected:
		}
	}
}
