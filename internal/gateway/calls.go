package gateway

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/object"
)

// callRenewalInterval gives an upload two chances to renew its call before the signing time can be too old.
const callRenewalInterval = 2 * time.Minute

// getRecordableCall returns the part of call that the cluster version records, or nil while it has no call records.
func (g *Gateway) getRecordableCall(call *object.Call) *object.Call {
	switch clusterMap := g.GetMap(); {
	case call == nil || clusterMap == nil || clusterMap.ClusterVersion < cluster.Version2:
		return nil
	case clusterMap.ClusterVersion < cluster.Version3:
		call = new(*call)
		call.ProxyID = [16]byte{}
	}
	return call
}

// deriveRequestID replaces the call of command with the deduplication of cluster version 1.
func deriveRequestID(command *object.Command) {
	key := command.Call.Key
	digest := chunk.ComputeHash(binary.BigEndian.AppendUint64(key.ID[:], key.Content))
	command.Call, command.RequestID = nil, object.RequestID(digest[:])
	// The remembered result of an earlier attempt would have another version ID than the client was told.
	command.IsRequestIDDerived = command.Put == nil || command.Put.ReservedID == 0
}

// separateNewCall gives the command a random request ID if its attempt number has been seen, except in a proxy's replay.
// At cluster version 1, that replaces the attempt numbers in a call's record.
func (m *mutation) separateNewCall(ctx context.Context) error {
	call := m.unmarkedCall
	if m.unmarkedCall = nil; call == nil || call.AttemptNumber == 0 {
		return nil
	}
	if call.ProxyID != [16]byte{} {
		if isReplay, err := m.commitMarker(ctx, call.ProxyID[:]); err != nil || isReplay {
			return err
		}
	}
	isNewCall, err := m.commitMarker(ctx, binary.BigEndian.AppendUint32(nil, call.AttemptNumber))
	if isNewCall {
		m.command.IsRequestIDDerived = false
		rand.Read(m.command.RequestID[:])
	}
	return err
}

// commitMarker commits a command without an effect, whose request ID is derived from that of m and from label.
// isRepeated means that another request has certainly committed it before.
func (m *mutation) commitMarker(ctx context.Context, label []byte) (isRepeated bool, err error) {
	digest := chunk.ComputeHash(slices.Concat(m.command.RequestID[:], label))
	marker := &mutation{shard: m.shard, command: &object.Command{
		RequestID: object.RequestID(digest[:]), IsRequestIDDerived: true, AbortAttempt: &object.AbortAttempt{},
	}}
	result, err := marker.proposeUntilDecided(ctx)
	if err := getResultError(result, err); err != nil {
		return false, err
	}
	return result.IsRepeated && !marker.hasUnknownOutcome, nil
}

// commitCallCommand commits a RenewCall or FailCall.
func (g *Gateway) commitCallCommand(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	if g.getRecordableCall(command.Call) == nil {
		return &object.Result{Error: command.FailCall}, nil
	}
	return g.newMutation(g.locateKey(bucket, command.Key), bucket, command).commit(ctx)
}

// startCallRenewal keeps the call of a slow upload valid until stop is called. A paused gateway misses its renewals.
func (u *upload) startCallRenewal(ctx context.Context) (stop func()) {
	if u.command.Call == nil {
		return func() {}
	}
	call, bucket := *u.command.Call, u.bucket
	ctx, cancel := context.WithCancel(ctx)
	renew := func() {
		for isRunning := true; isRunning; isRunning = async.Sleep(ctx, callRenewalInterval) {
			call.ExpiryGeneration = u.callExpiryGeneration.Load()
			command := &object.Command{Key: u.command.Key, Call: new(call), RenewCall: &object.RenewCall{}}
			// After a failure, the next renewal or the commit tells whether the call has expired.
			if result, err := u.gateway.commitCallCommand(ctx, bucket, command); err == nil && result.CallExpiryGeneration != 0 {
				u.callExpiryGeneration.Store(result.CallExpiryGeneration)
			}
		}
	}
	timer := time.AfterFunc(callRenewalInterval, func() { u.gateway.tasks.start(renew) })
	return func() {
		timer.Stop()
		cancel()
	}
}

// completeCall adds the latest renewal and contentMD5 to the call of the upload. The data of a copy is no part of
// its call, but cluster version 1 needs it there, because it does not remember the ETag.
func (u *upload) completeCall(contentMD5 []byte, isCopy bool) {
	if u.command.Call == nil {
		return
	}
	call := *u.command.Call
	call.ExpiryGeneration = u.callExpiryGeneration.Load()
	if !isCopy || u.gateway.getRecordableCall(&call) == nil {
		call.Key.Content = binary.BigEndian.Uint64(contentMD5)
	}
	u.command.Call = &call
}

// finishBucketCall returns the outcome of call, given err from this attempt: that of an earlier attempt if there is
// one. It records a final failure, so that a late attempt cannot succeed after the client has seen that failure.
func (g *Gateway) finishBucketCall(ctx context.Context, call *object.Call, err error) error {
	if first := control.GetFirstResult(err); first != nil {
		return first.Error.AsError()
	}
	if err == nil {
		return nil
	}
	_, err = g.recordBucketCall(ctx, call, control.CallResult{}, convertControlError(err))
	return err
}

// recordBucketCall offers result or attemptError as the outcome of call, and returns the outcome that was offered first.
func (g *Gateway) recordBucketCall(ctx context.Context, call *object.Call, result control.CallResult, attemptError error) (control.CallResult, error) {
	result.Error, _ = errors.AsType[*object.Error](attemptError)
	if call == nil || attemptError != nil && (result.Error == nil || result.Error.IsRetryable()) {
		return result, attemptError
	}
	err := g.control.RecordCall(ctx, call, result)
	if first := control.GetFirstResult(err); first != nil {
		return *first, first.Error.AsError()
	}
	if err != nil {
		return result, convertControlError(err)
	}
	return result, attemptError
}
