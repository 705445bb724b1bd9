package s3api

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// sendRoute sends a request that selects entry, for the key or prefix "alice/key".
func (f *fixture) sendRoute(entry route, extraQuery string) testResponse {
	target := [...]string{"/?", "/photos?", "/photos/alice/key?"}[entry.resource] + entry.selector + extraQuery
	if slices.Contains(entry.parameters, "delimiter") {
		target += "&prefix=alice/key"
	}
	var header []string
	if entry.flags&isCopy != 0 {
		header = []string{copySourceHeader, "photos/alice/key"}
	}
	return f.send(entry.method, target, "", header...)
}

// The exceptions are listed by name, so a new operation is refused for every caller until it is listed here.
func TestEveryOperationRefusesCallersOutsideTheirScope(t *testing.T) {
	listings := []string{"ListObjects", "ListObjectsV2"}
	bucketFacts := []string{"ListBuckets", "DescribeSite", "Export", "HeadBucket", "GetBucketLocation", "GetBucketVersioning", "GetObjectLockConfiguration"}
	reads := slices.Concat(listings, bucketFacts, []string{
		"ListObjectVersions", "ListMultipartUploads", "ListParts", "GetObject", "HeadObject", "GetObjectAcl",
		"GetObjectAttributes", "GetObjectTagging", "GetObjectRetention", "GetObjectLegalHold",
		"GetBucketAcl", "GetBucketCors", "GetBucketLifecycleConfiguration", "GetBucketTagging", "GetBucketPolicy",
		"GetBucketPolicyStatus", "GetPublicAccessBlock", "GetBucketOwnershipControls", "GetBucketEncryption",
		"GetBucketNotificationConfiguration", "GetBucketReplication",
	})
	writes := slices.Concat(reads, []string{
		"CreateBucket", "PutObject", "CopyObject", "CreateMultipartUpload", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload",
		"AbortMultipartUpload", "PutObjectAcl", "PutObjectTagging", "DeleteObjectTagging", "PutObjectRetention", "PutObjectLegalHold",
	})
	// The object is absent, which a caller who may list its bucket can learn.
	publicReads := append([]string{"GetObject", "HeadObject", "HeadBucket", "GetBucketLocation"}, listings...)
	for name, testCase := range map[string]struct {
		key       *cluster.AccessKey
		bucketACL string
		allowed   []string
	}{
		"anonymous":               {},
		"anonymous public":        {nil, publicObjectsACL, publicReads},
		"anonymous listable":      {nil, publicListACL, publicReads},
		"expired":                 {key: &cluster.AccessKey{ExpiresUnixMilli: time.Now().UnixMilli()}},
		"other bucket":            {key: &cluster.AccessKey{Buckets: []string{"photo", "photos2"}}, allowed: []string{"ListBuckets", "DescribeSite"}},
		"other prefix":            {key: &cluster.AccessKey{Prefixes: []string{"bob/", "alice/key/"}}, allowed: append([]string{"CreateBucket", "DeleteObjects"}, bucketFacts...)},
		"read-only":               {key: &cluster.AccessKey{IsReadOnly: true}, allowed: append([]string{"CreateBucket"}, reads...)},
		"no-delete":               {key: &cluster.AccessKey{IsDeleteDenied: true}, allowed: writes},
		"whole bucket":            {key: &cluster.AccessKey{Buckets: []string{bucketName}, CanPublish: true}, allowed: append([]string{"DeleteObject", "DeleteObjects"}, writes...)},
		"configures other bucket": {key: &cluster.AccessKey{Buckets: []string{"other"}, CanConfigure: true}, allowed: []string{"ListBuckets", "DescribeSite"}},
	} {
		t.Run(name, func(t *testing.T) {
			root := newFixture(t)
			if testCase.bucketACL != "" {
				root.requireSuccess("PUT", "/photos?acl", "", aclHeader, testCase.bucketACL)
			}
			caller := root.withKey(testCase.key)
			for _, entry := range listRoutes() {
				if entry.name == "Preflight" || entry.name == "PostObject" {
					continue // TestCORS and TestPostObject cover the two operations without a request signature.
				}
				callCount := root.backend.callCount.Load()
				response := caller.sendRoute(entry, "")
				if slices.Contains(testCase.allowed, entry.name) {
					require.NotEqual(t, http.StatusForbidden, response.status, entry.name)
				} else {
					require.Equal(t, http.StatusForbidden, response.status, entry.name)
					require.Equal(t, callCount, root.backend.callCount.Load(), entry.name)
				}
			}
		})
	}
}

func TestPrefixKeyIsConfinedToItsPrefix(t *testing.T) {
	root := newFixture(t)
	root.requireSuccess("PUT", "/private", "")
	for _, path := range []string{"/photos/bob/a", "/photos/alice/a", "/private/alice/a"} {
		root.requireSuccess("PUT", path, "data")
	}
	alice := root.withKey(&cluster.AccessKey{Buckets: []string{bucketName}, Prefixes: []string{"alice/"}})

	alice.requireSuccess("PUT", "/photos/alice/b", "", copySourceHeader, "photos/alice/a")
	for _, source := range []string{"photos/bob/a", "private/alice/a", "photos/bob/a?versionId=null"} {
		alice.requireCode("AccessDenied", "PUT", "/photos/alice/b", "", copySourceHeader, source)
		alice.requireCode("AccessDenied", "PUT", "/photos/alice/b?uploadId=1&partNumber=1", "", copySourceHeader, source)
	}
	alice.requireCode("NoSuchKey", "GET", "/photos/alice/../bob/a", "")

	for _, query := range []string{"", "list-type=2", "versions", "uploads"} {
		alice.requireCode("AccessDenied", "GET", "/photos?"+query, "")
		alice.requireCode("AccessDenied", "GET", "/photos?prefix=alice&"+query, "")
		alice.requireCode("InvalidArgument", "GET", "/photos?prefix=alice/&prefix=bob/&"+query, "")
		require.NotContains(t, alice.requireSuccess("GET", "/photos?prefix=alice/&"+query, "").body, "bob")
	}
	buckets := alice.requireSuccess("GET", "/", "").body
	require.Contains(t, buckets, bucketName)
	require.NotContains(t, buckets, "private")

	deletion := alice.requireSuccess("POST", "/photos?delete", "<Delete><Object><Key>bob/a</Key></Object><Object><Key>alice/a</Key></Object></Delete>")
	require.Contains(t, deletion.body, "<Deleted><Key>alice/a</Key></Deleted><Error><Key>bob/a</Key><Code>AccessDenied</Code>")
	root.requireContents("bob/a", "data")

	alice.requireSuccess("PUT", "/photos", "")
	alice.requireCode("AccessDenied", "DELETE", "/photos", "")
	root.withKey(&cluster.AccessKey{Prefixes: []string{"alice/"}}).requireCode("AccessDenied", "PUT", "/new-bucket", "")
}

func TestPublicReadExcludesVersionsAndOverrides(t *testing.T) {
	root := newFixture(t)
	anonymous := root.withKey(nil)
	root.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL)
	root.requireSuccess("PUT", "/photos/a", "data")
	require.Equal(t, "data", anonymous.requireSuccess("GET", "/photos/a?v=2", "").body)
	anonymous.requireCode("AccessDenied", "GET", "/photos/a?versionId=null", "")
	anonymous.requireCode("InvalidRequest", "GET", "/photos/a?response-content-type=text/html", "")
	root.requireSuccess("PUT", "/photos?acl", "", aclHeader, "private")
	anonymous.requireCode("AccessDenied", "GET", "/photos/a", "")
}

func TestUnknownSubresourceOrHeaderHasNoEffect(t *testing.T) {
	f := newFixture(t)
	callCount := f.backend.callCount.Load()
	for _, entry := range listRoutes() {
		if entry.name != "Preflight" {
			queries := []string{"&website", "&torrent=1", "&accelerate", "&x-amz-future"}
			if !entry.isRead() {
				queries = append(queries, "&future", "&v=2")
			}
			for _, query := range queries {
				require.Equal(t, http.StatusNotImplemented, f.sendRoute(entry, query).status, "%s%s", entry.name, query)
			}
		}
	}
	for _, target := range []string{"/photos/a?restore", "/photos/a?partNumber=1", "/photos/a?tagging&retention"} {
		f.requireCode("NotImplemented", "PUT", target, "data")
		f.requireCode("NotImplemented", "DELETE", target, "")
	}
	for name, value := range map[string]string{
		"x-amz-server-side-encryption": "aws:kms", "x-amz-server-side-encryption-customer-key": "a2V5", "x-amz-grant-read": "id=1",
		"x-amz-object-lock-future": "1", "x-amz-acl": "public-read-write", "x-amz-write-offset-bytes": "4",
		"x-amz-website-redirect-location": "/b", "x-amz-checksum-md5": "AA==", "Content-Range": "bytes 0-3/8",
	} {
		require.NotContains(t, f.requireCode("NotImplemented", "PUT", "/photos/a", "data", name, value).body, "a2V5")
	}
	f.requireCode("NotImplemented", "PUT", "/photos/a?x-amz-server-side-encryption=aws:kms", "data")
	f.requireCode("InvalidArgument", "DELETE", "/photos/a?versionId=", "")
	require.Equal(t, callCount, f.backend.callCount.Load())
}

func TestUnknownNamesAreUnavailableWhileControlIsDown(t *testing.T) {
	f := newFixture(t)
	unknownCaller := f.withKey(&cluster.AccessKey{})
	unknownCaller.signer.AccessKeyID = "unknown"
	f.requireCode("NoSuchBucket", "GET", "/absent/a", "")
	unknownCaller.requireCode("InvalidAccessKeyId", "GET", "/photos/a", "")

	f.backend.isControlDown.Store(true)
	require.Equal(t, "1", f.requireCode("ServiceUnavailable", "GET", "/absent/a", "").header.Get("Retry-After"))
	f.requireCode("ServiceUnavailable", "GET", "/", "")
	unknownCaller.requireCode("ServiceUnavailable", "GET", "/photos/a", "")
	f.requireSuccess("PUT", "/photos", "")
	f.requireSuccess("HEAD", "/photos", "")
	f.requireSuccess("PUT", "/photos/a", "data")
}
