package gateway

import (
	"cmp"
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
	clusterMap := g.GetMap()
	if call == nil || clusterMap == nil || clusterMap.ClusterVersion < cluster.Version2 {
		return nil
	}
	call = new(*call)
	call.Version1RequestID = object.RequestID{}
	if clusterMap.ClusterVersion < cluster.Version3 {
		call.ProxyID = [16]byte{}
	}
	return call
}

// deriveRequestID replaces the call of command with the deduplication of cluster version 1.
func deriveRequestID(command *object.Command) {
	key := command.Call.Key
	command.RequestID = cmp.Or(command.Call.Version1RequestID, computeRequestID(binary.BigEndian.AppendUint64(key.ID[:], key.Content)))
	command.Call = nil
	// The remembered result of an earlier attempt would have another version ID than the client was told.
	command.IsRequestIDDerived = command.Put == nil || command.Put.ReservedID == 0
}

// separateNewCall changes the command's request ID if that belongs to a call with another key, or if its attempt number
// has been seen, except in a proxy's replay. At cluster version 1, that replaces a call's record.
func (m *mutation) separateNewCall(ctx context.Context) error {
	call := m.unmarkedCall
	if m.unmarkedCall = nil; call == nil || !m.command.IsRequestIDDerived {
		return nil
	}
	if call.Version1RequestID != (object.RequestID{}) {
		// Version1RequestID does not cover the headers.
		if err := m.claimRequestID(ctx, nil, call.Key.ID); err != nil {
			return err
		}
	}
	if call.AttemptNumber == 0 {
		return nil
	}
	owner := call.ProxyID
	if owner == [16]byte{} {
		rand.Read(owner[:])
	}
	return m.claimRequestID(ctx, binary.BigEndian.AppendUint32(nil, call.AttemptNumber), owner)
}

// claimRequestID commits a marker for the command's request ID and label. If another owner has committed that marker
// first, it mixes label and owner into the request ID.
//
// The marker deletes a version that cannot exist, because sequences are below 2^63. Its remembered result repeats that
// version ID, and so identifies the first owner even after a proposal with an unknown outcome.
func (m *mutation) claimRequestID(ctx context.Context, label []byte, owner [16]byte) error {
	token := object.VersionID(binary.BigEndian.Uint64(owner[:]) | 1<<63)
	marker := &mutation{shard: m.shard, bucket: m.bucket, command: &object.Command{
		RequestID: computeRequestID(m.command.RequestID[:], label), IsRequestIDDerived: true, Bucket: m.command.Bucket,
		Delete: &object.Delete{Items: []object.DeleteItem{{Key: "marker", VersionID: token}}},
	}}
	result, err := marker.proposeUntilDecided(ctx)
	if err := getResultError(result, err); err != nil {
		return err
	}
	if !slices.Equal(result.Deleted, []object.DeleteResult{{VersionID: token}}) {
		m.command.RequestID = computeRequestID(marker.command.RequestID[:], owner[:])
	}
	return nil
}

func computeRequestID(fields ...[]byte) object.RequestID {
	digest := chunk.ComputeHash(slices.Concat(fields...))
	return object.RequestID(digest[:])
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
	if call.Version1RequestID != (object.RequestID{}) {
		call.Version1RequestID = computeRequestID(contentMD5, call.Version1RequestID[:])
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
