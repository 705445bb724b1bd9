// Package policy decides whether a principal may perform an action on a resource. It does no I/O.
//
// The flags of an access key and the public access of a bucket compile to statements, which one function evaluates.
package policy

import (
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Principal is the sender of a request. The zero value is an anonymous caller.
type Principal struct {
	// Key has signed the request and is valid.
	Key *cluster.AccessKey
}

// Resource is what an action applies to.
type Resource struct {
	// BucketName is empty for ListAllMyBuckets.
	BucketName string
	// Key is an object's key or the prefix of a listing.
	Key string
	// Bucket is the record of BucketName. If it is nil, nothing is public.
	Bucket *cluster.Bucket
	// ACL matters only to GetObject.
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

// Authorize decides whether principal may perform action on resource.
func Authorize(principal Principal, action Action, resource Resource) Decision {
	var buffer [maxCompiledStatementCount]statement
	if principal.Key != nil {
		switch evaluate(appendKeyStatements(buffer[:0], principal.Key), action, &resource) {
		case allow:
			return AllowedToPrincipal
		case explicitDeny:
			return Denied
		}
	}
	if resource.Bucket != nil && evaluate(appendPublicStatements(buffer[:0], resource.Bucket, resource.ACL), action, &resource) == allow {
		return AllowedToEveryone
	}
	return Denied
}
