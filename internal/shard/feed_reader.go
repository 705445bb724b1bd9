package shard

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// ErrNoQueue means that a queue has been deleted, that the node no longer has the rows of the shard, or that a split has moved the key.
var ErrNoQueue = errors.New("the queue does not exist")

// FeedReader reads the feed of a local replica. What it returns has committed, but a later change may have too.
type FeedReader struct {
	Reader pebble.Reader
	Shard  cluster.GroupID
}

// FeedVersion is the state of a version that a replication sends.
type FeedVersion struct {
	Key string
	object.Version
	Parts               []object.Part
	NoncurrentUnixMilli int64
	Updates             object.UpdateTerms
	// Content, which only ReadVersion sets, answers a GetQuery for the whole version if its row has its chunks.
	Content *object.QueryResult
	// Position is the LastPosition of the queue in that state. Equal positions imply equal states.
	Position uint64
	// BucketRevision, which only ReadVersion sets, covers each setting that was acknowledged before that state.
	BucketRevision uint64
}

// ListQueues returns all queues, and the subscriptions of each bucket that has any.
func (r FeedReader) ListQueues() (queues []*object.FeedQueue, subscriptions map[cluster.BucketID][]object.Subscription, err error) {
	subscriptions = map[cluster.BucketID][]object.Subscription{}
	err = readConsistently(r.Reader, r.Shard, func(v *view) {
		for queue := range v.scanQueues(0) {
			if queues = append(queues, queue); subscriptions[queue.ID.Bucket] == nil && !queue.IsUnsubscribed {
				subscriptions[queue.ID.Bucket] = v.readSubscriptions(queue.ID.Bucket)
			}
		}
	})
	return queues, subscriptions, err
}

func (r FeedReader) readQueue(id object.FeedQueueID, read func(*view, *object.FeedQueue)) error {
	return readConsistently(r.Reader, r.Shard, func(v *view) {
		if queue, state := v.findQueue(id), v.getState(); queue != nil && state.Split.Phase != PhaseImporting {
			v.loadOwnership(&state.Split)
			read(v, queue)
		} else {
			v.check(ErrNoQueue)
		}
	})
}

// ReadEvents returns the state of a queue, and up to limit of its events after position. It omits the foreign ones while a cut may be undone.
func (r FeedReader) ReadEvents(id object.FeedQueueID, position uint64, limit int) (state *object.FeedQueue, events []*object.FeedEvent, err error) {
	err = r.readQueue(id, func(v *view, queue *object.FeedQueue) {
		if state = queue; queue.EventCount == 0 || position >= queue.LastPosition {
			return
		}
		// Starting at the head skips the tombstones of delivered events.
		for _, value := range v.scan(v.makeEventPrefix(id), v.makeEventKey(id, max(position+1, queue.HeadPosition))) {
			event := new(object.FeedEvent)
			if len(events) == limit || !v.decode(value, event) {
				break
			}
			if event.IsForeign = v.isForeignEvent(id.Bucket, event); !event.IsForeign || v.getState().Split.Phase != PhaseCut {
				events = append(events, event)
			}
		}
	})
	return state, events, err
}

// ReadVersion returns a version of the queue's bucket, or nil, and the queue's LastPosition in the same state.
// A zero sequence selects the key's newest version or delete marker that the destination may have.
func (r FeedReader) ReadVersion(id object.FeedQueueID, version object.VersionName) (found *FeedVersion, position uint64, err error) {
	err = r.readQueue(id, func(v *view, queue *object.FeedQueue) {
		n := name{id.Bucket, version.Key}
		if v.isForeign(n) {
			v.check(ErrNoQueue)
			return
		}
		row := v.findBySequence(n, version.Sequence)
		if version.Sequence == 0 {
			row = v.findNewestQueued(id, n)
		}
		if position = queue.LastPosition; row == nil {
			return
		}
		bucket, _ := v.getBucket(id.Bucket)
		found = newFeedVersion(queue, n, row)
		if found.BucketRevision = bucket.Revision; len(row.Chunks) > 0 {
			found.Content = v.readVersion(row, &object.GetQuery{})
		} else if row.Pin.IsMultipart {
			for part := range v.scanPartsByOffset(row.Pin.ContentID, 0) {
				found.Parts = append(found.Parts, object.Part{Number: part.number, Size: part.Size, Checksum: part.Checksum})
			}
		}
	})
	return found, position, err
}

// findNewestQueued omits the versions whose deletion may get no event in queue id. It returns nil if there is no other.
func (v *view) findNewestQueued(id object.FeedQueueID, n name) *versionRow {
	if row := v.findObject(n); row != nil && !row.isUnqueued(id) {
		return row
	}
	for row := range v.scanHistory(n, 0) {
		if !row.isUnqueued(id) {
			return row
		}
	}
	return nil
}

// ReadScanPage returns the next step of the queue's scan, or nil if none is running, and the versions, without their
// parts, that the step queues unless they are in its EqualVersions.
func (r FeedReader) ReadScanPage(id object.FeedQueueID) (step *object.FeedScanStep, versions []*FeedVersion, err error) {
	err = r.readQueue(id, func(v *view, queue *object.FeedQueue) {
		if !queue.Scan.IsRunning {
			return
		}
		if step = (&object.FeedScanStep{StartPosition: queue.Scan.StartPosition, Cursor: queue.Scan.Cursor}); !queue.Scan.IsFull {
			return
		}
		for _, version := range v.readScanPage(id.Bucket, step.Cursor) {
			if needsComparison(&queue.Scan, version.row) && !v.isForeign(version.name) {
				versions = append(versions, newFeedVersion(queue, version.name, version.row))
			}
		}
	})
	return step, versions, err
}

func newFeedVersion(queue *object.FeedQueue, n name, row *versionRow) *FeedVersion {
	return &FeedVersion{Key: n.key, Version: row.Version, NoncurrentUnixMilli: row.NoncurrentUnixMilli, Updates: row.Updates, Position: queue.LastPosition}
}

func (v *view) queryFeed(bucket cluster.BucketID) *object.QueryResult {
	result := &object.QueryResult{}
	for queue := range v.scanQueues(bucket) {
		if queue.ID.IsReplication() || queue.EventCount > 0 || queue.DroppedCount > 0 {
			result.FeedQueues = append(result.FeedQueues, *queue)
		}
	}
	return result
}

// addReplicationStatus completes the result of a Get query in a replicated bucket.
func (v *view) addReplicationStatus(n name, bucket bucketRow, result *object.QueryResult) {
	queue := v.findQueue(bucket.getReplicationQueueID(n.bucket))
	// A version that has been deleted since the query has no status.
	if row := v.findBySequence(n, result.Version.Sequence); row != nil {
		result.ReplicationStatus = v.getReplicationStatus(queue, n, row)
	}
}

// closeIterators accepts nil, which newIterator returns after an error.
func (v *view) closeIterators(iterators ...*pebble.Iterator) {
	for _, iterator := range iterators {
		if iterator != nil {
			v.check(iterator.Close())
		}
	}
}
