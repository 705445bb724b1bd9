// Package shardrpc defines the peer methods with which gateways and the admin API call the replicas of a shard.
package shardrpc

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// Peer methods that a gateway calls.
var (
	// GetRoute is answered by any member from its local state.
	GetRoute = peer.Method[RouteRequest, RouteResponse]{Name: "shard.route", Class: transport.ClassMetadata}
	// StoreBody takes one body, verifies it, and answers once it is durable.
	StoreBody = peer.Method[StoreRequest, StoreResponse]{Name: "shard.store", Class: transport.ClassBody}
	// StageFragment puts a part of a body into memory for a later StoreBody. It promises nothing.
	StageFragment = peer.Method[StagingPosition, peer.Empty]{Name: "shard.stage", Class: transport.ClassBody}
	// ReadBody returns one unverified body or its ranges, RefusalMissingBody or RefusalUnreadableBody.
	ReadBody = peer.Method[ReadRequest, BodyResponse]{Name: "shard.read", Class: transport.ClassBody}
	// ReportBadBody makes the holder recheck its copy and replace it if it is bad.
	ReportBadBody = peer.Method[BodyRequest, peer.Empty]{Name: "repair.recheck", Class: transport.ClassMetadata}
	// Propose is served by the leader and answers after apply. An error means that the outcome is unknown.
	Propose = peer.Method[ProposeRequest, ProposeResponse]{Name: "shard.propose", Class: transport.ClassMetadata}
	// GetTerm is answered by any member from its local state.
	GetTerm = peer.Method[RouteRequest, TermResponse]{Name: "shard.term", Class: transport.ClassMetadata}
	// Query is served by the leader, after ReadIndex unless the caller confirms the read.
	Query = peer.Method[QueryRequest, QueryResponse]{Name: "shard.query", Class: transport.ClassMetadata}
	// QueryWithBody is Query that also returns the result's first chunk, unverified, if the leader has it.
	// Of a sealed chunk it returns the ranges of QueryResult.GetFirstWindow.
	QueryWithBody = peer.Method[QueryRequest, QueryResponse]{Name: "shard.query-body", Class: transport.ClassBody}
	// QueryMany runs queries on several shards of one node concurrently.
	QueryMany = peer.Method[QueryManyRequest, QueryManyResponse]{Name: "shard.query-many", Class: transport.ClassBody}
)

// Refusal says why a request had no effect.
type Refusal uint8

// Refusals.
const (
	RefusalNone Refusal = iota
	// RefusalNoReplica means that the node has no initialized replica of the shard.
	RefusalNoReplica
	// RefusalNotLeader means that the replica does not lead the shard. Route.Leader may name the leader.
	RefusalNotLeader
	// RefusalNotTarget means that the replica is retiring and takes no new bodies.
	RefusalNotTarget
	// RefusalMissingBody means that the replica lacks the body. It fetches that body next.
	RefusalMissingBody
	// RefusalDiskFull means that the node has no space for the body.
	RefusalDiskFull
	// RefusalUnreadableBody means that the replica may have the body but cannot read it.
	RefusalUnreadableBody
	// RefusalNotStaged means that the replica lacks fragments of the body, and needs all of it.
	RefusalNotStaged
	// RefusalWrongEpoch means that the predicted epoch of the chunk is not open.
	RefusalWrongEpoch
)

// Route is one replica's view of its shard. It is a hint: apply checks receipts and epochs again.
type Route struct {
	Membership cluster.Membership `cbor:"1,keyasint"`
	// Leader is zero during an election.
	Leader          cluster.ReplicaID `cbor:"2,keyasint,omitempty"`
	Epoch           chunk.Epoch       `cbor:"3,keyasint,omitempty"`
	OldestOpenEpoch chunk.Epoch       `cbor:"4,keyasint,omitempty"`
	// AwaitedNodes are those that the replica's start-up check waits for.
	AwaitedNodes []cluster.NodeID `cbor:"190,keyasint,omitempty" since:"5"`
}

// IsEpochOpen reports whether the replica accepted chunks of epoch.
func (r *Route) IsEpochOpen(epoch chunk.Epoch) bool {
	return r.OldestOpenEpoch <= epoch && epoch <= r.Epoch
}

// RouteRequest is the argument of GetRoute and GetTerm.
type RouteRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
}

// RouteResponse is the result of GetRoute. Route is nil with RefusalNoReplica.
type RouteResponse struct {
	Refusal Refusal `cbor:"1,keyasint,omitempty"`
	Route   *Route  `cbor:"2,keyasint,omitempty"`
	// Key 3 is reserved.
}

// TermResponse is the result of GetTerm. Term is that of multiraft.TermView, or zero without a replica.
type TermResponse struct {
	Replica cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	Term    uint64            `cbor:"2,keyasint,omitempty"`
}

// FragmentSize is the unit of staging. Each fragment of a body has one bit in a mask.
const FragmentSize = chunk.MaxSize / 64

// StagingPosition locates the bytes of a request in a staged body.
type StagingPosition struct {
	// StreamID is unique among the bodies of its sender.
	StreamID uint64 `cbor:"1,keyasint,omitempty"`
	// MaxSize bounds the size of the body, and Offset is a multiple of FragmentSize.
	MaxSize uint32 `cbor:"2,keyasint,omitempty"`
	Offset  uint32 `cbor:"3,keyasint,omitempty"`
	// ConfirmedMask, in a StoreRequest, has the fragments that were answered. The others are still in flight.
	ConfirmedMask uint64 `cbor:"4,keyasint,omitempty"`
}

// StoreRequest is the argument of StoreBody.
type StoreRequest struct {
	Shard     cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Reference chunk.Reference `cbor:"2,keyasint"`
	// Staged means that the request carries only what follows the staged fragments.
	Staged *StagingPosition `cbor:"3,keyasint,omitempty"`
	// IsPredicted means that the caller has guessed the epoch and needs the route.
	IsPredicted bool `cbor:"10,keyasint,omitempty"`
	// Key 20 is reserved.
}

// StoreResponse is the result of StoreBody. Route is set with RefusalNotTarget or StoreRequest.IsPredicted.
type StoreResponse struct {
	Refusal Refusal `cbor:"1,keyasint,omitempty"`
	Route   *Route  `cbor:"2,keyasint,omitempty"`
	// Receipt is the replica that now has a durable copy.
	Receipt cluster.ReplicaID `cbor:"3,keyasint,omitempty"`
	// Keys 20 and 21 are reserved.
}

// ReadRequest is the argument of ReadBody.
type ReadRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	ID    chunk.ID        `cbor:"2,keyasint"`
	// Ranges selects parts of the body as in chunkstore.Store.GetRanges.
	Ranges []chunk.Range `cbor:"3,keyasint,omitempty"`
	// IsSealed means that the body has format 2, so that the connection need not encrypt it.
	IsSealed bool `cbor:"4,keyasint,omitempty"`
	// IsBackground means that no client waits for the body.
	IsBackground bool `cbor:"215,keyasint,omitempty" since:"5"`
}

// BodyRequest is the argument of ReportBadBody.
type BodyRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	ID    chunk.ID        `cbor:"2,keyasint"`
}

// BodyResponse is the result of ReadBody.
type BodyResponse struct {
	Refusal Refusal `cbor:"1,keyasint,omitempty"`
}

// ProposeRequest is the argument of Propose.
type ProposeRequest struct {
	Shard   cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Command *object.Command `cbor:"2,keyasint,omitempty"`
	// HasUnknownOutcome means that an earlier proposal of Command may have been applied.
	HasUnknownOutcome bool `cbor:"3,keyasint,omitempty"`
	// DeadlineUnixMilli, unless zero, is the shard's time after which the client may have left. The request can be older than
	// its sender knows, if a pause has caught it on the way to the socket.
	DeadlineUnixMilli int64 `cbor:"170,keyasint,omitempty" since:"5"`
}

// maxDeadlineLead exceeds object.MaxProposalDelay by the tolerated error of a sender's estimate of the shard's time.
const maxDeadlineLead = object.MaxProposalDelay + time.Second

// IsTimely reports whether the request may be proposed at the shard's time. A deadline that is too far ahead would bound nothing.
func (r *ProposeRequest) IsTimely(nowUnixMilli int64) bool {
	lead := r.DeadlineUnixMilli - nowUnixMilli
	return r.DeadlineUnixMilli == 0 || lead >= 0 && lead <= maxDeadlineLead.Milliseconds()
}

// ProposeResponse is the result of Propose. A refusal means that nothing was proposed.
// Route is nil only with RefusalNoReplica.
type ProposeResponse struct {
	Refusal Refusal        `cbor:"1,keyasint,omitempty"`
	Route   *Route         `cbor:"2,keyasint,omitempty"`
	Result  *object.Result `cbor:"3,keyasint,omitempty"`
	// UntimelyUnixMilli, unless zero, replaces Result. It is the shard's time, at which ProposeRequest.IsTimely failed.
	// It has no since tag, because the leader's map may be older than that of the request's sender.
	UntimelyUnixMilli int64 `cbor:"170,keyasint,omitempty"`
}

// QueryRequest is the argument of Query and QueryWithBody.
type QueryRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Query *object.Query   `cbor:"2,keyasint,omitempty"`
	// CachedChunk suppresses the body of QueryWithBody if it is the result's first chunk.
	CachedChunk *chunk.ID `cbor:"3,keyasint,omitempty"`
	// AcceptsUnconfirmed lets the leader skip ReadIndex and set QueryResponse.UnconfirmedTerm.
	AcceptsUnconfirmed bool `cbor:"4,keyasint,omitempty"`
}

// QueryResponse is the result of a query. Route is nil only with RefusalNoReplica.
type QueryResponse struct {
	Refusal Refusal             `cbor:"1,keyasint,omitempty"`
	Route   *Route              `cbor:"2,keyasint,omitempty"`
	Result  *object.QueryResult `cbor:"3,keyasint,omitempty"`
	// UnconfirmedTerm, unless zero, means that Result is linearizable only if the sender and the voters that
	// return this term from GetTerm are a quorum of Route.Membership.
	UnconfirmedTerm uint64 `cbor:"4,keyasint,omitempty"`
}

// QueryManyRequest is the argument of QueryMany.
type QueryManyRequest struct {
	Requests []QueryRequest `cbor:"1,keyasint,omitempty"`
}

// QueryManyResponse has one response per request, in order. Only a refusal carries a Route.
type QueryManyResponse struct {
	Responses []QueryResponse `cbor:"1,keyasint,omitempty"`
}
