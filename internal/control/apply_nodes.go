package control

import (
	"cmp"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/erasure/holderplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func findNode(m *cluster.Map, name string) (*cluster.Node, *refusal) {
	if node := m.FindNode(name); node != nil {
		return node, nil
	}
	return nil, newRefusal(ErrNoSuchNode, "name %q", name)
}

// checkAdmission refuses a node that m does not admit. hasJoined says that the node has persisted a map.
func checkAdmission(m *cluster.Map, self *cluster.Node, hasJoined bool) *refusal {
	switch record := m.Nodes[self.ID]; {
	case self.SupportedVersion < m.ClusterVersion:
		return newRefusal(ErrReleaseTooOld, "it supports version %d, and the cluster has version %d", self.SupportedVersion, m.ClusterVersion)
	case record == nil && hasJoined:
		return newRefusal(ErrNodeReplaced, "node %s is no longer in the cluster map", self.ID)
	case record == nil:
		return nil
	case record.IsRemoved:
		return newRefusal(ErrNodeRemoved, "to add %q again, rename the directory \"metadata\" in its --data-dir and keep the rest, which may include body disks", record.Name)
	case record.State == cluster.NodeGone:
		return newRefusal(ErrNodeReplaced, "node %s was succeeded by a later incarnation of %q", self.ID, record.Name)
	case record.Name != self.Name || record.IsGatewayOnly != self.IsGatewayOnly:
		return newRefusal(ErrInvalidArgument, "the data directory belongs to node %q with gateway-only=%t, not %q with gateway-only=%t",
			record.Name, record.IsGatewayOnly, self.Name, self.IsGatewayOnly)
	}
	return nil
}

func checkDrain(m *cluster.Map, node *cluster.Node) *refusal {
	if err := cmp.Or(placement.CheckDrain(m, node.ID), holderplan.CheckDrain(m, listHolderSets(m, nil), node.ID)); err != nil {
		return newRefusal(ErrUnsafe, "drain %q: %v", node.Name, err)
	}
	return nil
}

// getPresentState returns the state of a node that is neither lost nor gone.
func getPresentState(node *cluster.Node) cluster.NodeState {
	if node.IsDrainRequested {
		return cluster.NodeDraining
	}
	return cluster.NodeActive
}

// describeNode returns record with the fields that the node itself determines taken from self.
func describeNode(record cluster.Node, self *cluster.Node) cluster.Node {
	record.ID, record.Name, record.Zone, record.PeerAddress = self.ID, self.Name, self.Zone, self.PeerAddress
	record.IsGatewayOnly, record.SupportedVersion = self.IsGatewayOnly, self.SupportedVersion
	return record
}

func (u *update) putNode(node cluster.Node) {
	if current := u.m.Nodes[node.ID]; current == nil || *current != node {
		u.Nodes[node.ID] = &node
	}
}

func (u *update) putGoneNode(node cluster.Node) {
	node.State, node.IsDown, node.GoneUnixMilli = cluster.NodeGone, true, u.unixMilli
	u.putNode(node)
}

func (u *update) register(request *registration) *refusal {
	self := &request.Node
	if refused := checkAdmission(u.m, self, request.HasJoined); refused != nil {
		return refused
	}
	if record := u.m.Nodes[self.ID]; record != nil {
		u.putNode(describeNode(*record, self))
		return nil
	}
	var record cluster.Node
	if holder := u.m.FindNode(self.Name); holder != nil {
		if holder.ID != request.Predecessor {
			return newRefusal(ErrConflict, "name %q was just taken by node %s", self.Name, holder.ID)
		}
		u.putGoneNode(*holder)
		record.IsDrainRequested = holder.IsDrainRequested
	}
	record.State = getPresentState(&record)
	u.putNode(describeNode(record, self))
	return nil
}

func (u *update) setLiveness(changes []livenessChange) *refusal {
	for _, change := range changes {
		record := u.m.Nodes[change.Node]
		if record == nil || record.State == cluster.NodeGone {
			continue
		}
		node := *record
		node.IsDown = change.IsDown
		if !change.IsDown {
			node.State, node.DownUnixMilli = getPresentState(&node), 0
		} else if !record.IsDown && u.m.ClusterVersion >= cluster.Version2 {
			node.DownUnixMilli = u.unixMilli
		} else if change.IsLost && record.IsDown && !record.IsInMaintenance {
			node.State = cluster.NodeLost
		}
		u.putNode(node)
	}
	return nil
}

// modifyNode stores what modify makes of a copy of the named node.
func (u *update) modifyNode(name string, modify func(*cluster.Node) *refusal) *refusal {
	record, refused := findNode(u.m, name)
	if refused != nil {
		return refused
	}
	node := *record
	refused = modify(&node)
	u.putNode(node)
	return refused
}

func (u *update) setDraining(flag *nodeFlag) *refusal {
	return u.modifyNode(flag.Name, func(node *cluster.Node) *refusal {
		node.IsDrainRequested = flag.IsSet
		if node.State != cluster.NodeLost {
			node.State = getPresentState(node)
		}
		if flag.IsSet {
			return checkDrain(u.m, node)
		}
		return nil
	})
}

func (u *update) setMaintenance(flag *nodeFlag) *refusal {
	return u.modifyNode(flag.Name, func(node *cluster.Node) *refusal {
		node.IsInMaintenance = flag.IsSet
		return nil
	})
}

func (u *update) removeNode(removal *nodeRemoval) *refusal {
	record, refused := findNode(u.m, removal.Name)
	if refused != nil {
		return refused
	}
	if err := placement.CheckRemoval(u.m, record.ID); err != nil && !removal.IsForced {
		return newRefusal(ErrUnsafe, "remove %q: %v", record.Name, err)
	}
	node := *record
	node.IsRemoved = true
	u.putGoneNode(node)
	return nil
}

func (u *update) pruneNodes(nodes []cluster.NodeID) *refusal {
	for _, id := range nodes {
		if u.m.IsGone(id) && placement.GetDrainProgress(u.m, id).IsSafeToRemove() {
			u.Nodes[id] = nil
		}
	}
	return nil
}

// getCommonVersion returns the highest cluster version that every node supports, counting those that are down.
func getCommonVersion(nodes map[cluster.NodeID]*cluster.Node) (version uint32) {
	for _, node := range nodes {
		if node.State != cluster.NodeGone && (version == 0 || node.SupportedVersion < version) {
			version = node.SupportedVersion
		}
	}
	return version
}

func (u *update) raiseVersion(version uint32) *refusal {
	if version <= getCommonVersion(u.m.Nodes) && !u.m.Settings.IsUpgradeHeld {
		u.Header.ClusterVersion = max(u.m.ClusterVersion, version)
		u.fenceObsoleteCalls()
	}
	return nil
}
