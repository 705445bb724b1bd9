package gateway

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/gateway/spool"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// Nodes 1 to 3 are the initial voters, nodes 4 and 5 have no replica, and node 6 runs the gateway.
	storageNodeCount = 5
	testChunkSize    = 64 << 10
	testMemoryBytes  = 32 << 20
	// readIndexName is the key of callCounts for the queries that a leader confirms itself.
	readIndexName = "read-index"
	// readBytesName is the key of callCounts for the bytes of bodies in responses.
	readBytesName = "read-bytes"
	// storeBytesName is the key of callCounts for the bytes of bodies in StoreBody requests.
	storeBytesName = "store-bytes"
)

// fakeCluster serves the replica methods from one real state machine per shard, without Raft.
type fakeCluster struct {
	*transporttest.Cluster
	t           *testing.T
	gateway     *Gateway
	bucket      *cluster.Bucket
	spoolVolume *disktest.FileSystem

	mu       sync.Mutex
	database *pebble.DB
	shards   []*fakeShard
	nodes    map[cluster.NodeID]*fakeNode
	index    uint64
	// callCounts is keyed by method name.
	callCounts map[string]int
	// afterApply, unless nil, runs after each proposal. Its error replaces the response.
	afterApply func(*object.Command) error
}

type fakeShard struct {
	machine    *shard.Machine
	membership cluster.Membership
	leader     cluster.NodeID
	// staleLeader reports itself as the leader, regardless of leader.
	staleLeader cluster.NodeID
	// refusal, unless nil, is the result of each proposal, which is then not applied.
	refusal *object.Error
}

type fakeNode struct {
	bodies map[chunk.ID][]byte
	// delays is keyed by method name.
	delays map[string]time.Duration
	// Each StoreBody call occupies the node for storeTime. busyUntil is the end of that queue.
	storeTime time.Duration
	busyUntil time.Time
	stager    atomic.Pointer[replica.Stager]
	isFull    bool
	term      uint64
}

func runCluster(t *testing.T, shardCount, chunkSize int, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		store, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), Directory: "metadata", MemoryBytes: 32 << 20, Logger: logger})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		c := &fakeCluster{
			Cluster: transporttest.NewCluster(t, storageNodeCount+1, func(_ int, config *transport.Config) { config.MemoryBytes = 256 << 20 }),
			t:       t, database: store.DB, nodes: map[cluster.NodeID]*fakeNode{}, callCounts: map[string]int{},
			bucket: &cluster.Bucket{ID: 7, Name: "photos", Revision: 1}, spoolVolume: disktest.New(),
		}
		clusterMap := *c.Maps.GetMap()
		clusterMap.ClusterVersion = cluster.SupportedVersion
		clusterMap.ChunkSize, clusterMap.Buckets = chunkSize, map[string]*cluster.Bucket{c.bucket.Name: c.bucket}
		for index := range shardCount {
			nodes := []cluster.NodeID{cluster.NodeID(index%3 + 1), cluster.NodeID((index+1)%3 + 1), cluster.NodeID((index+2)%3 + 1)}
			clusterMap.Shards = append(clusterMap.Shards, &cluster.Placement{Nodes: nodes, StartPosition: math.MaxUint64 / uint64(shardCount) * uint64(index)})
			machine := shard.NewMachine(cluster.GroupID(index))
			require.NoError(t, machine.Load(c.database))
			c.shards = append(c.shards, &fakeShard{machine: machine, membership: cluster.NewMembership(nodes), leader: nodes[0]})
		}
		c.Maps.SetMap(&clusterMap)
		for _, endpoint := range c.Endpoints[:storageNodeCount] {
			c.serveNode(endpoint)
		}
		shards := shardclient.New(shardclient.Config{Endpoint: c.Endpoints[storageNodeCount], Maps: c.Maps, Registerer: prometheus.NewRegistry()})
		t.Cleanup(shards.Close)
		c.gateway = New(Config{
			Shards: shards, Endpoint: c.Endpoints[storageNodeCount], Control: &fakeControl{maps: c.Maps},
			Spool:       spool.Open(spool.Config{FileSystem: c.spoolVolume, Directory: "/spool", Logger: logger}),
			MemoryBytes: testMemoryBytes, Logger: logger, Registerer: prometheus.NewRegistry(),
		})
		t.Cleanup(func() {
			c.gateway.Close()
			for _, a := range []*admission.Limiter{c.gateway.reads, c.gateway.writes} {
				require.Zero(t, a.Memory.GetUsedBytes())
				require.Zero(t, a.GetActiveCount())
			}
			require.Zero(t, c.gateway.transferMemory.GetUsedBytes())
			require.True(t, c.gateway.forwardedBytes.TryAcquire(testMemoryBytes/32))
			require.Zero(t, c.gateway.storingChunkCount.Load())
			if c.gateway.spool.GetFileBytes() > 0 {
				time.Sleep(time.Minute)
				require.Zero(t, c.gateway.spool.GetFileBytes())
			}
			require.Zero(t, c.gateway.windowMemory.usedBytes.Load())
			require.Zero(t, c.gateway.backlog.GetUsedBytes())
		})
		test(t, c)
	})
}

// modify runs change with exclusive access to the fake's state.
func (c *fakeCluster) modify(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *fakeCluster) setDelay(method string, delay time.Duration, nodes ...cluster.NodeID) {
	c.modify(func() {
		for _, node := range nodes {
			c.nodes[node].delays[method] = delay
		}
	})
}

func (c *fakeCluster) getCallCount(method string) (count int) {
	c.modify(func() { count = c.callCounts[method] })
	return count
}

func (c *fakeCluster) getBodyCount(node cluster.NodeID) (count int) {
	c.modify(func() { count = len(c.nodes[node].bodies) })
	return count
}

// apply requires c.mu.
func (c *fakeCluster) apply(id cluster.GroupID, command *object.Command) *object.Result {
	batch := c.database.NewIndexedBatch()
	c.index++
	result, _, err := c.shards[id].machine.Apply(batch, c.index, c.shards[id].membership, command)
	if err := errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		c.t.Error(err)
	}
	return result
}

// closeEpochs closes every open epoch of shard 0. It requires c.mu.
func (c *fakeCluster) closeEpochs() {
	for range shard.OpenEpochCount {
		c.apply(0, &object.Command{AdvanceEpoch: &object.AdvanceEpoch{From: c.shards[0].machine.GetState().Epoch}})
	}
}

// replaceVoters moves shard 0 to nodes 3, 4 and 5, with node 3 as its leader.
func (c *fakeCluster) replaceVoters() {
	c.modify(func() {
		c.shards[0].leader = 3
		c.shards[0].membership = cluster.Membership{
			Generation: 2,
			Voters:     []cluster.ReplicaID{cluster.NewReplicaID(3, 1), cluster.NewReplicaID(4, 2), cluster.NewReplicaID(5, 2)},
		}
	})
}

func (s *fakeShard) getRoute(node cluster.NodeID) (*shardrpc.Route, shardrpc.Refusal) {
	if s.membership.FindMember(node) == 0 {
		return nil, shardrpc.RefusalNoReplica
	}
	state := s.machine.GetState()
	route := &shardrpc.Route{Membership: s.membership, Leader: s.membership.FindMember(s.leader), Epoch: state.Epoch, OldestOpenEpoch: state.OldestOpenEpoch}
	if s.staleLeader == node {
		route.Leader = s.membership.FindMember(node)
	} else if s.leader != node {
		return route, shardrpc.RefusalNotLeader
	}
	return route, shardrpc.RefusalNone
}

// serveMethod runs handler under c.mu and delays its response, so that the response is as old as possible.
func serveMethod[Request, Response any](
	c *fakeCluster, endpoint *peer.Endpoint, method peer.Method[Request, Response],
	handler func(request *Request, bodies []*buffer.Buffer) (response *Response, parts [][]byte, err error),
) {
	method.HandleWithBodies(endpoint, wrapHandler(c, endpoint, method, handler))
}

func wrapHandler[Request, Response any](
	c *fakeCluster, endpoint *peer.Endpoint, method peer.Method[Request, Response],
	handler func(request *Request, bodies []*buffer.Buffer) (response *Response, parts [][]byte, err error),
) peer.BodyHandler[Request, Response] {
	return func(ctx context.Context, _ cluster.NodeID, request *Request, bodies []*buffer.Buffer) (*Response, []*buffer.Buffer, error) {
		c.mu.Lock()
		c.callCounts[method.Name]++
		node := c.nodes[endpoint.Node()]
		delay := node.delays[method.Name]
		if method.Name == shardrpc.StoreBody.Name {
			queueDelay := max(time.Until(node.busyUntil), 0) + node.storeTime
			node.busyUntil, delay = time.Now().Add(queueDelay), delay+queueDelay
		}
		response, parts, err := handler(request, bodies)
		var responseBodies []*buffer.Buffer
		for _, part := range parts {
			responseBodies = append(responseBodies, buffer.Copy(part))
			c.callCounts[readBytesName] += len(part)
		}
		c.mu.Unlock()
		if delay > 0 && !async.Sleep(ctx, delay) {
			err = errors.Join(err, ctx.Err())
		}
		return response, responseBodies, err
	}
}

func (n *fakeNode) readRanges(id chunk.ID, ranges []chunk.Range) (parts [][]byte) {
	body := n.bodies[id]
	if body == nil {
		return nil
	}
	if ranges == nil {
		return [][]byte{body}
	}
	for _, r := range ranges {
		parts = append(parts, body[min(r.Start, len(body)):min(r.End, len(body))])
	}
	return parts
}

func (c *fakeCluster) serveNode(endpoint *peer.Endpoint) {
	id, node := endpoint.Node(), &fakeNode{bodies: map[chunk.ID][]byte{}, delays: map[string]time.Duration{}, term: 1}
	c.nodes[id] = node
	runQuery := func(request *shardrpc.QueryRequest, _ []*buffer.Buffer) (response *shardrpc.QueryResponse, _ [][]byte, err error) {
		response = &shardrpc.QueryResponse{}
		if response.Route, response.Refusal = c.shards[request.Shard].getRoute(id); response.Refusal == shardrpc.RefusalNone {
			response.Result, err = shard.Query(c.database, request.Shard, request.Query)
			if request.AcceptsUnconfirmed {
				response.UnconfirmedTerm = node.term
			} else {
				c.callCounts[readIndexName]++
			}
		}
		return response, nil, err
	}
	serveMethod(c, endpoint, shardrpc.Query, runQuery)
	serveMethod(c, endpoint, shardrpc.GetTerm, func(request *shardrpc.RouteRequest, _ []*buffer.Buffer) (*shardrpc.TermResponse, [][]byte, error) {
		return &shardrpc.TermResponse{Replica: c.shards[request.Shard].membership.FindMember(id), Term: node.term}, nil, nil
	})
	serveMethod(c, endpoint, shardrpc.QueryWithBody, func(request *shardrpc.QueryRequest, _ []*buffer.Buffer) (*shardrpc.QueryResponse, [][]byte, error) {
		response, body, err := runQuery(request, nil)
		if result := response.Result; result != nil && len(result.Extents) > 0 {
			if window := result.GetFirstWindow(); request.CachedChunk == nil || *request.CachedChunk != window.Reference.ID {
				body = node.readRanges(window.Reference.ID, planWindowRead(window, nil).ranges)
			}
		}
		return response, body, err
	})
	serveMethod(c, endpoint, shardrpc.QueryMany, func(request *shardrpc.QueryManyRequest, _ []*buffer.Buffer) (*shardrpc.QueryManyResponse, [][]byte, error) {
		batch := &shardrpc.QueryManyResponse{}
		for index := range request.Requests {
			response, _, err := runQuery(&request.Requests[index], nil)
			if err != nil {
				return nil, nil, err
			}
			batch.Responses = append(batch.Responses, *response)
		}
		return batch, nil, nil
	})
	serveMethod(c, endpoint, shardrpc.GetRoute, func(request *shardrpc.RouteRequest, _ []*buffer.Buffer) (*shardrpc.RouteResponse, [][]byte, error) {
		route, _ := c.shards[request.Shard].getRoute(id)
		return &shardrpc.RouteResponse{Route: route}, nil, nil
	})
	serveMethod(c, endpoint, shardrpc.Propose, func(request *shardrpc.ProposeRequest, _ []*buffer.Buffer) (response *shardrpc.ProposeResponse, _ [][]byte, err error) {
		response = &shardrpc.ProposeResponse{}
		if response.Route, response.Refusal = c.shards[request.Shard].getRoute(id); response.Refusal == shardrpc.RefusalNone {
			if refusal := c.shards[request.Shard].refusal; refusal != nil {
				response.Result = &object.Result{Error: refusal}
			} else if response.Result = c.apply(request.Shard, request.Command); c.afterApply != nil {
				err = c.afterApply(request.Command)
			}
		}
		return response, nil, err
	})
	storeBody := wrapHandler(c, endpoint, shardrpc.StoreBody, func(request *shardrpc.StoreRequest, bodies []*buffer.Buffer) (*shardrpc.StoreResponse, [][]byte, error) {
		member := c.shards[request.Shard].membership.FindMember(id)
		var route *shardrpc.Route
		if request.IsPredicted {
			route, _ = c.shards[request.Shard].getRoute(id)
		}
		switch {
		case member == 0:
			return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalNoReplica}, nil, nil
		case request.IsPredicted && !route.IsEpochOpen(request.Reference.ID.Epoch()):
			return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalWrongEpoch, Route: route}, nil, nil
		case node.isFull:
			return &shardrpc.StoreResponse{Refusal: shardrpc.RefusalDiskFull, Route: route}, nil, nil
		}
		node.bodies[request.Reference.ID] = append([]byte{}, bodies[0].Bytes()...)
		return &shardrpc.StoreResponse{Receipt: member, Route: route}, nil, request.Reference.Verify(bodies[0].Bytes())
	})
	node.stager.Store(replica.StartStager(endpoint, testMemoryBytes))
	shardrpc.StoreBody.HandleWithBodies(endpoint, func(ctx context.Context, from cluster.NodeID, request *shardrpc.StoreRequest, bodies []*buffer.Buffer) (response *shardrpc.StoreResponse, _ []*buffer.Buffer, err error) {
		c.modify(func() { c.callCounts[storeBytesName] += bodies[0].Len() })
		if request.Reference.IsSealed() {
			c.t.Error("a store request has the key of its body")
		}
		err = node.stager.Load().StoreVerified(ctx, from, request, bodies[0], func(body *buffer.Buffer) error {
			response, _, err = storeBody(ctx, from, request, []*buffer.Buffer{body})
			return err
		})
		return response, nil, err
	})
	serveMethod(c, endpoint, shardrpc.ReadBody, func(request *shardrpc.ReadRequest, _ []*buffer.Buffer) (*shardrpc.BodyResponse, [][]byte, error) {
		if body := node.readRanges(request.ID, request.Ranges); body != nil {
			return nil, body, nil
		}
		return &shardrpc.BodyResponse{Refusal: shardrpc.RefusalMissingBody}, nil, nil
	})
	serveMethod(c, endpoint, shardrpc.ReportBadBody, func(*shardrpc.BodyRequest, []*buffer.Buffer) (*peer.Empty, [][]byte, error) {
		return nil, nil, nil
	})
}

// fakeControl changes the shared map directly. Its callers must not change buckets concurrently.
type fakeControl struct{ maps *transporttest.MapSource }

func (f *fakeControl) GetMap() *cluster.Map { return f.maps.GetMap() }

func (f *fakeControl) WatchMap() (*cluster.Map, <-chan struct{}) { return f.maps.WatchMap() }

func (f *fakeControl) SyncMap(context.Context) (*cluster.Map, error) { return f.GetMap(), nil }

func (f *fakeControl) setBucket(name string, bucket *cluster.Bucket) {
	updated := *f.GetMap()
	updated.Buckets = maps.Clone(updated.Buckets)
	if updated.Buckets[name] = bucket; bucket == nil {
		delete(updated.Buckets, name)
	}
	f.maps.SetMap(&updated)
}

func (f *fakeControl) changeBucket(name string, change func(*cluster.Bucket)) *cluster.Bucket {
	bucket := *f.GetMap().Buckets[name]
	bucket.Revision++
	change(&bucket)
	f.setBucket(name, &bucket)
	return &bucket
}

func (f *fakeControl) RecordCall(context.Context, *object.Call, control.CallResult) error {
	return control.ErrUnsupported
}

func (f *fakeControl) CreateBucket(_ context.Context, _ *object.BucketRequest, template cluster.Bucket) (*cluster.Bucket, error) {
	f.setBucket(template.Name, &template)
	return &template, nil
}

func (f *fakeControl) UpdateBucket(_ context.Context, _ *object.BucketRequest, name string, modify func(*cluster.Bucket) error) (updated *cluster.Bucket, err error) {
	updated = f.changeBucket(name, func(b *cluster.Bucket) { err = modify(b) })
	return updated, err
}

func (f *fakeControl) BeginBucketDeletion(_ context.Context, _ object.Caller, bucket *cluster.Bucket, _ uint64) (*cluster.Bucket, error) {
	return f.changeBucket(bucket.Name, func(b *cluster.Bucket) { b.DeletionAttempt = b.Revision }), nil
}

func (f *fakeControl) FinishBucketDeletion(_ context.Context, _ object.Caller, bucket *cluster.Bucket) error {
	f.setBucket(bucket.Name, nil)
	return nil
}

func (f *fakeControl) CancelBucketDeletion(_ context.Context, bucket *cluster.Bucket) error {
	f.changeBucket(bucket.Name, func(b *cluster.Bucket) { b.IsDeletionCanceled = true })
	return nil
}

func (f *fakeControl) FinishBucketUnseal(_ context.Context, bucket *cluster.Bucket) error {
	f.changeBucket(bucket.Name, func(b *cluster.Bucket) { b.DeletionAttempt, b.IsDeletionCanceled = 0, false })
	return nil
}

func (f *fakeControl) FinishBucketDelivery(_ context.Context, bucket *cluster.Bucket) error {
	f.changeBucket(bucket.Name, func(b *cluster.Bucket) {
		b.Versioning, b.PendingVersioning, b.HasPendingSettings = b.GetTargetVersioning(), 0, false
	})
	return nil
}
