package shardclient

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	// MaxParallelShardCount bounds the shards that one request waits for at a time.
	MaxParallelShardCount = 64
	maxBatchQueryCount    = 256
	// maxParallelNodeCount bounds the nodes that one listing asks at a time. A thousand concurrent TLS handshakes
	// starve the client, which then suspects its peers of having failed.
	maxParallelNodeCount = 128
	// batchTimeout bounds a QueryMany. Its shards are then queried one by one, each following its own leader.
	batchTimeout = 2 * time.Second
	// All batches of a large listing may be late, so only the nodes of the last maxStragglerCount are examined.
	maxStragglerCount = 2
)

// Query runs query on the leader of target, linearizably. A refusal is in the result.
func (c *Client) Query(ctx context.Context, target Target, query *object.Query) (*object.QueryResult, error) {
	answer, err := c.queryLeader(ctx, target, shardrpc.Query, &shardrpc.QueryRequest{Query: query})
	return answer.Result, err
}

// QueryWithBody is Query that also asks for the result's first window, unless that is in cachedChunk, which may be nil.
// The caller releases the bodies.
func (c *Client) QueryWithBody(ctx context.Context, target Target, query *object.Query, cachedChunk *chunk.ID) (QueryAnswer, error) {
	return c.queryLeader(ctx, target, shardrpc.QueryWithBody, &shardrpc.QueryRequest{Query: query, CachedChunk: cachedChunk})
}

// QueryAnswer is a result and the unverified bodies, if any, that the leader of Shard on Node sent with it.
type QueryAnswer struct {
	Result *object.QueryResult
	Shard  cluster.GroupID
	Node   cluster.NodeID
	Bodies []*buffer.Buffer
}

func (c *Client) queryLeader(
	ctx context.Context, target Target, method peer.Method[shardrpc.QueryRequest, shardrpc.QueryResponse], request *shardrpc.QueryRequest,
) (answer QueryAnswer, err error) {
	err = c.callLeader(ctx, target, func(ctx context.Context, s *Router, node cluster.NodeID) (shardrpc.Refusal, *shardrpc.Route, error) {
		request.Query = c.addPosition(request.Query, target, s.id)
		confirmation := s.startConfirmation(ctx, node)
		defer confirmation.abandonCalls()
		request.Shard, request.AcceptsUnconfirmed = s.id, confirmation != nil
		response, bodies, err := method.CallWithBodies(ctx, c.endpoint, node, request)
		if err == nil && response.UnconfirmedTerm != 0 && !confirmation.isConfirmed(ctx, node, response) {
			c.metrics.unconfirmedReads.Inc()
			buffer.ReleaseAll(bodies)
			request.AcceptsUnconfirmed = false
			response, bodies, err = method.CallWithBodies(ctx, c.endpoint, node, request)
		}
		if err != nil {
			return 0, nil, err
		}
		if response.Result != nil && response.Result.Error.Is(object.ErrWrongShard) {
			return 0, nil, object.ErrWrongShard
		}
		answer = QueryAnswer{Result: response.Result, Shard: s.id, Node: node, Bodies: bodies}
		return response.Refusal, response.Route, nil
	})
	return answer, err
}

// addPosition returns query, or a copy of it, as a request to shard.
func (c *Client) addPosition(query *object.Query, target Target, shard cluster.GroupID) *object.Query {
	if position := c.getPosition(target, shard); position != query.Position {
		query = new(*query)
		query.Position = position
	}
	return query
}

// ShardQuery is one element of a call of QueryShards.
type ShardQuery struct {
	Target Target
	// shard is the one that the batch asks.
	shard  cluster.GroupID
	Query  *object.Query
	Result *object.QueryResult
}

// QueryShards sets the result of every query, with one request per leading node, or fails.
func (c *Client) QueryShards(ctx context.Context, queries []ShardQuery) error {
	queriesByNode := map[cluster.NodeID][]*ShardQuery{}
	for index := range queries {
		router := c.Resolve(queries[index].Target)
		queries[index].shard = router.id
		node, _ := router.selectPath()
		queriesByNode[node] = append(queriesByNode[node], &queries[index])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelNodeCount)
	var pendingCount atomic.Int32
	for node, nodeQueries := range queriesByNode {
		for batch := range slices.Chunk(nodeQueries, maxBatchQueryCount) {
			pendingCount.Add(1)
			group.Go(func() error {
				if node != 0 && !c.IsAvoided(node) {
					c.queryNode(ctx, node, batch, &pendingCount)
				}
				pendingCount.Add(-1)
				return c.queryUnanswered(ctx, batch)
			})
		}
	}
	return group.Wait()
}

// queryNode sets the results of those queries that node answers. pendingCount counts the unanswered batches.
func (c *Client) queryNode(ctx context.Context, node cluster.NodeID, queries []*ShardQuery, pendingCount *atomic.Int32) {
	request := &shardrpc.QueryManyRequest{Requests: make([]shardrpc.QueryRequest, len(queries))}
	for index, q := range queries {
		request.Requests[index] = shardrpc.QueryRequest{Shard: q.shard, Query: c.addPosition(q.Query, q.Target, q.shard)}
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	ctx, stopWatch := c.watchCall(ctx, node, func(context.Context) bool {
		if pendingCount.Load() <= maxStragglerCount {
			for _, q := range queries {
				c.getRouter(q.shard).ExamineNode(node)
			}
		}
		return false
	})
	defer stopWatch()
	batch, err := shardrpc.QueryMany.Call(ctx, c.endpoint, node, request)
	if err != nil || len(batch.Responses) != len(queries) {
		return
	}
	for index, response := range batch.Responses {
		if c.getRouter(queries[index].shard).recordResponse(node, response.Refusal, response.Route) == nil && !response.Result.Error.Is(object.ErrWrongShard) {
			queries[index].Result = response.Result
		}
	}
}

func (c *Client) queryUnanswered(ctx context.Context, queries []*ShardQuery) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxParallelShardCount)
	for _, q := range queries {
		if q.Result == nil {
			group.Go(func() (err error) {
				q.Result, err = c.Query(ctx, q.Target, q.Query)
				return err
			})
		}
	}
	return group.Wait()
}
