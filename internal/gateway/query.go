package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// Query runs a linearizable Get, Parts or List query. It implements s3api.Backend.
func (g *Gateway) Query(ctx context.Context, bucket *cluster.Bucket, query *object.Query) (*object.QueryResult, error) {
	if err := g.reads.AdmitRequest(); err != nil {
		return nil, err
	}
	defer g.reads.FinishRequest()
	if query.List != nil {
		page, err := g.listEntriesForCaller(ctx, bucket, *query.List, query.Caller)
		return page, g.markRecreation(bucket, err)
	}
	query.BucketRevision = bucket.Revision
	target := shardclient.SelectKey(bucket, query.Key)
	if query.Get != nil {
		result, err := g.lookUpVersion(ctx, target, query, nil)
		return g.checkBucketState(ctx, bucket, result, err)
	}
	result, err := g.shards.Query(ctx, target, query)
	return g.checkBucketState(ctx, bucket, result, err)
}

// checkBucketState passes on the outcome of a query on bucket, unless that bucket has been deleted or changed.
// After object.ErrStaleBucket the node's map has the newer record.
func (g *Gateway) checkBucketState(ctx context.Context, bucket *cluster.Bucket, result *object.QueryResult, err error) (*object.QueryResult, error) {
	if err == nil && result.IsBucketSealed {
		err = g.markRecreation(bucket, g.checkBucketExists(ctx, bucket))
	}
	if err == nil && errors.Is(result.Error, object.ErrStaleBucket) {
		_, err = g.refreshBucket(ctx, bucket)
		err = cmp.Or(err, result.Error.AsError())
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

// markRecreation adds object.ErrStaleBucket to the error of a query on bucket if another bucket now has its name.
func (g *Gateway) markRecreation(bucket *cluster.Bucket, err error) error {
	if current := g.GetMap().Buckets[bucket.Name]; err != nil && current != nil && current.ID != bucket.ID {
		return errors.Join(err, object.ErrStaleBucket)
	}
	return err
}
