package control

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Branches describes the maps of the answering nodes.
type Branches struct {
	// Heads are the maps from which no other descends. There are several if the control group has lost changes and made others.
	Heads []*cluster.Map
	// responses has no answer of a node below cluster.Version3.
	responses map[cluster.NodeID]*fetchResponse
}

func (b *Branches) coversPosition(position cluster.MapPosition) bool {
	return slices.ContainsFunc(b.Heads, func(head *cluster.Map) bool { return head.Includes(position) })
}

// addMap accepts nil.
func (b *Branches) addMap(m *cluster.Map) {
	if m != nil && !b.coversPosition(m.GetPosition()) {
		b.Heads = append(slices.DeleteFunc(b.Heads, func(head *cluster.Map) bool { return m.Includes(head.GetPosition()) }), m)
	}
}

// IsComplete reports whether Heads cover the map of every node that has answered.
func (b *Branches) IsComplete() bool {
	for _, response := range b.responses {
		if !b.coversPosition(response.Position) {
			return false
		}
	}
	return true
}

// HasAnswered reports whether node has answered.
func (b *Branches) HasAnswered(node cluster.NodeID) bool { return b.responses[node] != nil }

// SelectHead returns the head that continues the control replica of survivor, which may be zero. Where that does not
// decide, it returns the one that continues the most stopped replicas, and then the one with the highest version.
func (b *Branches) SelectHead(survivor cluster.NodeID) *cluster.Map {
	rankHead := func(head *cluster.Map) []uint64 {
		var survivorCount, stoppedCount uint64
		for node, response := range b.responses {
			if response.ReplicaPosition.Version == 0 || !head.Includes(response.ReplicaPosition) {
				continue
			}
			if node == survivor {
				survivorCount++
			}
			if response.IsReplicaStopped {
				stoppedCount++
			}
		}
		return []uint64{survivorCount, stoppedCount, head.Version, head.Epoch.ID}
	}
	return slices.MaxFunc(b.Heads, func(first, second *cluster.Map) int { return slices.Compare(rankHead(first), rankHead(second)) })
}

// FetchNewestMap asks the members of all branches, the seeds and the unknown nodes that have connected to this one for
// their maps, and installs the newest that continues its own. It does not need the control group.
func (c *Client) FetchNewestMap(ctx context.Context) *Branches {
	branches := &Branches{responses: map[cluster.NodeID]*fetchResponse{}}
	isAsked := map[string]bool{}
	for m := c.GetMap(); m != nil && ctx.Err() == nil; m = c.GetMap() {
		branches.addMap(m)
		var addresses []string
		addAddress := func(address string) {
			if !isAsked[address] {
				isAsked[address], addresses = true, append(addresses, address)
			}
		}
		for _, head := range branches.Heads {
			for _, node := range listNodes(head, func(*cluster.Node) bool { return true }) {
				addAddress(head.Nodes[node].PeerAddress)
			}
		}
		for _, unknown := range c.services.Endpoint.ListUnknownNodes() {
			addAddress(unknown.Address)
		}
		for _, seed := range c.config.JoinAddresses {
			addAddress(seed)
		}
		if len(addresses) == 0 {
			break
		}
		responses := async.Map(addresses, func(address string) *fetchResponse {
			response, err := callAddress(ctx, c.localNode, fetchMethod, address, callTimeout, &fetchRequest{MapVersion: m.Version})
			if err != nil {
				return &fetchResponse{}
			}
			return response
		})
		for index, response := range responses {
			c.installOrLog(response.Delta, false)
			if branches.addMap(c.GetMap()); response.Node == 0 {
				continue
			}
			if branches.responses[response.Node] = response; !branches.coversPosition(response.Position) {
				branches.addMap(c.fetchWholeMap(ctx, addresses[index]))
			}
		}
	}
	return branches
}

// fetchWholeMap returns the map of the node at address, or nil if it does not answer with one of this cluster.
func (n *localNode) fetchWholeMap(ctx context.Context, address string) *cluster.Map {
	response, err := callAddress(ctx, n, fetchMethod, address, requestTimeout, &fetchRequest{})
	if err != nil || response.Delta == nil || !response.Delta.isFull() || response.Delta.Header.ClusterID != n.GetMap().ClusterID {
		return nil
	}
	return response.Delta.applyTo(nil)
}
