package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// A DeleteBucket call is a sequence of steps, which all its attempts follow. The record of a step is either the call's
// refusal or the one deletion attempt that it may run. The next step exists only once that attempt can never finish.
// So nothing of the call deletes the bucket after a refusal.

// maxDeletionStepCount bounds how often concurrent changes of a bucket restart its deletion.
const maxDeletionStepCount = 32

// DeleteBucket deletes an empty bucket. It implements s3api.Backend.
func (g *Gateway) DeleteBucket(ctx context.Context, request *object.BucketRequest, name string) error {
	return g.runBucketChange(ctx, name, bucketBroadcastBytes, func() error { return g.runDeletionSteps(ctx, request, name) })
}

func (g *Gateway) runDeletionSteps(ctx context.Context, request *object.BucketRequest, name string) error {
	var step control.CallResult
	call, caller, followsSuccess := request.GetCall(), request.GetCaller(), false
	for range maxDeletionStepCount {
		bucket, err := g.findDeletionTarget(ctx, request, call, name, &step)
		if followsSuccess = followsSuccess || step.FollowsSuccess; followsSuccess && errors.Is(err, object.ErrBucketNotEmpty) {
			return object.ErrAmbiguousCall
		}
		if bucket == nil {
			return err
		}
		// Seals block writes, so the attempt is finished or undone even if the client disconnects.
		if bucket, err = g.control.BeginBucketDeletion(context.WithoutCancel(ctx), caller, bucket, step.DeletionAttempt); err == nil {
			err = g.finishDeletion(g.tasks.Context(), caller, bucket)
		}
		switch {
		case call != nil && errors.Is(err, control.ErrNoSuchBucket):
			// Another attempt of the call may have deleted it.
			return nil
		case call != nil && step.DeletionAttempt != 0 && errors.Is(err, object.ErrBucketNotEmpty):
			step.Error = object.ErrBucketNotEmpty
		case !errors.Is(err, control.ErrDeletionAttemptEnded):
			return convertControlError(err)
		}
		call = deriveNextStep(call, step)
	}
	return object.ErrServiceUnavailable.WithMessage("Bucket %q has changed %d times during its deletion.", name, maxDeletionStepCount)
}

// findDeletionTarget replaces step, the previous one or zero, with the record of call. It returns the bucket that call may
// delete, or nil. Without an error, nil means that the bucket which the call first found is gone, even if a new one has its name.
func (g *Gateway) findDeletionTarget(
	ctx context.Context, request *object.BucketRequest, call *object.Call, name string, step *control.CallResult,
) (*cluster.Bucket, error) {
	clusterMap, err := g.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	bucket := clusterMap.Buckets[name]
	if step.Bucket != 0 && (bucket == nil || bucket.ID != step.Bucket) {
		return nil, nil
	} else if bucket == nil {
		return nil, g.finishBucketCall(ctx, call, object.ErrNoSuchBucket, isSuccess)
	}
	// The offered attempt can begin only at this revision of the bucket, so these checks hold at its commit.
	refusal := cmp.Or(step.Error.AsError(), request.Reauthorize(bucket))
	if refusal == nil && step.Bucket == 0 {
		// The seals decide. This check only keeps them from pausing the writes to a bucket that is in use.
		page, err := g.listEntries(ctx, bucket, object.ListQuery{Kind: object.ListVersions})
		if refusal = err; err == nil && page.IsTruncated {
			refusal = object.ErrBucketNotEmpty
		}
	}
	if refusal == nil && bucket.Replication != nil {
		// Its last deletions may still be queued.
		refusal = object.ErrBucketReplicated
	}
	offer := control.CallResult{Bucket: bucket.ID, DeletionAttempt: control.SelectDeletionAttempt(bucket)}
	switch *step, err = g.recordBucketCall(ctx, call, offer, refusal, isSuccess); {
	case err == nil && step.Bucket != bucket.ID && call.MayShareID():
		// A new call would delete the bucket that now has the name.
		return nil, object.ErrAmbiguousCall
	case err != nil || step.Bucket != bucket.ID:
		return nil, err
	case refusal != nil && step.DeletionAttempt == 0:
		return nil, refusal
	}
	return bucket, nil
}

// isSuccess accepts the record of a deletion in progress or finished: all calls that share it have the same goal.
func isSuccess(firstError *object.Error) bool { return firstError == nil }

// deriveNextStep returns call, which may be nil, with the key of the step after step. Only the first step can start a new call.
func deriveNextStep(call *object.Call, step control.CallResult) *object.Call {
	if call == nil {
		return nil
	}
	next := *call
	next.Version3Attempt = object.Version3Attempt{}
	digest := chunk.ComputeHash(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(call.Key.ID[:], uint64(step.Bucket)), step.DeletionAttempt))
	if next.Key.ID = [16]byte(digest[:]); next.Kind == object.FirstAttemptWithSharedID {
		next.Kind = object.OtherAttemptWithSharedID
	}
	return &next
}
