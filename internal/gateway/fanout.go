package gateway

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// memoryPerShardCall is the part of Config.MemoryBytes that allows one of Gateway.shardCalls. A call uses about a tenth of it.
const memoryPerShardCall = 128 << 10

// runOnShards calls run for each of shards and returns the first error, which cancels the other calls.
// While other requests hold all of g.shardCalls, it makes one call at a time, so no request waits for another's shard.
func runOnShards[Shard any](ctx context.Context, g *Gateway, shards iter.Seq[Shard], run func(context.Context, Shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardclient.MaxParallelShardCount)
	for shard := range shards {
		isParallel, done := g.shardCalls.TryAcquire(1), make(chan struct{})
		group.Go(func() error {
			defer close(done)
			if isParallel {
				defer g.shardCalls.Release(1)
			}
			return run(ctx, shard)
		})
		if !isParallel {
			<-done
		}
	}
	return group.Wait()
}

// targetSet has one target for each of a set of shards.
type targetSet map[cluster.GroupID]shardclient.Target

// addKey extends the target of the key's shard in m, which is the same in all calls, so that no two targets overlap.
func (s targetSet) addKey(m *cluster.Map, bucket *cluster.Bucket, key string) {
	target, shard := shardclient.SelectKey(bucket, key), m.LocateKey(bucket, key)
	if other, isPresent := s[shard]; isPresent {
		target = target.Extend(other)
	}
	s[shard] = target
}

// runOnTargets is runOnShards for the values of a targetSet, of which a split may divide some meanwhile.
func (g *Gateway) runOnTargets(ctx context.Context, targets iter.Seq[shardclient.Target], run func(context.Context, shardclient.Target) error) error {
	return runOnShards(ctx, g, targets, func(ctx context.Context, target shardclient.Target) error {
		return g.shards.RunOnParts(target, func(part shardclient.Target) error { return run(ctx, part) })
	})
}
