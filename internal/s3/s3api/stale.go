package s3api

import (
	"errors"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// maxRouteAttemptCount bounds how often changes of its bucket restart one request.
const maxRouteAttemptCount = 4

// checkStaleBucket reports whether the request, which failed with err under bucket (which may be nil), can be repeated
// under a newer record, and returns its error otherwise. A denied request has reached no shard, so the
// control group or a shard must confirm the record.
func (r *request) checkStaleBucket(err error, bucket *cluster.Bucket) (isStale bool, _ error) {
	switch {
	case r.isHeaderWritten || r.isKeptAlive || r.body.byteCount > 0:
		return false, err
	case errors.Is(err, object.ErrAccessDenied) && r.server.backend.GetMap() != nil && (r.route.action.CanBePublic() || r.isDenied && bucket != nil):
		current, findErr := r.findFreshBucket(r.bucketName)
		if findErr == nil || errors.Is(findErr, object.ErrNoSuchBucket) {
			return current != bucket, err
		}
		err = findErr
	}
	return errors.Is(err, object.ErrStaleBucket), err
}
