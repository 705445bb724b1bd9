package s3api

import (
	"context"
	"crypto/md5"
	"errors"
	"io"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// convertRefusalOfCopy returns 503 in place of failure, a refusal of the caller, if the request repeats a write of an object
// that has taken effect. A proxy, a browser or the CRT client sends such a copy as attempt 1.
//
// The request may be unauthenticated. It writes nothing, and its sender must know the random ID of the call to learn that it ran.
func (r *request) convertRefusalOfCopy(failure *object.Error, cause error) *object.Error {
	isRefusal := r.isAttemptRefused.Load() || errors.Is(cause, sigv4.ErrExpired)
	if !isRefusal || failure.HTTPStatus != http.StatusForbidden || !r.isMutation() || r.key == "" || !r.hasClusterVersion(cluster.Version5) {
		return failure
	}
	if r.route == nil {
		// The request stays unrouted in the metrics and the audit log.
		defer func() { r.route = nil }()
		if !r.routeUnauthenticated() {
			return failure
		}
	}
	switch hasEffect, err := r.findCallEffect(); {
	case err != nil:
		return object.ErrServiceUnavailable.WithMessage("The outcome of any earlier attempt is unknown, and this one is refused: %v", failure)
	case hasEffect:
		return object.ErrServiceUnavailable.WithMessage("An earlier attempt has taken effect, and this one is refused: %v", failure)
	}
	return failure
}

// routeUnauthenticated sets the headers and the route that the request would have had with a valid signature, or returns false.
func (r *request) routeUnauthenticated() bool {
	err := errors.Join(r.hoistAbsentHeaders("Content-Type"), r.hoistQueryHeaders())
	if err == nil {
		r.route, err = r.server.router.findRoute(r)
	}
	return err == nil
}

// findCallEffect asks the shard of r.key whether the request's call has succeeded.
func (r *request) findCallEffect() (bool, error) {
	bucket := r.server.backend.GetMap().Buckets[r.bucketName]
	if bucket == nil || !r.isPossibleRetry() {
		return false, nil
	}
	if r.route.readsDocument() && r.body.byteCount == 0 {
		digest := md5.New()
		if _, err := io.Copy(digest, io.LimitReader(&r.body, maxBatchBytes)); err != nil {
			return false, err
		}
		r.documentMD5 = [md5.Size]byte(digest.Sum(nil))
	}
	ctx, cancel := context.WithTimeout(r.ctx, syncTimeout)
	defer cancel()
	result, err := r.server.backend.Query(ctx, bucket, &object.Query{Bucket: bucket.ID, Key: r.key, CallID: &r.newCall().Key.ID})
	if err != nil {
		return false, err
	}
	return result.HasCallEffect, result.Error.AsError()
}

// readsDocument reports whether the call of an operation on an object covers an XML body.
func (o *route) readsDocument() bool {
	if o.selector == "uploadId" {
		return o.method == http.MethodPost
	}
	return o.method == http.MethodPut && o.selector != ""
}
