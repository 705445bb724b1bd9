package s3api

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// usedRight is an action on an object key in the request's bucket.
type usedRight struct {
	action policy.Action
	key    string
}

// authorize decides whether the caller may perform action on resource. Every check of a right calls it.
func (r *request) authorize(action policy.Action, resource policy.Resource) policy.Decision {
	principal := policy.Principal{AccessKey: r.accessKey, IsRoot: r.isRoot(), Subject: r.getSubject(), KeyPolicy: r.keyPolicy, SessionPolicy: r.sessionPolicy}
	return r.authorizePrincipal(principal, action, resource)
}

func (r *request) authorizePrincipal(principal policy.Principal, action policy.Action, resource policy.Resource) policy.Decision {
	if resource.Policy = r.server.policies.GetBucketPolicy(resource.Bucket); resource.Policy != nil && principal.IsRoot && r.bypassesRestriction(policyRestriction) {
		resource.Policy = nil
	}
	if cmp.Or(resource.Policy, principal.KeyPolicy, principal.SessionPolicy) != nil {
		principal.Request = &policy.Request{
			SourceIP: r.getClientAddress(), IsTLS: r.isClientOverTLS(), Time: r.startTime, Header: r.http.Header, Arguments: r.http.Header,
			ContinuesUpload: r.route.selector == "uploadId" && r.route.action == policy.PutObject, LookUpParameter: r.query.Lookup,
		}
		if r.formFields != nil {
			principal.Request.Arguments = r.formFields
		}
	}
	decision := policy.Authorize(principal, action, resource)
	if principal.Request != nil && r.startTime.Sub(r.earliestStartTime) > time.Second {
		// A condition on the date neither ends nor begins a right by the later clock alone.
		principal.Request.Time = r.earliestStartTime
		if earlier := policy.Authorize(principal, action, resource); earlier != decision {
			r.isTimeAmbiguous.Store(true)
			return min(decision, earlier)
		}
	}
	return decision
}

// newResource returns an object key or listing prefix in the request's bucket.
func (r *request) newResource(key string) policy.Resource {
	return policy.Resource{BucketName: r.bucketName, Key: key, Bucket: r.bucket, ACL: policy.UnreadACL}
}

// hasRight reports whether the caller may perform action on the request's bucket and key.
func (r *request) hasRight(action policy.Action) bool { return r.hasRightOn(action, r.key) }

// hasRightOn is hasRight for any key. Reauthorize checks a confirmed right again.
func (r *request) hasRightOn(action policy.Action, key string) bool {
	isAllowed := r.authorize(action, r.newResource(key)) != policy.Denied
	if isAllowed && r.isMutation() {
		r.usedRights = append(r.usedRights, usedRight{action, key})
	}
	return isAllowed
}

// requireRight returns the refusal of a caller for whom hasRight fails.
func (r *request) requireRight(action policy.Action) error {
	if !r.hasRight(action) {
		return r.newDenial(action)
	}
	return nil
}

// newDenial is describeDenial for a refusal that no shard has seen, and that a newer policy of the bucket might not give.
func (r *request) newDenial(action policy.Action) *object.Error {
	r.isDenied = true
	return r.describeDenial(action)
}

// describeDenial returns the error for a caller who may not perform action.
func (r *request) describeDenial(action policy.Action) *object.Error {
	switch key := getOrZero(r.accessKey); {
	case action.IsClientWrite() && r.bucket != nil && r.bucket.Replica != nil:
		return object.ErrAccessDenied.WithMessage("The bucket is a read-only replica until `kavrel replication promote` makes it writable.")
	case action == policy.ReplicateObject:
		return object.ErrAccessDenied.WithMessage("Writing to a replica needs the root key, or a key for that bucket created with --replicate.")
	case action.ConfiguresBucket() && !key.CanConfigure:
		return object.ErrAccessDenied.WithMessage("Configuring or deleting a bucket needs the root key, or a key for that bucket created with --configure.")
	case action == policy.PublishObject && !key.CanConfigure && !key.CanPublish:
		return object.ErrAccessDenied.WithMessage("The object ACL public-read needs the root key, or a key created with --publish.")
	case action == policy.EndLegalHold && key.IsDeleteDenied:
		return object.ErrAccessDenied.WithMessage("A key that cannot delete cannot end a legal hold.")
	}
	return object.ErrAccessDenied.WithMessage("The caller may not perform %s on this resource.", action)
}

// authorizeAttributes requires the rights that would set the tags and the lock of a new version afterwards.
func (r *request) authorizeAttributes(attributes *object.Attributes) (err error) {
	if len(attributes.Tags) > 0 {
		err = r.requireRight(policy.PutObjectTagging)
	}
	if attributes.Lock.Retention.Mode != "" {
		err = cmp.Or(err, r.requireRight(policy.PutObjectRetention))
	}
	if attributes.Lock.LegalHold != "" {
		err = cmp.Or(err, r.requireRight(policy.PutObjectLegalHold))
	}
	return err
}

// authorizeVersion makes the final decision for a route that reads version, which is nil for an absent one.
func (r *request) authorizeVersion(version *object.Version) error {
	resource := r.newResource(r.key)
	resource.ACL = policy.GetVersionACL(version)
	if r.authorize(r.getAction(), resource) == policy.Denied {
		return r.newDenial(r.getAction())
	}
	// As on AWS, a caller who may not read the data learns neither its size nor its digests.
	if read := policy.GetObject.SelectVersion(r.query.Has("versionId")); r.route.action == policy.GetObjectAttributes && r.authorize(read, resource) == policy.Denied {
		return r.newDenial(read)
	}
	return nil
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
	r.bucketChecks, r.usedRights, r.isDenied = nil, r.usedRightBuffer[:0], false
	r.proposedBucket.Store(nil)
	action, flags := r.getAction(), r.route.flags
	if r.authorizeAction(nil) != policy.AllowedToPrincipal {
		// Only the bucket can allow the request. A key learns nothing of a bucket outside its scope, unless that could be public.
		var bucket *cluster.Bucket
		if flags&skipsBucketLookup == 0 && (r.accessKey == nil || action.CanBePublic()) {
			bucket, err = r.findBucket(r.bucketName)
		} else if clusterMap := r.server.backend.GetMap(); clusterMap != nil {
			bucket = clusterMap.Buckets[r.bucketName]
		}
		if err != nil {
			return err
		}
		if r.authorizeAction(bucket) == policy.Denied {
			return r.newDenial(action)
		}
		if r.accessKey == nil && flags&prefersFreshMap != 0 {
			r.bucket = bucket
			return r.confirmBucket(bucket)
		}
	}
	if err := r.findRouteBucket(); err != nil {
		return err
	}
	if r.bucket != nil && r.authorizeAction(r.bucket) == policy.Denied {
		return r.newDenial(action)
	}
	return nil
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
		return r.describeDenial(r.getAction())
	}
	for _, right := range r.usedRights {
		resource := r.newResource(right.key)
		if resource.Bucket = bucket; r.authorize(right.action, resource) == policy.Denied {
			return r.describeDenial(right.action)
		}
	}
	for _, check := range r.bucketChecks {
		if err := check(bucket); err != nil {
			return err
		}
	}
	r.proposedBucket.Store(bucket)
	return nil
}

// adoptBucket continues the request under a newer record. Its command will carry that, so no shard would notice a new policy.
func (r *request) adoptBucket(bucket *cluster.Bucket) error {
	if err := r.Reauthorize(bucket); err != nil {
		r.isDenied = true
		return err
	}
	r.bucket = bucket
	return nil
}

// requireUnchanged returns what getSetting reads from the request's bucket. The request is committed only under a record that agrees.
func (r *request) requireUnchanged(name string, getSetting func(*cluster.Bucket) bool) bool {
	value := getSetting(r.bucket)
	r.bucketChecks = append(r.bucketChecks, func(bucket *cluster.Bucket) error {
		if getSetting(bucket) != value {
			return object.ErrServiceUnavailable.WithMessage("The bucket's %s has changed. Retry the request.", name)
		}
		return nil
	})
	return value
}

// bypassesGovernance reports whether the request asks to bypass the governance retention of key, and may do so.
func (r *request) bypassesGovernance(key string) bool {
	return strings.EqualFold(r.getHeader("X-Amz-Bypass-Governance-Retention"), "true") && r.hasRightOn(policy.BypassGovernanceRetention, key)
}
