package cluster

import (
	"slices"
	"time"
)

// Map is the state of the control group. A published Map and all that it refers to are immutable.
type Map struct {
	// Version increases with each update.
	Version   uint64           `cbor:"1,keyasint,omitempty"`
	ClusterID ID               `cbor:"2,keyasint,omitempty"`
	ChunkSize int              `cbor:"3,keyasint,omitempty"`
	Settings  Settings         `cbor:"4,keyasint"`
	Nodes     map[NodeID]*Node `cbor:"5,keyasint,omitempty"`
	Control   *Placement       `cbor:"6,keyasint,omitempty"`
	// Shards is indexed by GroupID. Those of cluster init come first, by position. IterateShards skips those that serve no range.
	Shards []*Placement `cbor:"7,keyasint,omitempty"`
	// Buckets is keyed by bucket name.
	Buckets map[string]*Bucket `cbor:"8,keyasint,omitempty"`
	// AccessKeys is keyed by access key ID. It does not hold the root key.
	AccessKeys map[string]*AccessKey `cbor:"9,keyasint,omitempty"`
	// ClusterVersion is the protocol version that every node supports. It gates new log commands.
	ClusterVersion uint32 `cbor:"10,keyasint,omitempty"`
	// FormerVoterCount is the most voters that a shard had settled on before a move, up to the normal count. It tells
	// a cluster that has lost nodes from one that was always small.
	FormerVoterCount int `cbor:"11,keyasint,omitempty"`
	// CallFenceUnixMilli, unless zero, is when the cluster left an obsolete version. The calls that were signed earlier
	// may have taken effect without a record that this release finds.
	CallFenceUnixMilli int64 `cbor:"100,keyasint,omitempty"`

	// Hash depends on the previous map's Hash and on the change that followed. It is zero below Version4, and in the first map.
	Hash uint64 `cbor:"150,keyasint,omitempty"`
	// RecoveryID is that of the last of Recoveries, or zero. Both need Version4.
	RecoveryID RecoveryID               `cbor:"151,keyasint,omitempty"`
	Recoveries map[RecoveryID]*Recovery `cbor:"152,keyasint,omitempty"`
	// Revocations has the most recently revoked access keys by ID, even if the ID is in use again. It needs Version4.
	Revocations map[string]*Revocation `cbor:"153,keyasint,omitempty"`
	// Webhooks is keyed by name. It needs Version5.
	Webhooks map[string]*Webhook `cbor:"215,keyasint,omitempty"`
	// Remotes is keyed by name. It needs Version5.
	Remotes map[string]*Remote `cbor:"222,keyasint,omitempty"`

	// Epoch is the last of Epochs, which are keyed by their first versions. Like Changes, they exist only at Version3.
	Epoch  Epoch             `cbor:"20,keyasint,omitzero"`
	Epochs map[uint64]*Epoch `cbor:"21,keyasint,omitempty"`
	// Changes has the latest change of the existing and the most recently deleted buckets and keys.
	Changes map[string]*RecordChange `cbor:"22,keyasint,omitempty"`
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
	// ScrubBytesPerSecond is the rate of the background scrub of each disk, unless GetScrubPeriod requires more. Zero pauses it.
	ScrubBytesPerSecond int64 `cbor:"2,keyasint,omitempty"`
	// ReplaceAfter is how long a node may be down before its replicas are rebuilt elsewhere.
	ReplaceAfter time.Duration `cbor:"3,keyasint,omitempty"`
	// SpreadAfter has no effect. Apply compares it, so it stays.
	SpreadAfter time.Duration `cbor:"4,keyasint,omitempty"`
	// IsRebalancePaused stops the moves that even out the load and reverts those in progress.
	IsRebalancePaused bool `cbor:"5,keyasint,omitempty"`
	// IsUpgradeHeld keeps Map.ClusterVersion unchanged, so that nodes can return to the previous release.
	IsUpgradeHeld bool `cbor:"6,keyasint,omitempty"`
	// ScrubPeriod is zero until an operator sets it. See GetScrubPeriod.
	ScrubPeriod time.Duration `cbor:"130,keyasint,omitempty"`
	// SkipAbsentAfter, unless zero, is how long a start-up check waits for an absent voter if nothing suggests a restore. It needs Version5.
	SkipAbsentAfter time.Duration `cbor:"190,keyasint,omitempty"`
	// ErasureCode is the code of new stripes. Zero selects it by the nodes and zones. It needs Version5.
	ErasureCode CodeID `cbor:"200,keyasint,omitempty"`
	// MaxFeedBytes bounds the undelivered events on an average node. Zero selects DefaultMaxFeedBytes. It needs Version5.
	MaxFeedBytes int64 `cbor:"215,keyasint,omitempty"`
	// AutoSplitNodeCount is the number of storage nodes from which the control leader splits shards. With zero it never does. It needs Version5.
	AutoSplitNodeCount int `cbor:"245,keyasint,omitempty"`
}

// MinSkipAbsentAfter is the lowest Settings.SkipAbsentAfter other than zero.
const MinSkipAbsentAfter = 30 * time.Second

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

func (s NodeState) String() string {
	if s > NodeGone {
		return "unknown"
	}
	return [...]string{"active", "draining", "lost", "gone"}[s]
}

// Node describes one node incarnation.
type Node struct {
	ID            NodeID    `cbor:"1,keyasint,omitempty"`
	Name          string    `cbor:"2,keyasint,omitempty"`
	Zone          string    `cbor:"3,keyasint,omitempty"`
	PeerAddress   string    `cbor:"4,keyasint,omitempty"`
	State         NodeState `cbor:"5,keyasint,omitempty"`
	IsGatewayOnly bool      `cbor:"6,keyasint,omitempty"`
	// IsDown is the failure detector's result. It is a hint and never affects safety.
	IsDown bool `cbor:"7,keyasint,omitempty"`
	// IsInMaintenance keeps a down node from becoming NodeLost. The node receives no new replicas.
	IsInMaintenance bool `cbor:"8,keyasint,omitempty"`
	// IsDrainRequested outlasts NodeLost, so that a returning node resumes its drain.
	IsDrainRequested bool `cbor:"9,keyasint,omitempty"`
	// IsRemoved distinguishes a NodeGone that the operator removed from one that was wiped.
	IsRemoved bool `cbor:"10,keyasint,omitempty"`
	// SupportedVersion is the highest Map.ClusterVersion that the node's release implements.
	SupportedVersion uint32 `cbor:"12,keyasint,omitempty"`
	// GoneUnixMilli is when the node became NodeGone.
	GoneUnixMilli int64 `cbor:"13,keyasint,omitempty"`
	// DownUnixMilli is when the failure detector set IsDown. It is only displayed, and is zero below Version2.
	DownUnixMilli int64 `cbor:"30,keyasint,omitempty"`
	// CapacityBytes is the size, above their reserves, of the body disks that take writes. It determines the node's
	// share of the replicas. It is zero until the control leader has measured it, and below Version2.
	CapacityBytes int64 `cbor:"35,keyasint,omitempty"`
	// RecoveryCount and DiscardedPosition are set only by the log entries of Version3, and read only by its release.
	RecoveryCount     uint64      `cbor:"40,keyasint,omitempty"`
	DiscardedPosition MapPosition `cbor:"41,keyasint,omitzero"`
}

// MoveReason says why a placement is not settled.
type MoveReason uint8

// Move reasons. All but MoveRebuild are planned: every outgoing voter still has its data.
const (
	// MoveNone marks a settled placement.
	MoveNone MoveReason = iota
	// MoveRebuild replaces voters on lost or gone nodes.
	MoveRebuild
	// MoveDrain takes a voter off a draining node.
	MoveDrain
	// MoveRebalance evens out the replicas per byte of capacity.
	MoveRebalance
	// MoveRedundancy adjusts the voter count or separates voters that share a zone.
	MoveRedundancy
	// MoveRevert returns to the settled nodes after a cancelled move.
	MoveRevert
)

func (r MoveReason) String() string {
	if r > MoveRevert {
		return "unknown"
	}
	return [...]string{"none", "rebuild", "drain", "rebalance", "redundancy", "revert"}[r]
}

// Placement is where the control group expects a group's voters. The group's leader changes the membership
// until it matches Nodes, and then reports the placement as settled.
type Placement struct {
	// Version is zero for the placement made by cluster init and increases with each change of Nodes.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// Nodes are the target voters. The first is the preferred leader.
	Nodes []NodeID `cbor:"2,keyasint,omitempty"`
	// PreviousNodes were targets since the placement was last settled, and may still host members.
	// They may overlap Nodes. It is empty exactly when the placement is settled.
	PreviousNodes []NodeID `cbor:"3,keyasint,omitempty"`
	// StartPosition is the first position of the shard's range. See Map.GetRange.
	StartPosition uint64 `cbor:"4,keyasint,omitempty"`
	// SourceNodes were the voters when the placement was last settled. It is empty once it is settled again.
	SourceNodes []NodeID   `cbor:"5,keyasint,omitempty"`
	Reason      MoveReason `cbor:"6,keyasint,omitempty"`
	// IsOrphanDeletionSuspended makes every node keep the shard's unreferenced bodies, because a recovery may have lost
	// their rows. A change of it increases Version.
	IsOrphanDeletionSuspended bool `cbor:"7,keyasint,omitempty"`
	// HolderSets has one element for each code of the shard's stripes. A change of it leaves Version as it is.
	HolderSets []HolderSet `cbor:"200,keyasint,omitempty"`
	// Split is nil for a group that cluster init has created. Children were split from the shard and not abandoned, oldest first,
	// and so by descending position. A change of either leaves Version as it is.
	Split    *Split    `cbor:"245,keyasint,omitzero"`
	Children []GroupID `cbor:"246,keyasint,omitempty"`
}

// IsSettled reports whether the group's membership is known to match Nodes.
func (p *Placement) IsSettled() bool { return len(p.PreviousNodes) == 0 }

// GetSettledNodes returns the nodes that had all of the group's data when it was last settled.
func (p *Placement) GetSettledNodes() []NodeID {
	if p.IsSettled() {
		return p.Nodes
	}
	return p.SourceNodes
}

// ListHosts returns each node that may host a member once, Nodes first. The caller owns the result.
func (p *Placement) ListHosts() []NodeID {
	hosts := slices.Clone(p.Nodes)
	for _, node := range p.PreviousNodes {
		if !slices.Contains(hosts, node) {
			hosts = append(hosts, node)
		}
	}
	return hosts
}

// Retarget returns the next version of p. MoveNone only reorders Nodes, so a settled placement stays settled.
func (p *Placement) Retarget(nodes []NodeID, reason MoveReason) *Placement {
	next := *p
	next.Version++
	next.Nodes = nodes
	if reason != MoveNone {
		next.Reason, next.PreviousNodes = reason, p.ListHosts()
		if p.IsSettled() {
			next.SourceNodes = p.Nodes
		}
	}
	return &next
}

// Settle returns p without the record of its move.
func (p *Placement) Settle() *Placement {
	settled := *p
	settled.PreviousNodes, settled.SourceNodes, settled.Reason = nil, nil, MoveNone
	return &settled
}

// IteratePlacements yields the placement of the control group and then those of IterateShards.
func (m *Map) IteratePlacements(yield func(GroupID, *Placement) bool) {
	if yield(ControlGroup, m.Control) {
		m.IterateShards(yield)
	}
}

// FindNode returns the incarnation of the named node that is not gone, or nil.
func (m *Map) FindNode(name string) *Node {
	for _, node := range m.Nodes {
		if node.Name == name && node.State != NodeGone {
			return node
		}
	}
	return nil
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
