package cluster

import "time"

// Map is the state of the control group. A published Map and all that it refers to are immutable.
type Map struct {
	// Version increases by one with each update.
	Version   uint64           `cbor:"1,keyasint,omitempty"`
	ClusterID ID               `cbor:"2,keyasint,omitempty"`
	ChunkSize int              `cbor:"3,keyasint,omitempty"`
	Settings  Settings         `cbor:"4,keyasint"`
	Nodes     map[NodeID]*Node `cbor:"5,keyasint,omitempty"`
	Control   *Placement       `cbor:"6,keyasint,omitempty"`
	// Shards is indexed by GroupID.
	Shards []*Placement `cbor:"7,keyasint,omitempty"`
	// Buckets is keyed by bucket name.
	Buckets map[string]*Bucket `cbor:"8,keyasint,omitempty"`
	// AccessKeys is keyed by access key ID. It does not hold the root key.
	AccessKeys map[string]*AccessKey `cbor:"9,keyasint,omitempty"`
}

// MapSource provides a node's copy of the map.
type MapSource interface {
	// GetMap returns the newest known map without blocking, or nil before the node has joined a cluster.
	GetMap() *Map
	// WatchMap returns what GetMap returns and a channel that is closed when a newer map is published.
	WatchMap() (*Map, <-chan struct{})
}

// Settings are the cluster-wide values that an operator can change on a running cluster.
type Settings struct {
	// RepairBytesPerSecond caps each node's repair upload. Zero selects each node's --repair-rate.
	RepairBytesPerSecond int64 `cbor:"1,keyasint,omitempty"`
	// ScrubBytesPerSecond caps the background scrub of each disk.
	ScrubBytesPerSecond int64 `cbor:"2,keyasint,omitempty"`
	// ReplaceAfter is how long a node may be down before its replicas are rebuilt elsewhere.
	ReplaceAfter time.Duration `cbor:"3,keyasint,omitempty"`
}

// NodeState is the life cycle state of one node incarnation.
type NodeState uint8

// Node states. NodeGone is final.
const (
	// NodeActive nodes receive replicas.
	NodeActive NodeState = iota
	// NodeDraining nodes lose their replicas through planned moves.
	NodeDraining
	// NodeLost nodes were down for Settings.ReplaceAfter. They may return with their disks.
	NodeLost
	// NodeGone nodes were wiped, or removed by the operator. Their replicas never answer again.
	NodeGone
)

// Node describes one node incarnation.
type Node struct {
	ID            NodeID    `cbor:"1,keyasint,omitempty"`
	Name          string    `cbor:"2,keyasint,omitempty"`
	Zone          string    `cbor:"3,keyasint,omitempty"`
	PeerAddress   string    `cbor:"4,keyasint,omitempty"`
	State         NodeState `cbor:"5,keyasint,omitempty"`
	IsGatewayOnly bool      `cbor:"6,keyasint,omitempty"`
	// IsDown is the failure detector's verdict. It is a hint and never affects safety.
	IsDown bool `cbor:"7,keyasint,omitempty"`
}

// Placement is where the control group expects a group's voters. The group's leader changes the membership
// until it matches Nodes, and then reports the placement as settled.
type Placement struct {
	// Version is zero for the placement made by cluster init and increases with each change of Nodes.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// Nodes are the target voters. The first is the preferred leader.
	Nodes []NodeID `cbor:"2,keyasint,omitempty"`
	// PreviousNodes may still host members. It is empty once the placement is settled.
	PreviousNodes []NodeID `cbor:"3,keyasint,omitempty"`
	// StartPosition is the first position of the shard's range, which ends where the next shard's begins.
	StartPosition uint64 `cbor:"4,keyasint,omitempty"`
}

// GetPlacement returns the placement of group, or nil if the map has no such group.
func (m *Map) GetPlacement(group GroupID) *Placement {
	if group == ControlGroup {
		return m.Control
	}
	if int(group) >= len(m.Shards) {
		return nil
	}
	return m.Shards[group]
}

// IsGone reports whether node was wiped or removed. An unknown node is not gone, because m may be old.
func (m *Map) IsGone(node NodeID) bool {
	record := m.Nodes[node]
	return record != nil && record.State == NodeGone
}
