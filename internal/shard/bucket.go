package shard

import (
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// maxCachedBuckets bounds Machine.buckets. A full cache is emptied.
const maxCachedBuckets = 256

// bucketRow is what the shard knows of a bucket. The row of a deleted bucket is kept, to refuse late writes.
type bucketRow struct {
	Revision   uint64             `cbor:"1,keyasint,omitempty"`
	Versioning cluster.Versioning `cbor:"2,keyasint,omitempty"`
	// SealedAttempt and UndoneAttempt are the highest deletion attempts that were sealed and unsealed.
	SealedAttempt  uint64 `cbor:"3,keyasint,omitempty"`
	UndoneAttempt  uint64 `cbor:"4,keyasint,omitempty"`
	SealMapVersion uint64 `cbor:"5,keyasint,omitempty"`
	// DeliveredRevision is the highest revision of a SyncBucket. It is not above Revision.
	DeliveredRevision uint64 `cbor:"6,keyasint,omitempty"`
	// ReplicationID, unless zero, is the target of the queue of the bucket's replication.
	ReplicationID uint32 `cbor:"215,keyasint,omitempty"`
	// SequenceBase is added to the sequence of each new version.
	SequenceBase uint64 `cbor:"222,keyasint,omitempty"`
	// CompleteTime counts only in the shard of object.CompleteTimeKey.
	CompleteTime object.CompleteTime `cbor:"223,keyasint,omitzero"`
	// Term is the highest cluster.Bucket.Term of a command.
	Term uint32 `cbor:"224,keyasint,omitempty"`
	// FencedReplicationID is the target of the bucket's latest queue with IsFenced, which may be gone.
	FencedReplicationID uint32 `cbor:"225,keyasint,omitempty"`
	// ReplicationTerm is the Term at the start of the bucket's latest replication.
	ReplicationTerm uint32 `cbor:"226,keyasint,omitempty"`
}

func (r bucketRow) isSealed() bool { return r.SealedAttempt > r.UndoneAttempt }

func (v *view) getBucket(id cluster.BucketID) (row bucketRow, isFound bool) {
	isFound = v.get(tableBucket.makeKey(v.shard, uint64(id)), &row)
	return row, isFound
}

// loadBucket sets t.bucket, first adopting the command's state of the bucket if that is newer.
func (t *transaction) loadBucket() {
	state := t.command.Bucket
	var isFound bool
	if t.bucket, isFound = t.buckets[state.ID]; !isFound {
		if len(t.buckets) >= maxCachedBuckets {
			clear(t.buckets)
		}
		t.bucket, isFound = t.getBucket(state.ID)
		t.buckets[state.ID] = t.bucket
	}
	if !isFound || state.Revision > t.bucket.Revision {
		t.bucket.Revision = state.Revision
		// Writes under VersioningOff do not look for noncurrent versions, so that mode must never return.
		if state.Versioning != cluster.VersioningOff {
			t.bucket.Versioning = state.Versioning
		}
		t.storeBucket()
	}
	t.raiseTerm(t.command.Term)
}

// raiseTerm makes the first command of a term refuse all earlier revisions, as their delivery does. So no call of a
// former source follows a client's write, even in a shard that the promotion has not reached.
func (t *transaction) raiseTerm(term uint32) {
	if term > t.bucket.Term {
		t.bucket.Term, t.bucket.SequenceBase = term, max(t.bucket.SequenceBase, uint64(term)<<object.TermShift)
		t.bucket.DeliveredRevision = max(t.bucket.DeliveredRevision, t.command.Bucket.Revision)
		t.storeBucket()
	}
}

// refuseEarlierRevisions makes the shard refuse each request with an earlier revision of the bucket than the command has.
func (t *transaction) refuseEarlierRevisions() {
	if t.command.Bucket.Revision > t.bucket.DeliveredRevision {
		t.bucket.DeliveredRevision = t.command.Bucket.Revision
		t.storeBucket()
	}
}

func (t *transaction) storeBucket() {
	t.buckets[t.name.bucket] = t.bucket
	t.set(tableBucket.makeKey(t.shard, uint64(t.name.bucket)), t.bucket)
}

func (t *transaction) syncBucket() *object.Result {
	if t.state.Version >= cluster.Version5 && t.command.Bucket.Revision >= t.bucket.DeliveredRevision {
		t.syncSubscriptions(t.command.SyncBucket)
		t.raiseTerm(t.command.SyncBucket.Term)
	}
	if t.state.Version >= cluster.Version2 {
		t.refuseEarlierRevisions()
	}
	return &object.Result{}
}

func (t *transaction) sealBucket(operation *object.SealBucket) *object.Result {
	if operation.Attempt <= t.bucket.UndoneAttempt {
		return newFailure(object.ErrStaleCommand)
	}
	if operation.Attempt <= t.bucket.SealedAttempt {
		return &object.Result{}
	}
	for _, versions := range listVersionTables() {
		if t.hasOwnRow(versions, t.name.bucket) {
			return newFailure(object.ErrBucketNotEmpty)
		}
	}
	t.bucket.SealedAttempt, t.bucket.SealMapVersion = operation.Attempt, operation.MapVersion
	t.storeBucket()
	return &object.Result{}
}

func (t *transaction) unsealBucket(operation *object.UnsealBucket) *object.Result {
	t.bucket.UndoneAttempt = max(t.bucket.UndoneAttempt, operation.Attempt)
	t.storeBucket()
	return &object.Result{}
}
