package fragments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	// callTimeout bounds a call that reads only metadata.
	callTimeout = 3 * time.Second
	// checkTimeout bounds the rehash of at most MaxIDCount fragments.
	checkTimeout = 2 * time.Minute
)

// Config configures NewClient.
type Config struct {
	Endpoint *peer.Endpoint
	Maps     shardclient.MapGetter
	// MemoryBytes bounds the sources of the degraded reads that run, unless one alone needs more.
	MemoryBytes int64
	Registerer  prometheus.Registerer
}

// Client is shared by all users of fragments on a node. It keeps no durable state.
type Client struct {
	endpoint *peer.Endpoint
	maps     shardclient.MapGetter
	tasks    *async.TaskGroup
	// degradedMemory admits degraded reads, and hedges those of them whose holder is only late.
	degradedMemory *Budget
	hedges         *semaphore.Weighted
	// sources tracks the calls of FetchMethod, and decoders those of DecodeMethod.
	sources, decoders balancer

	degradedReads, badFragments prometheus.Counter
}

// NewClient returns a client. It starts no goroutine.
func NewClient(config Config) *Client {
	factory := promauto.With(config.Registerer)
	return &Client{
		endpoint: config.Endpoint, maps: config.Maps, tasks: async.NewTaskGroup(),
		degradedMemory: NewBudget(config.MemoryBytes), hedges: semaphore.NewWeighted(maxHedgeCount),
		degradedReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "kavrel_coding_degraded_reads_total", Help: "Reads of coded chunks that were decoded from other fragments.",
		}),
		badFragments: factory.NewCounter(prometheus.CounterOpts{
			Name: "kavrel_coding_bad_fragments_total", Help: "Fragments that this node read and that failed verification.",
		}),
	}
}

// Close waits for all background work. Calls should have ended before.
func (c *Client) Close() { c.tasks.Close() }

// CallWithTimeout calls a method that reads only metadata.
func CallWithTimeout[Request, Response any](ctx context.Context, c *Client, method peer.Method[Request, Response], node cluster.NodeID, request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, c.endpoint, node, request)
}

// isDown is a hint that a call to node would only wait.
func (c *Client) isDown(m *cluster.Map, node cluster.NodeID) bool {
	record := m.Nodes[node]
	return m.IsGone(node) || record != nil && record.IsDown && c.endpoint.IsSuspected(node)
}

// rankNode is lower for a node that is more likely to answer soon.
func (c *Client) rankNode(m *cluster.Map, node cluster.NodeID) int {
	switch record := m.Nodes[node]; {
	case node == c.endpoint.Node():
		return 0
	case record == nil || record.IsDown || c.endpoint.IsSuspected(node):
		return 3
	case c.endpoint.IsSlow(node):
		return 2
	}
	return 1
}

// callAnyVoter returns the first answer of a host of shard.
func callAnyVoter[Request, Response any](ctx context.Context, c *Client, method peer.Method[Request, Response], shard cluster.GroupID, request *Request) (*Response, error) {
	m, failure := c.maps.GetMap(), errors.New("every host is down")
	placement := m.GetPlacement(shard)
	if placement == nil {
		return nil, fmt.Errorf("shard %s is not in this node's map", shard)
	}
	hosts := slices.DeleteFunc(placement.ListHosts(), func(node cluster.NodeID) bool { return c.isDown(m, node) })
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	slices.SortStableFunc(hosts, func(a, b cluster.NodeID) int { return cmp.Compare(c.rankNode(m, a), c.rankNode(m, b)) })
	for _, node := range hosts {
		response, err := CallWithTimeout(ctx, c, method, node, request)
		if err == nil {
			return response, nil
		}
		failure = err
	}
	return nil, fmt.Errorf("read the stripes of shard %s: %w", shard, failure)
}

// ListFragments calls ListMethod on any voter.
func (c *Client) ListFragments(ctx context.Context, request *ListRequest) (*ListResponse, error) {
	return callAnyVoter(ctx, c, ListMethod, request.Shard, request)
}

// GetStripes calls StripesMethod on any voter.
func (c *Client) GetStripes(ctx context.Context, request *StripesRequest) (*StripesResponse, error) {
	return callAnyVoter(ctx, c, StripesMethod, request.Shard, request)
}

// CheckFragments rehashes at most MaxIDCount fragments on node. Without an answer, each state is StateUnknown.
func (c *Client) CheckFragments(ctx context.Context, shard cluster.GroupID, node cluster.NodeID, references ...chunk.Reference) []State {
	return c.callCheck(ctx, node, &CheckRequest{Shard: shard, References: references})
}

// CheckNewFragment is CheckFragments for one fragment, under the pacing of node.
func (c *Client) CheckNewFragment(ctx context.Context, shard cluster.GroupID, node cluster.NodeID, reference chunk.Reference) State {
	return c.callCheck(ctx, node, &CheckRequest{Shard: shard, References: []chunk.Reference{reference}, IsPaced: true})[0]
}

func (c *Client) callCheck(ctx context.Context, node cluster.NodeID, request *CheckRequest) []State {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if !c.isDown(c.maps.GetMap(), node) {
		states, err := CheckMethod.Call(ctx, c.endpoint, node, request)
		if err == nil && len(*states) == len(request.References) {
			return *states
		}
	}
	return make([]State, len(request.References))
}

// reportBadFragment makes node rehash its fragment, in the background. If that is lost, the node's scrub finds it.
func (c *Client) reportBadFragment(shard cluster.GroupID, node cluster.NodeID, reference chunk.Reference) {
	c.badFragments.Inc()
	c.tasks.Go(func() { c.CheckFragments(c.tasks.Context(), shard, node, reference) })
}
