package s3api

import (
	"context"
	"errors"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

// earlyQueryTimeout is half of the time for which boto3, curl and the Go SDK wait for "100 Continue".
const earlyQueryTimeout = 500 * time.Millisecond

// queryBeforeBody runs query if its result may refuse an upload whose client has not sent the body. Otherwise, or
// after a failure, the result is empty and the commit decides. That includes every retry, because only its content
// tells whether an earlier attempt of its call has a result.
func (r *request) queryBeforeBody(query *object.Query) *object.QueryResult {
	if r.body.awaitsContinue && r.http.ContentLength != 0 && !r.isPossibleRetry() {
		ctx, cancel := context.WithTimeout(r.ctx, earlyQueryTimeout)
		defer cancel()
		query.Bucket, query.Key, query.Caller = r.bucket.ID, r.key, r.caller
		if result, err := r.server.backend.Query(ctx, r.bucket, query); err == nil {
			return result
		}
	}
	return &object.QueryResult{}
}

// checkConditionsBeforeBody returns the error that a commit with conditions would have now, or nil.
func (r *request) checkConditionsBeforeBody(conditions *object.Conditions) error {
	if conditions.IfMatch == "" && conditions.IfNoneMatch == "" {
		return nil
	}
	switch result := r.queryBeforeBody(&object.Query{Get: &object.GetQuery{IsHead: true}}); {
	case conditions.IfMatch != "" && errors.Is(result.Error.AsError(), object.ErrNoSuchKey):
		return object.ErrNoSuchKey
	case result.Error == nil && result.Version != nil && !conditions.Match(&result.Version.Summary):
		return object.ErrPreconditionFailed
	}
	return nil
}

// checkUploadBeforeBody returns object.ErrNoSuchUpload if the multipart upload is known to be absent.
func (r *request) checkUploadBeforeBody(id object.UploadID) error {
	err := r.queryBeforeBody(&object.Query{Parts: &object.PartsQuery{UploadID: id}}).Error.AsError()
	if errors.Is(err, object.ErrNoSuchUpload) {
		return err
	}
	return nil
}
