package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/replica"
)

const (
	reconcileInterval = 3 * time.Second
	// minShardFeedBytes leaves room for the events of a scan.
	minShardFeedBytes = 1 << 20
)

// leader has the workers of one shard for one term.
type leader struct {
	service *Service
	shard   replica.Shard
	ctx     context.Context
	tasks   sync.WaitGroup

	mutex sync.Mutex
	// wakeups has the signal of each running worker. It is nil once the term has ended.
	wakeups map[object.FeedQueueID]chan struct{}
}

// newShardStep returns the step that runs a leader during each term in which the replica leads.
func (s *Service) newShardStep(task *multiraft.Task) multiraft.Step {
	var term uint64
	var endTerm func()
	return func() time.Duration {
		status := task.Group.GetStatus()
		if endTerm != nil && (!status.IsLeader || status.Term != term) {
			endTerm()
			endTerm = nil
		}
		if endTerm == nil && status.IsLeader && task.Group.ID() != cluster.ControlGroup {
			term, endTerm = status.Term, s.startLeader(task.Context, s.config.Replicas.OpenShard(task.Group))
		}
		return 0
	}
}

// startLeader returns the function that stops the leader and waits for its workers.
func (s *Service) startLeader(ctx context.Context, shard replica.Shard) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	l, stopped := &leader{service: s, shard: shard, ctx: ctx, wakeups: map[object.FeedQueueID]chan struct{}{}}, make(chan struct{})
	s.tasks.Go(func() {
		defer close(stopped)
		l.runReconciler()
		l.mutex.Lock()
		l.wakeups = nil
		l.mutex.Unlock()
		l.tasks.Wait()
	})
	return func() {
		cancel()
		<-stopped
	}
}

func (l *leader) runReconciler() {
	// Before a new leader has applied its log, it would repeat deliveries that are acknowledged.
	for _, err := l.shard.ReadIndex(l.ctx); err != nil; _, err = l.shard.ReadIndex(l.ctx) {
		if !async.Sleep(l.ctx, minRetryDelay) {
			return
		}
	}
	l.shard.WatchFeed(l.wakeWorkers)
	defer l.shard.WatchFeed(nil)
	for isRunning := true; isRunning; isRunning = async.WaitForTick(l.ctx, reconcileInterval) {
		if err := l.reconcile(); err != nil && l.ctx.Err() == nil {
			l.service.config.Logger.Debug("could not reconcile the feed", "shard", l.shard.ID().String(), "error", err)
		}
	}
}

// wakeWorkers starts those that are not running. Apply calls it.
func (l *leader) wakeWorkers(ids []object.FeedQueueID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		if wakeup := l.wakeups[id]; wakeup != nil {
			async.Signal(wakeup)
		} else if l.wakeups != nil {
			wakeup = make(chan struct{}, 1)
			l.wakeups[id] = wakeup
			l.tasks.Go(func() { l.runWorker(id, wakeup) })
		}
	}
}

func (l *leader) runWorker(id object.FeedQueueID, wakeup chan struct{}) {
	for isWoken := true; isWoken && l.ctx.Err() == nil; {
		newWorker(l.service, l.shard, id, wakeup).run(l.ctx)
		l.mutex.Lock()
		select {
		case <-wakeup:
		default:
			isWoken = false
			delete(l.wakeups, id)
		}
		l.mutex.Unlock()
	}
}

// reconcile starts the workers of the queues that have work, and makes the shard agree with the map.
func (l *leader) reconcile() error {
	m, state := l.service.config.Control.GetMap(), l.shard.GetShardState()
	if m == nil || state.FeedQueueCount == 0 && !IsInUse(m) || !l.shard.IsServing() {
		return nil
	}
	queues, subscriptions, err := l.shard.GetFeed().ListQueues()
	if err != nil {
		return err
	}
	for _, queue := range queues {
		if queue.IsFenced {
			if err := l.keepDeletions(queue); err != nil {
				return err
			}
		} else if !queue.IsPaused && (queue.EventCount > 0 || queue.Scan.IsRunning || queue.Error != "") {
			l.wakeWorkers([]object.FeedQueueID{queue.ID})
		}
	}
	maxBytes := computeShardFeedBytes(m)
	if l.shard.LacksSpace() {
		maxBytes = 1
	}
	// Any entry makes apply notice a recovery.
	if len(queues) > 0 && (state.MaxFeedBytes != maxBytes || state.PrecedesRecovery(l.shard.GetStatus().Term)) {
		err = l.shard.ProposeCommand(l.ctx, &object.Command{UpdateFeed: &object.UpdateFeed{MaxBytes: maxBytes}})
	}
	if err != nil || len(planRepairs(m, queues, subscriptions)) == 0 {
		return err
	}
	// Only a map that is newer than the rows proves that a subscription has ended.
	if m, err = l.service.config.Control.SyncMap(l.ctx); err != nil {
		return err
	}
	for _, command := range planRepairs(m, queues, subscriptions) {
		err = errors.Join(err, l.shard.ProposeCommand(l.ctx, command))
	}
	return err
}

// keepDeletions empties a queue with IsFenced. Until then, its bucket takes no new version in this shard.
func (l *leader) keepDeletions(queue *object.FeedQueue) (err error) {
	for eventCount := queue.EventCount; eventCount > 0 && err == nil; eventCount -= object.MaxPageSize {
		err = l.shard.ProposeCommand(l.ctx, &object.Command{UpdateFeed: &object.UpdateFeed{Queue: queue.ID, KeepsDeletions: true}})
	}
	return err
}

// computeShardFeedBytes divides the limit of an average node among its replicas.
func computeShardFeedBytes(m *cluster.Map) int64 {
	var nodeCount int64
	for _, node := range m.Nodes {
		if !node.IsGatewayOnly && node.State != cluster.NodeGone {
			nodeCount++
		}
	}
	replicaCount := int64(m.CountShards()) * min(max(nodeCount, 1), 3)
	return max(cmp.Or(m.Settings.MaxFeedBytes, cluster.DefaultMaxFeedBytes)/replicaCount*nodeCount, minShardFeedBytes)
}

// planRepairs returns the commands that give a shard the subscriptions of m, after either has lost changes in a
// recovery, and that delete the queues whose consumer is gone.
func planRepairs(m *cluster.Map, queues []*object.FeedQueue, subscriptions map[cluster.BucketID][]object.Subscription) (commands []*object.Command) {
	for _, bucket := range m.Buckets {
		// A pending change reaches the shard by its own delivery.
		if bucket.NeedsDelivery() || bucket.Replication == nil && bucket.FailbackID == 0 && len(bucket.Notifications)+len(subscriptions[bucket.ID]) == 0 {
			continue
		}
		operation := object.NewSyncBucket(bucket)
		if bytes.Equal(codec.Marshal(operation.Subscriptions), codec.Marshal(subscriptions[bucket.ID])) {
			continue
		}
		operation.IsRepair = true
		commands = append(commands, &object.Command{Bucket: object.NewBucketState(bucket), SyncBucket: operation})
	}
	for _, queue := range queues {
		// The webhook of a deleted bucket still gets its last events.
		bucket := m.Buckets[queue.BucketName]
		isBucketGone := bucket == nil || bucket.ID != queue.ID.Bucket
		if isBucketGone && (queue.ID.IsReplication() || queue.EventCount == 0) || !queue.ID.IsReplication() && m.Webhooks[queue.Webhook] == nil {
			commands = append(commands, &object.Command{UpdateFeed: &object.UpdateFeed{Queue: queue.ID, IsDiscarded: true}})
		}
	}
	return commands
}
