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

// Succession is a cluster whose newest map is in quarantined metadata, or in which no answering storage node has a map.
// Nodes without one cannot join without the control group, and only a member can supply a recovery of that group.
type Succession struct {
	// Branch continues FormerMap, the newest one. It has each of Successors in place of its predecessor.
	Branch    Branch
	FormerMap *cluster.Map
	// Successors have answered without a map, and Members with an earlier one.
	Successors, Members []cluster.Node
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

// PlanSuccession asks the seeds and the nodes of the newest map, except at silentAddresses, and changes nothing. It returns nil if a storage node has
// a map and no quarantined one continues this node's. The caller has given this node the newest map of its history, if any.
func (b *Bootstrap) PlanSuccession(ctx context.Context, silentAddresses []string) (*Succession, error) {
	own := b.history.getBranch()
	newest, memberName := own, ""
	succession := &Succession{}
	isAsked := map[string]bool{}
	for _, address := range silentAddresses {
		isAsked[address] = true
	}
	for addresses := append([]string{b.self.PeerAddress}, b.config.JoinAddresses...); ; {
		if newest.Map != nil {
			addresses = append(addresses, b.listPeerAddresses(newest.Map)...)
		}
		addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool { return isAsked[address] })
		if len(addresses) == 0 {
			break
		}
		// A silent node is left out, and the plan names it as lost.
		inspections, _ := callAddresses(ctx, b.localNode, inspectMethod, addresses, &peer.Empty{})
		for _, address := range addresses {
			isAsked[address] = true
		}
		for address, found := range inspections {
			for _, candidate := range found.Candidates {
				addresses = append(addresses, candidate.PeerAddress)
			}
			if found.ClusterID == 0 {
				succession.Successors = appendNode(succession.Successors, found.Node)
			} else if succession.Members = appendNode(succession.Members, found.Node); !found.Node.IsGatewayOnly {
				memberName = found.Node.Name
			}
			// An earlier release lacks the method.
			if found.ClusterID != 0 && own.Map != nil || found.Node.SupportedVersion < cluster.Version5 {
				delete(inspections, address)
			}
		}
		if own.Map == nil && memberName != "" {
			return nil, newRefusal(ErrConflict, "this node has no map, and %s has; send the command there, once that node runs this release", memberName)
		}
		var err error
		if newest, err = b.fetchNewestFormerMap(ctx, inspections, own, newest); err != nil {
			return nil, err
		}
	}
	switch {
	case newest.Map == nil:
		return nil, fmt.Errorf("%w, and no answering node has a readable map in quarantined metadata", ErrNotInitialized)
	case newest.Map == own.Map && (memberName != "" || len(succession.Successors) == 0):
		return nil, nil
	case own.Map != nil && checkAdmission(newest.Map, &b.self, true) != nil:
		return nil, newRefusal(ErrUnsafe, "a newer map in quarantined metadata has given up %s; stop this node, and send the command to another", b.self.Name)
	}
	succession.Members = slices.DeleteFunc(succession.Members, func(node cluster.Node) bool { return checkAdmission(newest.Map, &node, true) != nil })
	slices.SortFunc(succession.Successors, func(first, second cluster.Node) int { return cmp.Compare(first.ID, second.ID) })
	succession.FormerMap = newest.Map
	var err error
	succession.Branch, err = registerSuccessors(newest, succession.Successors, b.config.Clock.Now().UnixMilli())
	return succession, err
}

// appendNode omits a node that has answered at a second address.
func appendNode(nodes []cluster.Node, node cluster.Node) []cluster.Node {
	if slices.ContainsFunc(nodes, func(other cluster.Node) bool { return other.ID == node.ID }) {
		return nodes
	}
	return append(nodes, node)
}

// fetchNewestFormerMap returns the newest of newest and those maps of the inspected nodes that continue own, which may be zero.
func (b *Bootstrap) fetchNewestFormerMap(ctx context.Context, inspections map[string]*inspection, own, newest Branch) (Branch, error) {
	responses, err := callAddresses(ctx, b.localNode, formerMapMethod, slices.Collect(maps.Keys(inspections)), &formerMapRequest{getVersion(newest.Map)})
	if err != nil {
		return Branch{}, fmt.Errorf("read the maps in quarantined metadata (repeat the command, or pass --ignore-quarantined): %w", err)
	}
	for address, response := range responses {
		switch isOtherCluster := newest.Map != nil && response.ClusterID != 0 && response.ClusterID != newest.Map.ClusterID; {
		case isOtherCluster && own.Map == nil:
			return Branch{}, newRefusal(ErrUnsafe, "node %q has metadata of cluster %x, and another node of cluster %x; stop the nodes of one of them",
				inspections[address].Node.Name, uint64(response.ClusterID), uint64(newest.Map.ClusterID))
		case isOtherCluster || getVersion(response.Branch.Map) <= getVersion(newest.Map):
		case own.Map == nil || response.Branch.Includes(own.Map.GetPosition()):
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
		if holder := m.FindNode(node.Name); holder != nil {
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
	for _, node := range slices.Concat(succession.Members, succession.Successors) {
		if slices.Contains(b.config.JoinAddresses, node.PeerAddress) {
			seeds = append(seeds, node.PeerAddress)
		} else {
			others = append(others, node.PeerAddress)
		}
	}
	for _, addresses := range [][]string{seeds, others} {
		if _, err := callAddresses(ctx, b.localNode, installMethod, addresses, succession.Branch.makeFullDelta()); err != nil {
			return fmt.Errorf("give the nodes the map of their quarantined metadata (repeat the command, and stop a node that keeps refusing it): %w", err)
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
