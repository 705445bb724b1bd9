package control

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

var (
	leaderMethod  = peer.Method[leaderRequest, leaderResponse]{Name: "control.leader", Class: transport.ClassMetadata}
	fetchMethod   = peer.Method[fetchRequest, fetchResponse]{Name: "control.fetch", Class: transport.ClassMetadata}
	confirmMethod = peer.Method[confirmRequest, confirmResponse]{Name: "control.confirm", Class: transport.ClassMetadata}
	offerMethod   = peer.Method[cluster.Node, offerResponse]{Name: "control.offer", Class: transport.ClassMetadata}
	inviteMethod  = peer.Method[invitation, peer.Empty]{Name: "control.invite", Class: transport.ClassMetadata}
	inspectMethod = peer.Method[peer.Empty, inspection]{Name: "control.inspect", Class: transport.ClassMetadata}
	voteMethod    = peer.Method[voteRequest, voteResponse]{Name: "control.vote", Class: transport.ClassMetadata}
	installMethod = peer.Method[delta, peer.Empty]{Name: "control.install", Class: transport.ClassMetadata}
)

func (a *Agent) registerHandlers() {
	endpoint := a.services.Endpoint
	endpoint.AllowAcrossRecoveries(leaderMethod.Name, fetchMethod.Name)
	leaderMethod.Handle(endpoint, a.leader.handleUnlessMismatched)
	outagesMethod.Handle(endpoint, a.leader.handleOutages)
	fetchMethod.Handle(endpoint, a.distributor.handleFetch)
	confirmMethod.Handle(endpoint, a.handleConfirm)
	offerMethod.Handle(endpoint, a.handleOffer)
	if a.services.GetUsage != nil {
		usageMethod.Handle(endpoint, a.handleUsage)
	}
	inviteMethod.Handle(endpoint, a.handleInvitation)
	inspectMethod.Handle(endpoint, a.handleInspect)
	formerMapMethod.Handle(endpoint, a.handleFormerMap)
	voteMethod.Handle(endpoint, a.handleVote)
	installMethod.Handle(endpoint, func(ctx context.Context, _ cluster.NodeID, first *delta) (*peer.Empty, error) {
		return &peer.Empty{}, a.install(ctx, first)
	})
}

// leaderRequest carries a command or a report. With neither, it is a linearizable read of the map.
type leaderRequest struct {
	// MapVersion is the version that the caller has.
	MapVersion uint64   `cbor:"1,keyasint,omitempty"`
	Command    *command `cbor:"2,keyasint,omitempty"`
	// ReportedNodes appear to be up although the map says down, or the reverse.
	ReportedNodes []cluster.NodeID `cbor:"3,keyasint,omitempty"`
	// NeedsUsageRound means that the caller is short of space, or that its disks differ from its record.
	NeedsUsageRound bool `cbor:"10,keyasint,omitempty"`
	// MapEpoch, MapHash and RecoveryID are those of the caller's map.
	MapEpoch   cluster.Epoch      `cbor:"11,keyasint,omitzero"`
	MapHash    uint64             `cbor:"150,keyasint,omitempty"`
	RecoveryID cluster.RecoveryID `cbor:"151,keyasint,omitempty"`
	// Caller, unless zero, replaces the sender of the request, which may be a relay.
	Caller cluster.NodeID `cbor:"13,keyasint,omitempty"`
	// ReadsRecords means that the caller of a read uses buckets, keys, webhooks or remotes.
	ReadsRecords bool `cbor:"140,keyasint,omitempty" since:"5"`
}

func (r *leaderRequest) getPosition() cluster.MapPosition {
	return cluster.MapPosition{Version: r.MapVersion, Epoch: r.MapEpoch, Hash: r.MapHash, RecoveryID: r.RecoveryID}
}

func (r *leaderRequest) setPosition(position cluster.MapPosition) {
	r.MapVersion, r.MapEpoch, r.MapHash, r.RecoveryID = position.Version, position.Epoch, position.Hash, position.RecoveryID
}

type leaderResponse struct {
	// IsServed is false if the node does not lead. Leader then names the leader that it knows, if any.
	IsServed bool           `cbor:"1,keyasint,omitempty"`
	Leader   cluster.NodeID `cbor:"2,keyasint,omitempty"`
	Refusal  *refusal       `cbor:"3,keyasint,omitempty"`
	// Delta, without IsServed, has a recovery that the caller must take first.
	Delta *delta `cbor:"4,keyasint,omitempty"`
	// SenderRefusal, without IsServed, means that the caller is gone and must stop.
	SenderRefusal *refusal `cbor:"5,keyasint,omitempty"`
	// MinIndex, unless zero, is a valid command.MinIndex for the caller's later requests.
	MinIndex uint64 `cbor:"110,keyasint,omitempty" since:"5"`
}

type fetchRequest struct {
	MapVersion uint64 `cbor:"1,keyasint,omitempty"`
	// Timeout is how long a connected node waits for a newer map.
	Timeout        time.Duration `cbor:"2,keyasint,omitempty"`
	NeedsAddresses bool          `cbor:"3,keyasint,omitempty"`
}

type fetchResponse struct {
	Delta *delta `cbor:"1,keyasint,omitempty"`
	// IsConnected says that updates from the control leader reach the answering node.
	IsConnected bool `cbor:"2,keyasint,omitempty"`
	// Addresses answers NeedsAddresses.
	Addresses []transport.NodeAddress `cbor:"3,keyasint,omitempty"`
	// Node is the answering node, Position that of its map, and ReplicaPosition that of its control replica, if any.
	Node            cluster.NodeID      `cbor:"4,keyasint,omitempty"`
	Position        cluster.MapPosition `cbor:"5,keyasint,omitzero"`
	ReplicaPosition cluster.MapPosition `cbor:"6,keyasint,omitzero"`
	// IsReplicaStopped means that the control replica has stopped for a divergence.
	IsReplicaStopped bool `cbor:"7,keyasint,omitempty"`
	// IsExcluded means that a recovery has excluded the answering node.
	IsExcluded bool `cbor:"150,keyasint,omitempty"`
}

// confirmRequest asks a node to persist MapVersion and to have Subtree do the same.
type confirmRequest struct {
	MapVersion uint64             `cbor:"1,keyasint,omitempty"`
	Subtree    []cluster.NodeID   `cbor:"2,keyasint,omitempty"`
	Timeout    time.Duration      `cbor:"3,keyasint,omitempty"`
	MapEpoch   cluster.Epoch      `cbor:"4,keyasint,omitzero"`
	MapHash    uint64             `cbor:"150,keyasint,omitempty"`
	RecoveryID cluster.RecoveryID `cbor:"151,keyasint,omitempty"`
}

type confirmResponse struct {
	Unconfirmed []cluster.NodeID `cbor:"1,keyasint,omitempty"`
}

// offerResponse is empty while the seed has no map itself.
type offerResponse struct {
	Map     *delta   `cbor:"1,keyasint,omitempty"`
	Refusal *refusal `cbor:"2,keyasint,omitempty"`
	// ParentAddress replaces Map at init. It names the node that passes the first map on to the caller.
	ParentAddress string `cbor:"3,keyasint,omitempty"`
}

// invitation tells an empty node with this name to offer itself to a member's address.
type invitation struct {
	Name    string `cbor:"1,keyasint,omitempty"`
	Address string `cbor:"2,keyasint,omitempty"`
}

type inspection struct {
	Node          cluster.Node   `cbor:"1,keyasint"`
	ClusterID     cluster.ID     `cbor:"2,keyasint,omitempty"`
	JoinAddresses []string       `cbor:"3,keyasint,omitempty"`
	Candidates    []cluster.Node `cbor:"4,keyasint,omitempty"`
	// UsedDirectory is the result of Services.FindUsedDirectory.
	UsedDirectory string `cbor:"5,keyasint,omitempty"`
	// HasServingVersion means that the node has a map that is not obsolete. Earlier releases ignore it.
	HasServingVersion bool `cbor:"100,keyasint,omitempty"`
}

// voteRequest is a Paxos prepare request if Proposal is nil, and otherwise an accept request.
type voteRequest struct {
	Ballot   uint64       `cbor:"1,keyasint,omitempty"`
	Proposal *cluster.Map `cbor:"2,keyasint,omitempty"`
}

// initVote is the durable state of a Paxos acceptor.
type initVote struct {
	PromisedBallot uint64       `cbor:"1,keyasint,omitempty"`
	AcceptedBallot uint64       `cbor:"2,keyasint,omitempty"`
	Accepted       *cluster.Map `cbor:"3,keyasint,omitempty"`
}

type voteResponse struct {
	Vote     initVote `cbor:"1,keyasint"`
	IsMember bool     `cbor:"2,keyasint,omitempty"`
}

func callNode[Request, Response any](
	ctx context.Context, caller *localNode, method peer.Method[Request, Response], node cluster.NodeID, timeout time.Duration, request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method.Call(ctx, caller.services.Endpoint, node, request)
}

func callAddress[Request, Response any](
	ctx context.Context, caller *localNode, method peer.Method[Request, Response], address string, timeout time.Duration, request *Request,
) (*Response, error) {
	if address == caller.self.PeerAddress {
		return callNode(ctx, caller, method, caller.self.ID, timeout, request)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return method.CallAddress(ctx, caller.services.Endpoint, address, request)
}
