package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// formerMapMethod returns a node's map or, if it has none, that of its quarantined metadata. It omits one that is not
// newer than the request's.
var formerMapMethod = peer.Method[formerMapRequest, formerMapResponse]{Name: "control.former-map", Class: transport.ClassMetadata}

type formerMapRequest struct {
	MapVersion uint64 `cbor:"1,keyasint,omitempty"`
}

type formerMapResponse struct {
	ClusterID cluster.ID `cbor:"1,keyasint,omitempty"`
	Branch    Branch     `cbor:"2,keyasint"`
}

// Succession is a cluster in which no answering storage node has a map, because all have quarantined their metadata.
// They cannot join without the control group, and a recovery of that group needs a member.
type Succession struct {
	// Branch continues the newest map. It has each of Nodes in place of its predecessor.
	Branch Branch
	// Nodes have answered, and have no replica.
	Nodes []cluster.Node
}

func (b *Bootstrap) handleFormerMap(ctx context.Context, _ cluster.NodeID, request *formerMapRequest) (_ *formerMapResponse, err error) {
	branch := b.history.getBranch()
	if branch.Map == nil && b.services.ReadFormerMap != nil {
		if branch, err = b.services.ReadFormerMap(ctx); err != nil {
			return nil, err
		}
	}
	response := &formerMapResponse{}
	if branch.Map != nil {
		response.ClusterID = branch.Map.ClusterID
	}
	if getVersion(branch.Map) > request.MapVersion {
		response.Branch = branch
	}
	return response, nil
}

// PlanSuccession asks the seeds and the nodes of the newest map, and changes nothing. If a storage node has a map,
// it returns nil, or ErrNotInitialized if this node has none. It also returns that error if no node has a former map.
func (b *Bootstrap) PlanSuccession(ctx context.Context) (*Succession, error) {
	if b.GetMap() != nil && !b.self.IsGatewayOnly {
		return nil, nil
	}
	var newest Branch
	var nodes []cluster.Node
	isAsked := map[string]bool{}
	for addresses := append([]string{b.self.PeerAddress}, b.config.JoinAddresses...); len(addresses) > 0; {
		addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
		// A silent node is left out, and the plan names it as lost.
		inspections, _ := callAddresses(ctx, b.localNode, inspectMethod, addresses, &peer.Empty{})
		for _, address := range addresses {
			isAsked[address] = true
		}
		addresses = nil
		for _, found := range inspections {
			if found.ClusterID != 0 && !found.Node.IsGatewayOnly {
				if b.GetMap() != nil {
					return nil, nil
				}
				return nil, fmt.Errorf("%w, and %s has; send the command there", ErrNotInitialized, found.Node.Name)
			}
			if !slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.ID == found.Node.ID }) {
				nodes = append(nodes, found.Node)
			}
			for _, candidate := range found.Candidates {
				addresses = append(addresses, candidate.PeerAddress)
			}
		}
		var err error
		if newest, err = b.fetchNewestFormerMap(ctx, inspections, newest); err != nil {
			return nil, err
		}
		if newest.Map != nil {
			addresses = append(addresses, b.listPeerAddresses(newest.Map)...)
		}
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return isAsked[address] })
	}
	if newest.Map == nil {
		return nil, fmt.Errorf("%w, and no answering node has a readable map in quarantined metadata", ErrNotInitialized)
	}
	slices.SortFunc(nodes, func(first, second cluster.Node) int { return cmp.Compare(first.ID, second.ID) })
	branch, err := registerSuccessors(newest, nodes, b.config.Clock.Now().UnixMilli())
	return &Succession{branch, nodes}, err
}

// fetchNewestFormerMap returns the newest of newest and the maps of the inspected nodes.
func (b *Bootstrap) fetchNewestFormerMap(ctx context.Context, inspections map[string]*inspection, newest Branch) (Branch, error) {
	responses, err := callAddresses(ctx, b.localNode, formerMapMethod, slices.Collect(maps.Keys(inspections)), &formerMapRequest{getVersion(newest.Map)})
	if err != nil {
		return Branch{}, fmt.Errorf("read the maps in quarantined metadata (repeat the command, with this release on every node): %w", err)
	}
	for address, response := range responses {
		if newest.Map != nil && response.ClusterID != 0 && response.ClusterID != newest.Map.ClusterID {
			return Branch{}, newRefusal(ErrUnsafe, "node %q has metadata of cluster %x, and another node of cluster %x; stop the nodes of one of them",
				inspections[address].Node.Name, uint64(response.ClusterID), uint64(newest.Map.ClusterID))
		}
		if getVersion(response.Branch.Map) > getVersion(newest.Map) {
			newest = response.Branch
		}
	}
	return newest, nil
}

// registerSuccessors applies the rules of admitNode. The result has the cluster version that a recovery needs.
func registerSuccessors(base Branch, nodes []cluster.Node, unixMilli int64) (Branch, error) {
	m := base.Map
	changes := listForcedUpgradeCommands(m, cluster.Version4)
	for _, node := range nodes {
		request := &registration{Node: node}
		if holder := m.FindNode(node.Name); holder != nil && holder.ID != node.ID {
			if request.Predecessor = holder.ID; holder.PeerAddress != node.PeerAddress {
				return Branch{}, newRefusal(ErrDuplicateName, "node %q had the address %s, not %s; start it there for the recovery", node.Name, holder.PeerAddress, node.PeerAddress)
			}
		}
		changes = append(changes, command{Register: request})
	}
	m, err := applyCommands(m, changes, unixMilli)
	if err != nil || m == base.Map {
		return base, err
	}
	return base.applyDelta(base.appendHash(newFullDelta(m), codec.Marshal(m))), nil
}

// InstallSuccession gives the map to its nodes. The seeds come first, because the others get it from them after an interruption.
func (b *Bootstrap) InstallSuccession(ctx context.Context, succession *Succession) error {
	var seeds, others []string
	for _, node := range succession.Nodes {
		if slices.Contains(b.config.JoinAddresses, node.PeerAddress) {
			seeds = append(seeds, node.PeerAddress)
		} else {
			others = append(others, node.PeerAddress)
		}
	}
	for _, addresses := range [][]string{seeds, others} {
		if _, err := callAddresses(ctx, b.localNode, installMethod, addresses, succession.Branch.makeFullDelta()); err != nil {
			return fmt.Errorf("give the nodes the map of their quarantined metadata (repeat the command): %w", err)
		}
	}
	return nil
}

// ListQuarantinedDirectories returns the paths of the node's quarantined metadata.
func (b *Bootstrap) ListQuarantinedDirectories() []string {
	if b.services.ListQuarantinedDirectories == nil {
		return nil
	}
	return b.services.ListQuarantinedDirectories()
}
