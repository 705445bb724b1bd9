package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// predecessorCheckPeriod is how long after a bucket's deletion an attempt of one of its calls may be signed.
// It exceeds the time for which results are promised by the clock skew that a signature may have.
const predecessorCheckPeriod = time.Hour

// listPredecessorShards returns the shards in which one of bucket.Predecessors may have recorded call, which is on items.
// For a single item, it omits the current shard.
func (g *Gateway) listPredecessorShards(bucket *cluster.Bucket, call *object.Call, items []object.DeleteItem) []shardclient.Target {
	shards, m := targetSet{}, g.GetMap()
	for _, predecessor := range bucket.Predecessors {
		if call.SignedUnixMilli < predecessor.DeletedUnixMilli+predecessorCheckPeriod.Milliseconds() {
			for _, item := range items {
				shards.addKey(m, predecessor.MakeBucket(bucket.Name), item.Key)
			}
		}
	}
	if len(items) == 1 {
		delete(shards, m.LocateKey(bucket, items[0].Key))
	}
	return slices.Collect(maps.Values(shards))
}

// findPredecessorResult returns the result that another attempt of the call of command got from one of
// bucket.Predecessors, or nil. Their seals exclude a later one. renewals may be nil.
func (g *Gateway) findPredecessorResult(ctx context.Context, bucket *cluster.Bucket, command *object.Command, renewals *callRenewals) (*object.Result, error) {
	if command.Call == nil || len(bucket.Predecessors) == 0 {
		return nil, nil
	}
	items := listCommandItems(command)
	var found, absence atomic.Pointer[object.Result]
	err := g.runOnTargets(ctx, slices.Values(g.listPredecessorShards(bucket, command.Call, items)), func(ctx context.Context, target shardclient.Target) error {
		lookup := &object.Command{Key: command.Key, Call: renewals.makeShardCall(target, *command.Call), Caller: command.Caller, RenewCall: &object.RenewCall{}}
		result, err := g.newMutation(target, bucket, lookup).proposeUntilDecided(ctx)
		if err != nil || !result.IsFromOtherAttempt {
			return getResultError(result, err)
		}
		if result.Error.Is(object.ErrNoSuchBucket) {
			// refuseAbsentBucket records this even if another shard has an earlier result.
			absence.Store(result)
		} else {
			found.Store(result)
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case cmp.Or(found.Load(), absence.Load()) != nil && len(items) > 1:
		// A record does not name the keys of its shard.
		return nil, object.ErrServiceUnavailable.WithMessage("Another attempt of the request may have taken effect before bucket %q was created again.", bucket.Name)
	case found.Load() == nil && absence.Load() != nil:
		return g.recordRefusal(ctx, shardclient.SelectKey(bucket, items[0].Key), command, object.ErrNoSuchBucket)
	}
	return found.Load(), nil
}
