package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	// A copy is timely if it finishes within twice the duration of its quorum, or minCopyLag, after that quorum.
	minCopyLag = 10 * time.Millisecond
	// maxBackpressure bounds the wait of one chunk for copies that do not fit in the backlog.
	maxBackpressure = time.Second
)

var errNoQuorum = errors.New("too few replicas have stored the chunk")

// storedChunk is a chunk with receipts from the replicas of shard.
type storedChunk struct {
	chunk.Stored
	shard *shardclient.Router
}

// listReceipts returns the receipts that count in shard. The replicas of two shards can have equal IDs.
func (c *storedChunk) listReceipts(shard cluster.GroupID) []cluster.ReplicaID {
	if shard != c.shard.GetShard() {
		return nil
	}
	return c.Receipts
}

// bodyStore sends one chunk to the replicas of its shard. Exactly one of waitForQuorum and abandon must be called.
type bodyStore struct {
	gateway *Gateway
	target  shardclient.Target
	// shard is the one that the copies go to, and that the receipts are from.
	shard *shardclient.Router
	// body and forwarder are borrowed until the store ends. Each copy has a reference of its own to body.
	body      *buffer.Buffer
	forwarder *forwarder
	stored    chunk.Stored
	retry     shardclient.Retry
	// isPredicted holds until a replica has reported its route. The epoch and the targets are a prediction until then.
	isPredicted bool
	// copies are those whose outcome has not been collected. finished signals that one has an outcome.
	copies   []*bodyCopy
	finished chan struct{}
	// fullNodes have refused the body for lack of space, and err is the latest failure.
	fullNodes []cluster.NodeID
	err       error
}

type copyState = int32

const (
	copyRunning copyState = iota
	copyFinished
	// copyDetached means that the copy counts in the backlog until it finishes.
	copyDetached
)

// bodyCopy is one StoreBody call. Its response and err are valid in state copyFinished.
type bodyCopy struct {
	node   cluster.NodeID
	cancel context.CancelFunc
	state  atomic.Int32
	// dueTime is the uptime until which the copy is timely, or zero before the quorum.
	dueTime  atomic.Int64
	response *shardrpc.StoreResponse
	err      error
}

// startStore gives reference a new ID and starts its copies. A failure is reported by waitForQuorum.
func (g *Gateway) startStore(ctx context.Context, target shardclient.Target, body *buffer.Buffer, reference chunk.Reference, forwarded *forwarder) *bodyStore {
	shard := g.shards.Resolve(target)
	epoch, isPredicted, err := shard.SelectEpoch(ctx)
	if err != nil {
		return &bodyStore{body: body, err: err}
	}
	if leader := shard.GetLeader(); isPredicted && leader != 0 {
		g.endpoint.PrepareConnection(leader, shardrpc.Propose.Class)
	}
	reference.ID = newChunkID(epoch)
	return g.resumeStore(target, body, storedChunk{chunk.Stored{Reference: reference}, shard}, forwarded, isPredicted)
}

func newChunkID(epoch chunk.Epoch) chunk.ID {
	return chunk.NewID(epoch, uint64(time.Now().UnixNano()), rand.Uint64())
}

// resumeStore starts the copies that stored has no receipt for. forwarded may be nil.
func (g *Gateway) resumeStore(target shardclient.Target, body *buffer.Buffer, stored storedChunk, forwarded *forwarder, isPredicted bool) *bodyStore {
	shard := g.shards.Resolve(target)
	stored.Receipts = append(make([]cluster.ReplicaID, 0, 4), stored.listReceipts(shard.GetShard())...)
	s := &bodyStore{
		gateway: g, target: target, shard: shard, body: body, forwarder: forwarded, stored: stored.Stored, isPredicted: isPredicted,
		retry: g.shards.NewRetry(target), finished: make(chan struct{}, 1), err: errNoQuorum,
	}
	s.startCopies(g.isResponsive)
	return s
}

func (s *bodyStore) getMembership() cluster.Membership {
	if s.isPredicted {
		return s.shard.PredictMembership()
	}
	return s.shard.GetRoute().Membership
}

// correctPrediction starts the copies that the prediction missed, once a route has arrived. After a wrong epoch those
// are all of them.
func (s *bodyStore) correctPrediction() {
	if !s.isPredicted || !s.shard.HasRouteSince(s.retry.GetStartTime()) {
		return
	}
	s.isPredicted = false
	if route := s.shard.GetRoute(); !route.IsEpochOpen(s.stored.Reference.ID.Epoch()) {
		s.gateway.metrics.wrongEpochs.Inc()
		s.abandon()
		s.copies, s.stored.Receipts, s.stored.Reference.ID = nil, nil, newChunkID(route.Epoch)
	}
	s.startCopies(func(node cluster.NodeID) bool { return s.hasSpace(node) && s.gateway.isResponsive(node) })
}

// isResponsive reports whether node gets a copy before the quorum turns out to need it.
func (g *Gateway) isResponsive(node cluster.NodeID) bool {
	return !g.shards.IsSuspected(node) && !g.endpoint.IsCongested(node) && !g.backlog.IsSaturated(node)
}

// startCopies sends the body to each target that isEligible accepts and that neither has it nor is receiving it.
func (s *bodyStore) startCopies(isEligible func(cluster.NodeID) bool) {
	for _, target := range s.getMembership().ListBodyTargets() {
		isRunning := slices.ContainsFunc(s.copies, func(c *bodyCopy) bool { return c.node == target.Node() })
		if !isRunning && !slices.Contains(s.stored.Receipts, target) && isEligible(target.Node()) {
			s.startCopy(target.Node())
		}
	}
}

func (s *bodyStore) startCopy(node cluster.NodeID) {
	g, shard, body := s.gateway, s.shard, s.body.Retain()
	ctx, cancel := context.WithTimeout(g.tasks.Context(), shardclient.RetryTimeout)
	c := &bodyCopy{node: node, cancel: cancel}
	s.copies = append(s.copies, c)
	request := &shardrpc.StoreRequest{Shard: shard.GetShard(), Reference: s.stored.Reference.RemoveSeal(), IsPredicted: s.isPredicted}
	stream := s.forwarder.takeStream(node)
	g.tasks.Go(func() {
		defer cancel()
		defer body.Release()
		c.response, c.err = g.sendBody(ctx, node, request, body, stream)
		if c.err == nil {
			shard.UpdateRoute(node, c.response.Route)
		}
		isStored := c.err == nil && c.response.Refusal == shardrpc.RefusalNone
		isDetached := c.state.Swap(copyFinished) == copyDetached
		if dueTime := time.Duration(c.dueTime.Load()); isStored && (dueTime == 0 || g.shards.GetUptime() <= dueTime) {
			g.backlog.RecordTimelyCopy(node)
		}
		if isDetached {
			g.backlog.RemoveCopy(node, body.Cap())
			if !isStored {
				g.metrics.droppedCopies.Inc()
			}
		}
		async.Signal(s.finished)
	})
}

func (s *bodyStore) collectOutcomes() {
	s.copies = slices.DeleteFunc(s.copies, func(c *bodyCopy) bool {
		if c.state.Load() != copyFinished {
			return false
		}
		switch node := c.node; {
		case c.err != nil:
			s.err = c.err
		case c.response.Refusal == shardrpc.RefusalDiskFull:
			s.fullNodes = append(s.fullNodes, node)
		case c.response.Refusal != shardrpc.RefusalNone:
			s.err = fmt.Errorf("node %s takes no bodies of the shard", node)
		case !slices.Contains(s.stored.Receipts, c.response.Receipt):
			s.stored.Receipts = append(s.stored.Receipts, c.response.Receipt)
		}
		return true
	})
}

func (s *bodyStore) hasSpace(node cluster.NodeID) bool { return !slices.Contains(s.fullNodes, node) }

// listExpectedReceipts returns the receipts that the store has if all running copies succeed.
func (s *bodyStore) listExpectedReceipts(membership cluster.Membership) []cluster.ReplicaID {
	receipts := slices.Clone(s.stored.Receipts)
	for _, c := range s.copies {
		receipts = append(receipts, membership.FindMember(c.node))
	}
	return receipts
}

// waitForQuorum returns the chunk with the receipts of a quorum. Further copies continue in the background.
func (s *bodyStore) waitForQuorum(ctx context.Context) (storedChunk, error) {
	if s.shard == nil {
		return storedChunk{}, s.err
	}
	interval := max(shardclient.WatchInterval, s.gateway.shards.GetLateThreshold())
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for isRetryScheduled := false; ; {
		s.collectOutcomes()
		s.correctPrediction()
		membership := s.getMembership()
		if membership.HasQuorum(s.stored.Receipts) {
			s.detachCopies(ctx, timer, len(membership.ListBodyTargets()))
			return storedChunk{s.stored, s.shard}, nil
		}
		if !isRetryScheduled && !membership.HasQuorum(s.listExpectedReceipts(membership)) {
			isRetryScheduled = true
			timer.Reset(s.retry.AdvanceBackoff())
		}
		select {
		case <-s.finished:
			continue
		case <-ctx.Done():
		case <-timer.C:
		}
		if err := s.restartCopies(ctx); err != nil {
			s.abandon()
			return storedChunk{}, err
		}
		isRetryScheduled = false
		timer.Reset(interval)
	}
}

// restartCopies turns to every target of a refreshed route, including those that were skipped as slow.
func (s *bodyStore) restartCopies(ctx context.Context) error {
	if shard := s.gateway.shards.Resolve(s.target); shard != s.shard {
		s.abandon()
		s.shard, s.copies, s.stored.Receipts, s.fullNodes = shard, nil, nil, nil
	}
	if s.shard.GetRouteAge() >= shardclient.MaxBackoff {
		s.shard.RefreshRoute(ctx)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	s.correctPrediction()
	membership := s.getMembership()
	if len(s.fullNodes) > 0 && !membership.HasQuorum(slices.DeleteFunc(membership.ListBodyTargets(), func(target cluster.ReplicaID) bool { return !s.hasSpace(target.Node()) })) {
		return object.ErrInsufficientStorage
	}
	// Copies that are merely slow are no outage, which would shorten the timeout of the shard's later requests.
	isAwaited := membership.HasQuorum(slices.DeleteFunc(s.listExpectedReceipts(membership), func(target cluster.ReplicaID) bool {
		return s.gateway.shards.IsSuspected(target.Node())
	}))
	if !isAwaited || s.gateway.shards.GetUptime()-s.retry.GetStartTime() >= shardclient.RetryTimeout {
		if err := s.retry.RecordFailure(s.err); err != nil {
			return err
		}
	}
	s.startCopies(s.hasSpace)
	return nil
}

// detachCopies moves the running copies to the backlog. While that is full it waits briefly for a peer that has
// kept up so far, because a dropped copy costs more as repair. It drops the copies of a peer that keeps lagging.
func (s *bodyStore) detachCopies(ctx context.Context, timer *time.Timer, targetCount int) {
	g, shard := s.gateway, s.shard
	g.metrics.droppedCopies.Add(float64(max(targetCount-len(s.stored.Receipts)-len(s.copies), 0)))
	quorumTime := g.shards.GetUptime()
	allowedLag := max(2*(quorumTime-s.retry.GetStartTime()), minCopyLag)
	for _, c := range s.copies {
		c.dueTime.Store(int64(quorumTime + allowedLag))
		// The examination must start while the copy is late. When it finishes, a node with periodic pauses is running.
		time.AfterFunc(allowedLag+g.shards.GetLateThreshold(), func() {
			if c.state.Load() != copyFinished {
				shard.ExamineNode(c.node)
			}
		})
	}
	for _, c := range s.copies {
		if !s.detachCopy(ctx, c, timer, quorumTime+maxBackpressure) {
			g.metrics.droppedCopies.Inc()
			c.cancel()
		}
	}
}

// detachCopy reports whether c has finished or has entered the backlog.
func (s *bodyStore) detachCopy(ctx context.Context, c *bodyCopy, timer *time.Timer, deadline time.Duration) bool {
	g, node := s.gateway, c.node
	for isDelayed := false; c.state.Load() != copyFinished; isDelayed = true {
		if g.backlog.TryAddCopy(node, s.body.Cap()) {
			if !c.state.CompareAndSwap(copyRunning, copyDetached) {
				g.backlog.RemoveCopy(node, s.body.Cap())
			}
			return true
		}
		if g.backlog.IsSaturated(node) || g.shards.GetUptime() >= deadline || ctx.Err() != nil {
			return false
		}
		if !isDelayed {
			g.metrics.delayedWrites.Inc()
		}
		timer.Reset(minCopyLag)
		select {
		case <-s.finished:
		case <-timer.C:
		}
	}
	return true
}

// abandon cancels the copies. Replicas collect what they have stored once its epoch closes.
func (s *bodyStore) abandon() {
	for _, c := range s.copies {
		c.cancel()
	}
}
