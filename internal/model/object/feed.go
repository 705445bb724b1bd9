package object

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// FeedQueueID names the events of one bucket for one consumer. Each shard has its own queue with that ID.
type FeedQueueID struct {
	_      struct{} `cbor:",toarray"`
	Bucket cluster.BucketID
	// Target is the ID of the bucket's replication, or a hash of a webhook's name with webhookTargetBit.
	Target uint64
}

const webhookTargetBit = 1 << 63

// IsReplication is false for the queue of a webhook.
func (id FeedQueueID) IsReplication() bool { return id.Target&webhookTargetBit == 0 }

// Compare orders by bucket and then by target.
func (id FeedQueueID) Compare(other FeedQueueID) int {
	return cmp.Or(cmp.Compare(id.Bucket, other.Bucket), cmp.Compare(id.Target, other.Target))
}

// GetReplicationQueueID returns the queue of bucket, which must be replicated.
func GetReplicationQueueID(bucket *cluster.Bucket) FeedQueueID {
	return FeedQueueID{Bucket: bucket.ID, Target: uint64(bucket.Replication.ID)}
}

// Subscription selects the changes that one queue receives. That of a replication has no Rules, and receives all.
type Subscription struct {
	Target uint64 `cbor:"1,keyasint,omitempty"`
	// Rules all name the same webhook.
	Rules []cluster.NotificationRule `cbor:"2,keyasint,omitempty"`
	// IsPaused means that Target is a cluster.Bucket.FailbackID.
	IsPaused bool `cbor:"3,keyasint,omitempty"`
}

// NewSyncBucket returns the operation that delivers the settings of bucket.
func NewSyncBucket(bucket *cluster.Bucket) *SyncBucket {
	operation := &SyncBucket{Term: bucket.Term, HasSource: bucket.GetSource() != ""}
	if bucket.Replication != nil {
		operation.Subscriptions = []Subscription{{Target: uint64(bucket.Replication.ID)}}
	} else if bucket.FailbackID != 0 {
		operation.Subscriptions = []Subscription{{Target: uint64(bucket.FailbackID), IsPaused: true}}
	}
	for _, rule := range bucket.Notifications {
		target := xxh3.HashString(rule.Webhook) | webhookTargetBit
		index := slices.IndexFunc(operation.Subscriptions, func(other Subscription) bool { return other.Target == target })
		if index < 0 {
			index, operation.Subscriptions = len(operation.Subscriptions), append(operation.Subscriptions, Subscription{Target: target})
		}
		operation.Subscriptions[index].Rules = append(operation.Subscriptions[index].Rules, rule)
	}
	if len(operation.Subscriptions) > 0 {
		operation.BucketName = bucket.Name
	}
	return operation
}

// Origin describes the request behind a command, for the notifications of its bucket.
type Origin struct {
	Principal     string `cbor:"1,keyasint,omitempty"`
	SourceAddress string `cbor:"2,keyasint,omitempty"`
	RequestID     string `cbor:"3,keyasint,omitempty"`
	// PutKind, unless zero, replaces cluster.EventPut.
	PutKind cluster.EventKind `cbor:"4,keyasint,omitempty"`
}

// OriginDescriber is an Authorizer that knows the request of its command.
type OriginDescriber interface{ DescribeOrigin() *Origin }

// GapReason says why a queue lacks changes. It is stored, and sent to webhooks.
type GapReason string

// Gap reasons.
const (
	// GapOverflow means that a webhook's queue was full.
	GapOverflow GapReason = "overflow"
	// GapWriteOff means that an operator has written off a version whose body was lost.
	GapWriteOff GapReason = "write-off"
	// GapRecovery means that a recovery may have undone changes, whether or not their events were delivered.
	GapRecovery GapReason = "recovery"
	// GapLostShard means that the shard had lost its subscription, and possibly everything else.
	GapLostShard GapReason = "lost-shard"
	// GapDestinationRecovery is the reason that a replication reports for FeedQueue.IsDestinationRecovered.
	GapDestinationRecovery GapReason = "destination-recovery"
)

// FeedEvent is one element of a queue. It refers to no body, and so retains none.
type FeedEvent struct {
	// Position orders the events of a queue. It is never reused, also after a recovery.
	Position uint64            `cbor:"1,keyasint,omitempty"`
	Kind     cluster.EventKind `cbor:"2,keyasint,omitempty"`
	// UnixMilli is a time that the clocks of a quorum had reached before this or any later event committed.
	UnixMilli int64    `cbor:"3,keyasint,omitempty"`
	Key       string   `cbor:"4,keyasint,omitempty"`
	Sequence  Sequence `cbor:"5,keyasint,omitempty"`
	// IsFailed means that a delivery has failed for a reason that concerns only this event. It is retried.
	IsFailed bool `cbor:"6,keyasint,omitempty"`
	// Term, which is the cluster.Bucket.Term, and Deleted are set for a deletion in the queue of a replication.
	Term    uint32       `cbor:"14,keyasint,omitempty"`
	Deleted DeletedState `cbor:"15,keyasint,omitzero"`
	// IsExcess means that the deletion has met a full queue. It does not count toward the limit that all queues share.
	IsExcess bool `cbor:"16,keyasint,omitempty"`

	// The other fields are set only for a webhook. VersionID is zero in a bucket without versioning.
	VersionID VersionID `cbor:"7,keyasint,omitempty"`
	Size      int64     `cbor:"8,keyasint,omitempty"`
	ETag      string    `cbor:"9,keyasint,omitempty"`
	RuleID    string    `cbor:"10,keyasint,omitempty"`
	Origin    *Origin   `cbor:"11,keyasint,omitzero"`
	// A gap ends at GapEndUnixMilli. That of an overflow or a write-off begins at UnixMilli, and any other at an unknown time.
	GapReason       GapReason `cbor:"12,keyasint,omitempty"`
	GapEndUnixMilli int64     `cbor:"13,keyasint,omitempty"`

	// IsForeign is set by a read, and means that the other side of a split delivers the event.
	IsForeign bool `cbor:"-"`
}

// FeedQueue is the state of one queue in one shard.
type FeedQueue struct {
	ID         FeedQueueID `cbor:"1,keyasint"`
	BucketName string      `cbor:"2,keyasint,omitempty"`
	// Webhook is empty for a replication.
	Webhook string `cbor:"3,keyasint,omitempty"`
	// IsUnsubscribed means that the queue receives no more events, and is deleted with its last one.
	IsUnsubscribed bool `cbor:"4,keyasint,omitempty"`
	// HeadPosition and HeadUnixMilli are those of the oldest event, while EventCount is above zero.
	HeadPosition  uint64 `cbor:"5,keyasint,omitempty"`
	HeadUnixMilli int64  `cbor:"6,keyasint,omitempty"`
	// LastPosition grows with each change that the subscription selects, even if no event is stored for it.
	LastPosition uint64 `cbor:"7,keyasint,omitempty"`
	EventCount   int64  `cbor:"8,keyasint,omitempty"`
	EventBytes   int64  `cbor:"9,keyasint,omitempty"`
	// ExcessBytes is the part of EventBytes in events with IsExcess.
	ExcessBytes int64 `cbor:"18,keyasint,omitempty"`
	// FailedCount is the number of events with IsFailed.
	FailedCount int64 `cbor:"10,keyasint,omitempty"`
	// Error is that of the latest delivery, while deliveries fail.
	Error string `cbor:"11,keyasint,omitempty"`
	// DroppedCount is the number of events that an overflow has lost. A replication loses none.
	DroppedCount int64 `cbor:"12,keyasint,omitempty"`
	// GapReason is that of the latest gap. A requested scan clears it.
	GapReason GapReason `cbor:"13,keyasint,omitempty"`
	Scan      FeedScan  `cbor:"14,keyasint,omitzero"`
	// IsFenced means that the bucket has become a replica while its replication had a backlog.
	IsFenced bool `cbor:"15,keyasint,omitempty"`
	// IsDestinationRecovered means that the destination may have lost delivered deletions. No scan can repeat them,
	// because the absence of a version may be a loss. Only a requested scan clears it, and no later gap does.
	IsDestinationRecovered bool `cbor:"16,keyasint,omitempty"`
	// IsPaused is that of the subscription. The queue then has no consumer and no scan, and receives only deletions.
	IsPaused bool `cbor:"17,keyasint,omitempty"`
}

// FeedScan is the latest pass of a replication over the versions of its bucket, by key and then oldest first.
// It queues those that an overflow has deferred and, if IsFull, those that differ at the destination.
type FeedScan struct {
	// StartPosition identifies the scan. A version with a later event needs no comparison.
	StartPosition uint64 `cbor:"1,keyasint,omitempty"`
	IsRunning     bool   `cbor:"2,keyasint,omitempty"`
	IsFull        bool   `cbor:"3,keyasint,omitempty"`
	// IsRequired means that the destination may lack changes from SinceUnixMilli on, until the scan has ended and the events up to
	// EndPosition are delivered. SinceUnixMilli is zero if it may lack any version.
	IsRequired     bool   `cbor:"4,keyasint,omitempty"`
	SinceUnixMilli int64  `cbor:"5,keyasint,omitempty"`
	EndPosition    uint64 `cbor:"6,keyasint,omitempty"`
	// Cursor is the last version that the scan has passed.
	Cursor       VersionName `cbor:"7,keyasint,omitzero"`
	ScannedCount int64       `cbor:"8,keyasint,omitempty"`
	QueuedCount  int64       `cbor:"9,keyasint,omitempty"`
}

// VersionName names a version or delete marker in a bucket.
type VersionName struct {
	Key      string   `cbor:"1,keyasint,omitempty"`
	Sequence Sequence `cbor:"2,keyasint,omitempty"`
}

// HasDelivered reports whether the consumer has every change up to position, and no scan can add to those.
func (q *FeedQueue) HasDelivered(position uint64) bool {
	return (!q.Scan.IsRunning || !q.Scan.IsRequired) && (q.EventCount == 0 || q.HeadPosition > max(position, q.Scan.EndPosition))
}

// GetCompleteUnixMilli returns a time before which every acknowledged change has been delivered, or zero.
// readUnixMilli precedes the linearizable read of q.
func (q *FeedQueue) GetCompleteUnixMilli(readUnixMilli int64) int64 {
	if q.EventCount > 0 {
		readUnixMilli = min(readUnixMilli, q.HeadUnixMilli)
	}
	if !q.HasDelivered(0) {
		return min(readUnixMilli, q.Scan.SinceUnixMilli)
	}
	return readUnixMilli
}

// UpdateFeed is a step of a queue's consumer, or of the shard's leader. Each field that is set has its own effect.
type UpdateFeed struct {
	// KeepsDeletions continues to turn the deletions in a queue with IsFenced into tombstones.
	KeepsDeletions bool `cbor:"223,keyasint,omitempty"`
	// MaxBytes replaces the limit of all queues of the shard together.
	MaxBytes int64       `cbor:"1,keyasint,omitempty"`
	Queue    FeedQueueID `cbor:"2,keyasint"`
	// Delivered and Failed are positions, up to MaxPageSize of each. The delivered events are deleted.
	Delivered []uint64 `cbor:"3,keyasint,omitempty"`
	Failed    []uint64 `cbor:"4,keyasint,omitempty"`
	// Error, unless nil, replaces FeedQueue.Error.
	Error *string `cbor:"5,keyasint,omitzero"`
	// StartsScan starts a full scan of a replication.
	StartsScan bool          `cbor:"6,keyasint,omitempty"`
	ScanStep   *FeedScanStep `cbor:"7,keyasint,omitzero"`
	// IsDiscarded deletes the queue with its events, and ends its subscription.
	IsDiscarded bool `cbor:"8,keyasint,omitempty"`
	// RequiresScan starts a full scan for a destination that may have lost any version.
	RequiresScan bool `cbor:"222,keyasint,omitempty"`
	// IsDestinationRecovered, with RequiresScan, sets that field of the queue.
	IsDestinationRecovered bool `cbor:"224,keyasint,omitempty"`
}

// FeedScanStep makes a scan pass its next page. It has no effect unless the scan has StartPosition and Cursor.
type FeedScanStep struct {
	StartPosition uint64      `cbor:"1,keyasint,omitempty"`
	Cursor        VersionName `cbor:"2,keyasint,omitzero"`
	// EqualVersions are those of the page that the destination had. One that has changed since has its own event.
	EqualVersions []VersionName `cbor:"3,keyasint,omitempty"`
}

// FeedQuery reads the queues of Query.Bucket or, if that is zero, of all buckets. The result has FeedQueues in the order of
// FeedQueueID.Compare, without those of webhooks that have and have lost nothing.
type FeedQuery struct{}

// ReplicationStatus is the value of x-amz-replication-status at the source.
type ReplicationStatus string

// Replication statuses.
const (
	ReplicationPending   ReplicationStatus = "PENDING"
	ReplicationCompleted ReplicationStatus = "COMPLETED"
	ReplicationFailed    ReplicationStatus = "FAILED"
	ReplicationReplica   ReplicationStatus = "REPLICA"
)

// ErrBucketReplicated refuses what a bucket cannot do while it is replicated, or what keeps it from being replicated.
var ErrBucketReplicated = &Error{"InvalidBucketState", http.StatusConflict, "The bucket is replicated. Remove its replication first."}

// SetReplication gives bucket a replication. One that has the same destination keeps its ID, and so its queues.
func SetReplication(bucket *cluster.Bucket, replication *cluster.Replication) error {
	next := *replication
	if bucket.GetTargetVersioning() != cluster.VersioningEnabled {
		return ErrInvalidRequest.WithMessage("Bucket %q needs versioning enabled to be replicated.", bucket.Name)
	}
	if bucket.GetSource() != "" {
		return ErrInvalidRequest.WithMessage("Bucket %q is a replica, so its replication could form a loop. Promote it first.", bucket.Name)
	}
	if current := bucket.Replication; current != nil {
		next.ID, next.RemoteIncarnation, next.RemoteRecoveryID = current.ID, current.RemoteIncarnation, current.RemoteRecoveryID
		if current.Remote != next.Remote || current.RemoteBucket != next.RemoteBucket {
			return ErrBucketReplicated.WithMessage("Bucket %q is already replicated to %s/%s. Remove that replication first.", bucket.Name, current.Remote, current.RemoteBucket)
		}
	}
	bucket.Replication, bucket.FailbackID = &next, 0
	return nil
}
