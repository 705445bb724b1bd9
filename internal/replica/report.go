package replica

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/transport"
)

// reportTimeout bounds the ReadIndex and the wait for bodies in flight of one report.
const reportTimeout = time.Second

// Peer methods that operator commands and membership changes call.
var (
	// GetReport reports on the node's replica of one group. Report.ID is zero if there is none.
	GetReport = peer.Method[RouteRequest, Report]{Name: "replica.report", Class: transport.ClassMetadata}
	// VerifyChunks inspects one page of a replica's chunks after ReadIndex; without a leader, of its local state.
	VerifyChunks = peer.Method[repair.InspectRequest, repair.InspectResult]{Name: "replica.verify", Class: transport.ClassMetadata}
)

// Report describes one replica of a shard or of the control group.
type Report struct {
	Group      cluster.GroupID    `cbor:"1,keyasint,omitempty"`
	ID         cluster.ReplicaID  `cbor:"2,keyasint,omitempty"`
	Leader     cluster.ReplicaID  `cbor:"3,keyasint,omitempty"`
	Membership cluster.Membership `cbor:"4,keyasint"`
	// LastEntry is the end of the replica's log, which ranks survivors.
	LastEntry    multiraft.EntryID `cbor:"5,keyasint"`
	AppliedIndex uint64            `cbor:"6,keyasint,omitempty"`
	// IsCurrent means that the replica has applied past a fresh ReadIndex, so its group has a quorum.
	IsCurrent bool `cbor:"7,keyasint,omitempty"`
	// IsComplete means that the replica is current, lacks no body up to that index and requires no scan.
	IsComplete bool `cbor:"8,keyasint,omitempty"`
	// AwaitedNodes are the voters without whose answer the start-up check cannot finish.
	AwaitedNodes []cluster.NodeID `cbor:"9,keyasint,omitempty"`
	Backlog      repair.Backlog   `cbor:"10,keyasint"`
	ObjectCount  int64            `cbor:"11,keyasint,omitempty"`
	ChunkCount   int64            `cbor:"12,keyasint,omitempty"`
	ByteCount    int64            `cbor:"13,keyasint,omitempty"`
}

// GetReplicaReports reports on every replica of this node. It takes at most reportTimeout.
func (s *Service) GetReplicaReports(ctx context.Context) []Report {
	return mapConcurrently(s.config.Host.ListGroups(), func(group *multiraft.Group) Report {
		return s.buildReport(ctx, group)
	})
}
