package s3api

import (
	"errors"
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// errBucketUnchanged ends an update of a bucket that another request has already made.
var errBucketUnchanged = newError("OperationAborted", http.StatusConflict, "The bucket already has this setting.")

// findPublicBucket returns the named bucket, unless its record alone denies the permission on key to a caller
// without an access key. For an object, checkPublicVersion makes the final decision.
func (r *request) findPublicBucket(name, key string, required permission) (*cluster.Bucket, error) {
	bucket, err := r.findBucket(name)
	if err != nil || bucket.IsPublicRead || required == permitReadObject && (bucket.HasPublicObjects || bucket.IsKeyPublic(key)) {
		return bucket, err
	}
	return nil, object.ErrAccessDenied
}

// checkPublicVersion decides whether everyone may read version, the current one of key, or nil.
// Only a caller who may list the bucket can tell an absent object from a private one.
func checkPublicVersion(bucket *cluster.Bucket, key string, version *object.Version) error {
	isAllowed := bucket.IsPublicRead
	if version != nil && !version.IsDeleteMarker {
		isAllowed = !version.Attributes.IsPrivate && (version.Attributes.IsPublic || bucket.IsKeyPublic(key))
	}
	if !isAllowed {
		return object.ErrAccessDenied
	}
	return nil
}

// inheritsPrivate reports whether data that the request copies from a private object makes its target private.
func (r *request) inheritsPrivate() bool { return r.getHeader(aclHeader) != publicReadACL }

// preparePublicRead authorizes the ACL public-read for r.key, and returns Attributes.IsPublic. An object that its
// bucket already makes public only follows the bucket, so that it becomes private when the bucket does.
func (r *request) preparePublicRead() (isPublic bool, err error) {
	switch r.hasImpliedACL = r.bucket.IsKeyPublic(r.key); {
	case r.hasImpliedACL:
		return false, nil
	case !r.accessKey.CanPublish && !r.accessKey.CanConfigure:
		return false, r.refuseAttempt(object.ErrAccessDenied.WithMessage("A public-read object in a private bucket needs the root key, or a key created with --publish."))
	case r.bucket.HasPublicObjects:
		return true, nil
	}
	if err := r.checkClusterVersion(cluster.Version2, "A public-read object in a private bucket"); err != nil {
		return false, err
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
