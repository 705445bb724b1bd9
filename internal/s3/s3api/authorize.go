package s3api

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// permission is what an operation requires of an access key. The zero value permits nobody.
type permission uint8

const (
	// permitEveryone needs no key. The handler reveals nothing, or authorizes the request itself.
	permitEveryone permission = iota + 1
	// permitAnyKey needs any valid key. The handler filters its result by the key's scope.
	permitAnyKey
	// permitReadInBucket and permitDeleteInBucket need the bucket in scope, with any prefix.
	permitReadInBucket
	permitDeleteInBucket
	// permitReadBucket and permitWriteBucket need the whole bucket in scope.
	permitReadBucket
	permitWriteBucket
	// permitConfigureBucket also needs AccessKey.CanConfigure.
	permitConfigureBucket
	// permitList needs the prefix parameter in scope.
	permitList
	// permitReadObject, permitWriteObject and permitDeleteObject need the object key in scope.
	permitReadObject
	permitWriteObject
	permitDeleteObject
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
	canDelete := canWrite && !accessKey.IsDeleteDenied
	hasAllKeys := len(accessKey.Prefixes) == 0
	hasKey := accessKey.CoversObjectKey(key)
	switch p {
	case permitAnyKey:
		return true
	case permitReadInBucket:
		return canRead
	case permitDeleteInBucket:
		return canDelete
	case permitReadBucket:
		return canRead && hasAllKeys
	case permitWriteBucket:
		return canWrite && hasAllKeys
	case permitConfigureBucket:
		return canDelete && hasAllKeys && accessKey.CanConfigure
	case permitList, permitReadObject:
		return canRead && hasKey
	case permitWriteObject:
		return canWrite && hasKey
	case permitDeleteObject:
		return canDelete && hasKey
	case permitEverything:
		return canDelete && hasAllKeys && len(accessKey.Buckets) == 0
	}
	return false
}

// newDenial returns the error for a caller who lacks p.
func (p permission) newDenial() error {
	if p == permitConfigureBucket {
		return object.ErrAccessDenied.WithMessage("Configuring or deleting a bucket needs the root key, or a key for that bucket created with --configure.")
	}
	return object.ErrAccessDenied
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
			if r.bucket, err = r.findPublicBucket(r.bucketName, key, r.route.permission); err == nil && flags&prefersFreshMap != 0 {
				err = r.confirmBucket(r.bucket)
			}
			return err
		}
		if r.accessKey == nil && flags&skipsBucketLookup == 0 {
			_, err = r.findBucket(r.bucketName)
		}
		return cmp.Or(err, r.route.permission.newDenial())
	case flags&skipsBucketLookup != 0:
	case flags&readsSettings != 0:
		r.bucket, err = r.findSettledBucket(r.bucketName)
	case flags&prefersFreshMap != 0:
		r.bucket, err = r.findFreshBucket(r.bucketName)
	default:
		r.bucket, err = r.findBucket(r.bucketName)
	}
	if errors.Is(err, object.ErrNoSuchBucket) && r.isMutation() && r.isPossibleRetry() && r.hasClusterVersion(cluster.Version3) {
		// The handler runs, so that the backend can compare the refusal with the call's other attempts.
		r.bucket, err = &cluster.Bucket{Name: r.bucketName, ObjectLock: cluster.ObjectLock{IsEnabled: true}, HasPublicObjects: true}, nil
	}
	return err
}

// bypassesGovernance reports whether the request asks to bypass governance retention and may do so.
// A limited key may not, so that the lock protects a backup from the key that writes it.
func (r *request) bypassesGovernance() bool {
	return strings.EqualFold(r.getHeader("X-Amz-Bypass-Governance-Retention"), "true") &&
		permitEverything.isGrantedTo(r.accessKey, r.bucketName, "")
}
