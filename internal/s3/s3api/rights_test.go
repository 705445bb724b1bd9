package s3api

import (
	"encoding/xml"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// postField uploads key in a form that the key of f.signer has signed, with one additional field.
func (f *fixture) postField(key, name, value string) testResponse {
	client := s3.New(f.client.Options(), func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(f.signer.AccessKeyID, f.signer.Secret, "")
	})
	presigned, err := s3.NewPresignClient(client).PresignPostObject(f.t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: &key},
		func(options *s3.PresignPostOptions) { options.Conditions = []any{map[string]string{name: value}} })
	require.NoError(f.t, err)
	presigned.Values[name] = value
	return f.postForm(presigned.Values, "posted")
}

// requireMultipartUpload uploads key in one part. Its completion must get expectedCode.
func (f *fixture) requireMultipartUpload(expectedCode, key, cannedACL string) {
	f.t.Helper()
	var upload uploadDescription
	response := f.requireSuccess("POST", "/photos/"+key+"?uploads", "", aclHeader, cannedACL)
	require.NoError(f.t, xml.Unmarshal([]byte(response.body), &upload))
	target := "/photos/" + key + "?uploadId=" + upload.UploadID
	etag := f.requireSuccess("PUT", target+"&partNumber=1", "part").header.Get("ETag")
	f.requireCode(expectedCode, "POST", target,
		"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+"</ETag></Part></CompleteMultipartUpload>")
}

func TestFormMetadataIsEncodedByRFC2047(t *testing.T) {
	f := newFixture(t)
	for value, expected := range map[string]string{"Zürich": "=?UTF-8?b?WsO8cmljaA==?=", "New York?": "New York?"} {
		require.Equal(t, http.StatusNoContent, f.postField("a", "x-amz-meta-name", value).status)
		require.Equal(t, expected, f.requireSuccess("HEAD", "/photos/a", "").header.Get("x-amz-meta-name"))
	}
	require.Equal(t, "InvalidArgument", f.postField("a", "x-amz-meta-name", "é\r\nName: value").code)
}

func TestOnlyAKeyThatCanConfigureCreatesAPublicBucket(t *testing.T) {
	f := newFixture(t)
	writer, administrator := f.withKey(&cluster.AccessKey{}), f.withKey(&cluster.AccessKey{CanConfigure: true})
	require.Contains(t, writer.requireCode("AccessDenied", "PUT", "/public", "", aclHeader, publicReadACL).body, "--configure")
	writer.requireCode("AccessDenied", "PUT", "/vault", "", "x-amz-bucket-object-lock-enabled", "true")
	require.Equal(t, "AccessDenied", writer.postField("a", "acl", publicReadACL).code)
	writer.requireSuccess("PUT", "/private", "")

	administrator.requireSuccess("PUT", "/public", "", aclHeader, publicReadACL)
	administrator.requireSuccess("DELETE", "/private", "")
	require.Equal(t, http.StatusNoContent, administrator.postField("a", "acl", publicReadACL).status)
	f.requirePublic("a", true)
}

func TestKeyThatCannotDeleteDestroysNoVersion(t *testing.T) {
	f := newFixture(t)
	camera := f.withKey(&cluster.AccessKey{IsDeleteDenied: true})
	setVersioning := func(status string) {
		f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
	}
	requireOverwritesEndWith := func(expectedCode string) {
		camera.requireCode(expectedCode, "PUT", "/photos/a", "")
		camera.requireCode(expectedCode, "PUT", "/photos/a", "", copySourceHeader, "photos/b")
		camera.requireCode(expectedCode, "PUT", "/photos/a", "", copySourceHeader, "photos/a", "x-amz-metadata-directive", "REPLACE")
		require.Equal(t, expectedCode, camera.postField("a", "acl", privateACL).code)
		camera.requireMultipartUpload(expectedCode, "a", privateACL)
		require.Equal(t, "original", f.requireSuccess("GET", "/photos/a?versionId=null", "").body)
	}
	camera.requireSuccess("PUT", "/photos/a", "original")
	camera.requireSuccess("PUT", "/photos/b", "other")
	requireOverwritesEndWith("AccessDenied")
	setVersioning("Enabled")
	requireOverwritesEndWith("")
	setVersioning("Suspended")
	requireOverwritesEndWith("AccessDenied")

	f.requireSuccess("PUT", "/vault", "", "x-amz-bucket-object-lock-enabled", "true")
	camera.requireSuccess("PUT", "/vault/a", "data", legalHoldHeader, "ON", lockModeHeader, "GOVERNANCE", retainUntilHeader, "2100-01-01T00:00:00Z")
	camera.requireCode("AccessDenied", "PUT", "/vault/a?legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>")
	camera.requireCode("AccessDenied", "PUT", "/vault/a?retention", "<Retention/>", "x-amz-bypass-governance-retention", "true")
}

func TestChangeWithUnknownOutcomeIsLoggedByANodeWithoutAMap(t *testing.T) {
	var log strings.Builder
	r := &request{
		server: &Server{backend: &fakeBackend{}, logger: slog.New(slog.NewTextHandler(&log, nil))},
		http:   &http.Request{}, route: &route{name: "DeleteBucket"}, bucketName: bucketName, accessKey: &cluster.AccessKey{ID: rootKeyID},
	}
	r.logBucketChange(object.ErrBucketNotEmpty)
	require.Empty(t, log.String())
	r.logBucketChange(object.ErrServiceUnavailable)
	require.Contains(t, log.String(), `"bucket may have changed" operation=DeleteBucket bucket=photos access_key=root`)
}
