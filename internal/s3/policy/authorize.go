// Package policy decides whether a principal may perform an action on a resource. It does no I/O.
//
// The flags of an access key and the public access of a bucket compile to statements, and a Document is parsed
// to statements. One function evaluates them all, by the rules that AWS has for a single account.
package policy

import (
	"cmp"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Principal is the sender of a request. The zero value is an anonymous caller.
type Principal struct {
	// AccessKey has signed the request, or is the parent of the session that has. It is valid.
	AccessKey *cluster.AccessKey
	IsRoot    bool
	// Subject is the value of aws:username, unless it is empty.
	Subject string
	// KeyPolicy, unless nil, narrows the rights that the flags of AccessKey give.
	KeyPolicy *Document
	// SessionPolicy, unless nil, narrows all rights of AccessKey, including those that a bucket policy gives it.
	SessionPolicy *Document
	// Request is required if the principal or the resource has a Document.
	Request *Request
}

// Resource is what an action applies to.
type Resource struct {
	// BucketName is empty for ListAllMyBuckets.
	BucketName string
	// Key is an object's key or the prefix of a listing.
	Key string
	// Bucket is the record of BucketName. If it is nil, no ACL is public.
	Bucket *cluster.Bucket
	// Policy, unless nil, is the bucket's policy.
	Policy *Document
	// ACL matters only to actions that read an object.
	ACL ObjectACL
}

// ObjectACL is what is known of the ACL of a key's current version.
type ObjectACL uint8

const (
	// PrivateACL overrides every grant to everyone.
	PrivateACL ObjectACL = iota
	// PublicACL lets everyone read the version.
	PublicACL
	// NoACL leaves the decision to the bucket.
	NoACL
	// AbsentObject means that the key has no current version. Its reader gets NoSuchKey.
	AbsentObject
	// UnreadACL allows GetObject if any other value could. The caller must authorize again with the version that it reads.
	UnreadACL
)

// GetVersionACL returns the ACL of version, which is nil for an absent key.
func GetVersionACL(version *object.Version) ObjectACL {
	switch {
	case version == nil || version.IsDeleteMarker:
		return AbsentObject
	case version.Attributes.IsPrivate:
		return PrivateACL
	case version.Attributes.IsPublic:
		return PublicACL
	}
	return NoACL
}

// Decision is the result of Authorize.
type Decision uint8

const (
	// Denied refuses the request.
	Denied Decision = iota
	// AllowedToEveryone means that only public access allows the action. The answer must omit private objects.
	AllowedToEveryone
	// AllowedToPrincipal means that the principal has the right itself.
	AllowedToPrincipal
)

// Authorize decides whether principal may perform action on resource. A Deny overrides every Allow. A flag that
// withholds a right from an access key is a Deny.
func Authorize(principal Principal, action Action, resource Resource) Decision {
	if resource.Bucket != nil && resource.Bucket.Replica != nil && action.IsClientWrite() {
		return Denied
	}
	// One call of a source covers any keys and the bucket's settings, so no policy could limit it.
	if action == ReplicateObject && cmp.Or(principal.KeyPolicy, principal.SessionPolicy) != nil {
		return Denied
	}
	var buffer [maxCompiledStatementCount]statement
	var flags effects
	if principal.AccessKey != nil {
		flags = evaluate(appendKeyStatements(buffer[:0], principal.AccessKey), action, &resource, nil)
	}
	keyPolicy := principal.KeyPolicy.evaluate(&principal, action, &resource, allows)
	sessionPolicy := principal.SessionPolicy.evaluate(&principal, action, &resource, allows)
	bucketPolicy := resource.Policy.evaluate(&principal, action, &resource, 0)
	// A replica has the policy of its source, which must not stop the replication.
	if principal.IsRoot && policyActions.contains(action) || action == ReplicateObject {
		bucketPolicy = 0
	}
	if bucketPolicy&allows != 0 && sessionPolicy&allows == 0 {
		// An Allow for everyone can select the session's key by aws:userid. Outside its policy, a session is anonymous.
		bucketPolicy = bucketPolicy&^allows | resource.Policy.evaluate(&Principal{Request: principal.Request}, action, &resource, 0)&allows
	}
	if !grantableActions.contains(action) {
		bucketPolicy &^= allowsKey
	}
	if !anonymousActions.contains(action) || resource.Bucket != nil && resource.Bucket.IgnoresPolicyForEveryone() {
		bucketPolicy &^= allows
	}
	switch {
	case (flags|keyPolicy|sessionPolicy|bucketPolicy)&denies != 0:
		return Denied
	case (flags&keyPolicy&allows != 0 || bucketPolicy&allowsKey != 0) && sessionPolicy&allows != 0:
		return AllowedToPrincipal
	case bucketPolicy&allows != 0 && (!action.ReadsObject() || resource.ACL != PrivateACL && resource.ACL != AbsentObject):
		return AllowedToEveryone
	case resource.Bucket != nil && evaluate(appendPublicStatements(buffer[:0], resource.Bucket, resource.ACL), action, &resource, nil) == allows:
		return AllowedToEveryone
	case action == GetObject && (resource.ACL == AbsentObject || resource.ACL == UnreadACL) && Authorize(Principal{Request: principal.Request}, HeadBucket, resource) != Denied:
		// Only a caller who may list the bucket can tell an absent object from a private one.
		return AllowedToEveryone
	}
	return Denied
}

// evaluate returns the effects of the document, or absentEffects if it is nil.
func (d *Document) evaluate(principal *Principal, action Action, resource *Resource, absentEffects effects) effects {
	if d == nil {
		return absentEffects
	}
	q := &query{Principal: *principal, action: action, resourceName: resource.BucketName}
	if action.isOnObjects() {
		q.resourceName += "/" + resource.Key
	}
	return evaluate(d.statements, action, resource, q)
}
