package s3api

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const lateExpiry = "4102444800"

// buildSigV2Target returns target with query and the root key's signature of stringToSign.
func buildSigV2Target(path string, query url.Values, stringToSign string) string {
	return signSigV2Target(&cluster.AccessKey{ID: rootKeyID, Secret: rootSecret}, path, query, stringToSign)
}

func signSigV2Target(key *cluster.AccessKey, path string, query url.Values, stringToSign string) string {
	digest := hmac.New(sha1.New, []byte(key.Secret))
	digest.Write([]byte(stringToSign))
	signed := url.Values{sigV2KeyParameter: {key.ID}, "Expires": {lateExpiry}, "Signature": {base64.StdEncoding.EncodeToString(digest.Sum(nil))}}
	maps.Copy(signed, query)
	return path + "?" + signed.Encode()
}

func TestSigV2URLWithSignedLineFeedsReachesNoOtherObject(t *testing.T) {
	root := newFixture(t)
	anonymous := root.withKey(nil)
	root.requireSuccess("PUT", "/photos/bob", "private")
	ownLines := "\n1900000000\n/photos/alice?uploadId=x"
	for _, testCase := range []struct{ method, carrier, value, stringToSign string }{
		{"GET", "content-type", ownLines, "GET\n\n" + ownLines + "\n" + lateExpiry + "\n/photos/bob"},
		{"DELETE", "content-md5", "\n" + ownLines, "DELETE\n\n" + ownLines + "\n\n" + lateExpiry + "\n/photos/bob"},
		{"DELETE", "x-amz-user-agent", "x" + ownLines, "DELETE\n\n\n" + lateExpiry + "\nx-amz-user-agent:x" + ownLines + "\n/photos/bob"},
	} {
		anonymous.requireCode("InvalidArgument", testCase.method, buildSigV2Target("/photos/bob", url.Values{testCase.carrier: {testCase.value}}, testCase.stringToSign), "")
	}
	root.requireContents("bob", "private")
}

func TestSigV2URLIsRefusedWhereItsSignatureIsAmbiguous(t *testing.T) {
	root := newFixture(t)
	anonymous := root.withKey(nil)
	root.requireSuccess("PUT", "/photos/a", "data")
	send := func(method, path string, query url.Values, signedSuffix string) testResponse {
		return anonymous.send(method, buildSigV2Target(path, query, method+"\n\n\n"+lateExpiry+"\n"+signedSuffix), "")
	}
	sendDisposition := func(value string) testResponse {
		return send("GET", "/photos/a", url.Values{"response-content-disposition": {value}}, "/photos/a?response-content-disposition="+value)
	}
	require.Equal(t, "data", sendDisposition("attachment; filename=Tom & Jerry&a=b.jpg").body)
	for index, response := range []testResponse{
		sendDisposition("attachment&versionId=null"),
		send("DELETE", "/photos/a", url.Values{"uploadId": {"x\ny"}}, "/photos/a?uploadId=x\ny"),
		send("GET", "/photos", url.Values{"prefix": {"bob/"}}, "/photos"),
		send("GET", "/photos", url.Values{"list-type": {"2"}}, "/photos"),
		send("GET", "/photos", url.Values{"versions": {""}}, "/photos?versions"),
		send("GET", "/photos", url.Values{"uploads": {""}}, "/photos?uploads"),
		send("GET", "/", nil, "/"),
		send("PUT", "/photos/b", url.Values{"x-amz-copy-source": {"photos/a"}}, "x-amz-copy-source:photos/a\n/photos/b"),
		send("PUT", "/photos/b", url.Values{"x-amz-object-lock-legal-hold": {"ON"}}, "x-amz-object-lock-legal-hold:ON\n/photos/b"),
	} {
		require.Equal(t, "AccessDenied", response.code, "request %d", index)
		require.Contains(t, response.body, "SigV4", "request %d", index)
	}
}

func TestAmbiguousSigV2URLNeedsTheOptionOfItsKey(t *testing.T) {
	root := newFixture(t)
	anonymous, plainKey, legacyKey := root.withKey(nil), &cluster.AccessKey{}, &cluster.AccessKey{AllowsAmbiguousSigV2: true}
	root.withKey(plainKey)
	root.withKey(legacyKey)
	root.requireSuccess("PUT", "/vault", "", "x-amz-bucket-object-lock-enabled", "true")
	root.requireSuccess("PUT", "/photos/a", "data")
	root.requireSuccess("PUT", "/vault/a", "data")
	const inline, signedInline = "response-content-disposition=inline%3Bfilename=a&response-content-type=", "response-content-disposition=inline;filename=a&response-content-type="
	for _, testCase := range []struct {
		method, path, query, signedHeaders, signedQuery string
		isAmbiguous                                     bool
	}{
		{"GET", "/photos/a", "", "", "", false},
		{"GET", "/photos/a", "versionId=null", "", "?versionId=null", false},
		{"GET", "/photos/a", "response-content-type=a", "", "?response-content-type=a", false},
		{"PUT", "/photos/b", "", "", "", false},
		{"PUT", "/photos/b", "x-amz-acl=private", "x-amz-acl:private\n", "", false},
		// The signer's caption was "cat\nx-amz-meta-reviewed:yes".
		{"PUT", "/photos/c", "x-amz-meta-caption=cat&x-amz-meta-reviewed=yes", "x-amz-meta-caption:cat\nx-amz-meta-reviewed:yes\n", "", true},
		{"PUT", "/photos/c", "x-amz-tagging=a", "x-amz-tagging:a\n", "", true},
		{"POST", "/photos/c", "uploads&x-amz-meta-a=b", "x-amz-meta-a:b\n", "?uploads", true},
		{"GET", "/photos/a", "response-content-type=a&versionId=null", "", "?response-content-type=a&versionId=null", true},
		// The signer's file name was "a&response-content-type=text/html".
		{"GET", "/photos/a", inline + "text/html", "", "?" + signedInline + "text/html", true},
		{"GET", "/photos/a", inline + "Image/SVG%2Bxml", "", "?" + signedInline + "Image/SVG+xml", true},
		{"GET", "/photos/a", inline + "text/plain,text/html", "", "?" + signedInline + "text/plain,text/html", true},
		{"GET", "/photos/a", inline + "unknown/unknown", "", "?" + signedInline + "unknown/unknown", true},
		{"GET", "/photos/a", inline + "image/jpeg", "", "?" + signedInline + "image/jpeg", false},
		{"GET", "/photos/a", strings.Replace(inline, "inline", "attachment", 1) + "text/html", "", "?" + strings.Replace(signedInline, "inline", "attachment", 1) + "text/html", false},
		{"GET", "/photos/a", "response-content-type=text/html", "", "?response-content-type=text/html", false},
		{"GET", "/photos/a", "response-content-disposition=attachment&response-content-type=text/html", "", "?response-content-disposition=attachment&response-content-type=text/html", false},
		{"GET", "/photos/a", "response-content-disposition=Attachment+%3Bx&response-content-type=text/html", "", "?response-content-disposition=Attachment ;x&response-content-type=text/html", false},
		{"GET", "/photos/a", "response-content-disposition=attachment+x&response-content-type=text/html", "", "?response-content-disposition=attachment x&response-content-type=text/html", true},
		{"GET", "/vault/a", "", "", "", true},
		{"PUT", "/vault/a", "", "", "", true},
		{"HEAD", "/vault", "", "", "", true},
	} {
		query, err := url.ParseQuery(testCase.query)
		require.NoError(t, err)
		stringToSign := testCase.method + "\n\n\n" + lateExpiry + "\n" + testCase.signedHeaders + testCase.path + testCase.signedQuery
		for _, key := range []*cluster.AccessKey{{ID: rootKeyID, Secret: rootSecret}, plainKey, legacyKey} {
			response := anonymous.send(testCase.method, signSigV2Target(key, testCase.path, query, stringToSign), "")
			if !testCase.isAmbiguous || key == legacyKey {
				require.Equal(t, http.StatusOK, response.status, "%v: %s", testCase, response.body)
				continue
			}
			require.Equal(t, http.StatusForbidden, response.status, testCase)
			require.True(t, testCase.method == "HEAD" || strings.Contains(response.body, "SigV4"), response.body)
		}
	}
}

// signedUpload is everything that the holder of a presigned upload can change.
type signedUpload struct {
	path   string
	query  url.Values
	header http.Header
}

// mutate adds, replaces or removes one value.
func (u *signedUpload) mutate(random *rand.Rand) {
	names := []string{"content-type", "x-amz-meta-a", "X-Amz-Meta-A", "x-amz-meta-b", "x-amz-acl", "x-amz-tagging", "x-amz-copy-source", "tagging"}
	values := []string{"", "1", "1,1", " 1", "private", "text/html", "image/jpeg", "a=b", "photos/secret", "1\nx-amz-meta-b:1", "1&x-amz-meta-b=1"}
	name, value := names[random.IntN(len(names))], values[random.IntN(len(values))]
	switch random.IntN(7) {
	case 0:
		u.query.Add(name, value)
	case 1:
		u.query.Set(name, value)
	case 2:
		u.query.Del(name)
	case 3:
		u.header.Add(name, strings.ReplaceAll(value, "\n", " "))
	case 4:
		u.header.Set(name, strings.ReplaceAll(value, "\n", " "))
	case 5:
		u.header.Del(name)
	case 6:
		u.path = []string{"/photos/secret", "/photos/a/", "/photos//a", "/photos/%61"}[random.IntN(4)]
	}
}

func (f *fixture) requireOnlySignedUpload(description any) {
	f.t.Helper()
	response := f.requireSuccess("GET", "/photos/a?x-kavrel-acl", "")
	stored := []string{response.body}
	for _, name := range slices.Sorted(maps.Keys(response.header)) {
		if name == "Content-Type" || name == storedACLHeader || strings.HasPrefix(name, userMetadataPrefix) || name == "X-Amz-Tagging-Count" {
			stored = append(stored, name+"="+response.header.Get(name))
		}
	}
	require.Equal(f.t, []string{"posted", "Content-Type=image/jpeg", "X-Amz-Meta-A=1", "X-Kavrel-Acl=none"}, stored, "%q", description)
	require.Contains(f.t, f.requireSuccess("GET", "/photos?list-type=2", "").body, "<KeyCount>2</KeyCount>")
	f.requireContents("secret", "secret")
}

func TestChangedPresignedUploadIsRefusedOrHasTheSignedEffect(t *testing.T) {
	root := newFixture(t)
	anonymous := root.withKey(nil)
	root.requireSuccess("PUT", "/photos/secret", "secret")
	newRequest := func() http.Request {
		return *anonymous.newRequest("PUT", "/photos/a", "", "Content-Type", "image/jpeg", "X-Amz-Meta-A", "1")
	}
	legacyKey := &cluster.AccessKey{AllowsAmbiguousSigV2: true}
	root.withKey(legacyKey)
	sigV2URL, err := url.Parse(signSigV2Target(legacyKey, "/photos/a", url.Values{"x-amz-meta-a": {"1"}}, "PUT\n\nimage/jpeg\n"+lateExpiry+"\nx-amz-meta-a:1\n/photos/a"))
	require.NoError(t, err)
	sigV4URL := signer.PreSignV4(newRequest(), rootKeyID, rootSecret, "", region, 3600).URL
	random := rand.New(rand.NewPCG(1, 2))
	for _, signedURL := range []*url.URL{sigV2URL, sigV4URL} {
		for index := range 600 {
			upload := signedUpload{signedURL.Path, signedURL.Query(), newRequest().Header}
			for range index % 4 {
				upload.mutate(random)
			}
			request := anonymous.newRequest("PUT", upload.path+"?"+upload.query.Encode(), "posted")
			request.Header = upload.header
			if response := anonymous.roundTrip(request); index%4 == 0 || response.status == http.StatusOK {
				require.Equal(t, http.StatusOK, response.status, response.body)
				root.requireOnlySignedUpload(upload)
			}
		}
	}
}

func TestChangedFormIsRefusedOrHasTheSignedEffect(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/secret", "secret")
	signedFields := map[string]string{"content-type": "image/jpeg", "x-amz-meta-a": "1"}
	presigned, err := s3.NewPresignClient(f.client).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: new("a")},
		func(options *s3.PresignPostOptions) { options.Conditions = []any{signedFields} })
	require.NoError(t, err)
	maps.Copy(presigned.Values, signedFields)
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 300 {
		upload := signedUpload{query: url.Values{}, header: http.Header{}}
		for name, value := range presigned.Values {
			upload.query.Set(name, value)
		}
		for range index % 4 {
			upload.mutate(random)
		}
		var body strings.Builder
		for _, name := range slices.Sorted(maps.Keys(upload.query)) {
			for _, value := range upload.query[name] {
				fmt.Fprintf(&body, "--b\r\nContent-Disposition: form-data; name=%q\r\n\r\n%s\r\n", name, value)
			}
		}
		body.WriteString("--b\r\nContent-Disposition: form-data; name=\"file\"\r\n\r\nposted\r\n--b--\r\n")
		request := f.withKey(nil).newRequest("POST", "/photos", body.String())
		request.Header = upload.header
		request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
		if response := f.roundTrip(request); index%4 == 0 || response.status == http.StatusNoContent {
			require.Equal(t, http.StatusNoContent, response.status, response.body)
			f.requireOnlySignedUpload(upload)
		}
	}
}

func TestSigV2URLForABucketACLSetsNoPolicy(t *testing.T) {
	root := newFixture(t)
	anonymous := root.withKey(nil)
	root.requireSuccess("PUT", "/photos/public/a", "data")
	target := buildSigV2Target("/photos", url.Values{"acl": {""}, "x-amz-acl": {privateACL}}, "PUT\n\n\n"+lateExpiry+"\nx-amz-acl:private\n/photos?acl")
	anonymous.requireSuccess("PUT", target, "")
	anonymous.requireCode("SignatureDoesNotMatch", "PUT", target+"&x-kavrel-policy", samplePolicy)
	root.requirePublic("public/a", false)
}
