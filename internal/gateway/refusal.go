package gateway

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/kavrel/kavrel/internal/object"
)

// findUnrecordedRefusal returns the error of an attempt of call if the client takes it as final although no shard has
// compared it with the call's other attempts. A first attempt needs no record: a client that gets its answer sends no other.
func (g *Gateway) findUnrecordedRefusal(call *object.Call, result *object.Result, err error) *object.Error {
	if err == nil && result.IsRepeated || !g.getRecordableCall(call).IsPossibleRetry() {
		return nil
	}
	refusal, _ := errors.AsType[*object.Error](getResultError(result, err))
	if refusal != nil && (refusal.Is(object.ErrInsufficientStorage) || refusal.Is(object.ErrNoSuchBucket)) {
		return refusal
	}
	return nil
}

// recordRefusal makes refusal the result of the call of command in shard, or returns the result of another attempt.
func (s *shardRouter) recordRefusal(ctx context.Context, command *object.Command, refusal *object.Error) (*object.Result, error) {
	failure := &object.Command{Bucket: command.Bucket, Key: command.Key, Call: s.gateway.getRecordableCall(command.Call), FailCall: refusal}
	rand.Read(failure.RequestID[:])
	return (&mutation{shard: s, command: failure}).proposeUntilDecided(ctx)
}

// recordRefusal is shardRouter.recordRefusal for an upload that has failed before its commit. The key of its call covers
// the content, so it reads the rest of source.
func (u *upload) recordRefusal(ctx context.Context, source *chunker, refusal *object.Error) (*object.Result, error) {
	if err := source.hashRemainder(); err != nil {
		return nil, err
	}
	if err := u.setDigests(source.body, source.digest.Sum(nil)); err != nil {
		return nil, err
	}
	u.command.SetBucket(u.bucket)
	return u.shard.recordRefusal(ctx, u.command, refusal)
}
