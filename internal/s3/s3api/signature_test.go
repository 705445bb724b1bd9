package s3api

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

func TestPresignedURLs(t *testing.T) {
	anonymous := newFixture(t).withKey(nil)
	for name, presign := range map[string]func(*http.Request, int64) *http.Request{
		"SigV4": func(request *http.Request, seconds int64) *http.Request {
			return signer.PreSignV4(*request, rootKeyID, rootSecret, "", region, seconds)
		},
		"SigV2": func(request *http.Request, seconds int64) *http.Request {
			return signer.PreSignV2(*request, rootKeyID, rootSecret, seconds, false)
		},
	} {
		getTarget := func(method string, seconds int64) string {
			return presign(anonymous.newRequest(method, "/photos/a%20b", ""), seconds).URL.RequestURI()
		}
		anonymous.requireSuccess("PUT", getTarget("PUT", 60), name)
		require.Equal(t, name, anonymous.requireSuccess("GET", getTarget("GET", 60), "").body)
		anonymous.requireCode("AccessDenied", "GET", getTarget("GET", -2), "")
		anonymous.requireCode("SignatureDoesNotMatch", "DELETE", getTarget("GET", 60), "")
		require.Equal(t, http.StatusForbidden, anonymous.send("PUT", getTarget("PUT", 60), "", copySourceHeader, "photos/secret").status)
		anonymous.requireCode("SignatureDoesNotMatch", "PUT", getTarget("PUT", 60)+"&x-amz-copy-source=photos/secret", "")
		for _, entry := range listRoutes() {
			if entry.resource == objectResource && entry.selector != "" {
				anonymous.requireCode("SignatureDoesNotMatch", entry.method, getTarget(entry.method, 60)+"&"+entry.selector, "")
			}
		}
	}
}

func TestChecksumInQuery(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-meta-m=1", "data")
	require.Equal(t, "1", f.requireSuccess("HEAD", "/photos/a", "").header.Get("x-amz-meta-m"))
	f.requireCode("BadDigest", "PUT", "/photos/a?x-amz-checksum-crc32=AAAAAQ%3D%3D", "data")
}

func TestSignatureErrorsExplainThemselves(t *testing.T) {
	f := newFixture(t, func(config *Config) {
		config.RootKeys = append(config.RootKeys, cluster.AccessKey{ID: rootKeyID, Secret: "next-secret"})
	})
	request := f.newRequest("GET", "/photos", "")
	require.NoError(t, f.signer.Sign(request, sigv4.EmptyPayloadHash, time.Now().Add(-time.Hour)))
	skewed := f.roundTrip(request)
	require.Equal(t, "RequestTimeTooSkewed", skewed.code)
	require.Contains(t, skewed.body, "<ServerTime>")

	f.signer.Secret = "next-secret"
	f.requireSuccess("GET", "/photos", "")
	f.signer.Secret = "wrong"
	mismatch := f.requireCode("SignatureDoesNotMatch", "GET", "/photos", "")
	require.Contains(t, mismatch.body, "host:"+f.address)
	require.NotContains(t, mismatch.body, "secret<")

	anonymous := f.withKey(nil)
	anonymous.requireCode("AuthorizationHeaderMalformed", "GET", "/photos", "", "Authorization", "Bearer token")
	sigV2Request := anonymous.newRequest("PUT", "/photos/a?tagging", "<Tagging><TagSet/></Tagging>", "Content-Type", "text/xml", "x-amz-expected-bucket-owner", ownerID)
	require.Equal(t, "NoSuchKey", f.roundTrip(signer.SignV2(*sigV2Request, rootKeyID, rootSecret, false)).code)
}

func (f *fixture) postForm(fields map[string]string, contents string) testResponse {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	for name, value := range fields {
		require.NoError(f.t, writer.WriteField(name, value))
	}
	file, err := writer.CreateFormFile("file", "cat.jpg")
	require.NoError(f.t, err)
	_, err = file.Write([]byte(contents))
	require.NoError(f.t, cmp.Or(err, writer.Close()))
	return f.withKey(nil).send("POST", "/photos", body.String(), "Content-Type", writer.FormDataContentType())
}

func TestPostObject(t *testing.T) {
	f := newFixture(t)
	presigned, err := s3.NewPresignClient(f.client).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: new("a")})
	require.NoError(t, err)
	largeContents := strings.Repeat("x", 2*maxFormFieldBytes)
	require.Equal(t, http.StatusNoContent, f.postForm(presigned.Values, largeContents).status)
	f.requireContents("a", largeContents)
	presigned.Values["policy"] = base64.StdEncoding.EncodeToString([]byte("{}"))
	require.Equal(t, "SignatureDoesNotMatch", f.postForm(presigned.Values, "data").code)
	require.Equal(t, "AccessDenied", f.postForm(map[string]string{"key": "a"}, "data").code)

	for _, testCase := range []struct {
		key        cluster.AccessKey
		lifetime   time.Duration
		fields     map[string]string
		contents   string
		statusCode int
	}{
		{contents: "data", statusCode: 204},
		{fields: map[string]string{"success_action_status": "201"}, statusCode: 201},
		{fields: map[string]string{"success_action_redirect": "https://app.test/"}, statusCode: 303},
		{contents: "d", statusCode: 400},
		{contents: "too much data", statusCode: 400},
		{fields: map[string]string{"x-amz-checksum-crc32": emptyBodyCRC32}, statusCode: 400},
		{fields: map[string]string{"x-ignore-a": largeContents}, statusCode: 400},
		{lifetime: -time.Minute, statusCode: 403},
		{fields: map[string]string{"key": "bob/a"}, statusCode: 403},
		{fields: map[string]string{"Content-Type": "image/png,text/html"}, statusCode: 403},
		{fields: map[string]string{"x-amz-meta-a": "no condition"}, statusCode: 403},
		{key: cluster.AccessKey{IsReadOnly: true}, statusCode: 403},
		{key: cluster.AccessKey{Prefixes: []string{"bob/"}}, statusCode: 403},
		{key: cluster.AccessKey{Buckets: []string{"other"}}, statusCode: 403},
		{key: cluster.AccessKey{ExpiresUnixMilli: 1}, statusCode: 403},
	} {
		f.withKey(&testCase.key)
		expiration := time.Now().Add(cmp.Or(testCase.lifetime, time.Minute)).UTC().Format(time.RFC3339)
		policy := base64.StdEncoding.EncodeToString([]byte(`{"expiration": "` + expiration + `", "conditions": [{"bucket": "photos"},
			["starts-with", "$key", "alice/"], ["starts-with", "$content-type", "image/"], ["content-length-range", 2, 8],
			["starts-with", "$success_action_status", ""], ["starts-with", "$success_action_redirect", ""]]}`))
		digest := hmac.New(sha1.New, []byte(testCase.key.Secret))
		digest.Write([]byte(policy))
		fields := map[string]string{
			"key": "alice/${filename}", "Content-Type": "image/jpeg", "policy": policy,
			sigV2KeyParameter: testCase.key.ID, "signature": base64.StdEncoding.EncodeToString(digest.Sum(nil)),
		}
		maps.Copy(fields, testCase.fields)
		response := f.postForm(fields, cmp.Or(testCase.contents, "data"))
		require.Equal(t, testCase.statusCode, response.status, "%.200v: %s", testCase, response.body)
		f.requireContents("alice/cat.jpg", "data")
	}
}

// The JavaScript SDK v2 repeats headers in the query. Its SigV4 URL has no other signature of Content-Type.
func TestPresignedURLRepeatsHeadersInItsQuery(t *testing.T) {
	root := newFixture(t)
	anonymous := root.withKey(nil)
	const dataMD5 = "jXd/OF09/siBXSD3SWAm3A=="
	query := url.Values{"Content-Type": {"image/jpeg"}, "Content-MD5": {dataMD5}, "Cache-Control": {"max-age=60"}}
	header := []string{"Content-MD5", dataMD5, "Cache-Control", "max-age=60"}
	sigV2Target := buildSigV2Target("/photos/v2", query, "PUT\n"+dataMD5+"\nimage/jpeg\n"+lateExpiry+"\n/photos/v2")
	for path, target := range map[string]string{
		"/photos/v2": sigV2Target,
		"/photos/v4": signer.PreSignV4(*anonymous.newRequest("PUT", "/photos/v4?"+query.Encode(), ""), rootKeyID, rootSecret, "", region, 60).URL.RequestURI(),
	} {
		for _, typeHeader := range [][]string{nil, {"Content-Type", "image/jpeg"}} {
			anonymous.requireSuccess("PUT", target, "data", slices.Concat(header, typeHeader)...)
			stored := root.requireSuccess("HEAD", path, "").header
			require.Equal(t, "image/jpeg", stored.Get("Content-Type"))
			require.Equal(t, "max-age=60", stored.Get("Cache-Control"))
		}
		anonymous.requireCode("BadDigest", "PUT", target, "other", header...)
		for _, changed := range []testResponse{
			anonymous.send("PUT", target, "other", "Content-MD5", "eV8yArF8trw9S3cdjGyerw==", "Cache-Control", "max-age=60"),
			anonymous.send("PUT", target, "data", slices.Concat(header, []string{"Content-Type", "text/html"})...),
			anonymous.send("PUT", strings.Replace(target, "image%2Fjpeg", "text%2Fhtml", 1), "data", header...),
			anonymous.send("PUT", strings.Replace(target, "max-age", "s-maxage", 1), "data", header...),
		} {
			require.Contains(t, []string{"InvalidArgument", "SignatureDoesNotMatch"}, changed.code)
		}
	}
	// SigV2 does not sign this parameter, so it cannot stand for its header.
	anonymous.requireCode("InvalidArgument", "PUT", sigV2Target, "data")
}

// The JavaScript SDK v2 signs these as headers and as parameters, and a browser sends only the URL.
func TestPresignedURLSuppliesTheHeadersThatItSigns(t *testing.T) {
	f := newFixture(t)
	arguments := map[string]string{"x-amz-acl": privateACL, "x-amz-meta-name": "a  b", "x-amz-tagging": "a=b", "Cache-Control": "no-store"}
	query := url.Values{"X-Amz-Expires": {"60"}}
	template, err := http.NewRequestWithContext(t.Context(), "PUT", f.endpoint+"/photos/a", nil)
	require.NoError(t, err)
	for name, value := range arguments {
		query.Set(name, value)
		template.Header.Set(name, value)
	}
	template.URL.RawQuery = query.Encode()
	presigned, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: rootKeyID, SecretAccessKey: rootSecret}, template,
		sigv4.UnsignedPayload, "s3", "any-region", time.Now(), func(options *v4.SignerOptions) { options.DisableHeaderHoisting = true })
	require.NoError(t, err)
	require.Contains(t, presigned, "cache-control%3Bhost%3Bx-amz-acl%3Bx-amz-meta-name%3Bx-amz-tagging")
	anonymous, target := f.withKey(nil), strings.TrimPrefix(presigned, f.endpoint)
	anonymous.requireCode("SignatureDoesNotMatch", "PUT", target, "data", aclHeader, publicReadACL)
	anonymous.requireCode("SignatureDoesNotMatch", "PUT", strings.Replace(target, "x-amz-acl=private", "x-amz-acl=public-read", 1), "data")
	anonymous.requireSuccess("PUT", target, "data")
	header := f.requireSuccess("HEAD", "/photos/a?"+storedACLParameter, "").header
	require.Equal(t, []string{privateACL, "a  b", "1", "no-store"},
		[]string{header.Get(storedACLHeader), header.Get("X-Amz-Meta-Name"), header.Get("X-Amz-Tagging-Count"), header.Get("Cache-Control")})
}

func TestChecksumOfAnEmptyBodyInAURLIsVerifiedUnlessAnSDKAddedIt(t *testing.T) {
	f := newFixture(t)
	f.requireCode("BadDigest", "PUT", "/photos/a?x-amz-checksum-crc32=AAAAAA%3D%3D", "data")
	f.requireSuccess("PUT", "/photos/a?x-amz-checksum-crc32=AAAAAA%3D%3D", "")
}
