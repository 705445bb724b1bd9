package shard

import (
	"iter"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// subscriptionsTarget selects the row of tableQueue that has the subscriptions of a bucket. No queue has that target.
const subscriptionsTarget = 0

// feedCache is what a Machine keeps of the feed in memory.
type feedCache struct {
	// subscriptions has those of up to maxCachedBuckets buckets. The slices are replaced, never modified.
	subscriptions map[cluster.BucketID][]object.Subscription
	changedQueues map[object.FeedQueueID]struct{}
	// term is that of the entry which is applied.
	term uint64
}

func newFeedCache() feedCache {
	return feedCache{subscriptions: map[cluster.BucketID][]object.Subscription{}, changedQueues: map[object.FeedQueueID]struct{}{}}
}

// SetTerm precedes Apply with the term of its entry, by which the feed recognizes a recovery.
func (m *Machine) SetTerm(term uint64) { m.feed.term = term }

// PrecedesRecovery reports whether an entry of term would report a gap to every queue.
func (s State) PrecedesRecovery(term uint64) bool {
	return s.FeedQueueCount > 0 && term >= s.FeedTerm+cluster.RecoveryTermGap
}

// TakeChangedQueues returns the queues that have got an event or a scan since the previous call. It must not overlap Apply.
func (m *Machine) TakeChangedQueues() []object.FeedQueueID {
	if len(m.feed.changedQueues) == 0 {
		return nil
	}
	defer clear(m.feed.changedQueues)
	return slices.Collect(maps.Keys(m.feed.changedQueues))
}

func (v *view) makeQueueKey(id object.FeedQueueID) []byte {
	return tableQueue.makeKey(v.shard, uint64(id.Bucket), id.Target)
}

func (v *view) makeEventPrefix(id object.FeedQueueID) []byte {
	return tableEvent.makeKey(v.shard, uint64(id.Bucket), id.Target)
}

func (v *view) makeEventKey(id object.FeedQueueID, position uint64) []byte {
	return tableEvent.makeKey(v.shard, uint64(id.Bucket), id.Target, position)
}

// getEvent returns an event, or nil, and the size of its value.
func (v *view) getEvent(id object.FeedQueueID, position uint64) (event *object.FeedEvent, size int) {
	v.read(v.makeEventKey(id, position), func(value []byte) {
		if decoded := new(object.FeedEvent); v.decode(value, decoded) {
			event, size = decoded, len(value)
		}
	})
	return event, size
}

// findQueue returns nil for a queue that does not exist.
func (v *view) findQueue(id object.FeedQueueID) *object.FeedQueue {
	if queue := new(object.FeedQueue); id.Target != subscriptionsTarget && v.get(v.makeQueueKey(id), queue) {
		return queue
	}
	return nil
}

// scanQueues yields the queues of bucket or, if that is zero, of all buckets.
func (v *view) scanQueues(bucket cluster.BucketID) iter.Seq[*object.FeedQueue] {
	prefix := tableQueue.makeKey(v.shard)
	if bucket != 0 {
		prefix = appendNumbers(prefix, uint64(bucket))
	}
	return func(yield func(*object.FeedQueue) bool) {
		for key, value := range v.scan(prefix, nil) {
			if queue := new(object.FeedQueue); parseNumber(key, 1) != subscriptionsTarget && v.decode(value, queue) && !yield(queue) {
				return
			}
		}
	}
}

func (v *view) readSubscriptions(bucket cluster.BucketID) (subscriptions []object.Subscription) {
	v.get(v.makeQueueKey(object.FeedQueueID{Bucket: bucket, Target: subscriptionsTarget}), &subscriptions)
	return subscriptions
}

func (t *transaction) getSubscriptions(bucket cluster.BucketID) []object.Subscription {
	subscriptions, isCached := t.feed.subscriptions[bucket]
	if !isCached {
		if len(t.feed.subscriptions) >= maxCachedBuckets {
			clear(t.feed.subscriptions)
		}
		subscriptions = t.readSubscriptions(bucket)
		t.feed.subscriptions[bucket] = subscriptions
	}
	return subscriptions
}

func (t *transaction) storeSubscriptions(bucket cluster.BucketID, subscriptions []object.Subscription) {
	delete(t.feed.subscriptions, bucket)
	if key := t.makeQueueKey(object.FeedQueueID{Bucket: bucket, Target: subscriptionsTarget}); len(subscriptions) > 0 {
		t.set(key, subscriptions)
	} else {
		t.delete(key)
	}
}

// updateQueue lets modify change a queue, if that exists, and stores the result.
func (t *transaction) updateQueue(id object.FeedQueueID, modify func(*object.FeedQueue)) {
	queue := t.findQueue(id)
	if queue == nil {
		return
	}
	previousPosition := queue.LastPosition
	if modify(queue); queue.LastPosition != previousPosition && !queue.IsPaused {
		t.feed.changedQueues[id] = struct{}{}
	}
	if queue.IsUnsubscribed && queue.EventCount == 0 {
		t.delete(t.makeQueueKey(id))
		t.state.FeedQueueCount--
	} else {
		t.set(t.makeQueueKey(id), queue)
	}
}

// syncSubscriptions gives the command's bucket the subscriptions of operation.
func (t *transaction) syncSubscriptions(operation *object.SyncBucket) {
	if t.state.FeedQueueCount == 0 && len(operation.Subscriptions) == 0 && t.bucket.ReplicationID == 0 {
		return
	}
	bucket := t.name.bucket
	for _, previous := range t.getSubscriptions(bucket) {
		if !slices.ContainsFunc(operation.Subscriptions, func(next object.Subscription) bool { return next.Target == previous.Target }) {
			// A webhook still gets the events that it has been promised. A former destination gets nothing.
			if id := (object.FeedQueueID{Bucket: bucket, Target: previous.Target}); id.IsReplication() && operation.HasSource && !previous.IsPaused {
				t.fenceQueue(id)
			} else {
				t.unsubscribe(id, id.IsReplication())
			}
		}
	}
	previousID := t.bucket.ReplicationID
	t.bucket.ReplicationID = 0
	for _, subscription := range operation.Subscriptions {
		id := object.FeedQueueID{Bucket: bucket, Target: subscription.Target}
		if id.IsReplication() && !subscription.IsPaused {
			if t.bucket.ReplicationID = uint32(id.Target); t.bucket.ReplicationID != previousID {
				t.bucket.ReplicationTerm = t.bucket.Term
			}
		}
		t.subscribe(id, subscription, operation)
	}
	t.storeSubscriptions(bucket, operation.Subscriptions)
	t.storeBucket()
}

func (t *transaction) subscribe(id object.FeedQueueID, subscription object.Subscription, operation *object.SyncBucket) {
	previous := t.findQueue(id)
	if previous == nil {
		queue := &object.FeedQueue{ID: id, BucketName: operation.BucketName}
		if len(subscription.Rules) > 0 {
			queue.Webhook = subscription.Rules[0].Webhook
		}
		t.set(t.makeQueueKey(id), queue)
		t.state.FeedQueueCount, t.state.FeedTerm = t.state.FeedQueueCount+1, t.feed.term
	} else if !previous.IsUnsubscribed && previous.IsPaused == subscription.IsPaused {
		return
	}
	t.updateQueue(id, func(queue *object.FeedQueue) {
		switch queue.IsUnsubscribed, queue.IsFenced, queue.IsPaused = false, false, subscription.IsPaused; {
		case operation.IsRepair:
			t.reportLoss(queue, object.GapLostShard)
		case id.IsReplication() && !queue.IsPaused:
			t.requireFullScan(queue)
		}
	})
}

// unsubscribe ends the subscription of a queue, which is deleted with its last event.
func (t *transaction) unsubscribe(id object.FeedQueueID, discardsEvents bool) {
	t.updateQueue(id, func(queue *object.FeedQueue) {
		t.storeSubscriptions(id.Bucket, slices.DeleteFunc(slices.Clone(t.getSubscriptions(id.Bucket)), func(s object.Subscription) bool { return s.Target == id.Target }))
		if queue.IsUnsubscribed = true; discardsEvents {
			t.deletePrefix(t.makeEventPrefix(id))
			t.state.FeedBytes -= queue.EventBytes - queue.ExcessBytes
			queue.EventCount = 0
		}
	})
}

// discardQueue is for a queue whose consumer or bucket has left the map. An import may bring the bucket back without it.
func (t *transaction) discardQueue(id object.FeedQueueID) {
	t.unsubscribe(id, true)
	if row, _ := t.getBucket(id.Bucket); row.ReplicationID != 0 && row.getReplicationQueueID(id.Bucket) == id {
		row.ReplicationID = 0
		delete(t.buckets, id.Bucket)
		t.set(tableBucket.makeKey(t.shard, uint64(id.Bucket)), row)
	}
}

// detectRecovery precedes each entry, so that a gap separates the events before a recovery from those after it.
func (t *transaction) detectRecovery() {
	if t.state.FeedQueueCount == 0 {
		return
	}
	if t.state.PrecedesRecovery(t.feed.term) {
		for queue := range t.scanQueues(0) {
			t.updateQueue(queue.ID, func(queue *object.FeedQueue) { t.reportLoss(queue, object.GapRecovery) })
		}
	}
	t.state.FeedTerm = t.feed.term
}

// reportLoss records that the consumer may know more or less than the shard, since an unknown time. It makes no deletion.
func (t *transaction) reportLoss(queue *object.FeedQueue, reason object.GapReason) {
	switch queue.GapReason = reason; {
	case queue.IsPaused:
		// It may have lost deletions. Its replication starts with a full scan.
	case queue.ID.IsReplication():
		t.requireFullScan(queue)
	default:
		t.appendGap(queue, reason)
	}
}
