package s3api

import (
	"cmp"
	"errors"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// authorize decides whether the caller may perform action on resource. Every check of a right calls it.
func (r *request) authorize(action policy.Action, resource policy.Resource) policy.Decision {
	return policy.Authorize(policy.Principal{AccessKey: r.accessKey}, action, resource)
}

// newResource returns an object key or listing prefix in the request's bucket.
func (r *request) newResource(key string) policy.Resource {
	return policy.Resource{BucketName: r.bucketName, Key: key, Bucket: r.bucket, ACL: policy.UnreadACL}
}

// hasRight reports whether the caller itself, without public access, may perform action on the request's bucket and key.
func (r *request) hasRight(action policy.Action) bool {
	return r.authorize(action, r.newResource(r.key)) == policy.AllowedToPrincipal
}

// requireRight returns the refusal of a caller for whom hasRight fails.
func (r *request) requireRight(action policy.Action) error {
	if !r.hasRight(action) {
		return newDenial(action)
	}
	return nil
}

// newDenial returns the error for a caller who may not perform action.
func newDenial(action policy.Action) *object.Error {
	switch {
	case action.ConfiguresBucket():
		return object.ErrAccessDenied.WithMessage("Configuring or deleting a bucket needs the root key, or a key for that bucket created with --configure.")
	case action == policy.PublishObject:
		return object.ErrAccessDenied.WithMessage("The object ACL public-read needs the root key, or a key created with --publish.")
	case action == policy.EndLegalHold:
		return object.ErrAccessDenied.WithMessage("A key that cannot delete cannot end a legal hold.")
	}
	return object.ErrAccessDenied
}

// getAction returns the action of the request's route, for the version that the request names.
func (r *request) getAction() policy.Action {
	return r.route.action.SelectVersion(r.query.Has("versionId"))
}

// authorizeAction decides the action of the request's route under bucket, which is nil before its lookup.
func (r *request) authorizeAction(bucket *cluster.Bucket) policy.Decision {
	if r.route.flags&skipsAuthorization != 0 {
		return policy.AllowedToPrincipal
	}
	resource := r.newResource(r.key)
	if resource.Bucket = bucket; r.route.action.IsListing() {
		resource.Key = r.query.Get("prefix")
	}
	return r.authorize(r.getAction(), resource)
}

// authorizeRoute authorizes the action of the route and sets r.bucket. For an object that may be public,
// the handler makes the final decision.
func (r *request) authorizeRoute() (err error) {
	r.bucketChecks = nil
	switch action, flags := r.getAction(), r.route.flags; {
	case r.authorizeAction(nil) == policy.AllowedToPrincipal:
		return r.findRouteBucket()
	case action.CanBePublic():
		if r.bucket, err = r.findBucket(r.bucketName); err != nil || r.authorizeAction(r.bucket) == policy.Denied {
			return cmp.Or[error](err, newDenial(action))
		}
		if flags&prefersFreshMap != 0 {
			return r.confirmBucket(r.bucket)
		}
		return nil
	case r.accessKey == nil && flags&skipsBucketLookup == 0:
		_, err = r.findBucket(r.bucketName)
	}
	return cmp.Or[error](err, newDenial(r.route.action))
}

// findRouteBucket sets r.bucket as the flags of the route say.
func (r *request) findRouteBucket() (err error) {
	switch flags := r.route.flags; {
	case flags&skipsBucketLookup != 0:
	case flags&readsSettings != 0:
		r.bucket, err = r.findSettledBucket(r.bucketName)
	case flags&prefersFreshMap != 0:
		r.bucket, err = r.findFreshBucket(r.bucketName)
	default:
		r.bucket, err = r.findBucket(r.bucketName)
	}
	if errors.Is(err, object.ErrNoSuchBucket) && r.isMutation() && r.isPossibleRetry() {
		// The handler runs, so that the backend can compare the refusal with the call's other attempts.
		r.bucket, err = &cluster.Bucket{Name: r.bucketName, ObjectLock: cluster.ObjectLock{IsEnabled: true}, HasPublicObjects: true}, nil
	}
	return err
}

// requireOfBucket runs check, a part of the request's authorization that reads the bucket's settings, now and in Reauthorize.
func (r *request) requireOfBucket(check func(*cluster.Bucket) error) error {
	r.bucketChecks = append(r.bucketChecks, check)
	return check(r.bucket)
}

// Reauthorize implements object.Authorizer.
func (r *request) Reauthorize(bucket *cluster.Bucket) error {
	if bucket == r.bucket {
		return nil
	}
	if r.authorizeAction(bucket) == policy.Denied {
		return newDenial(r.route.action)
	}
	for _, check := range r.bucketChecks {
		if err := check(bucket); err != nil {
			return err
		}
	}
	return nil
}

// bypassesGovernance reports whether the request asks to bypass governance retention and may do so.
func (r *request) bypassesGovernance() bool {
	return strings.EqualFold(r.getHeader("X-Amz-Bypass-Governance-Retention"), "true") && r.hasRight(policy.BypassGovernanceRetention)
}
