package replica

import (
	"context"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// WriteOffIntent is served by the leader, from cluster version 2 on. It aborts the inherited intent of a key if recovery
// cannot decide it and every node confirms that it has no copy.
var WriteOffIntent = peer.Method[WriteOffRequest, WriteOffResponse]{Name: "shard.write-off-intent", Class: transport.ClassMetadata}

// WriteOffRequest is the argument of WriteOffIntent.
type WriteOffRequest struct {
	Shard    cluster.GroupID  `cbor:"1,keyasint,omitempty"`
	Bucket   cluster.BucketID `cbor:"2,keyasint,omitempty"`
	Key      string           `cbor:"3,keyasint,omitempty"`
	IsDryRun bool             `cbor:"4,keyasint,omitempty"`
}

// WriteOffResponse is the result of WriteOffIntent. It is zero if the key has no undecidable intent.
type WriteOffResponse struct {
	// IsLost means that the intent is aborted, or would be without IsDryRun.
	IsLost bool `cbor:"1,keyasint,omitempty"`
	// AwaitedNodes prevent the write-off, as in UndecidedWrite.
	AwaitedNodes []cluster.NodeID `cbor:"2,keyasint,omitempty"`
}

func (s *Service) handleWriteOffIntent(ctx context.Context, _ cluster.NodeID, request *WriteOffRequest) (*WriteOffResponse, error) {
	group, status := s.getShard(request.Shard)
	if group == nil || !status.IsLeader {
		return nil, multiraft.ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	for _, intent := range getIntentTable(group).listOpenIntents() {
		if intent.Command.Bucket.ID != request.Bucket || intent.Command.Key != request.Key {
			continue
		}
		evidence, err := s.collectEvidence(ctx, group, intent)
		if evidence == nil || err == nil {
			return &WriteOffResponse{}, err
		}
		response := &WriteOffResponse{evidence.isLost(), evidence.listAwaitedNodes()}
		if !response.IsLost || request.IsDryRun {
			return response, nil
		}
		return response, s.commitDecisions(ctx, group, object.Decision{Intent: intent.GetID()})
	}
	return &WriteOffResponse{}, nil
}
