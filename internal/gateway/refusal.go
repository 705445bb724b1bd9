package gateway

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// findUnrecordedRefusal returns the error of an attempt of call if the client takes it as final although no shard has
// compared it with the call's other attempts. The only request of a call needs no record: a client that gets its answer sends no other.
func findUnrecordedRefusal(call *object.Call, result *object.Result, err error) *object.Error {
	if err == nil && result.IsRepeated || !call.IsPossibleRetry() {
		return nil
	}
	refusal, _ := errors.AsType[*object.Error](getResultError(result, err))
	if refusal != nil && (refusal.Is(object.ErrInsufficientStorage) || refusal.Is(object.ErrQuotaExceeded) || refusal.Is(object.ErrNoSuchBucket)) {
		return refusal
	}
	return nil
}

// recordRefusal makes refusal the result of the call of command in target, or returns the result of another attempt.
func (g *Gateway) recordRefusal(ctx context.Context, target shardclient.Target, command *object.Command, refusal *object.Error) (*object.Result, error) {
	failure := &object.Command{Bucket: command.Bucket, Key: command.Key, Call: command.Call, FailCall: refusal}
	return g.newMutation(target, nil, failure).proposeUntilDecided(ctx)
}

// recordRefusal is Gateway.recordRefusal for an upload that has failed before its commit. The key of its call covers
// the content, so it reads the rest of source.
func (u *upload) recordRefusal(ctx context.Context, source *chunker, refusal *object.Error) (*object.Result, error) {
	if err := source.hashRemainder(); err != nil {
		return nil, err
	}
	if err := u.setDigests(source.body, source.digest.Sum(nil)); err != nil {
		return nil, err
	}
	if u.bucket.ID == 0 {
		return u.gateway.refuseAbsentBucket(ctx, u.bucket.Name, u.command)
	}
	if result, err := u.gateway.findPredecessorResult(ctx, u.bucket, u.command, &u.renewals); result != nil || err != nil {
		return result, err
	}
	u.command.SetBucket(u.bucket)
	return u.gateway.recordRefusal(ctx, u.target, u.command, refusal)
}

// refuseAbsentBucket records object.ErrNoSuchBucket as the result of the call of command, in each shard that a bucket with
// name may have used or may use for its keys. It returns the result of another attempt if that has succeeded.
func (g *Gateway) refuseAbsentBucket(ctx context.Context, name string, command *object.Command) (*object.Result, error) {
	items, shards, m := listCommandItems(command), targetSet{}, g.GetMap()
	for _, item := range items {
		for depth := range object.MaxPrefixDepth + 1 {
			shards.addKey(m, &cluster.Bucket{Name: name, IsRoutedByName: true, PrefixDepth: depth}, item.Key)
		}
	}
	var success atomic.Pointer[object.Result]
	err := g.runOnTargets(ctx, maps.Values(shards), func(ctx context.Context, target shardclient.Target) error {
		result, err := g.recordRefusal(ctx, target, command, object.ErrNoSuchBucket)
		if err != nil || result.Error != nil && result.Error.IsRetryable() {
			return getResultError(result, err)
		}
		if result.Error == nil {
			success.Store(result)
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case success.Load() == nil:
		return &object.Result{Error: object.ErrNoSuchBucket}, nil
	case len(items) > 1:
		return nil, object.ErrServiceUnavailable.WithMessage("Another attempt of the request took effect before bucket %q was deleted.", name)
	}
	return success.Load(), nil
}

// listCommandItems returns an item for each object key of command.
func listCommandItems(command *object.Command) []object.DeleteItem {
	if command.Delete != nil {
		return command.Delete.Items
	}
	return []object.DeleteItem{{Key: command.Key}}
}
