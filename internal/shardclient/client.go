// Package shardclient calls the leaders of shards. It resolves a target to a shard at each attempt, predicts and caches
// routes, avoids slow nodes and bounds its retries. It keeps no durable state, and all that it caches is a hint.
package shardclient

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
)

// MapGetter returns the node's copy of the cluster map, or nil before the node has joined a cluster.
type MapGetter interface{ GetMap() *cluster.Map }

// Config configures New.
type Config struct {
	Endpoint   *peer.Endpoint
	Maps       MapGetter
	Clock      cluster.Clock
	Registerer prometheus.Registerer
}

// Client is shared by all callers of a node. Its methods are safe for concurrent use.
type Client struct {
	endpoint  *peer.Endpoint
	maps      MapGetter
	clock     cluster.Clock
	metrics   metrics
	tasks     *async.TaskGroup
	startTime time.Time

	leaderWaits leaderWaits
	// routers maps a cluster.GroupID to its *Router.
	routers      sync.Map
	epochSamples epochSamples
	routeFetches *async.Coalescer[cluster.GroupID, struct{}]
}

type metrics struct{ retries, timeouts, unconfirmedReads prometheus.Counter }

// New returns a client. It starts no goroutine and needs no map until the first call.
func New(config Config) *Client {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	tasks := async.NewTaskGroup()
	return &Client{
		endpoint: config.Endpoint, maps: config.Maps, clock: config.Clock, tasks: tasks, startTime: time.Now(),
		routeFetches: async.NewCoalescer[cluster.GroupID, struct{}](tasks),
		metrics: metrics{
			retries:          newCounter("kavrel_gateway_retries_total", "Shard requests repeated after a failure or a refusal."),
			timeouts:         newCounter("kavrel_gateway_shard_timeouts_total", "Shard requests that failed after their retries."),
			unconfirmedReads: newCounter("kavrel_gateway_unconfirmed_reads_total", "Queries repeated with ReadIndex because a voter did not confirm the leader in time."),
		},
	}
}

// Close waits for all background work. Calls should have ended before.
func (c *Client) Close() { c.tasks.Close() }

// GetUptime is a monotonic clock that fits in an atomic integer.
func (c *Client) GetUptime() time.Duration { return time.Since(c.startTime) }
