package gateway

import (
	"bytes"
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// finishBucketCall returns the outcome of call, given err from this attempt: that of an earlier attempt if there is
// one. It records a final failure, so that a late attempt cannot succeed after the client has seen that failure.
//
// isEquivalent reports whether a new call would change nothing and end with firstError, which is nil for a success.
// The node's map is then as new as the control group's answer.
func (g *Gateway) finishBucketCall(ctx context.Context, call *object.Call, err error, isEquivalent func(firstError *object.Error) bool) error {
	if first := control.GetFirstResult(err); first != nil {
		if call.MayShareID() && !isEquivalent(first.Error) {
			return object.ErrAmbiguousCall
		}
		return first.Error.AsError()
	}
	// The end of a session is no outcome of its call, which the client may repeat with renewed credentials.
	if err == nil || isRefusalOfCaller(err) {
		return convertControlError(err)
	}
	_, err = g.recordBucketCall(ctx, call, control.CallResult{}, convertControlError(err), isEquivalent)
	return err
}

// recordBucketCall offers result or attemptError as the outcome of call, and returns the outcome that was offered first.
// isEquivalent is as in finishBucketCall.
func (g *Gateway) recordBucketCall(
	ctx context.Context, call *object.Call, result control.CallResult, attemptError error, isEquivalent func(firstError *object.Error) bool,
) (control.CallResult, error) {
	result.Error, _ = errors.AsType[*object.Error](attemptError)
	if call == nil || attemptError != nil && (result.Error == nil || result.Error.IsRetryable()) {
		return result, attemptError
	}
	err := g.control.RecordCall(ctx, call, result)
	if first := control.GetFirstResult(err); first != nil {
		if isSameFailure := first.Error.Is(result.Error) && !first.FollowsSuccess; call.MayShareID() && !isSameFailure && !isEquivalent(first.Error) {
			return *first, object.ErrAmbiguousCall
		}
		return *first, first.Error.AsError()
	}
	if err != nil {
		return result, convertControlError(err)
	}
	return result, attemptError
}

// isUpdateApplied reports whether update would leave bucket, which may be nil, as it is.
func isUpdateApplied(bucket *cluster.Bucket, update func(*cluster.Bucket) error) bool {
	var updated cluster.Bucket
	if bucket == nil || codec.Unmarshal(codec.Marshal(bucket), &updated) != nil || update(&updated) != nil {
		return false
	}
	if updated.GetTargetVersioning() == bucket.GetTargetVersioning() {
		updated.PendingVersioning = bucket.PendingVersioning
	}
	return bytes.Equal(codec.Marshal(&updated), codec.Marshal(bucket))
}
