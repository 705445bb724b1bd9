package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// maxParallelShardCount bounds the shards that one request waits for at a time.
const maxParallelShardCount = 64

// mutation is one request to one shard. All its proposals carry the same request ID and, once any of them may
// have taken effect, the same epoch, so the shard applies it at most once.
type mutation struct {
	shard *shardRouter
	// bucket is nil for a command that is complete and ignores seals.
	bucket  *cluster.Bucket
	command *object.Command
	// hasUnknownOutcome means that a proposal may have been, or may still be, applied.
	hasUnknownOutcome bool
}

func newMutation(shard *shardRouter, bucket *cluster.Bucket, command *object.Command) *mutation {
	command.SetBucket(bucket)
	rand.Read(command.RequestID[:])
	return &mutation{shard: shard, bucket: bucket, command: command}
}

// commit returns the result of the command, which all attempts of its call share if it is final.
func (m *mutation) commit(ctx context.Context) (*object.Result, error) {
	result, err := m.proposeUntilDecided(ctx)
	if refusal := findUnrecordedRefusal(m.command.Call, result, err); refusal != nil && m.command.FailCall == nil {
		return m.shard.recordRefusal(ctx, m.command, refusal)
	}
	return result, err
}

// proposeUntilDecided proposes the command until the shard gives a result other than a closed request epoch, a seal or
// a stale bucket revision.
func (m *mutation) proposeUntilDecided(ctx context.Context) (*object.Result, error) {
	retry := m.shard.newRetry()
	for {
		// An earlier command of the same upload may have refreshed m.bucket.
		if err := m.command.Reauthorize(m.bucket); err != nil {
			return nil, err
		}
		if !m.hasUnknownOutcome {
			epoch, err := m.shard.selectRequestEpoch(ctx)
			if err != nil {
				return nil, err
			}
			m.command.Epoch = epoch
		}
		result, err := m.propose(ctx)
		switch {
		case err != nil:
			return nil, err
		case m.hasUnknownOutcome && m.command.FailCall == nil && (result.Error.Is(object.ErrInsufficientStorage) || result.Error.Is(object.ErrInvalidAccessKeyID)):
			// A leader gives these refusals without consulting the log.
			return nil, object.ErrServiceUnavailable.WithMessage("The outcome of the request is unknown: shard %s now refuses it with %s.", m.shard.id, result.Error.Code)
		case errors.Is(result.Error, object.ErrRequestEpoch):
			if m.hasUnknownOutcome {
				return nil, object.ErrServiceUnavailable.WithMessage("The outcome of the request is unknown: epoch %d of shard %s is not open.", m.command.Epoch, m.shard.id)
			}
		case errors.Is(result.Error, object.ErrBucketSealed) && m.bucket != nil:
			if err := m.shard.gateway.checkBucketExists(ctx, m.bucket); err != nil && !m.adoptRecreatedBucket() {
				return nil, err
			}
		case errors.Is(result.Error, object.ErrStaleBucket) && m.bucket != nil:
			current, err := m.shard.gateway.refreshBucket(ctx, m.bucket)
			if err != nil {
				return nil, err
			}
			m.bucket = current
			m.command.SetBucket(current)
		default:
			return result, nil
		}
		if err := retry.prepareAttempt(ctx, result.Error); err != nil {
			return nil, err
		}
	}
}

// adoptRecreatedBucket moves the command to the bucket that now has the name of m.bucket. It returns false if there is
// none, if the command depends on earlier ones, or if it was routed or validated by a property that the new bucket lacks.
func (m *mutation) adoptRecreatedBucket() bool {
	deleted, current := m.bucket, m.shard.gateway.GetMap().Buckets[m.bucket.Name]
	switch content := m.command.GetContent(); {
	case current == nil || current.ID == deleted.ID:
	case content != nil && content.Attempt != 0, m.command.Put != nil && m.command.Put.ReservedID != 0:
	case !deleted.IsRoutedByName || !current.IsRoutedByName || deleted.PrefixDepth != current.PrefixDepth:
	case !slices.Equal(deleted.Predecessors, current.Predecessors):
	case deleted.ObjectLock.IsEnabled && !current.ObjectLock.IsEnabled, deleted.HasPublicObjects && !current.HasPublicObjects:
	default:
		m.bucket = current
		m.command.SetBucket(current)
	}
	return m.bucket != deleted
}

func (m *mutation) newRequest() *shardrpc.ProposeRequest {
	m.command.UnixMilli = m.shard.gateway.clock.Now().UnixMilli()
	m.command.Version = m.shard.gateway.GetMap().ClusterVersion
	return &shardrpc.ProposeRequest{Shard: m.shard.id, Command: m.command, HasUnknownOutcome: m.hasUnknownOutcome}
}

func (m *mutation) propose(ctx context.Context) (result *object.Result, err error) {
	err = m.shard.callLeader(ctx, func(ctx context.Context, node cluster.NodeID) (shardrpc.Refusal, *shardrpc.Route, error) {
		response, err := shardrpc.Propose.Call(ctx, m.shard.gateway.endpoint, node, m.newRequest())
		if err != nil {
			m.hasUnknownOutcome = m.hasUnknownOutcome || !errors.Is(err, transport.ErrUnreachable)
			return 0, nil, err
		}
		result = response.Result
		return response.Refusal, response.Route, nil
	})
	return result, err
}

// ProposeCommand commits any command on shard, setting its Epoch and UnixMilli. A command without a RequestID may
// be applied more than once. A refusal is in the result; after an error the outcome is unknown.
func (g *Gateway) ProposeCommand(ctx context.Context, shard cluster.GroupID, command *object.Command) (*object.Result, error) {
	if err := g.checkShard(shard); err != nil {
		return nil, err
	}
	return (&mutation{shard: g.getRouter(shard), command: command}).commit(ctx)
}

// Mutate commits a command that has no body. It implements s3api.Backend.
func (g *Gateway) Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	if err := g.writes.AdmitRequest(); err != nil {
		return nil, err
	}
	defer g.writes.FinishRequest()
	if bucket.ID == 0 {
		return g.refuseAbsentBucket(ctx, bucket.Name, command)
	}
	if result, err := g.findPredecessorResult(ctx, bucket, command, nil); result != nil || err != nil {
		return result, err
	}
	if command.Delete != nil {
		return g.deleteItems(ctx, bucket, command)
	}
	return newMutation(g.locateKey(bucket, command.Key), bucket, command).commit(ctx)
}

// deleteItems commits one command per shard. If any of them has an unknown outcome, so does the request.
// A final refusal concerns only the items of its shard, unless every shard refuses.
func (g *Gateway) deleteItems(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	items := command.Delete.Items
	indexesByShard := map[*shardRouter][]int{}
	for index := range items {
		shard := g.locateKey(bucket, items[index].Key)
		indexesByShard[shard] = append(indexesByShard[shard], index)
	}
	deleted := make([]object.DeleteResult, len(items))
	var refusalCount atomic.Int32
	err := g.runOnShards(ctx, maps.Keys(indexesByShard), func(ctx context.Context, shard *shardRouter) error {
		share, indexes := *command, indexesByShard[shard]
		share.Delete = &object.Delete{BypassesGovernance: command.Delete.BypassesGovernance}
		for _, index := range indexes {
			share.Delete.Items = append(share.Delete.Items, items[index])
		}
		result, err := newMutation(shard, bucket, &share).commit(ctx)
		if err := getResultError(result, err); err != nil {
			refusal, isCoded := errors.AsType[*object.Error](err)
			if !isCoded || refusal.IsRetryable() || int(refusalCount.Add(1)) == len(indexesByShard) {
				return err
			}
			result = &object.Result{Deleted: slices.Repeat([]object.DeleteResult{{Error: refusal}}, len(indexes))}
		}
		if len(result.Deleted) != len(indexes) {
			return object.ErrInvalidRequest.WithMessage("The invocation ID belongs to a request with other keys.")
		}
		for position, index := range indexes {
			deleted[index] = result.Deleted[position]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &object.Result{Deleted: deleted}, nil
}

// getResultError returns err or, if that is nil, the error of result.
func getResultError(result *object.Result, err error) error {
	if err != nil {
		return err
	}
	return result.Error.AsError()
}
