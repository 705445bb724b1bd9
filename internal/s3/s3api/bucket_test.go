package s3api

import (
	"encoding/xml"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestCreateListAndDeleteBuckets(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.Domains = []string{"test", "s3.test"} })
	for _, name := range []string{"ab", "Upper", "a..b", "a-.b", "-ab", "a_b", "10.0.0.1", strings.Repeat("a", 64)} {
		f.requireCode("InvalidBucketName", "PUT", "/"+name, "")
	}
	f.requireCode("InvalidArgument", "PUT", "/a.b", "", prefixDepthHeader, "17")
	for range 2 {
		f.requireSuccess("PUT", "/", "", "Host", "a.b.s3.test:9000", prefixDepthHeader, "2")
	}
	f.requireCode("BucketAlreadyOwnedByYou", "PUT", "/a.b/", "")
	require.Equal(t, "2", f.requireSuccess("HEAD", "/a.b", "", "Host", "s3.test").header.Get(prefixDepthHeader))
	f.requireSuccess("PUT", "/a/b", "data", "Host", "photos.S3.test")
	f.requireContents("a/b", "data")

	var names []string
	for pages := s3.NewListBucketsPaginator(f.client, &s3.ListBucketsInput{MaxBuckets: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		names = append(names, *page.Buckets[0].Name)
	}
	require.Equal(t, []string{"a.b", bucketName}, names)
	location, err := f.client.GetBucketLocation(t.Context(), &s3.GetBucketLocationInput{Bucket: new("a.b")})
	require.NoError(t, err)
	require.Empty(t, location.LocationConstraint)
	acl, err := f.client.GetBucketAcl(t.Context(), &s3.GetBucketAclInput{Bucket: new("a.b")})
	require.NoError(t, err)
	require.Equal(t, []types.Grant{{
		Grantee: &types.Grantee{Type: "CanonicalUser", ID: new(ownerID), DisplayName: new(ownerID)}, Permission: "FULL_CONTROL",
	}}, acl.Grants)
	f.requireSuccess("DELETE", "/a.b", "")
	f.requireCode("NoSuchBucket", "GET", "/a.b", "")
}

func TestListObjects(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "a/", "a/b", "a/c", "b <&>\r", "c+/d", "d\x01"} {
		f.requireSuccess("PUT", "/photos/"+url.PathEscape(key), "data")
	}
	var names []string
	input := &s3.ListObjectsV2Input{Bucket: new(bucketName), Delimiter: new("/"), MaxKeys: new(int32(1)), EncodingType: "url"}
	for pages := s3.NewListObjectsV2Paginator(f.client, input); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, *page.KeyCount)
		require.EqualValues(t, "url", page.EncodingType)
		if len(page.Contents) > 0 {
			names = append(names, *page.Contents[0].Key)
		} else {
			names = append(names, *page.CommonPrefixes[0].Prefix)
		}
	}
	require.Equal(t, []string{"a", "a/", "b%20%3C%26%3E%0D", "c%2B/", "d%01"}, names)

	page, err := f.client.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: new(bucketName), Marker: new("a/b"), Delimiter: new(""), MaxKeys: new(int32(2))})
	require.NoError(t, err)
	require.Equal(t, []string{"a/c", "b <&>\r", "b <&>\r"}, []string{*page.Contents[0].Key, *page.Contents[1].Key, *page.NextMarker})
	for prefix, expected := range map[string]string{"%C3%A9%20": "é ", "a%2B": "a%2B", "%01": "%01"} {
		require.Contains(t, f.requireSuccess("GET", "/photos?encoding-type=url&prefix="+prefix, "").body, "<Prefix>"+expected+"</Prefix>")
	}
	require.Contains(t, f.requireSuccess("GET", "/photos?prefix=d", "").body, "<Key>d&#x1;</Key>")
	require.Contains(t, f.requireSuccess("GET", "/photos?max-keys=5000", "").body, "<MaxKeys>1000</MaxKeys>")
	require.NotContains(t, f.requireSuccess("GET", "/photos?max-keys=0", "").body, "<Contents>")
	f.requireCode("InvalidArgument", "GET", "/photos?max-keys=-1", "")
	f.requireCode("InvalidArgument", "GET", "/photos?list-type=2&continuation-token=*", "")
}

func TestVersioning(t *testing.T) {
	f := newFixture(t)
	require.NotContains(t, f.requireSuccess("PUT", "/photos/a", "null").header, versionIDHeader)
	f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	versionID := f.requireSuccess("PUT", "/photos/a", "second").header.Get(versionIDHeader)
	markerID := f.requireSuccess("DELETE", "/photos/a", "").header.Get(versionIDHeader)
	require.Equal(t, "true", f.requireCode("NoSuchKey", "GET", "/photos/a", "").header.Get(deleteMarkerHeader))
	f.requireCode("MethodNotAllowed", "GET", "/photos/a?versionId="+markerID, "")
	require.Equal(t, "null", f.requireSuccess("GET", "/photos/a?versionId=null", "").body)

	input := &s3.ListObjectVersionsInput{Bucket: new(bucketName), MaxKeys: new(int32(2))}
	page, err := f.client.ListObjectVersions(t.Context(), input)
	require.NoError(t, err)
	require.Equal(t, []string{markerID, versionID}, []string{*page.DeleteMarkers[0].VersionId, *page.Versions[0].VersionId})
	require.True(t, *page.DeleteMarkers[0].IsLatest && !*page.Versions[0].IsLatest)
	input.KeyMarker, input.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	page, err = f.client.ListObjectVersions(t.Context(), input)
	require.NoError(t, err)
	require.Equal(t, "null", *page.Versions[0].VersionId)

	deleted, err := f.client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: new(bucketName), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("a"), VersionId: &markerID}}},
	})
	require.NoError(t, err)
	require.Equal(t, markerID, *deleted.Deleted[0].DeleteMarkerVersionId)
	f.requireContents("a", "second")
	f.requireCode("MalformedXML", "POST", "/photos?delete", "<Delete>"+strings.Repeat("<Object><Key>a</Key></Object>", 1001)+"</Delete>")
	f.requireCode("BadDigest", "POST", "/photos?delete", "<Delete><Object><Key>a</Key></Object></Delete>", "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==")
}

func TestObjectLock(t *testing.T) {
	f := newFixture(t)
	const configuration = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
		"<Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>"
	f.requireCode("InvalidBucketState", "PUT", "/photos?object-lock", configuration)
	f.requireCode("InvalidRequest", "PUT", "/photos/a", "data", legalHoldHeader, "ON")
	f.requireSuccess("PUT", "/vault", "", "x-amz-bucket-object-lock-enabled", "true")
	f.requireCode("InvalidRetentionPeriod", "PUT", "/vault?object-lock", strings.Replace(configuration, ">1<", ">-1<", 1))
	f.requireRoundTrip("/vault?object-lock", configuration)
	f.requireCode("InvalidBucketState", "PUT", "/vault?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")

	target := "/vault/a?versionId=" + f.requireSuccess("PUT", "/vault/a", "data").header.Get(versionIDHeader)
	require.Equal(t, "GOVERNANCE", f.requireSuccess("HEAD", target, "").header.Get(lockModeHeader))
	until := formatISOTime(time.Now().AddDate(1, 0, 0).UnixMilli())
	f.requireRoundTrip(target+"&retention", "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>"+until+"</RetainUntilDate></Retention>")
	bypass := []string{"x-amz-bypass-governance-retention", "true"}
	f.requireCode("AccessDenied", "DELETE", target, "")
	f.withKey(&cluster.AccessKey{Buckets: []string{"vault"}}).requireCode("AccessDenied", "DELETE", target, "", bypass...)
	f.requireRoundTrip(target+"&legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
	f.requireCode("AccessDenied", "DELETE", target, "", bypass...)
	f.requireRoundTrip(target+"&legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>")
	f.requireSuccess("DELETE", target, "", bypass...)
}

// requireRoundTrip puts document and expects to get the same text back.
func (f *fixture) requireRoundTrip(target, document string) {
	f.t.Helper()
	f.requireSuccess("PUT", target, document)
	actual := strings.NewReplacer(xml.Header, "", ` xmlns="`+s3Namespace+`"`, "").Replace(f.requireSuccess("GET", target, "").body)
	require.Equal(f.t, document, actual)
}

func TestTagging(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	const tag = "<Tag><Key>k</Key><Value>&lt;v&gt;</Value></Tag>"
	for _, target := range []string{"/photos?tagging", "/photos/a?tagging"} {
		f.requireRoundTrip(target, "<Tagging><TagSet>"+tag+"</TagSet></Tagging>")
		f.requireCode("InvalidTag", "PUT", target, "<Tagging><TagSet>"+tag+tag+"</TagSet></Tagging>")
		f.requireCode("MalformedXML", "PUT", target, "<!DOCTYPE a><Tagging><TagSet/></Tagging>")
		f.requireCode("MalformedXML", "PUT", target, "<Tagging><TagSet><Tag><Key>"+strings.Repeat("<a>", 9)+strings.Repeat("</a>", 9)+"</Key></Tag></TagSet></Tagging>")
		f.requireCode("EntityTooLarge", "PUT", target, strings.Repeat(" ", maxListBytes+1))
		f.requireSuccess("DELETE", target, "")
		require.NotContains(t, f.send("GET", target, "").body, "<Tag>")
	}
	f.requireContents("a", "data")
}

func TestLifecycle(t *testing.T) {
	f := newFixture(t)
	rules := []types.LifecycleRule{{
		ID: new("by age"), Status: "Enabled", Filter: &types.LifecycleRuleFilter{Prefix: new("tmp/")},
		Expiration:                     &types.LifecycleExpiration{Days: new(int32(3))},
		NoncurrentVersionExpiration:    &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(2)), NewerNoncurrentVersions: new(int32(1))},
		AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))},
	}, {
		ID: new("by date"), Status: "Disabled", Expiration: &types.LifecycleExpiration{Date: new(time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC))},
		Filter: &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{
			Tags: []types.Tag{{Key: new("k"), Value: new("v")}}, ObjectSizeGreaterThan: new(int64(0)), ObjectSizeLessThan: new(int64(9)),
		}},
	}}
	_, err := f.client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(bucketName), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	})
	require.NoError(t, err)
	for actions, expectedCode := range map[string]string{
		"<Filter/><Transition><Days>1</Days></Transition>":                                                         "InvalidStorageClass",
		"<Filter/><Transition><Days>1</Days><StorageClass>STANDARD</StorageClass></Transition>":                    "InvalidStorageClass",
		"<Filter/><Transition><Days>-1</Days><StorageClass>GLACIER</StorageClass></Transition>":                    "InvalidArgument",
		"<Filter/><Transition><StorageClass>GLACIER</StorageClass></Transition>":                                   "MalformedXML",
		"<Filter/><NoncurrentVersionTransition><StorageClass>GLACIER</StorageClass></NoncurrentVersionTransition>": "MalformedXML",
		"<Filter><Future/></Filter><Expiration><Days>1</Days></Expiration>":                                        "NotImplemented",
		"<Prefix>a</Prefix><Filter/><Expiration><Days>1</Days></Expiration>":                                       "MalformedXML",
		"<Filter/><Expiration><Days>0</Days></Expiration>":                                                         "InvalidArgument",
		"<Filter/><Expiration><Date>2040-01-01T01:00:00Z</Date></Expiration>":                                      "InvalidArgument",
		"<Filter><ObjectSizeLessThan>0</ObjectSizeLessThan></Filter><Expiration/>":                                 "InvalidArgument",
		"<Filter/>": "InvalidRequest",
	} {
		f.requireCode(expectedCode, "PUT", "/photos?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status>"+actions+"</Rule></LifecycleConfiguration>")
	}
	output, err := f.client.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: new(bucketName)})
	require.NoError(t, err)
	require.Equal(t, rules, output.Rules)
	require.Contains(t, f.requireSuccess("PUT", "/photos/tmp/a", "data").header.Get("x-amz-expiration"), `rule-id="by%20age"`)
	const legacyRule = "<Rule><ID>old</ID><Prefix></Prefix><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
	f.requireSuccess("PUT", "/photos?lifecycle", "<LifecycleConfiguration>"+legacyRule+"</LifecycleConfiguration>")
	require.Contains(t, f.requireSuccess("GET", "/photos?lifecycle", "").body, legacyRule)
	f.requireSuccess("DELETE", "/photos?lifecycle", "")
	f.requireCode("NoSuchLifecycleConfiguration", "GET", "/photos?lifecycle", "")
}

func TestCORS(t *testing.T) {
	f := newFixture(t)
	browser := f.withKey(nil)
	f.requireRoundTrip("/photos?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.app.test</AllowedOrigin><AllowedMethod>PUT</AllowedMethod>"+
		"<AllowedHeader>x-amz-*</AllowedHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>")
	const origin = "https://www.app.test"
	sendPreflight := func(origin, method, headerNames string) testResponse {
		return browser.send("OPTIONS", "/photos/a?uploadId=1&X-Amz-Signature=0", "",
			"Origin", origin, requestMethodHeader, method, "Access-Control-Request-Headers", headerNames)
	}
	allowed := sendPreflight(origin, "PUT", "X-Amz-Date")
	require.Equal(t, http.StatusOK, allowed.status)
	require.Equal(t, []string{origin, "X-Amz-Date"}, []string{allowed.header.Get("Access-Control-Allow-Origin"), allowed.header.Get("Access-Control-Allow-Headers")})
	require.Equal(t, http.StatusForbidden, sendPreflight(origin+".other.test", "PUT", "").status)
	require.Equal(t, http.StatusForbidden, sendPreflight(origin, "DELETE", "").status)
	require.Equal(t, http.StatusForbidden, sendPreflight(origin, "PUT", "authorization").status)
	require.Equal(t, http.StatusBadRequest, sendPreflight("", "PUT", "").status)

	header := browser.requireCode("AccessDenied", "PUT", "/photos/a", "", "Origin", origin).header
	require.Equal(t, []string{origin, "ETag"}, []string{header.Get("Access-Control-Allow-Origin"), header.Get("Access-Control-Expose-Headers")})
	require.Contains(t, f.requireSuccess("PUT", "/photos/a", "").header.Get("Vary"), "Origin")
}
