package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// deletePartRetryInterval is that at which followers report their space for deletes.
const deletePartRetryInterval = 500 * time.Millisecond

var errOtherKeys = object.ErrInvalidRequest.WithMessage("The invocation ID belongs to a request with other keys.")

// mutation is a proposal that follows the changes of its bucket.
type mutation struct {
	shardclient.Proposal
	gateway *Gateway
	// bucket is nil for a command that ignores seals and revisions.
	bucket *cluster.Bucket
}

// newMutation gives command a request ID and, unless bucket is nil, the settings of bucket.
func (g *Gateway) newMutation(target shardclient.Target, bucket *cluster.Bucket, command *object.Command) *mutation {
	if bucket != nil {
		command.SetBucket(bucket)
	}
	rand.Read(command.RequestID[:])
	return &mutation{Proposal: shardclient.Proposal{Target: target, Command: command}, gateway: g, bucket: bucket}
}

// commit returns the result of the command, which all attempts of its call share if it is final.
func (m *mutation) commit(ctx context.Context) (*object.Result, error) {
	result, err := m.proposeUntilDecided(ctx)
	if refusal := findUnrecordedRefusal(m.Command.Call, result, err); refusal != nil && m.Command.FailCall == nil {
		return m.gateway.recordRefusal(ctx, m.Target, m.Command, refusal)
	}
	return result, err
}

// proposeUntilDecided proposes the command until the shard gives a result other than a seal or a stale bucket revision.
func (m *mutation) proposeUntilDecided(ctx context.Context) (*object.Result, error) {
	retry := m.gateway.shards.NewRetry(m.Target)
	for {
		// An earlier command of the same upload may have refreshed m.bucket.
		if err := m.Command.Reauthorize(m.bucket); err != nil {
			return nil, err
		}
		result, err := m.gateway.shards.Propose(ctx, &m.Proposal)
		switch {
		case err != nil:
			return nil, err
		case errors.Is(result.Error, object.ErrBucketSealed) && m.bucket != nil:
			if err := m.gateway.checkBucketExists(ctx, m.bucket); err != nil && !m.adoptRecreatedBucket() {
				return nil, err
			}
		case errors.Is(result.Error, object.ErrStaleBucket) && m.bucket != nil:
			current, err := m.gateway.refreshBucket(ctx, m.bucket)
			if err != nil {
				return nil, err
			}
			m.bucket = current
			m.Command.SetBucket(current)
		default:
			return m.Command.Call.CheckResult(result), nil
		}
		if err := retry.PrepareAttempt(ctx, result.Error); err != nil {
			return nil, err
		}
	}
}

// adoptRecreatedBucket moves the command to the bucket that now has the name of m.bucket. It returns false if there is
// none, if the command depends on earlier ones, or if it was routed or validated by a property that the new bucket lacks.
func (m *mutation) adoptRecreatedBucket() bool {
	deleted, current := m.bucket, m.gateway.GetMap().Buckets[m.bucket.Name]
	switch content := m.Command.GetContent(); {
	case current == nil || current.ID == deleted.ID:
	case content != nil && content.Attempt != 0, m.Command.Put != nil && m.Command.Put.ReservedID != 0:
	case !deleted.IsRoutedByName || !current.IsRoutedByName || deleted.PrefixDepth != current.PrefixDepth:
	case !slices.Equal(deleted.Predecessors, current.Predecessors):
	case deleted.ObjectLock.IsEnabled && !current.ObjectLock.IsEnabled, deleted.HasPublicObjects && !current.HasPublicObjects:
	default:
		m.bucket = current
		m.Command.SetBucket(current)
	}
	return m.bucket != deleted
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
	return g.newMutation(shardclient.SelectKey(bucket, command.Key), bucket, command).commit(ctx)
}

// deleteItems deletes in each shard separately. If any command has an unknown outcome, so does the request.
// A final refusal concerns only the items of its shard, unless every shard refuses.
func (g *Gateway) deleteItems(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	items := command.Delete.Items
	indexesByShard := map[cluster.GroupID][]int{}
	clusterMap := g.GetMap()
	for index := range items {
		shard := clusterMap.LocateKey(bucket, items[index].Key)
		indexesByShard[shard] = append(indexesByShard[shard], index)
	}
	deleted := make([]object.DeleteResult, len(items))
	var refusalCount atomic.Int32
	err := runOnShards(ctx, g, maps.Keys(indexesByShard), func(ctx context.Context, shard cluster.GroupID) error {
		share, indexes := *command, indexesByShard[shard]
		share.Delete = &object.Delete{BypassesGovernance: command.Delete.BypassesGovernance}
		for _, index := range indexes {
			share.Delete.Items = append(share.Delete.Items, items[index])
		}
		target := shardclient.SelectShard(shard)
		if len(indexes) == 1 {
			target = shardclient.SelectKey(bucket, share.Delete.Items[0].Key)
		}
		results, err := g.deleteInParts(ctx, target, bucket, share)
		if err != nil {
			refusal, isCoded := errors.AsType[*object.Error](err)
			if !isCoded || refusal.IsRetryable() || refusal == errOtherKeys || len(results) == 0 && int(refusalCount.Add(1)) == len(indexesByShard) {
				return err
			}
			results = append(results, slices.Repeat([]object.DeleteResult{{Error: refusal}}, len(indexes)-len(results))...)
		}
		for position, index := range indexes {
			deleted[index] = results[position]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &object.Result{Deleted: deleted}, nil
}

// deleteInParts commits command, a Delete of one shard. A leader that is short of space executes only a prefix of the
// items, and the rest follow in further commands. With an error, it returns the results of the parts that have committed.
func (g *Gateway) deleteInParts(ctx context.Context, target shardclient.Target, bucket *cluster.Bucket, command object.Command) ([]object.DeleteResult, error) {
	var results []object.DeleteResult
	for remainder := *command.Delete; ; {
		part := command
		m := g.newMutation(target, bucket, &part)
		result, err := m.commit(ctx)
		// The previous part has used the space, and a client's retries would end before compactions free enough for all parts.
		for deadline := time.Now().Add(shardclient.RetryTimeout); len(results) > 0 && err == nil && !result.IsRepeated &&
			result.Error.Is(object.ErrServiceUnavailable) && time.Now().Before(deadline) && async.Sleep(ctx, deletePartRetryInterval); {
			result, err = m.commit(ctx)
		}
		if err := getResultError(result, err); err != nil {
			return results, err
		}
		if len(result.Deleted)+result.OmittedCount != len(remainder.Items) {
			return nil, errOtherKeys
		}
		if results = append(results, result.Deleted...); result.OmittedCount == 0 {
			return results, nil
		}
		remainder.Items, remainder.IsContinuation = remainder.Items[len(result.Deleted):], true
		command.Call, command.Delete = command.Call.ContinueAt(len(results), result), remainder.Truncate(len(remainder.Items))
		if result.IsFromOtherAttempt && !command.Call.MayShareID() {
			// The next part probably has a record too. One item finds it, and leaves the space to the parts that have none.
			command.Delete = remainder.Truncate(1)
		}
	}
}

// getResultError returns err or, if that is nil, the error of result.
func getResultError(result *object.Result, err error) error {
	if err != nil {
		return err
	}
	return result.Error.AsError()
}
