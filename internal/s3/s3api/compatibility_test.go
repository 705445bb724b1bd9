package s3api

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// s3cmd reads the ACL of a source, copies it with the user's headers, and writes that ACL to the copy.
func TestACLOfASourceThatFollowsItsBucketPublishesNoPrivateCopy(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos?policy", samplePolicy)
	f.requireSuccess("PUT", "/photos/public/a", "data")
	document := f.requireSuccess("GET", "/photos/public/a?acl", "").body
	f.requireSuccess("PUT", "/photos/public/b", "", copySourceHeader, "photos/public/a", aclHeader, privateACL)
	f.requireCode("NotImplemented", "PUT", "/photos/public/b?acl", document)
	f.requirePublic("public/b", false)
}

func TestCopyAcceptsHeadersAsClientsSendThem(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	for name, value := range map[string]string{
		"X-Amz-Tagging-Count": "1", "X-Amz-Expiration": `rule-id="old"`, copySourceHeader + "-If-Modified-Since": "Mon, 02 Jan 2006 15:04:05 UTC",
	} {
		f.requireSuccess("PUT", "/photos/b", "", copySourceHeader, "photos/a", name, value)
	}
}

func TestCompletionMayRepeatButNotChangeTheAttributes(t *testing.T) {
	f := newFixture(t)
	header := []string{"X-Amz-Meta-Camera", "x100", taggingHeader, "a=1&b=2", aclHeader, privateACL}
	var created struct {
		UploadID string `xml:"UploadId"`
	}
	response := f.requireSuccess("POST", "/photos/a?uploads", "", append(header, "Content-Type", "image/jpeg")...)
	require.NoError(t, xml.Unmarshal([]byte(response.body), &created))
	target := "/photos/a?uploadId=" + created.UploadID
	etag := f.requireSuccess("PUT", target+"&partNumber=1", "data").header.Get("ETag")
	parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	for name, value := range map[string]string{"X-Amz-Meta-Camera": "x200", "X-Amz-Meta-Lens": "35", taggingHeader: "a=1", aclHeader: publicReadACL} {
		f.requireCode("NotImplemented", "POST", target, parts, name, value)
	}
	f.requireSuccess("POST", target, parts, append(header, "Content-Type", xmlContentType)...)
}

// degradedBackend answers every third query, and counts the calls that need the control group.
type degradedBackend struct {
	Backend
	queryCount, creationCount atomic.Int64
}

func (b *degradedBackend) Query(ctx context.Context, bucket *cluster.Bucket, query *object.Query) (*object.QueryResult, error) {
	if b.queryCount.Add(1)%3 != 0 {
		return nil, object.ErrServiceUnavailable
	}
	return b.Backend.Query(ctx, bucket, query)
}

func (b *degradedBackend) CreateBucket(context.Context, *object.BucketRequest, *cluster.Bucket) error {
	b.creationCount.Add(1)
	return object.ErrServiceUnavailable
}

func TestBucketCheckNeedsNeitherTheControlGroupNorEveryShard(t *testing.T) {
	backend := &degradedBackend{}
	f := newFixture(t, func(config *Config) { backend.Backend, config.Backend = config.Backend, backend })
	f.backend.isControlDown.Store(true)
	require.Equal(t, http.StatusOK, f.send("HEAD", "/photos", "").status)
	f.requireSuccess("PUT", "/photos", "", "Amz-Sdk-Invocation-Id", "call", "Amz-Sdk-Request", "attempt=1")
	f.requireCode("ServiceUnavailable", "PUT", "/photos", "", proxyRequestIDHeader, "1")
	require.Zero(t, backend.creationCount.Load())
}

func TestRetriedCreateBucketGetsNoConflictWithoutItsRecord(t *testing.T) {
	for _, isControlDown := range []bool{false, true} {
		f := newFixture(t, func(config *Config) { config.Backend = &degradedBackend{Backend: config.Backend} })
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicReadACL)
		f.backend.isControlDown.Store(isControlDown)
		f.requireCode("BucketAlreadyOwnedByYou", "PUT", "/photos", "")
		f.requireCode("ServiceUnavailable", "PUT", "/photos", "", proxyRequestIDHeader, "1")
	}
}

func TestRetriedCreateBucketSucceedsOnlyWithItsRecord(t *testing.T) {
	for _, isControlDown := range []bool{false, true} {
		f := newFixture(t, func(config *Config) { config.Backend = &degradedBackend{Backend: config.Backend} })
		if f.backend.isControlDown.Store(isControlDown); !isControlDown {
			f.requireCode("ServiceUnavailable", "PUT", "/photos", "", "Amz-Sdk-Invocation-Id", "call", "Amz-Sdk-Request", "attempt=1")
		}
		f.requireCode("ServiceUnavailable", "PUT", "/photos", "", "Amz-Sdk-Invocation-Id", "call", "Amz-Sdk-Request", "attempt=1", proxyRequestIDHeader, "1")
		f.requireCode("ServiceUnavailable", "PUT", "/photos", "", "Amz-Sdk-Invocation-Id", "call")
		f.requireCode("ServiceUnavailable", "PUT", "/photos", "", "Amz-Sdk-Invocation-Id", "call", "Amz-Sdk-Request", "attempt=2")
	}
}

// The CRT client recognizes an empty object by ActualObjectSize.
func TestInvalidRangeErrorHasTheObjectSize(t *testing.T) {
	f := newFixture(t)
	for body, size := range map[string]string{"": "0", "data": "4"} {
		f.requireSuccess("PUT", "/photos/a", body)
		require.Contains(t, f.requireCode("InvalidRange", "GET", "/photos/a", "", "Range", "bytes=4-9").body,
			"<RangeRequested>bytes=4-9</RangeRequested><ActualObjectSize>"+size+"</ActualObjectSize>")
	}
	require.NotContains(t, f.withKey(nil).requireCode("AccessDenied", "GET", "/photos/a", "", "Range", "bytes=4-9").body, "ActualObjectSize")
}

// The Go SDK signs a tab as it is, and the fixture's signer as a space.
func TestHeaderWithATabIsSignedInEitherForm(t *testing.T) {
	f := newFixture(t)
	for _, value := range []string{"a\tb", "a  \t\t  b  c"} {
		_, err := f.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: new("a"), Metadata: map[string]string{"name": value}})
		require.NoError(t, err)
		require.Contains(t, f.requireSuccess("HEAD", "/photos/a", "").header.Get("X-Amz-Meta-Name"), "\t")
		f.requireSuccess("PUT", "/photos/a", "", "X-Amz-Meta-Name", value)
	}
	request := f.newRequest("PUT", "/photos/a", "", "X-Amz-Meta-Name", "ab")
	request.Header.Set("X-Amz-Meta-Name", "a\tb")
	require.Equal(t, "SignatureDoesNotMatch", f.roundTrip(request).code)
}

func TestResponseNamesNoOtherKeyThanItsRequest(t *testing.T) {
	f := newFixture(t)
	for key, expected := range map[string]string{"a\x01": "", "a\uFFFF": "", "a\t\r\n<&": "a\t\r\n<&", "a\uFFFD": "a\uFFFD"} {
		escapedKey := url.PathEscape(key)
		target := f.createUpload(escapedKey)
		parts := f.uploadOnlyPart(target, "data")
		for _, response := range []testResponse{
			f.requireSuccess("POST", "/photos/"+escapedKey+"?uploads", ""),
			f.requireSuccess("GET", target, ""),
			f.requireCode("NoSuchKey", "GET", "/photos/"+escapedKey, ""),
			f.requireSuccess("POST", target, parts),
			f.postField(key, "success_action_status", "201"),
		} {
			var document struct{ Key string }
			require.NoError(t, xml.Unmarshal([]byte(response.body), &document))
			require.Equal(t, expected, document.Key, response.body)
		}
	}
}

func TestLocationHasTheSchemeOfTheProxysClient(t *testing.T) {
	plain, encrypted := newFixture(t), newFixture(t, enableTLS(t))
	for _, testCase := range []struct {
		fixture                  *fixture
		forwardedProto, expected string
	}{{plain, "", "http"}, {plain, "https", "https"}, {plain, "HTTPS, http", "https"}, {plain, "ftp", "http"}, {encrypted, "", "https"}, {encrypted, "http", "http"}} {
		f := testCase.fixture
		target := f.createUpload("a")
		response := f.requireSuccess("POST", target, f.uploadOnlyPart(target, "data"), "X-Forwarded-Proto", testCase.forwardedProto)
		require.Contains(t, response.body, "<Location>"+testCase.expected+"://"+f.address+"/photos/a</Location>")
	}
}
