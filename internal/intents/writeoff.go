package intents

import (
	"context"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// WriteOff is served by the leader. It aborts the open intent of a key if every node confirms that it has no copy.
var WriteOff = peer.Method[WriteOffRequest, WriteOffResponse]{Name: "shard.write-off-intent", Class: transport.ClassMetadata}

// WriteOffRequest is the argument of WriteOff.
type WriteOffRequest struct {
	Shard    cluster.GroupID  `cbor:"1,keyasint,omitempty"`
	Bucket   cluster.BucketID `cbor:"2,keyasint,omitempty"`
	Key      string           `cbor:"3,keyasint,omitempty"`
	IsDryRun bool             `cbor:"4,keyasint,omitempty"`
}

// WriteOffResponse is the result of WriteOff. It is zero if the key has no undecidable intent.
type WriteOffResponse struct {
	// IsLost means that the intent is aborted, or would be without IsDryRun.
	IsLost bool `cbor:"1,keyasint,omitempty"`
	// AwaitedNodes prevent the write-off, as in UndecidedWrite.
	AwaitedNodes []cluster.NodeID `cbor:"2,keyasint,omitempty"`
}

func (r *Resolver) handleWriteOff(ctx context.Context, _ cluster.NodeID, request *WriteOffRequest) (*WriteOffResponse, error) {
	group := r.getShard(request.Shard)
	if group == nil || !group.GetStatus().IsLeader {
		return nil, multiraft.ErrNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	for _, intent := range GetTable(group).listOpen() {
		if intent.Command.Bucket.ID != request.Bucket || intent.Command.Key != request.Key {
			continue
		}
		found, err := r.collectEvidence(ctx, group, intent)
		if found == nil || err == nil {
			return &WriteOffResponse{}, err
		}
		response := &WriteOffResponse{found.isAbsentEverywhere(), found.listAwaitedNodes()}
		if !response.IsLost || request.IsDryRun {
			return response, nil
		}
		return response, commitDecision(ctx, group, object.Decision{Intent: intent.GetID()})
	}
	return &WriteOffResponse{}, nil
}
