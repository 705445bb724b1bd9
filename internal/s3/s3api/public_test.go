package s3api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const samplePolicy = `{"Version":"2012-10-17","Statement":[{"Sid":"a","Effect":"Allow","Principal":"*","Action":"s3:GetObject",` +
	`"Resource":"arn:aws:s3:::photos/public/*"}]}`

// requirePublic checks each way in which a caller without a key for the object could read it.
func (f *fixture) requirePublic(key string, isPublic bool) {
	f.t.Helper()
	expected, target := http.StatusForbidden, "/photos/"+key
	if isPublic {
		expected = http.StatusOK
	}
	anonymous, bob := f.withKey(nil), f.withKey(&cluster.AccessKey{Prefixes: []string{"bob/"}})
	for index, response := range []testResponse{
		anonymous.send("GET", target, ""), anonymous.send("HEAD", target, ""), bob.send("GET", target, ""),
		bob.send("PUT", "/photos/bob/copy", "", copySourceHeader, target),
	} {
		require.Equal(f.t, expected, response.status, "request %d for %s", index, key)
		require.NotContains(f.t, response.header, deleteMarkerHeader)
	}
	for _, query := range []string{"?versionId=null", "?tagging", "?acl"} {
		anonymous.requireCode("AccessDenied", "GET", target+query, "")
	}
}

func TestPolicyAllowsReadsWithoutListing(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	for _, key := range []string{"public/a", "public/deleted", "public2/a"} {
		f.requireSuccess("PUT", "/photos/"+key, "data")
	}
	f.requireSuccess("DELETE", "/photos/public/deleted", "")
	f.requireSuccess("PUT", "/photos/public/private", "data", aclHeader, privateACL)
	f.requireRoundTrip("/photos?policy", samplePolicy)
	f.requirePublic("public/a", true)
	for _, key := range []string{"public/deleted", "public/absent", "public/private", "public2/a"} {
		f.requirePublic(key, false)
	}
	for _, query := range []string{"", "list-type=2", "versions", "uploads"} {
		f.withKey(nil).requireCode("AccessDenied", "GET", "/photos?prefix=public/&"+query, "")
	}
	f.requireSuccess("DELETE", "/photos?policy", "")
	f.requireCode("NoSuchBucketPolicy", "GET", "/photos?policy", "")
	f.requirePublic("public/a", false)
}

func TestPolicyThatCannotBeEnforcedIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, testCase := range []struct{ original, replacement, expectedCode string }{
		{`"*"`, `{"AWS":"arn:aws:iam::1:root"}`, "NotImplemented"},
		{`"*"`, `{"AWS":"*","Service":"a"}`, "NotImplemented"},
		{`"Sid":"a"`, `"Condition":{"StringEquals":{"s3:ExistingObjectTag/a":"b"}}`, "NotImplemented"},
		{"GetObject", "GetObjekt", "NotImplemented"},
		{`"Sid":"a"`, `"effect":"Deny"`, "NotImplemented"},
		{"public/*", "${aws:username}/*", "NotImplemented"},
		{`"Sid":"a"`, `"Effect":"Deny"`, "MalformedPolicy"},
		{`"Effect":"Allow",`, "", "MalformedPolicy"},
		{"photos/", "photos2/", "MalformedPolicy"},
		{"2012", "2027", "MalformedPolicy"},
		{"}]}", "},{}]}", "MalformedPolicy"},
		{"}]}", "}]}{}", "MalformedPolicy"},
		{samplePolicy, `{"Statement":[]}`, "MalformedPolicy"},
	} {
		response := f.send("PUT", "/photos?policy", strings.Replace(samplePolicy, testCase.original, testCase.replacement, 1))
		require.Equal(t, testCase.expectedCode, response.code, testCase)
	}
	f.requireCode("NoSuchBucketPolicy", "GET", "/photos?policy", "")

	f.requireSuccess("PUT", "/photos?policy", byteOrderMark+`{"Statement": {"Effect": "Allow", "Principal": {"AWS": ["*"]},
		"Action": ["s3:getobject"], "Resource": ["arn:aws:s3:::photos/é/*", "arn:aws:s3:::photos\/*"]}}`+"\r\n")
	require.Equal(t, []string{"", "é/"}, f.backend.GetMap().Buckets[bucketName].PublicPrefixes)
}

func TestPublicObjectInPrivateBucket(t *testing.T) {
	f := newFixture(t)
	writer, publisher := f.withKey(&cluster.AccessKey{}), f.withKey(&cluster.AccessKey{CanPublish: true})
	writer.requireSuccess("PUT", "/photos/plain", "data")
	writer.requireCode("AccessDenied", "PUT", "/photos/a", "data", aclHeader, publicReadACL)
	require.Empty(t, f.backend.GetMap().Buckets[bucketName].ListPublicAccess())

	publisher.requireSuccess("PUT", "/photos/a", "data", aclHeader, publicReadACL)
	require.NotEmpty(t, f.backend.GetMap().Buckets[bucketName].ListPublicAccess())
	publicDocument := f.requireSuccess("GET", "/photos/a?acl", "").body
	writer.requireCode("AccessDenied", "PUT", "/photos/plain?acl", publicDocument)
	publisher.requireSuccess("PUT", "/photos/copy", "", copySourceHeader, "photos/a")
	for _, key := range []string{"a", "plain", "copy", "absent"} {
		f.requirePublic(key, key == "a")
	}
	f.withKey(nil).requireCode("AccessDenied", "GET", "/photos", "")

	publisher.requireSuccess("PUT", "/photos/plain?acl", publicDocument)
	writer.requireSuccess("DELETE", "/photos/plain?tagging", "")
	f.requirePublic("plain", true)
	writer.requireSuccess("PUT", "/photos/plain?acl", "", aclHeader, privateACL)
	f.requirePublic("plain", false)
	writer.requireSuccess("PUT", "/photos/a", "replaced")
	f.requirePublic("a", false)

	publisher.requireMultipartUpload("", "a", publicReadACL)
	f.requirePublic("a", true)
}
