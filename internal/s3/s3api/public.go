package s3api

import (
	"cmp"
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
	return r.authorizePrincipal(policy.Principal{}, policy.GetObject, resource) != policy.Denied
}

// authorizePublicRead returns the refusal of the ACL public-read for r.key.
func (r *request) authorizePublicRead() error {
	return cmp.Or(r.requireRight(policy.PublishObject), r.requireOfBucket(func(bucket *cluster.Bucket) error {
		if refusal := r.checkPublicACLAllowed(bucket); refusal != nil {
			return r.refuseAttempt(refusal)
		}
		return nil
	}))
}

// authorizeUploadACL keeps a caller who may not publish from adding data to a public multipart upload, or completing it.
func (r *request) authorizeUploadACL(id object.UploadID) error {
	if r.checkPublicACLAllowed(r.bucket) == nil && r.hasRight(policy.PublishObject) {
		return nil
	}
	if !r.bucket.HasPublicObjects {
		// The node may have missed the change that preceded the upload's creation.
		return r.requireOfBucket(func(bucket *cluster.Bucket) error {
			if bucket.HasPublicObjects {
				return r.describeDenial(policy.PublishObject)
			}
			return nil
		})
	}
	result, err := r.runQuery(&object.Query{Parts: &object.PartsQuery{UploadID: id, IncludesAttributes: true}})
	switch {
	case errors.Is(err, object.ErrNoSuchUpload), errors.Is(err, object.ErrNoSuchBucket):
		// The commit decides, because an earlier attempt may have a result.
		return nil
	case err == nil && result.Version.Attributes.IsPublic:
		return r.authorizePublicRead()
	}
	return err
}

// preparePublicRead authorizes the ACL public-read for r.key, and sets the bucket's HasPublicObjects.
func (r *request) preparePublicRead() error {
	if err := r.authorizePublicRead(); err != nil || r.bucket.HasPublicObjects {
		return err
	}
	if err := r.confirmAccessKey(); err != nil {
		return err
	}
	request := r.newBucketRequest(nil)
	request.ObjectKey = r.key
	err := r.server.backend.UpdateBucket(r.ctx, request, r.bucketName, func(bucket *cluster.Bucket) error {
		if bucket.HasPublicObjects {
			return errBucketUnchanged
		}
		bucket.HasPublicObjects = true
		return nil
	})
	if r.logBucketChange(err); err != nil && !errors.Is(err, errBucketUnchanged) {
		return err
	}
	current, err := r.findBucket(r.bucketName)
	if err != nil {
		return err
	}
	// The command will carry this record, so no shard would notice a policy that came with it.
	if err := r.Reauthorize(current); err != nil {
		r.isDenied = true
		return err
	}
	r.bucket = current
	return nil
}

// checkClusterVersion refuses a feature whose records a node of an earlier release would drop.
func (r *request) checkClusterVersion(required uint32, feature string) error {
	if actual := r.server.backend.GetMap().ClusterVersion; actual < required {
		return errNotImplemented.WithMessage("%s needs cluster version %d, and the cluster has %d. Finish the upgrade.", feature, required, actual)
	}
	return nil
}
