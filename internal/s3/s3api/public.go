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

// isPublic reports whether everyone may read version while it is the current one of r.key.
func (r *request) isPublic(version *object.Version) bool {
	resource := r.newResource(r.key)
	resource.ACL = policy.GetVersionACL(version)
	return policy.Authorize(policy.Principal{}, policy.GetObject, resource) != policy.Denied
}

// preparePublicRead authorizes the ACL public-read for r.key, and sets the bucket's HasPublicObjects.
func (r *request) preparePublicRead() error {
	switch {
	case !r.hasRight(policy.PublishObject):
		return r.refuseAttempt(newDenial(policy.PublishObject))
	case r.bucket.HasPublicObjects:
		return nil
	}
	if err := r.confirmAccessKey(); err != nil {
		return err
	}
	err := r.server.backend.UpdateBucket(r.ctx, nil, r.bucketName, func(bucket *cluster.Bucket) error {
		if bucket.HasPublicObjects {
			return errBucketUnchanged
		}
		bucket.HasPublicObjects = true
		return nil
	})
	if r.logBucketChange(err); err != nil && !errors.Is(err, errBucketUnchanged) {
		return err
	}
	r.bucket, err = r.findBucket(r.bucketName)
	return err
}

// checkClusterVersion refuses a feature whose records a node of an earlier release would drop.
func (r *request) checkClusterVersion(required uint32, feature string) error {
	if actual := r.server.backend.GetMap().ClusterVersion; actual < required {
		return errNotImplemented.WithMessage("%s needs cluster version %d, and the cluster has %d. Finish the upgrade.", feature, required, actual)
	}
	return nil
}
