package gateway

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// callRenewalInterval gives an upload two chances to renew its call before the signing time can be too old.
const callRenewalInterval = 2 * time.Minute

// callRenewals has the results of the latest renewals of one attempt.
type callRenewals struct {
	// expiryGenerations maps a shardclient.Target to the uint64 that it granted, which is valid only there.
	expiryGenerations sync.Map
}

// makeShardCall returns call with the ExpiryGeneration that target has granted, or zero. r may be nil.
func (r *callRenewals) makeShardCall(target shardclient.Target, call object.Call) *object.Call {
	if call.ExpiryGeneration = 0; r != nil {
		generation, _ := r.expiryGenerations.Load(target)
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
	renew := func(target shardclient.Target) {
		for isRunning := true; isRunning; isRunning = async.Sleep(ctx, callRenewalInterval) {
			command := &object.Command{Key: key, Call: u.renewals.makeShardCall(target, call), RenewCall: &object.RenewCall{}}
			// After a failure, the next renewal or the commit tells whether the call has expired.
			if result, err := u.gateway.newMutation(target, bucket, command).commit(ctx); err == nil && result.CallExpiryGeneration != 0 {
				u.renewals.expiryGenerations.Store(target, result.CallExpiryGeneration)
			}
		}
	}
	timer := time.AfterFunc(callRenewalInterval, func() {
		for _, target := range append(u.gateway.listPredecessorShards(bucket, &call, []object.DeleteItem{{Key: key}}), u.target) {
			u.gateway.tasks.Go(func() { renew(target) })
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// completeCall adds the latest renewal and contentMD5 to the call of the upload. The data of a copy is no part of
// its call.
func (u *upload) completeCall(contentMD5 []byte, isCopy bool) {
	if u.command.Call == nil {
		return
	}
	call := u.renewals.makeShardCall(u.target, *u.command.Call)
	if !isCopy {
		call.Key.Content = binary.BigEndian.Uint64(contentMD5)
	}
	u.command.Call = call
}
