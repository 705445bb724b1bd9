package s3api

import (
	"net/http"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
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
	action     policy.Action
	handle     func(*request) error
	flags      routeFlags
}

type routeFlags uint8

const (
	// isCopy requires x-amz-copy-source. No other route matches a request with that header.
	isCopy routeFlags = 1 << iota
	// skipsAuthorization marks a route without an action. Its handler reveals nothing, or authorizes the request itself.
	skipsAuthorization
	// skipsBucketLookup leaves request.bucket nil.
	skipsBucketLookup
	// prefersFreshMap looks the bucket up in a synchronized map. If that fails, a shard confirms the local record.
	prefersFreshMap
	// readsSettings needs the control group, and a bucket without a change in progress.
	readsSettings
	// isSTS marks the route of an stsOperation.
	isSTS
)

// listRoutes returns every operation. Within one resource and method, those with a selector come first.
func listRoutes() []route {
	const get, head, put, post, remove = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	version := []string{"versionId"}
	part := []string{"partNumber"}
	read := append([]string{"versionId", "partNumber", storedACLParameter}, listOverrideParameters()...)
	list := func(names ...string) []string { return append(names, "prefix", "delimiter", "encoding-type") }
	return []route{
		{"DescribeSite", serviceResource, get, siteapi.SiteSelector, nil, 0, describeSite, skipsAuthorization | skipsBucketLookup},
		{"ListBuckets", serviceResource, get, "", []string{"prefix", "bucket-region", "max-buckets", "continuation-token"}, policy.ListAllMyBuckets, listBuckets, skipsBucketLookup},

		{"ListObjectsV2", bucketResource, get, "list-type", list("max-keys", "continuation-token", "start-after", "fetch-owner"), policy.ListBucket, listObjectsV2, 0},
		{"ListObjectVersions", bucketResource, get, "versions", list("max-keys", "key-marker", "version-id-marker"), policy.ListBucketVersions, listObjectVersions, 0},
		{"ListMultipartUploads", bucketResource, get, "uploads", list("max-uploads", "key-marker", "upload-id-marker"), policy.ListBucketMultipartUploads, listMultipartUploads, 0},
		{"GetBucketLocation", bucketResource, get, "location", nil, policy.GetBucketLocation, getBucketLocation, prefersFreshMap},
		{"GetBucketVersioning", bucketResource, get, "versioning", nil, policy.GetBucketVersioning, getBucketVersioning, readsSettings},
		{"GetObjectLockConfiguration", bucketResource, get, "object-lock", nil, policy.GetBucketObjectLockConfiguration, getObjectLockConfiguration, readsSettings},
		{"GetBucketAcl", bucketResource, get, "acl", nil, policy.GetBucketACL, getBucketACL, readsSettings},
		{"GetBucketCors", bucketResource, get, "cors", nil, policy.GetBucketCORS, getBucketCORS, readsSettings},
		{"GetBucketLifecycleConfiguration", bucketResource, get, "lifecycle", []string{"withUpdatedAt"}, policy.GetLifecycleConfiguration, getBucketLifecycle, readsSettings},
		{"GetBucketPolicy", bucketResource, get, "policy", nil, policy.GetBucketPolicy, getBucketPolicy, readsSettings},
		{"GetBucketTagging", bucketResource, get, "tagging", nil, policy.GetBucketTagging, getBucketTagging, readsSettings},
		{"GetBucketNotificationConfiguration", bucketResource, get, "notification", nil, policy.GetBucketNotification, getBucketNotifications, readsSettings},
		{"GetBucketPolicyStatus", bucketResource, get, "policyStatus", nil, policy.GetBucketPolicyStatus, getBucketPolicyStatus, readsSettings},
		{"GetPublicAccessBlock", bucketResource, get, "publicAccessBlock", nil, policy.GetBucketPublicAccessBlock, getPublicAccessBlock, readsSettings},
		{"GetBucketOwnershipControls", bucketResource, get, "ownershipControls", nil, policy.GetBucketOwnershipControls, getBucketOwnershipControls, readsSettings},
		{"GetBucketEncryption", bucketResource, get, "encryption", nil, policy.GetEncryptionConfiguration, getBucketEncryption, readsSettings},
		{"GetBucketReplication", bucketResource, get, "replication", nil, policy.GetReplicationConfiguration, getBucketReplication, readsSettings},
		{"ListObjects", bucketResource, get, "", list("max-keys", "marker"), policy.ListBucket, listObjects, 0},
		{"HeadBucket", bucketResource, head, "", nil, policy.HeadBucket, headBucket, prefersFreshMap},
		{"PutBucketVersioning", bucketResource, put, "versioning", nil, policy.PutBucketVersioning, putBucketVersioning, 0},
		{"PutObjectLockConfiguration", bucketResource, put, "object-lock", nil, policy.PutBucketObjectLockConfiguration, putObjectLockConfiguration, 0},
		{"PutBucketAcl", bucketResource, put, "acl", []string{policyWithACLParameter}, policy.PutBucketACL, putBucketACL, 0},
		{"PutBucketCors", bucketResource, put, "cors", nil, policy.PutBucketCORS, putBucketCORS, 0},
		{"PutBucketLifecycleConfiguration", bucketResource, put, "lifecycle", nil, policy.PutLifecycleConfiguration, putBucketLifecycle, 0},
		{"PutBucketPolicy", bucketResource, put, "policy", nil, policy.PutBucketPolicy, putBucketPolicy, 0},
		{"PutBucketTagging", bucketResource, put, "tagging", nil, policy.PutBucketTagging, putBucketTagging, 0},
		{"PutBucketNotificationConfiguration", bucketResource, put, "notification", nil, policy.PutBucketNotification, putBucketNotifications, 0},
		{"PutPublicAccessBlock", bucketResource, put, "publicAccessBlock", nil, policy.PutBucketPublicAccessBlock, putPublicAccessBlock, 0},
		{"PutBucketOwnershipControls", bucketResource, put, "ownershipControls", nil, policy.PutBucketOwnershipControls, putBucketOwnershipControls, 0},
		{"PutBucketEncryption", bucketResource, put, "encryption", nil, policy.PutEncryptionConfiguration, putBucketEncryption, 0},
		{"PutBucketReplication", bucketResource, put, "replication", nil, policy.PutReplicationConfiguration, putBucketReplication, 0},
		{"CreateBucket", bucketResource, put, "", nil, policy.ConfirmBucket, createBucket, skipsBucketLookup},
		{"DeleteBucketCors", bucketResource, remove, "cors", nil, policy.PutBucketCORS, deleteBucketCORS, 0},
		{"DeleteBucketLifecycle", bucketResource, remove, "lifecycle", nil, policy.PutLifecycleConfiguration, deleteBucketLifecycle, 0},
		{"DeleteBucketPolicy", bucketResource, remove, "policy", nil, policy.DeleteBucketPolicy, deleteBucketPolicy, 0},
		{"DeleteBucketTagging", bucketResource, remove, "tagging", nil, policy.PutBucketTagging, deleteBucketTagging, 0},
		{"DeletePublicAccessBlock", bucketResource, remove, "publicAccessBlock", nil, policy.PutBucketPublicAccessBlock, deletePublicAccessBlock, 0},
		{"DeleteBucketOwnershipControls", bucketResource, remove, "ownershipControls", nil, policy.PutBucketOwnershipControls, deleteBucketOwnershipControls, 0},
		{"DeleteBucketEncryption", bucketResource, remove, "encryption", nil, policy.PutEncryptionConfiguration, deleteBucketEncryption, 0},
		{"DeleteBucketReplication", bucketResource, remove, "replication", nil, policy.PutReplicationConfiguration, deleteBucketReplication, 0},
		{"DeleteBucket", bucketResource, remove, "", nil, policy.DeleteBucket, deleteBucket, skipsBucketLookup},
		{"Replicate", bucketResource, post, siteapi.ReplicaSelector, nil, policy.ReplicateObject, serveReplica, skipsBucketLookup},
		{"Export", bucketResource, post, siteapi.ExportSelector, nil, policy.GetBucketVersioning, serveExport, 0},
		{"DeleteObjects", bucketResource, post, "delete", nil, policy.DeleteObjects, deleteObjects, 0},
		{"PostObject", bucketResource, post, "", nil, 0, postObject, skipsAuthorization},
		{"Preflight", bucketResource, http.MethodOptions, "", nil, 0, answerPreflight, skipsAuthorization},

		{"ListParts", objectResource, get, "uploadId", []string{"max-parts", "part-number-marker", "encoding-type"}, policy.ListMultipartUploadParts, listParts, 0},
		{"GetObjectAttributes", objectResource, get, "attributes", version, policy.GetObjectAttributes, getObjectAttributes, 0},
		{"GetObjectAcl", objectResource, get, "acl", version, policy.GetObjectACL, getObjectACL, 0},
		{"GetObjectTagging", objectResource, get, "tagging", version, policy.GetObjectTagging, getObjectTagging, 0},
		{"GetObjectRetention", objectResource, get, "retention", version, policy.GetObjectRetention, getObjectRetention, 0},
		{"GetObjectLegalHold", objectResource, get, "legal-hold", version, policy.GetObjectLegalHold, getObjectLegalHold, 0},
		{"GetObject", objectResource, get, "", read, policy.GetObject, getObject, 0},
		{"HeadObject", objectResource, head, "", read, policy.GetObject, getObject, 0},
		{"UploadPart", objectResource, put, "uploadId", part, policy.PutObject, uploadPart, 0},
		{"UploadPartCopy", objectResource, put, "uploadId", part, policy.PutObject, uploadPartCopy, isCopy},
		{"PutObjectAcl", objectResource, put, "acl", version, policy.PutObjectACL, putObjectACL, prefersFreshMap},
		{"PutObjectTagging", objectResource, put, "tagging", version, policy.PutObjectTagging, putObjectTagging, 0},
		{"PutObjectRetention", objectResource, put, "retention", version, policy.PutObjectRetention, putObjectRetention, 0},
		{"PutObjectLegalHold", objectResource, put, "legal-hold", version, policy.PutObjectLegalHold, putObjectLegalHold, 0},
		{"PutObject", objectResource, put, "", nil, policy.PutObject, putObject, 0},
		{"CopyObject", objectResource, put, "", nil, policy.PutObject, copyObject, isCopy},
		{"CreateMultipartUpload", objectResource, post, "uploads", nil, policy.PutObject, createMultipartUpload, 0},
		{"CompleteMultipartUpload", objectResource, post, "uploadId", nil, policy.PutObject, completeMultipartUpload, 0},
		{"AbortMultipartUpload", objectResource, remove, "uploadId", nil, policy.AbortMultipartUpload, abortMultipartUpload, 0},
		{"DeleteObjectTagging", objectResource, remove, "tagging", version, policy.DeleteObjectTagging, deleteObjectTagging, 0},
		{"DeleteObject", objectResource, remove, "", version, policy.DeleteObject, deleteObject, 0},
		{"Preflight", objectResource, http.MethodOptions, "", nil, 0, answerPreflight, skipsAuthorization},
	}
}

// router holds the routes of each resourceKind by method.
type router [objectResource + 1]map[string][]*route

func newRouter() router {
	result := router{{}, {}, {}}
	for _, entry := range listRoutes() {
		if entry.action.ConfiguresBucket() {
			entry.handle = withChangeLog(entry.handle)
		}
		result[entry.resource][entry.method] = append(result[entry.resource][entry.method], &entry)
	}
	return result
}

// findRoute returns the operation of r, unless checkParameters refuses its query.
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
		if err := r.checkParameters(candidate); err != nil {
			return nil, err
		}
		return candidate, nil
	}
	return nil, errNotImplemented
}
