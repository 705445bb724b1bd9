package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	maxBatchQueryCount = 256
	// maxParallelNodeCount bounds the nodes that one listing asks at a time. A thousand concurrent TLS handshakes
	// starve the gateway, which then suspects its peers of having failed.
	maxParallelNodeCount = 128
	// batchTimeout bounds a QueryMany. Its shards are then queried one by one, each following its own leader.
	batchTimeout = 2 * time.Second
	// All batches of a large listing may be late, so only the nodes of the last maxStragglerCount are examined.
	maxStragglerCount = 2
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
	shard := g.locateKey(bucket, query.Key)
	if query.Get != nil {
		result, err := g.lookUpVersion(ctx, shard, query, nil)
		return g.checkBucketState(ctx, bucket, result, err)
	}
	result, err := g.QueryShard(ctx, shard.id, query)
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

// QueryShard runs any query on shard, linearizably. A refusal is in the result.
func (g *Gateway) QueryShard(ctx context.Context, shard cluster.GroupID, query *object.Query) (*object.QueryResult, error) {
	if err := g.checkShard(shard); err != nil {
		return nil, err
	}
	answer, err := g.getRouter(shard).queryLeader(ctx, shardrpc.Query, &shardrpc.QueryRequest{Shard: shard, Query: query})
	return answer.result, err
}

// queryAnswer is a result and the unverified body, if any, that node sent with it.
type queryAnswer struct {
	result *object.QueryResult
	node   cluster.NodeID
	bodies []*buffer.Buffer
}

func (s *shardRouter) queryLeader(
	ctx context.Context, method peer.Method[shardrpc.QueryRequest, shardrpc.QueryResponse], request *shardrpc.QueryRequest,
) (answer queryAnswer, err error) {
	err = s.callLeader(ctx, func(ctx context.Context, node cluster.NodeID) (shardrpc.Refusal, *shardrpc.Route, error) {
		confirmation := s.startConfirmation(ctx, node)
		defer confirmation.abandonCalls()
		request.AcceptsUnconfirmed = confirmation != nil
		response, bodies, err := method.CallWithBodies(ctx, s.gateway.endpoint, node, request)
		if err == nil && response.UnconfirmedTerm != 0 && !confirmation.isConfirmed(ctx, node, response) {
			s.gateway.metrics.unconfirmedReads.Inc()
			buffer.ReleaseAll(bodies)
			request.AcceptsUnconfirmed = false
			response, bodies, err = method.CallWithBodies(ctx, s.gateway.endpoint, node, request)
		}
		if err != nil {
			return 0, nil, err
		}
		answer = queryAnswer{result: response.Result, node: node, bodies: bodies}
		return response.Refusal, response.Route, nil
	})
	return answer, err
}

// shardQuery is one element of a call of queryShards.
type shardQuery struct {
	shard  cluster.GroupID
	query  *object.Query
	result *object.QueryResult
}

// queryShards sets the result of every query, with one request per leading node, or fails.
func (g *Gateway) queryShards(ctx context.Context, queries []shardQuery) error {
	queriesByNode := map[cluster.NodeID][]*shardQuery{}
	for index := range queries {
		node, _ := g.getRouter(queries[index].shard).selectPath()
		queriesByNode[node] = append(queriesByNode[node], &queries[index])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelNodeCount)
	var pendingCount atomic.Int32
	for node, nodeQueries := range queriesByNode {
		for batch := range slices.Chunk(nodeQueries, maxBatchQueryCount) {
			pendingCount.Add(1)
			group.Go(func() error {
				if node != 0 && !g.isAvoided(node) {
					g.queryNode(ctx, node, batch, &pendingCount)
				}
				pendingCount.Add(-1)
				return g.queryUnanswered(ctx, batch)
			})
		}
	}
	return group.Wait()
}

// queryNode sets the results of those queries that node answers. pendingCount counts the unanswered batches.
func (g *Gateway) queryNode(ctx context.Context, node cluster.NodeID, queries []*shardQuery, pendingCount *atomic.Int32) {
	request := &shardrpc.QueryManyRequest{Requests: make([]shardrpc.QueryRequest, len(queries))}
	for index, q := range queries {
		request.Requests[index] = shardrpc.QueryRequest{Shard: q.shard, Query: q.query}
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	ctx, stopWatch := g.watchCall(ctx, node, func(context.Context) bool {
		if pendingCount.Load() <= maxStragglerCount {
			for _, q := range queries {
				g.getRouter(q.shard).examineNode(node)
			}
		}
		return false
	})
	defer stopWatch()
	batch, err := shardrpc.QueryMany.Call(ctx, g.endpoint, node, request)
	if err != nil || len(batch.Responses) != len(queries) {
		return
	}
	for index, response := range batch.Responses {
		if g.getRouter(queries[index].shard).recordResponse(node, response.Refusal, response.Route) == nil {
			queries[index].result = response.Result
		}
	}
}

func (g *Gateway) queryUnanswered(ctx context.Context, queries []*shardQuery) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelShardCount)
	for _, q := range queries {
		if q.result == nil {
			group.Go(func() (err error) {
				q.result, err = g.QueryShard(ctx, q.shard, q.query)
				return err
			})
		}
	}
	return group.Wait()
}
