package gateway

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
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
		call.ProxyID, call.ReceivedUnixMilli = [16]byte{}, 0
	}
	return call
}

// deriveRequestID replaces the call of command with the deduplication of cluster version 1.
func deriveRequestID(command *object.Command) {
	command.Call, command.RequestID = nil, computeKeyRequestID(command.Call.Key)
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
	if err := m.selectRequestID(ctx, call); err != nil || call.AttemptNumber == 0 {
		return err
	}
	owner := call.ProxyID
	if owner == [16]byte{} {
		rand.Read(owner[:])
	}
	markerID := computeRequestID(m.command.RequestID[:], binary.BigEndian.AppendUint32(nil, call.AttemptNumber))
	firstToken, err := m.commitMarker(ctx, markerID, makeMarkerToken(owner))
	if err == nil && firstToken != makeMarkerToken(owner) {
		m.command.RequestID = computeRequestID(markerID[:], owner[:])
	}
	return err
}

// selectRequestID gives the command the request ID of the earlier release that has served, or may serve, another attempt
// of call. A marker makes all gateways of this release prefer the same ID, although their maps may differ.
func (m *mutation) selectRequestID(ctx context.Context, call *object.Call) error {
	if call.Version1RequestID == (object.RequestID{}) {
		return nil
	}
	// The lowest bit of a token is the index of the preferred ID.
	requestIDs, token := [2]object.RequestID{call.Version1RequestID, computeKeyRequestID(call.Key)}, makeMarkerToken(call.Key.ID)
	for _, node := range m.shard.gateway.GetMap().Nodes {
		if node.SupportedVersion == cluster.Version2 && node.State != cluster.NodeGone {
			token |= 1
		}
	}
	firstToken, err := m.commitMarker(ctx, computeRequestID(call.Version1RequestID[:]), token)
	if err != nil || firstToken|1 != token|1 {
		// Version1RequestID does not cover the headers, so it may belong to a call with another key.
		return err
	}
	preferredID, otherID := requestIDs[firstToken&1], requestIDs[1-firstToken&1]
	// Every release refuses a seal with Attempt zero, and does not remember that refusal.
	result, err := m.proposeDerived(ctx, &object.Command{RequestID: otherID, SealBucket: &object.SealBucket{}})
	switch {
	case err == nil && result.IsRepeated:
		m.command.RequestID = otherID
	case err == nil && result.Error.Is(object.ErrStaleCommand):
		m.command.RequestID = preferredID
	default:
		return getResultError(result, err)
	}
	return nil
}

// makeMarkerToken returns an even version ID that cannot exist, because sequences are below 2^63.
func makeMarkerToken(owner [16]byte) object.VersionID {
	return object.VersionID(binary.BigEndian.Uint64(owner[:])<<1 | 1<<63)
}

// commitMarker deletes the version token, and returns the token of the first marker with markerID. The remembered result
// repeats that version ID, and so identifies the first marker even after a proposal with an unknown outcome.
func (m *mutation) commitMarker(ctx context.Context, markerID object.RequestID, token object.VersionID) (object.VersionID, error) {
	result, err := m.proposeDerived(ctx, &object.Command{RequestID: markerID, Delete: &object.Delete{Items: []object.DeleteItem{{Key: "marker", VersionID: token}}}})
	if err := getResultError(result, err); err != nil || len(result.Deleted) == 0 {
		return 0, err
	}
	return result.Deleted[0].VersionID, nil
}

// proposeDerived proposes command, which has a derived request ID, to the shard and for the bucket of m.
func (m *mutation) proposeDerived(ctx context.Context, command *object.Command) (*object.Result, error) {
	command.IsRequestIDDerived, command.Bucket = true, m.command.Bucket
	return (&mutation{shard: m.shard, bucket: m.bucket, command: command}).proposeUntilDecided(ctx)
}

// computeKeyRequestID returns the request ID that the release of cluster.Version2 derives at cluster version 1.
func computeKeyRequestID(key object.CallKey) object.RequestID {
	return computeRequestID(binary.BigEndian.AppendUint64(key.ID[:], key.Content))
}

func computeRequestID(fields ...[]byte) object.RequestID {
	digest := chunk.ComputeHash(slices.Concat(fields...))
	return object.RequestID(digest[:])
}

// commitCallCommand commits a RenewCall or FailCall.
func (g *Gateway) commitCallCommand(ctx context.Context, shard *shardRouter, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	if g.getRecordableCall(command.Call) == nil {
		return &object.Result{Error: command.FailCall}, nil
	}
	return g.newMutation(shard, bucket, command).commit(ctx)
}

// callRenewals has the results of the latest renewals of one attempt.
type callRenewals struct {
	// expiryGenerations maps a *shardRouter to the uint64 that it granted, which is valid only there.
	expiryGenerations sync.Map
}

// makeShardCall returns call with the ExpiryGeneration that shard has granted, or zero. r may be nil.
func (r *callRenewals) makeShardCall(shard *shardRouter, call object.Call) *object.Call {
	if call.ExpiryGeneration = 0; r != nil {
		generation, _ := r.expiryGenerations.Load(shard)
		call.ExpiryGeneration, _ = generation.(uint64)
	}
	return &call
}

// startCallRenewal keeps the call of a slow upload valid until stop is called. A paused gateway misses its renewals.
func (u *upload) startCallRenewal(ctx context.Context) (stop func()) {
	if u.command.Call == nil {
		return func() {}
	}
	call, bucket, key := *u.command.Call, u.bucket, u.command.Key
	ctx, cancel := context.WithCancel(ctx)
	renew := func(shard *shardRouter) {
		for isRunning := true; isRunning; isRunning = async.Sleep(ctx, callRenewalInterval) {
			command := &object.Command{Key: key, Call: u.renewals.makeShardCall(shard, call), RenewCall: &object.RenewCall{}}
			// After a failure, the next renewal or the commit tells whether the call has expired.
			if result, err := u.gateway.commitCallCommand(ctx, shard, bucket, command); err == nil && result.CallExpiryGeneration != 0 {
				u.renewals.expiryGenerations.Store(shard, result.CallExpiryGeneration)
			}
		}
	}
	timer := time.AfterFunc(callRenewalInterval, func() {
		for _, shard := range append(u.gateway.listPredecessorShards(bucket, &call, []object.DeleteItem{{Key: key}}), u.shard) {
			u.gateway.tasks.start(func() { renew(shard) })
		}
	})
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
	call := u.renewals.makeShardCall(u.shard, *u.command.Call)
	if !isCopy || u.gateway.getRecordableCall(call) == nil {
		call.Key.Content = binary.BigEndian.Uint64(contentMD5)
	}
	if call.Version1RequestID != (object.RequestID{}) {
		call.Version1RequestID = computeRequestID(contentMD5, call.Version1RequestID[:])
	}
	u.command.Call = call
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
