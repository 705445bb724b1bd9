package s3api

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
)

// permission is what an operation requires of an access key. The zero value permits nobody.
type permission uint8

const (
	// permitEveryone needs no key. The handler reveals nothing, or authorizes the request itself.
	permitEveryone permission = iota + 1
	// permitAnyKey needs any valid key. The handler filters its result by the key's scope.
	permitAnyKey
	// permitReadInBucket and permitWriteInBucket need the bucket in scope, with any prefix.
	permitReadInBucket
	permitWriteInBucket
	// permitReadBucket and permitWriteBucket need the whole bucket in scope.
	permitReadBucket
	permitWriteBucket
	// permitList needs the prefix parameter in scope.
	permitList
	// permitReadObject and permitWriteObject need the object key in scope.
	permitReadObject
	permitWriteObject
	// permitEverything needs a key without any limit.
	permitEverything
)

// isGrantedTo reports whether accessKey, which is nil for an anonymous caller, has the permission for
// an object key or listing prefix in the named bucket.
func (p permission) isGrantedTo(accessKey *cluster.AccessKey, bucketName, key string) bool {
	if accessKey == nil || p == permitEveryone {
		return p == permitEveryone
	}
	canRead := len(accessKey.Buckets) == 0 || slices.Contains(accessKey.Buckets, bucketName)
	canWrite := canRead && !accessKey.IsReadOnly
	hasAllKeys := len(accessKey.Prefixes) == 0
	hasKey := hasAllKeys || slices.ContainsFunc(accessKey.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	switch p {
	case permitAnyKey:
		return true
	case permitReadInBucket:
		return canRead
	case permitWriteInBucket:
		return canWrite
	case permitReadBucket:
		return canRead && hasAllKeys
	case permitWriteBucket:
		return canWrite && hasAllKeys
	case permitList, permitReadObject:
		return canRead && hasKey
	case permitWriteObject:
		return canWrite && hasKey
	case permitEverything:
		return canWrite && hasAllKeys && len(accessKey.Buckets) == 0
	}
	return false
}

// authorize checks the permission of the route and sets r.bucket.
func (r *request) authorize() (err error) {
	key, flags := r.key, r.route.flags
	if r.route.permission == permitList {
		key = r.query.Get("prefix")
	}
	switch {
	case !r.route.permission.isGrantedTo(r.accessKey, r.bucketName, key):
		if flags&isPublic != 0 && !r.query.Has("versionId") {
			r.bucket, err = r.findPublicBucket(r.bucketName)
			return err
		}
		if r.accessKey == nil && flags&skipsBucketLookup == 0 {
			_, err = r.findBucket(r.bucketName)
		}
		return cmp.Or(err, error(object.ErrAccessDenied))
	case flags&skipsBucketLookup != 0:
	case flags&prefersFreshMap != 0:
		r.bucket, err = r.findFreshBucket(r.bucketName)
	default:
		r.bucket, err = r.findBucket(r.bucketName)
	}
	return err
}

// findPublicBucket returns the named bucket if everyone may read it.
func (r *request) findPublicBucket(name string) (*cluster.Bucket, error) {
	bucket, err := r.findBucket(name)
	if err == nil && !bucket.IsPublicRead {
		return nil, object.ErrAccessDenied
	}
	return bucket, err
}

// bypassesGovernance reports whether the request asks to bypass governance retention and may do so.
// A limited key may not, so that the lock protects a backup from the key that writes it.
func (r *request) bypassesGovernance() bool {
	return strings.EqualFold(r.getHeader("X-Amz-Bypass-Governance-Retention"), "true") &&
		permitEverything.isGrantedTo(r.accessKey, r.bucketName, "")
}
