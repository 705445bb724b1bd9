package s3api

import (
	"errors"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
)

// maxRouteAttemptCount bounds how often changes of its bucket restart one request.
const maxRouteAttemptCount = 4

// hasUsedStaleBucket reports whether the request, which failed with err under clusterMap, can be repeated under a
// newer record of a bucket. A denied public read reaches no shard, so only the control group can tell.
func (r *request) hasUsedStaleBucket(err error, clusterMap *cluster.Map) bool {
	switch {
	case r.isHeaderWritten || r.isKeptAlive || r.body.byteCount > 0:
		return false
	case errors.Is(err, object.ErrAccessDenied) && r.route.flags&isPublic != 0 && clusterMap != nil:
		current, err := r.syncMap(optionalSyncTimeout)
		return err == nil && current.Buckets[r.bucketName] != clusterMap.Buckets[r.bucketName]
	}
	return errors.Is(err, object.ErrStaleBucket)
}
