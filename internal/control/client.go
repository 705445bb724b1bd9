package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
)

const (
	// requestTimeout bounds all attempts of one request to the control group, and attemptTimeout each of them.
	requestTimeout = 10 * time.Second
	attemptTimeout = 4 * time.Second
	// callTimeout bounds a call that the other node answers without waiting for a third.
	callTimeout   = 3 * time.Second
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// maxMinIndexAge is far less than the control group needs to apply maxOutcomeCount requests.
	maxMinIndexAge = 100 * time.Millisecond
)

var (
	errNoLeader      = errors.New("no node is the leader")
	errRecoveryTaken = errors.New("the node had to take a recovery first")
)

// Client reads and changes the cluster map through the control leader. Its methods work on any node and are safe for
// concurrent use. A change that returns nil is visible in GetMap. After ErrUnavailable its outcome is unknown.
type Client struct {
	*localNode
	syncRequests       chan chan error
	settlementRequests chan settlementRequest

	mu sync.Mutex
	// leaderHint is the node that last answered for the control group.
	leaderHint cluster.NodeID
	// minIndex is the last leaderResponse.MinIndex, and minIndexTime the time of its arrival.
	minIndex     uint64
	minIndexTime time.Time
}

// SyncMap returns a map that includes every change committed before the call, or ErrUnavailable.
// Concurrent callers share one request. A leader whose state has a mismatch does not answer it.
func (c *Client) SyncMap(ctx context.Context) (*cluster.Map, error) {
	// The caller may first have to wait for a read that began earlier.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result := make(chan error, 1)
	for requests := c.syncRequests; ; requests = nil {
		select {
		case requests <- result:
		case err := <-result:
			if err != nil {
				return nil, err
			}
			return c.GetMap(), nil
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		case <-c.ctx.Done():
			return nil, fmt.Errorf("%w: the node is stopping", ErrUnavailable)
		}
	}
}

// runSyncs serves all waiting callers of SyncMap with one read. A caller that arrives during a read waits for
// the next, because this one may miss a change that the caller knows about.
func (c *Client) runSyncs() {
	for {
		results := receiveAll(c.ctx, c.syncRequests)
		if results == nil {
			return
		}
		err := c.callLeader(c.ctx, leaderRequest{ReadsRecords: true})
		for _, result := range results {
			result <- err
		}
	}
}

// execute commits change exactly once, however often it has to be sent, and returns its refusal.
func (c *Client) execute(ctx context.Context, change *command) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := c.identifyRequest(ctx, change)
	if err == nil {
		err = c.callLeader(ctx, leaderRequest{Command: change})
	}
	// The recovery has discarded the change, if a leader that is not excluded yet has made it.
	if c.GetExclusion() != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, ErrExcluded)
	}
	if errors.Is(err, ErrRequestExpired) {
		// It is no refusal of the change, which an earlier copy of the request may have made.
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return err
}

// identifyRequest sets the fields by which the control group recognizes or refuses a second copy of change.
func (c *Client) identifyRequest(ctx context.Context, change *command) error {
	// Settlements are idempotent, and too many to remember.
	if change.Settle != nil || change.SettleMany != nil {
		return nil
	}
	change.RequestID = rand.Uint64N(math.MaxUint64) + 1
	if m := c.GetMap(); m == nil || m.ClusterVersion < cluster.Version5 {
		change.Caller = object.Caller{}
		return nil
	}
	if _, age := c.getMinIndex(); age > maxMinIndexAge {
		if err := c.callLeader(ctx, leaderRequest{}); err != nil {
			return err
		}
	}
	change.MinIndex, _ = c.getMinIndex()
	return nil
}

func (c *Client) getMinIndex() (index uint64, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.minIndex, time.Since(c.minIndexTime)
}

func (c *Client) executeAndConfirm(ctx context.Context, change *command) error {
	err := c.execute(ctx, change)
	// The attempt that made the change may not have waited for the other nodes yet.
	if err == nil || errors.Is(err, ErrCallRepeated) {
		c.confirmOnLiveNodes(ctx)
	}
	return err
}

// callLeader sends request to the control leader and installs the map that comes with the answer.
func (c *Client) callLeader(ctx context.Context, request leaderRequest) error {
	if c.GetMap() == nil {
		return ErrNotInitialized
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		response, err := c.tryControlNodes(ctx, request)
		if err == nil {
			err = c.installFromControlGroup(ctx, response.Delta)
		}
		if err == nil && response.Refusal != nil {
			return response.Refusal
		}
		if err == nil {
			return nil
		}
		if c.ctx.Err() != nil || c.IsRemoved() || errors.Is(err, object.ErrRequestAbandoned) || !async.Sleep(ctx, delay) {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
}

// tryControlNodes asks each node that may lead once, and follows their hints.
func (c *Client) tryControlNodes(ctx context.Context, request leaderRequest) (*leaderResponse, error) {
	m := c.GetMap()
	request.Caller = c.self.ID
	request.setPosition(m.GetPosition())
	queue := append([]cluster.NodeID{c.getLeaderHint()}, m.Control.ListHosts()...)
	tried := []cluster.NodeID{0}
	lastError := errNoLeader
	for len(queue) > 0 && ctx.Err() == nil {
		node := queue[0]
		queue = queue[1:]
		if slices.Contains(tried, node) || c.services.Endpoint.IsSuspected(node) {
			continue
		}
		tried = append(tried, node)
		if request.Command != nil {
			if _, err := object.CheckAbandonment(ctx); err != nil {
				return nil, err
			}
		}
		response, err := callNode(ctx, c.localNode, leaderMethod, node, attemptTimeout, &request)
		if err == nil && !response.IsServed && response.Leader != 0 && c.services.Endpoint.IsSuspected(response.Leader) {
			response, err = callNode(peer.WithRelay(ctx, response.Leader, node), c.localNode, leaderMethod, response.Leader, attemptTimeout, &request)
		}
		switch {
		case err != nil:
			lastError = err
		case response.SenderRefusal != nil:
			c.fail(response.SenderRefusal)
			return nil, response.SenderRefusal
		case response.Delta != nil && !response.IsServed:
			return nil, cmp.Or(c.installFromControlGroup(ctx, response.Delta), errRecoveryTaken)
		case response.IsServed:
			c.mu.Lock()
			if c.leaderHint = node; response.MinIndex != 0 {
				c.minIndex, c.minIndexTime = response.MinIndex, time.Now()
			}
			c.mu.Unlock()
			return response, nil
		default:
			queue = slices.Insert(queue, 0, response.Leader)
		}
	}
	return nil, lastError
}

// getLeaderHint returns the node that probably leads the control group, or zero.
func (c *Client) getLeaderHint() cluster.NodeID {
	if group := c.getControlGroup(); group != nil {
		return group.GetStatus().Leader.Node()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leaderHint
}

func (c *Client) reportLiveness(ctx context.Context, nodes []cluster.NodeID) {
	// The detector repeats the report until the map agrees, so one pass is enough.
	if _, err := c.tryControlNodes(ctx, leaderRequest{ReportedNodes: nodes}); err != nil {
		c.config.Logger.Debug("report liveness", "error", err)
	}
}
