package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	// maxRecoveryBodies bounds the bodies that the recoveries of a node hold in memory. Further ones wait.
	maxRecoveryBodies = 4
	// recoveryWarningInterval paces the log messages about an intent that cannot be decided.
	recoveryWarningInterval = 30 * time.Second
)

var (
	// fenceIntent reports on the chunk's body. A node with a ledger also witnesses no further receipt for it.
	fenceIntent = peer.Method[shardrpc.StoreRequest, fenceResponse]{Name: "shard.fence-intent", Class: transport.ClassMetadata}
	// storeIntentBody is fenceIntent after it has stored one body, for which it may use the reserve of repair.
	storeIntentBody = peer.Method[shardrpc.StoreRequest, fenceResponse]{Name: "shard.store-intent", Class: transport.ClassBody}
)

type bodyState uint8

const (
	// bodyUnknown means that a copy may be on a disk that is out of service, or unreadable at present.
	bodyUnknown bodyState = iota
	bodyAbsent
	bodyStored
)

type fenceResponse struct {
	// Witness has only a DiskSetID if the node has no replica. Only the release of cluster.Version2 keeps a ledger, and
	// so sets LedgerID and HasWitnessed. Any other node counts as a witness that has restarted.
	Witness      object.Witness `cbor:"1,keyasint"`
	HasWitnessed bool           `cbor:"2,keyasint,omitempty"`
	Body         bodyState      `cbor:"3,keyasint,omitempty"`
}

// UndecidedWrite describes an inherited intent for an operator.
type UndecidedWrite struct {
	Key          string           `cbor:"1,keyasint,omitempty"`
	AwaitedNodes []cluster.NodeID `cbor:"2,keyasint,omitempty"`
	Bucket       cluster.BucketID `cbor:"3,keyasint,omitempty"`
	// IsLost means that no node has the body, and that WriteOffIntent would abort the intent.
	IsLost bool `cbor:"4,keyasint,omitempty"`
}

func (s *Service) handleFenceIntent(ctx context.Context, _ cluster.NodeID, request *shardrpc.StoreRequest) (*fenceResponse, error) {
	response, id, bodies := &fenceResponse{}, request.Reference.ID, s.config.Bodies
	if group, status := s.getShard(request.Shard); group != nil {
		response.Witness.Replica = status.ID
	}
	response.Witness.DiskSetID = bodies.GetDiskSetID()
	isStored, err := bodies.HasCountedBody(request.Shard, id)
	if isStored {
		response.Body = bodyStored
	} else if !bodies.MayHaveIntactCopy(ctx, request.Shard, id) && response.Witness.DiskSetID == bodies.GetDiskSetID() {
		response.Body = bodyAbsent
	}
	return response, err
}

func (s *Service) handleStoreIntentBody(ctx context.Context, from cluster.NodeID, request *shardrpc.StoreRequest, bodies []*buffer.Buffer) (*fenceResponse, []*buffer.Buffer, error) {
	if err := s.storeBody(ctx, from, chunkstore.ClassUrgentRepair, request, bodies); err != nil {
		return nil, nil, err
	}
	response, err := s.handleFenceIntent(ctx, from, request)
	return response, nil, err
}

// recoverIntent returns when intent is closed or the replica no longer leads.
func (s *Service) recoverIntent(ctx context.Context, group *multiraft.Group, intent *shard.OpenIntent) {
	defer getIntentTable(group).undecided.Store(nil)
	warningTime := time.Now()
	for delay := minStepInterval; group.GetStatus().IsLeader && getIntentTable(group).watchIntents(intent) != nil; delay = min(2*delay, maxStepInterval) {
		err := s.decideInheritedIntent(ctx, group, intent)
		if err != nil && time.Since(warningTime) >= recoveryWarningInterval {
			warningTime = time.Now()
			s.config.Logger.Warn("an interrupted write is undecided, and requests for its key wait",
				"shard", group.ID().String(), "key", intent.Command.Key, "error", err)
		}
		if !async.Sleep(ctx, delay) {
			return
		}
	}
}

// decideInheritedIntent proposes a decision, or records for status why there is none.
func (s *Service) decideInheritedIntent(ctx context.Context, group *multiraft.Group, intent *shard.OpenIntent) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	evidence, err := s.collectEvidence(ctx, group, intent)
	if err == nil {
		return s.commitDecisions(ctx, group, *evidence.findDecision())
	}
	if evidence != nil {
		getIntentTable(group).undecided.Store(&UndecidedWrite{intent.Command.Key, evidence.listAwaitedNodes(), intent.Command.Bucket.ID, evidence.isLost()})
	}
	return err
}

// collectEvidence returns as soon as the answers allow a decision, so that it waits for no node that it can do without.
// Otherwise it returns an error, with the evidence if it has asked the nodes. The caller must cancel ctx afterwards.
func (s *Service) collectEvidence(ctx context.Context, group *multiraft.Group, intent *shard.OpenIntent) (*intentEvidence, error) {
	clusterMap := s.config.Control.GetMap()
	if clusterMap == nil {
		return nil, errors.New("the node has no cluster map")
	}
	evidence := &intentEvidence{intent, group.GetStatus().Membership, clusterMap, map[cluster.NodeID]*fenceResponse{}}
	type nodeAnswer struct {
		node     cluster.NodeID
		response *fenceResponse
		err      error
	}
	request, nodes := &shardrpc.StoreRequest{Shard: group.ID(), Reference: intent.GetReference().RemoveSeal()}, evidence.listNodes()
	// Each node is fenced once and gets at most one copy.
	answers, pendingCount := make(chan nodeAnswer, 2*len(nodes)), 0
	startCall := func(node cluster.NodeID, call func() (*fenceResponse, error)) {
		pendingCount++
		s.tasks.Go(func() {
			response, err := call()
			answers <- nodeAnswer{node, response, err}
		})
	}
	for _, node := range nodes {
		startCall(node, func() (*fenceResponse, error) { return fenceIntent.Call(ctx, s.config.Endpoint, node, request) })
	}
	failure, isCopying := errors.New("no quorum has stored or fenced the chunk"), map[cluster.NodeID]bool{}
	for ; pendingCount > 0; pendingCount-- {
		answer := <-answers
		if answer.err != nil {
			failure = fmt.Errorf("%w; node %s: %w", failure, answer.node, answer.err)
		}
		if answer.err == nil || !isCopying[answer.node] {
			evidence.answers[answer.node] = answer.response
		}
		if evidence.findDecision() != nil {
			return evidence, nil
		}
		sources, targets := evidence.planCopies()
		for _, target := range targets {
			if !isCopying[target] {
				isCopying[target] = true
				startCall(target, func() (*fenceResponse, error) { return s.copyIntentBody(ctx, request, sources, target) })
			}
		}
	}
	return evidence, failure
}

// copyIntentBody sends target the body from the first of sources that has a good copy.
func (s *Service) copyIntentBody(ctx context.Context, request *shardrpc.StoreRequest, sources []cluster.NodeID, target cluster.NodeID) (*fenceResponse, error) {
	if err := s.recoveryBodies.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.recoveryBodies.Release(1)
	for _, source := range sources {
		_, bodies, _ := shardrpc.ReadBody.CallWithBodies(ctx, s.config.Endpoint, source, &shardrpc.ReadRequest{Shard: request.Shard, ID: request.Reference.ID})
		if len(bodies) == 1 && bodies[0] != nil && request.Reference.Verify(bodies[0].Bytes()) == nil {
			response, _, err := storeIntentBody.CallWithBodies(ctx, s.config.Endpoint, target, request, bodies[0])
			bodies[0].Release()
			return response, err
		}
		buffer.ReleaseAll(bodies)
		// A bad copy must leave the index, or its holder would prevent the abort for ever. The next round repeats this.
		_, _ = shardrpc.ReportBadBody.Call(ctx, s.config.Endpoint, source, &shardrpc.BodyRequest{Shard: request.Shard, ID: request.Reference.ID})
	}
	return nil, fmt.Errorf("nodes %v may have chunk %s but cannot read it", sources, request.Reference.ID)
}
