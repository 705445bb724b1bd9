package s3api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestReadIgnoresUnknownParameters(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data", aclHeader, publicReadACL)
	listing := f.requireSuccess("GET", "/photos?list-type=2", "").body
	for _, query := range []string{"1699999999", "fbclid=", "w=1&w=2", "utm_term=caf%E9", "x-a=1&x-a=2", "=1", "metadata=true", "marker="} {
		require.Equal(t, "data", f.withKey(nil).requireSuccess("GET", "/photos/a?"+query, "").body)
		f.requireSuccess("HEAD", "/photos/a?"+query, "")
		require.Equal(t, listing, f.requireSuccess("GET", "/photos?list-type=2&"+query, "").body)
	}
	for _, target := range []string{
		"/photos?list-type=2&marker=a", "/photos?continuation-token=a", "/photos?Prefix=b", "/photos?intelligent-tiering", "/photos?events=s3:ObjectCreated:*",
		"/photos/a?annotation", "/photos/a?x-amz-future=1", "/photos/a?versionid=null",
	} {
		f.requireCode("NotImplemented", "GET", target, "")
	}
	f.requireCode("InvalidArgument", "GET", "/photos?prefix=a&prefix=b", "")
	f.requireCode("InvalidURI", "GET", "/photos?prefix=%E9", "")
}

func TestObjectReadIgnoresSubresourcesOfBuckets(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data", aclHeader, publicReadACL)
	for _, query := range []string{"session=7f3a", "events=wedding", "abac"} {
		require.Equal(t, "data", f.withKey(nil).requireSuccess("GET", "/photos/a?"+query, "").body)
		f.requireCode("NotImplemented", "GET", "/photos?"+query, "")
	}
}

func TestExtensionParameterIsRefusedWhereItHasNoEffect(t *testing.T) {
	f := newFixture(t)
	f.requireCode("NotImplemented", "PUT", "/videos?x-kavrel-prefix-depth=2", "")
	f.requireCode("NoSuchBucket", "GET", "/videos", "")
	f.requireCode("NotImplemented", "PUT", "/photos/a?x-kavrel-acl=private", "data")
	f.requireCode("NotImplemented", "PUT", "/photos/a?x-kavrel-policy", samplePolicy)
	f.requireCode("NoSuchKey", "GET", "/photos/a", "")
	f.requireCode("NotImplemented", "GET", "/photos?x-kavrel-future", "")
}

func TestListBucketsFiltersByRegion(t *testing.T) {
	f := newFixture(t)
	require.Contains(t, f.requireSuccess("GET", "/?bucket-region=us-east-1", "").body, "<Name>photos</Name>")
	require.NotContains(t, f.requireSuccess("GET", "/?bucket-region=eu-west-1", "").body, "<Name>")
}

func TestRepeatedConditionIsEnforcedAtTheCompletion(t *testing.T) {
	f := newFixture(t)
	etag := f.requireSuccess("PUT", "/photos/a", "first").header.Get("ETag")
	winner, loser := f.createUpload("a", "If-Match", etag), f.createUpload("a")
	f.requireSuccess("POST", winner, f.uploadOnlyPart(winner, "second", "If-Match", etag), "If-Match", etag)
	f.requireCode("PreconditionFailed", "POST", loser, f.uploadOnlyPart(loser, "lost", "If-Match", etag), "If-Match", etag)
	f.requireSuccess("GET", loser, "", "If-Match", etag)
	f.requireSuccess("DELETE", loser, "", "If-Match", etag, "x-amz-checksum-crc32", emptyBodyCRC32)
	f.requireCode("NoSuchUpload", "GET", loser, "")
	f.requireContents("a", "second")
}

func TestPartMayRepeatButNotChangeTheAttributes(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/source", "data")
	header := []string{"x-amz-meta-camera", "x100", taggingHeader, "a=1", aclHeader, privateACL}
	target := f.createUpload("a", header...) + "&partNumber=1"
	f.requireSuccess("PUT", target, "data", header...)
	for name, value := range map[string]string{"x-amz-meta-camera": "x200", taggingHeader: "a=2", aclHeader: publicReadACL} {
		f.requireCode("NotImplemented", "PUT", target, "data", name, value)
		f.requireCode("NotImplemented", "PUT", target, "", copySourceHeader, "photos/source", name, value)
	}
}

func TestHeaderThatAsksForNothingIsIgnored(t *testing.T) {
	f := newFixture(t)
	for name, value := range map[string]string{
		"x-amz-metadata-directive": "REPLACE", "x-amz-tagging-directive": "COPY", "x-amz-bypass-governance-retention": "true",
		"x-amz-server-side-encryption": "", "x-amz-server-side-encryption-bucket-key-enabled": "false", "x-amz-grant-read": "", storageClassHeader: "",
	} {
		f.requireSuccess("PUT", "/photos/a", "data", name, value, "x-amz-meta-name", name)
		require.Equal(t, name, f.requireSuccess("HEAD", "/photos/a", "", name, value).header.Get("x-amz-meta-name"))
	}
	f.requireCode("NotImplemented", "PUT", "/photos/a", "data", "x-amz-server-side-encryption-bucket-key-enabled", "true")
	f.requireSuccess("GET", "/photos/a", "", aclHeader, publicReadACL)
	f.withKey(nil).requireCode("AccessDenied", "GET", "/photos/a", "")
}

func TestCreateBucketStoresTags(t *testing.T) {
	f := newFixture(t)
	const tag = "<Tag><Key>team</Key><Value>video</Value></Tag>"
	const document = "<CreateBucketConfiguration><Tags>" + tag + "</Tags></CreateBucketConfiguration>"
	f.withKey(&cluster.AccessKey{}).requireCode("AccessDenied", "PUT", "/tagged", document)
	f.requireCode("InvalidTag", "PUT", "/tagged", strings.Replace(document, tag, tag+tag, 1))
	for _, body := range []string{document, document, "", strings.Replace(document, tag, "", 1)} {
		f.requireSuccess("PUT", "/tagged", body)
	}
	f.requireCode("BucketAlreadyOwnedByYou", "PUT", "/tagged", strings.Replace(document, "video", "photo", 1))
	require.Contains(t, f.requireSuccess("GET", "/tagged?tagging", "").body, "<TagSet>"+tag+"</TagSet>")
}

func TestLifecycleIsReadBackAsSent(t *testing.T) {
	f := newFixture(t)
	const days, tag = "<Expiration><Days>1</Days></Expiration>", "<Tag><Key>a</Key><Value>b</Value></Tag>"
	const keepsMarkers = "<ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker>"
	putRule := func(filter, actions string, header ...string) (rule string, response testResponse) {
		rule = "<Rule><ID>1</ID>" + filter + "<Status>Enabled</Status>" + actions + "</Rule>"
		f.requireSuccess("PUT", "/photos?lifecycle", "<LifecycleConfiguration>"+rule+"</LifecycleConfiguration>", header...)
		return rule, f.requireSuccess("GET", "/photos?lifecycle", "")
	}
	f.setClusterVersion(cluster.Version3)
	putRule("<Filter><Prefix></Prefix></Filter>", days, transitionMinimumHeader, variableTransitionMinimum)
	require.Zero(t, f.backend.GetMap().Buckets[bucketName].LifecycleRules[0].Form)

	f.setClusterVersion(cluster.Version4)
	for _, filter := range []string{
		"<Prefix></Prefix>", "<Filter></Filter>", "<Filter><Prefix></Prefix></Filter>", "<Filter><And><Prefix>a</Prefix></And></Filter>",
		"<Filter><And><Prefix></Prefix>" + tag + "</And></Filter>", "<Filter>" + tag + "</Filter>", "<Filter><And>" + tag + "</And></Filter>",
		"<Filter><And><Tag><Key>z</Key><Value></Value></Tag>" + tag + "</And></Filter>",
	} {
		for _, actions := range []string{
			days, "<Expiration><Days>1</Days>" + keepsMarkers + "</Expiration>",
			"<Expiration>" + keepsMarkers + "</Expiration><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>",
		} {
			rule, response := putRule(filter, actions)
			require.Contains(t, response.body, rule)
			require.Equal(t, defaultTransitionMinimum, response.header.Get(transitionMinimumHeader))
		}
	}
	for _, minimum := range []string{variableTransitionMinimum, defaultTransitionMinimum} {
		_, response := putRule("<Filter></Filter>", days, transitionMinimumHeader, minimum)
		require.Equal(t, minimum, response.header.Get(transitionMinimumHeader))
	}
}

func TestDeclaredEncodingIsIgnoredUnlessItChangesTheText(t *testing.T) {
	f := newFixture(t)
	formatDocument := func(encoding, value string) string {
		return `<?xml version="1.0" encoding="` + encoding + `"?><Tagging xmlns:xsi="` + schemaInstanceNamespace + `" xsi:schemaLocation="a b">` +
			"<TagSet><Tag><Key>" + encoding + "</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>"
	}
	for encoding, value := range map[string]string{"US-ASCII": "caf&#233;", "ISO-8859-1": "caf&#xE9;", "utf-16": "caf&#233;", "UTF8": "café"} {
		f.requireSuccess("PUT", "/photos?tagging", formatDocument(encoding, value))
		require.Contains(t, f.requireSuccess("GET", "/photos?tagging", "").body, encoding+"</Key><Value>café<")
	}
	for _, encoding := range []string{"US-ASCII", "ISO-8859-1"} {
		require.Contains(t, f.requireCode("MalformedXML", "PUT", "/photos?tagging", formatDocument(encoding, "café")).body, "must be in UTF-8")
	}
}

func TestCORSOriginWithoutASchemeMatchesLiterally(t *testing.T) {
	f := newFixture(t)
	for _, origin := range []string{"example", "app.example", "localhost:3000"} {
		f.requireSuccess("PUT", "/photos?cors",
			"<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>"+origin+"</AllowedOrigin></CORSRule></CORSConfiguration>")
		response := f.requireSuccess("OPTIONS", "/photos/a?w=1&w=2", "", "Origin", origin, requestMethodHeader, "GET")
		require.Equal(t, origin, response.header.Get("Access-Control-Allow-Origin"))
		require.Equal(t, http.StatusForbidden, f.send("OPTIONS", "/photos/a", "", "Origin", "https://"+origin, requestMethodHeader, "GET").status)
	}
}
