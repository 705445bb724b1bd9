package s3api

import (
	"errors"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// errBucketUnchanged ends an update of a bucket that another request has already made.
var errBucketUnchanged = newError("OperationAborted", http.StatusConflict, "The bucket already has this setting.")

// inheritsPrivate reports whether data that the request copies from a private object makes its target private.
func (r *request) inheritsPrivate() bool { return r.getHeader(aclHeader) != publicReadACL }

// preparePublicRead authorizes the ACL public-read for r.key, and returns Attributes.IsPublic. An object that its
// bucket already makes public only follows the bucket, so that it becomes private when the bucket does.
func (r *request) preparePublicRead() (isPublic bool, err error) {
	switch {
	case r.bucket.IsKeyPublic(r.key):
		return false, r.requireOfBucket(func(bucket *cluster.Bucket) error {
			if !bucket.IsKeyPublic(r.key) {
				return object.ErrAccessDenied.WithMessage("The bucket stopped making the key public during this public-read request.")
			}
			return nil
		})
	case !r.hasRight(policy.PublishObject):
		return false, r.refuseAttempt(newDenial(policy.PublishObject))
	case r.bucket.HasPublicObjects:
		return true, nil
	}
	if err := r.confirmAccessKey(); err != nil {
		return false, err
	}
	err = r.server.backend.UpdateBucket(r.ctx, nil, r.bucketName, func(bucket *cluster.Bucket) error {
		if bucket.HasPublicObjects {
			return errBucketUnchanged
		}
		bucket.HasPublicObjects = true
		return nil
	})
	if r.logBucketChange(err); err != nil && !errors.Is(err, errBucketUnchanged) {
		return false, err
	}
	r.bucket, err = r.findBucket(r.bucketName)
	return true, err
}

// checkClusterVersion refuses a feature whose records a node of an earlier release would drop.
func (r *request) checkClusterVersion(required uint32, feature string) error {
	if actual := r.server.backend.GetMap().ClusterVersion; actual < required {
		return errNotImplemented.WithMessage("%s needs cluster version %d, and the cluster has %d. Finish the upgrade.", feature, required, actual)
	}
	return nil
}
