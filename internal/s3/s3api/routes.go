package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// route describes one operation. A request matches it by resource, method, selector and isCopy.
type route struct {
	name     string
	resource resourceKind
	method   string
	// selector is the query parameter that selects the operation, or "" for the default one.
	selector string
	// parameters are the other query parameters that the operation understands.
	parameters []string
	permission permission
	handle     func(*request) error
	flags      routeFlags
}

type routeFlags uint8

const (
	// isCopy requires x-amz-copy-source. No other route matches a request with that header.
	isCopy routeFlags = 1 << iota
	// isPublic opens the operation to everyone on a public bucket or object, unless the request names a version.
	isPublic
	// skipsBucketLookup leaves request.bucket nil.
	skipsBucketLookup
	// prefersFreshMap looks the bucket up in a synchronized map. If that fails, a shard confirms the local record.
	prefersFreshMap
	// readsSettings needs the control group, and a bucket without a change in progress.
	readsSettings
)

// listRoutes returns every operation. Within one resource and method, those with a selector come first.
func listRoutes() []route {
	const get, head, put, post, remove = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	version := []string{"versionId"}
	part := []string{"partNumber"}
	read := append([]string{"versionId", "partNumber"}, listOverrideParameters()...)
	list := func(names ...string) []string { return append(names, "prefix", "delimiter", "encoding-type") }
	return []route{
		{"ListBuckets", serviceResource, get, "", []string{"prefix", "max-buckets", "continuation-token"}, permitAnyKey, listBuckets, skipsBucketLookup},

		{"ListObjectsV2", bucketResource, get, "list-type", list("max-keys", "continuation-token", "start-after", "fetch-owner"), permitList, listObjectsV2, isPublic},
		{"ListObjectVersions", bucketResource, get, "versions", list("max-keys", "key-marker", "version-id-marker"), permitList, listObjectVersions, 0},
		{"ListMultipartUploads", bucketResource, get, "uploads", list("max-uploads", "key-marker", "upload-id-marker"), permitList, listMultipartUploads, 0},
		{"GetBucketLocation", bucketResource, get, "location", nil, permitReadInBucket, getBucketLocation, isPublic | prefersFreshMap},
		{"GetBucketVersioning", bucketResource, get, "versioning", nil, permitReadInBucket, getBucketVersioning, readsSettings},
		{"GetObjectLockConfiguration", bucketResource, get, "object-lock", nil, permitReadInBucket, getObjectLockConfiguration, readsSettings},
		{"GetBucketAcl", bucketResource, get, "acl", nil, permitReadBucket, getBucketACL, readsSettings},
		{"GetBucketCors", bucketResource, get, "cors", nil, permitReadBucket, getBucketCORS, readsSettings},
		{"GetBucketLifecycleConfiguration", bucketResource, get, "lifecycle", []string{"withUpdatedAt"}, permitReadBucket, getBucketLifecycle, readsSettings},
		{"GetBucketPolicy", bucketResource, get, "policy", nil, permitReadBucket, getBucketPolicy, readsSettings},
		{"GetBucketTagging", bucketResource, get, "tagging", nil, permitReadBucket, getBucketTagging, readsSettings},
		{"ListObjects", bucketResource, get, "", list("max-keys", "marker"), permitList, listObjects, isPublic},
		{"HeadBucket", bucketResource, head, "", nil, permitReadInBucket, headBucket, isPublic | prefersFreshMap},
		{"PutBucketVersioning", bucketResource, put, "versioning", nil, permitConfigureBucket, putBucketVersioning, 0},
		{"PutObjectLockConfiguration", bucketResource, put, "object-lock", nil, permitConfigureBucket, putObjectLockConfiguration, 0},
		{"PutBucketAcl", bucketResource, put, "acl", nil, permitConfigureBucket, putBucketACL, 0},
		{"PutBucketCors", bucketResource, put, "cors", nil, permitConfigureBucket, putBucketCORS, 0},
		{"PutBucketLifecycleConfiguration", bucketResource, put, "lifecycle", nil, permitConfigureBucket, putBucketLifecycle, 0},
		{"PutBucketPolicy", bucketResource, put, "policy", nil, permitConfigureBucket, putBucketPolicy, 0},
		{"PutBucketTagging", bucketResource, put, "tagging", nil, permitConfigureBucket, putBucketTagging, 0},
		{"CreateBucket", bucketResource, put, "", nil, permitReadInBucket, createBucket, skipsBucketLookup},
		{"DeleteBucketCors", bucketResource, remove, "cors", nil, permitConfigureBucket, deleteBucketCORS, 0},
		{"DeleteBucketLifecycle", bucketResource, remove, "lifecycle", nil, permitConfigureBucket, deleteBucketLifecycle, 0},
		{"DeleteBucketPolicy", bucketResource, remove, "policy", nil, permitConfigureBucket, deleteBucketPolicy, 0},
		{"DeleteBucketTagging", bucketResource, remove, "tagging", nil, permitConfigureBucket, deleteBucketTagging, 0},
		{"DeleteBucket", bucketResource, remove, "", nil, permitConfigureBucket, deleteBucket, skipsBucketLookup},
		{"DeleteObjects", bucketResource, post, "delete", nil, permitDeleteInBucket, deleteObjects, 0},
		{"PostObject", bucketResource, post, "", nil, permitEveryone, postObject, 0},
		{"Preflight", bucketResource, http.MethodOptions, "", nil, permitEveryone, answerPreflight, 0},

		{"ListParts", objectResource, get, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, permitReadObject, listParts, 0},
		{"GetObjectAttributes", objectResource, get, "attributes", version, permitReadObject, getObjectAttributes, 0},
		{"GetObjectAcl", objectResource, get, "acl", version, permitReadObject, getObjectACL, 0},
		{"GetObjectTagging", objectResource, get, "tagging", version, permitReadObject, getObjectTagging, 0},
		{"GetObjectRetention", objectResource, get, "retention", version, permitReadObject, getObjectRetention, 0},
		{"GetObjectLegalHold", objectResource, get, "legal-hold", version, permitReadObject, getObjectLegalHold, 0},
		{"GetObject", objectResource, get, "", read, permitReadObject, getObject, isPublic},
		{"HeadObject", objectResource, head, "", read, permitReadObject, getObject, isPublic},
		{"UploadPart", objectResource, put, "uploadId", part, permitWriteObject, uploadPart, 0},
		{"UploadPartCopy", objectResource, put, "uploadId", part, permitWriteObject, uploadPartCopy, isCopy},
		{"PutObjectAcl", objectResource, put, "acl", version, permitWriteObject, putObjectACL, prefersFreshMap},
		{"PutObjectTagging", objectResource, put, "tagging", version, permitWriteObject, putObjectTagging, 0},
		{"PutObjectRetention", objectResource, put, "retention", version, permitWriteObject, putObjectRetention, 0},
		{"PutObjectLegalHold", objectResource, put, "legal-hold", version, permitWriteObject, putObjectLegalHold, 0},
		{"PutObject", objectResource, put, "", nil, permitWriteObject, putObject, 0},
		{"CopyObject", objectResource, put, "", nil, permitWriteObject, copyObject, isCopy},
		{"CreateMultipartUpload", objectResource, post, "uploads", nil, permitWriteObject, createMultipartUpload, 0},
		{"CompleteMultipartUpload", objectResource, post, "uploadId", nil, permitWriteObject, completeMultipartUpload, 0},
		{"AbortMultipartUpload", objectResource, remove, "uploadId", nil, permitWriteObject, abortMultipartUpload, 0},
		{"DeleteObjectTagging", objectResource, remove, "tagging", version, permitWriteObject, deleteObjectTagging, 0},
		{"DeleteObject", objectResource, remove, "", version, permitDeleteObject, deleteObject, 0},
		{"Preflight", objectResource, http.MethodOptions, "", nil, permitEveryone, answerPreflight, 0},
	}
}

// router holds the routes of each resourceKind by method.
type router [objectResource + 1]map[string][]*route

func newRouter() router {
	result := router{{}, {}, {}}
	for _, entry := range listRoutes() {
		if entry.permission == permitConfigureBucket {
			entry.handle = withChangeLog(entry.handle)
		}
		result[entry.resource][entry.method] = append(result[entry.resource][entry.method], &entry)
	}
	return result
}

// findRoute refuses a request with any parameter that its operation does not understand,
// so an unknown subresource never runs the default operation.
func (routes *router) findRoute(r *request) (*route, error) {
	resource := serviceResource
	if r.key != "" {
		resource = objectResource
	} else if r.bucketName != "" {
		resource = bucketResource
	}
	candidates := routes[resource][r.http.Method]
	if len(candidates) == 0 && resource != serviceResource {
		return nil, object.ErrMethodNotAllowed
	}
	_, hasCopySource := r.http.Header[copySourceHeader]
	for _, candidate := range candidates {
		if hasCopySource != (candidate.flags&isCopy != 0) || candidate.selector != "" && !r.query.Has(candidate.selector) {
			continue
		}
		for _, parameter := range r.query {
			switch {
			case candidate.acceptsParameter(parameter):
			case !isRepeatedHeader(parameter.Name):
				return nil, errNotImplemented.WithMessage("Query parameter %q is not implemented for this request.", parameter.Name)
			case !slices.Equal(r.http.Header.Values(parameter.Name), []string{parameter.Value}):
				return nil, object.ErrInvalidArgument.WithMessage("Query parameter %q needs a header with the same name and value.", parameter.Name)
			}
		}
		return candidate, nil
	}
	return nil, errNotImplemented
}

// isRepeatedHeader reports whether the JavaScript SDK v2 repeats the header name in the query of a presigned URL.
func isRepeatedHeader(name string) bool {
	switch name {
	case "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-MD5", "Content-Type":
		return true
	}
	return false
}

func (o *route) acceptsParameter(parameter sigv4.Parameter) bool {
	name := parameter.Name
	// Names with "x-" are hoisted headers, which are checked as headers, or annotations such as x-id.
	if name == o.selector || slices.Contains(o.parameters, name) || hasPrefixFold(name, "x-") ||
		isSigV2Parameter(name) || o.method == http.MethodOptions {
		return true
	}
	// Web pages add parameters such as "v=2" to defeat caches. A subresource has no value, or a known name.
	isMisspelled := slices.ContainsFunc(o.parameters, func(known string) bool { return strings.EqualFold(name, known) })
	return o.permission == permitReadObject && o.selector == "" && parameter.Value != "" && !isSubresource(name) && !isMisspelled
}

func hasPrefixFold(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}
