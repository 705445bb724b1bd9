package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// maxDeliveryCount bounds how often concurrent changes of a bucket restart the delivery of its settings.
const maxDeliveryCount = 8

// deliveryWaitTimeout is how long the write of an object waits for other shards than its own to get a change of its bucket.
const deliveryWaitTimeout = time.Second

// CreateBucket creates a bucket like template. It implements s3api.Backend.
func (g *Gateway) CreateBucket(ctx context.Context, request *object.BucketRequest, template *cluster.Bucket) error {
	return g.runBucketChange(ctx, template.Name, bucketCreationBytes, func() error { return g.commitBucketCreation(ctx, request, template) })
}

func (g *Gateway) commitBucketCreation(ctx context.Context, request *object.BucketRequest, template *cluster.Bucket) error {
	_, err := g.control.CreateBucket(ctx, request, *template)
	return g.finishBucketCall(ctx, request.GetCall(), err, func(firstError *object.Error) bool {
		current := g.GetMap().Buckets[template.Name]
		return current != nil && current.MatchesTemplate(template) && (firstError == nil || firstError.Is(object.ErrBucketAlreadyOwnedByYou))
	})
}

// UpdateBucket changes a bucket's record and delivers it to every shard. It implements s3api.Backend.
func (g *Gateway) UpdateBucket(ctx context.Context, request *object.BucketRequest, name string, update func(*cluster.Bucket) error) error {
	return g.runBucketChange(ctx, name, bucketBroadcastBytes, func() error { return g.commitBucketUpdate(ctx, request, name, update) })
}

func (g *Gateway) commitBucketUpdate(ctx context.Context, request *object.BucketRequest, name string, update func(*cluster.Bucket) error) error {
	_, err := g.control.UpdateBucket(ctx, request, name, func(bucket *cluster.Bucket) error {
		bucket.HasPendingSettings = true
		return update(bucket)
	})
	err = g.finishBucketCall(ctx, request.GetCall(), err, func(firstError *object.Error) bool {
		return firstError == nil && isUpdateApplied(g.GetMap().Buckets[name], update)
	})
	// The map has the change, whichever attempt of the call made it.
	if bucket := g.GetMap().Buckets[name]; err == nil && bucket != nil {
		if request != nil && request.ObjectKey != "" {
			return convertControlError(g.deliverSettingsForKey(ctx, bucket, request.ObjectKey))
		}
		if err = g.deliverSettings(ctx, bucket); errors.Is(err, object.ErrServiceUnavailable) {
			return object.ErrServiceUnavailable.WithMessage("The change is recorded, and is completed without a retry once every shard is available: %v", err)
		}
	}
	return convertControlError(err)
}

// ResumeBucketOperation finishes or undoes the deletion or change of settings that bucket records.
// Any number of nodes may call it concurrently.
func (g *Gateway) ResumeBucketOperation(ctx context.Context, bucket *cluster.Bucket) error {
	switch {
	case bucket.DeletionAttempt == 0:
		return g.deliverSettings(ctx, bucket)
	case bucket.IsDeletionCanceled:
		return g.undoDeletion(ctx, bucket)
	}
	if err := g.finishDeletion(ctx, object.Caller{}, bucket); !errors.Is(err, object.ErrBucketNotEmpty) {
		return err
	}
	return nil
}

// finishDeletion seals every shard and removes the bucket. If any shard fails, or caller has ended, it cancels the attempt.
func (g *Gateway) finishDeletion(ctx context.Context, caller object.Caller, bucket *cluster.Bucket) error {
	clusterMap, err := g.control.SyncMap(ctx)
	if err != nil || findBucket(clusterMap, bucket) == nil {
		return err
	}
	seal := &object.SealBucket{Attempt: bucket.DeletionAttempt, MapVersion: clusterMap.Version}
	cause := g.broadcastCommand(ctx, bucket, object.Command{SealBucket: seal})
	if cause == nil {
		if cause = g.control.FinishBucketDeletion(ctx, caller, bucket); !isRefusalOfCaller(cause) {
			return cause
		}
	}
	err = g.control.CancelBucketDeletion(ctx, bucket)
	if errors.Is(err, control.ErrNoSuchBucket) {
		return nil
	}
	if err != nil {
		// The reconciler may still finish the attempt, so cause is not its outcome.
		return err
	}
	if err := g.undoDeletion(ctx, bucket); err != nil {
		g.logger.Warn("bucket deletion is left to the reconciler", "bucket", bucket.Name, "error", err)
	}
	return cause
}

func (g *Gateway) undoDeletion(ctx context.Context, bucket *cluster.Bucket) error {
	if err := g.broadcastCommand(ctx, bucket, object.Command{UnsealBucket: &object.UnsealBucket{Attempt: bucket.DeletionAttempt}}); err != nil {
		return err
	}
	if err := g.adoptShardVersioning(ctx, bucket); err != nil {
		return err
	}
	return g.control.FinishBucketUnseal(ctx, bucket)
}

// adoptShardVersioning gives a bucket without versioning the mode that a recovery of the control group has discarded,
// if a shard has applied it. A shard cannot return to cluster.VersioningOff.
func (g *Gateway) adoptShardVersioning(ctx context.Context, bucket *cluster.Bucket) error {
	clusterMap := g.GetMap()
	if !control.IsRecovered(clusterMap) || bucket.GetTargetVersioning() != cluster.VersioningOff {
		return nil
	}
	query := &object.Query{Bucket: bucket.ID, IncludesBucketState: true, List: &object.ListQuery{Kind: object.ListUploads, Limit: 1}}
	var queries []shardclient.ShardQuery
	if err := g.shards.RunAcrossSplits(func(m *cluster.Map) error {
		queries = nil
		for shard := range m.IterateShards {
			queries = append(queries, shardclient.ShardQuery{Target: shardclient.SelectRange(m, shard), Query: query})
		}
		return g.shards.QueryShards(ctx, queries)
	}); err != nil {
		return err
	}
	var states []*object.BucketState
	for _, answered := range queries {
		if answered.Result.Error != nil {
			return answered.Result.Error
		}
		states = append(states, answered.Result.Bucket)
	}
	mode := object.FindNewestVersioning(states)
	if mode == cluster.VersioningOff {
		return nil
	}
	return g.commitBucketUpdate(ctx, nil, bucket.Name, func(current *cluster.Bucket) error {
		if current.ID == bucket.ID && current.GetTargetVersioning() == cluster.VersioningOff {
			current.PendingVersioning = mode
		}
		return nil
	})
}

// deliverSettings returns once every shard has applied bucket.Revision.
func (g *Gateway) deliverSettings(ctx context.Context, bucket *cluster.Bucket) error {
	for deliveryCount := 1; bucket.NeedsDelivery(); deliveryCount++ {
		if err := g.broadcastCommand(ctx, bucket, object.Command{SyncBucket: object.NewSyncBucket(bucket)}); err != nil {
			return err
		}
		if err := g.control.FinishBucketDelivery(ctx, bucket); !errors.Is(err, control.ErrConflict) || deliveryCount == maxDeliveryCount {
			return err
		}
		if bucket.PendingVersioning == cluster.VersioningOff {
			// The later revision has its own delivery. Only a versioning mode is hidden from clients until that ends.
			return nil
		}
		clusterMap, err := g.control.SyncMap(ctx)
		if err != nil {
			return err
		}
		if bucket = findBucket(clusterMap, bucket); bucket == nil {
			return object.ErrNoSuchBucket
		}
	}
	return nil
}

// deliverSettingsForKey waits for deliverSettings at most deliveryWaitTimeout, and then only for the shard of key.
// The delivery continues, and the resumer finishes it after a failure.
func (g *Gateway) deliverSettingsForKey(ctx context.Context, bucket *cluster.Bucket, key string) error {
	delivered := make(chan error, 1)
	g.tasks.Go(func() {
		deliveryCtx, cancel := context.WithTimeout(g.tasks.Context(), resumeTimeout)
		defer cancel()
		delivered <- g.deliverSettings(deliveryCtx, bucket)
	})
	select {
	case err := <-delivered:
		if err == nil {
			return nil
		}
	case <-time.After(deliveryWaitTimeout):
	case <-ctx.Done():
	}
	clusterMap := g.GetMap()
	target := shardclient.SelectRange(clusterMap, clusterMap.LocatePosition(bucket.ComputePosition(key)))
	return g.proposeOnParts(ctx, target, object.Command{Bucket: object.NewBucketState(bucket), SyncBucket: object.NewSyncBucket(bucket)})
}

func (g *Gateway) proposeOnParts(ctx context.Context, target shardclient.Target, template object.Command) error {
	return g.shards.RunOnParts(target, func(part shardclient.Target) error {
		return getResultError(g.shards.ProposeCommand(ctx, part, new(template)))
	})
}

// broadcastCommand commits an idempotent command on every shard and returns the first error.
// An unseal continues after an error, so that one unavailable shard leaves no other shard sealed.
func (g *Gateway) broadcastCommand(ctx context.Context, bucket *cluster.Bucket, template object.Command) error {
	template.Bucket = object.NewBucketState(bucket)
	var group errgroup.Group
	group.SetLimit(shardclient.MaxParallelShardCount)
	var isAborted atomic.Bool
	for _, target := range g.shards.BroadcastCommand(ctx, template) {
		if isAborted.Load() {
			break
		}
		group.Go(func() error {
			if err := g.proposeOnParts(ctx, target, template); err != nil {
				isAborted.Store(template.UnsealBucket == nil)
				return fmt.Errorf("update bucket %q in shard %s: %w", bucket.Name, g.shards.Resolve(target).GetShard(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// checkBucketExists explains a seal. It returns nil while the deletion may still be undone.
func (g *Gateway) checkBucketExists(ctx context.Context, bucket *cluster.Bucket) error {
	clusterMap, err := g.SyncMap(ctx)
	switch {
	case err != nil:
		return err
	case clusterMap.Buckets[bucket.Name] == nil:
		return object.ErrNoSuchBucket
	case findBucket(clusterMap, bucket) == nil:
		return object.ErrServiceUnavailable.WithMessage("Bucket %q was deleted and created again. Retry the request.", bucket.Name)
	}
	return nil
}

// refreshBucket returns a newer record of bucket, whose revision a shard has refused. The node's map then has it too.
func (g *Gateway) refreshBucket(ctx context.Context, bucket *cluster.Bucket) (*cluster.Bucket, error) {
	if current := findBucket(g.GetMap(), bucket); current != nil && current.Revision > bucket.Revision {
		return current, nil
	}
	if err := g.checkBucketExists(ctx, bucket); err != nil {
		return nil, err
	}
	return cmp.Or(findBucket(g.GetMap(), bucket), bucket), nil
}

// findBucket returns the record of bucket in clusterMap, or nil if the name is free or has been reused.
func findBucket(clusterMap *cluster.Map, bucket *cluster.Bucket) *cluster.Bucket {
	if current := clusterMap.Buckets[bucket.Name]; current != nil && current.ID == bucket.ID {
		return current
	}
	return nil
}

func isRefusalOfCaller(err error) bool {
	return errors.Is(err, control.ErrCallerEnded) || errors.Is(err, control.ErrCallerMayHaveEnded)
}

func convertControlError(err error) error {
	var s3Error *object.Error
	switch {
	case err == nil || errors.As(err, &s3Error):
		return err
	case errors.Is(err, control.ErrBucketExists):
		return object.ErrBucketAlreadyOwnedByYou
	case errors.Is(err, control.ErrNoSuchBucket):
		return object.ErrNoSuchBucket
	case errors.Is(err, control.ErrCallerEnded):
		return object.ErrInvalidAccessKeyID
	case errors.Is(err, control.ErrNoSpace):
		return object.ErrInsufficientStorage.WithMessage("The control group refused the change: %v.", err)
	case errors.Is(err, control.ErrInvalidArgument):
		return object.ErrInvalidArgument.WithMessage("The control group refused the change: %v.", err)
	}
	return object.ErrServiceUnavailable.WithMessage("The request needs the control group: %v.", err)
}
