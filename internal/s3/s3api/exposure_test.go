package s3api

import (
	"context"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const enabledVersioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

func TestCopyOfAPrivateObjectIsPrivateUnlessItIsPublished(t *testing.T) {
	for _, hasVersions := range []bool{false, true} {
		f := newFixture(t)
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL)
		if hasVersions {
			f.requireSuccess("PUT", "/photos?versioning", enabledVersioning)
		}
		f.requireSuccess("PUT", "/photos/a", "data", aclHeader, privateACL)
		f.requireSuccess("PUT", "/photos/a", "", copySourceHeader, "photos/a", "x-amz-metadata-directive", "REPLACE")
		f.requirePublic("a", false)
		for acl, isPublic := range map[string]bool{"": false, "bucket-owner-full-control": false, publicReadACL: true} {
			var header []string
			if acl != "" {
				header = []string{aclHeader, acl}
			}
			f.requireSuccess("PUT", "/photos/copy", "", append(header, copySourceHeader, "photos/a")...)
			f.requirePublic("copy", isPublic)
			target := f.createUpload("parts", header...)
			f.requireSuccess("POST", target, f.uploadOnlyPart(target, "", copySourceHeader, "photos/a"))
			f.requirePublic("parts", isPublic)
		}
	}
}

// interruptingBackend runs interrupt before each commit that an S3 request makes.
type interruptingBackend struct {
	Backend
	interrupt func()
}

func (b *interruptingBackend) Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	b.interrupt()
	return b.Backend.Mutate(ctx, bucket, command)
}

func (b *interruptingBackend) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error) {
	b.interrupt()
	return b.Backend.Upload(ctx, bucket, command, body)
}

func (b *interruptingBackend) CreateBucket(context.Context, *object.BucketRequest, *cluster.Bucket) error {
	b.interrupt()
	return object.ErrBucketAlreadyOwnedByYou
}

func newInterruptedFixture(t *testing.T, interrupt func(Backend)) *fixture {
	return newFixture(t, func(config *Config) {
		backend := config.Backend
		config.Backend = &interruptingBackend{backend, func() { interrupt(backend) }}
	})
}

func TestMetadataUpdateKeepsAConcurrentPrivateACL(t *testing.T) {
	for _, hasVersions := range []bool{false, true} {
		f := newInterruptedFixture(t, func(backend Backend) {
			_, _ = backend.Mutate(t.Context(), backend.GetMap().Buckets[bucketName], &object.Command{Key: "a", UpdateVersion: &object.UpdateVersion{IsPrivate: new(true)}})
		})
		f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL)
		if hasVersions {
			f.requireSuccess("PUT", "/photos?versioning", enabledVersioning)
		}
		f.requireSuccess("PUT", "/photos/a", "data")
		f.withKey(nil).requireSuccess("GET", "/photos/a", "")
		f.requireSuccess("PUT", "/photos/a", "", copySourceHeader, "photos/a", "x-amz-metadata-directive", "REPLACE")
		f.requirePublic("a", false)
	}
}

func TestCreateBucketThatLosesARaceComparesTheSettings(t *testing.T) {
	for depth, expectedCode := range []string{"", "BucketAlreadyOwnedByYou"} {
		f := newInterruptedFixture(t, func(backend Backend) {
			_ = backend.CreateBucket(t.Context(), nil, &cluster.Bucket{Name: "videos", PrefixDepth: depth})
		})
		f.requireCode(expectedCode, "PUT", "/videos", "")
	}
}

func TestACLThatIsWrittenBackNeitherHidesNorPublishes(t *testing.T) {
	f := newFixture(t)
	writer := f.withKey(&cluster.AccessKey{})
	f.requireSuccess("PUT", "/photos?policy", samplePolicy)
	f.requireSuccess("PUT", "/photos/public/a", "data")
	f.requireSuccess("PUT", "/photos/trash/a", "data")
	followingDocument, privateDocument := f.requireSuccess("GET", "/photos/public/a?acl", "").body, f.requireSuccess("GET", "/photos/trash/a?acl", "").body
	for _, key := range []string{"public/a", "trash/a"} {
		writer.requireSuccess("PUT", "/photos/"+key+"?acl", followingDocument)
		f.requirePublic(key, key == "public/a")
	}
	// A client makes an object private by removing the grant to all users, if it finds one.
	revokedDocument := regexp.MustCompile(`<Grant><Grantee[^>]*><URI>.*?</Grant>`).ReplaceAllString(followingDocument, "")
	for _, document := range []string{revokedDocument, privateDocument} {
		writer.requireSuccess("PUT", "/photos/public/a", "data")
		f.requirePublic("public/a", true)
		writer.requireSuccess("PUT", "/photos/public/a?acl", document)
		f.requirePublic("public/a", false)
	}
	f.requireCode("NotImplemented", "PUT", "/photos?acl", followingDocument)
}

func TestPublicAccessRevealsNoTagsAndNoPrivateKeys(t *testing.T) {
	f := newFixture(t)
	bob := f.withKey(&cluster.AccessKey{Prefixes: []string{"bob/"}})
	f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL)
	f.requireSuccess("PUT", "/photos/mixed/b", "data", taggingHeader, "owner=alice")
	for _, key := range []string{"a-secret", "mixed/a-secret", "secret/a"} {
		f.requireSuccess("PUT", "/photos/"+key, "data", aclHeader, privateACL)
	}
	for _, caller := range []*fixture{f.withKey(nil), bob} {
		for _, query := range []string{"", "list-type=2", "delimiter=/", "max-keys=1"} {
			body := caller.requireSuccess("GET", "/photos?"+query, "").body
			require.NotContains(t, body, "secret")
			require.Contains(t, body, "mixed/")
			require.Contains(t, body, "<IsTruncated>false")
		}
		require.NotContains(t, caller.requireSuccess("HEAD", "/photos/mixed/b", "").header, "X-Amz-Tagging-Count")
	}
	require.Equal(t, 3, strings.Count(f.requireSuccess("GET", "/photos", "").body, "secret"))
	bob.requireSuccess("PUT", "/photos/bob/a", "", copySourceHeader, "photos/mixed/b")
	require.NotContains(t, bob.requireSuccess("GET", "/photos/bob/a?tagging", "").body, "alice")
}

func TestKeyThatCannotDeleteSetsNoTagsThatExpire(t *testing.T) {
	f := newFixture(t)
	camera := f.withKey(&cluster.AccessKey{IsDeleteDenied: true})
	f.requireSuccess("PUT", "/photos?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Tag><Key>state</Key>"+
		"<Value>trash</Value></Tag></Filter><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	f.requireSuccess("PUT", "/photos/a", "data")
	const document = "<Tagging><TagSet><Tag><Key>state</Key><Value>trash</Value></Tag></TagSet></Tagging>"
	camera.requireSuccess("PUT", "/photos/a?tagging", strings.Replace(document, "trash", "new", 1))
	camera.requireCode("AccessDenied", "PUT", "/photos/a?tagging", document)
	require.Empty(t, f.requireSuccess("HEAD", "/photos/a", "").header.Get("X-Amz-Expiration"))
	f.requireSuccess("PUT", "/photos/a?tagging", document)
	require.NotEmpty(t, f.requireSuccess("HEAD", "/photos/a", "").header.Get("X-Amz-Expiration"))
}

func TestWriteIsAuthorizedAgainUnderNewSettings(t *testing.T) {
	var rules []cluster.LifecycleRule
	f := newInterruptedFixture(t, func(backend Backend) {
		_ = backend.UpdateBucket(t.Context(), nil, bucketName, func(bucket *cluster.Bucket) error {
			bucket.LifecycleRules = rules
			return nil
		})
	})
	camera := f.withKey(&cluster.AccessKey{IsDeleteDenied: true})
	f.requireSuccess("PUT", "/photos/a", "data")
	const document = "<Tagging><TagSet><Tag><Key>state</Key><Value>trash</Value></Tag></TagSet></Tagging>"
	rules = []cluster.LifecycleRule{{IsEnabled: true, Tags: []cluster.Tag{{Key: "state", Value: "trash"}}, ExpirationDays: 1}}
	camera.requireCode("ServiceUnavailable", "PUT", "/photos/a?tagging", document)
	require.NotContains(t, f.requireSuccess("GET", "/photos/a?tagging", "").body, "trash")
	camera.requireSuccess("PUT", "/photos/a?tagging", strings.Replace(document, "trash", "new", 1))
}

func TestKeyThatCannotDeleteChangesOnlyItsOwnUploads(t *testing.T) {
	f := newFixture(t)
	camera := f.withKey(&cluster.AccessKey{IsDeleteDenied: true})
	foreign := f.createUpload("a")
	document := f.uploadOnlyPart(foreign, "video")
	camera.requireCode("AccessDenied", "PUT", foreign+"&partNumber=1", "other")
	camera.requireCode("AccessDenied", "POST", foreign, document)
	camera.requireCode("AccessDenied", "DELETE", foreign, "")
	f.requireSuccess("POST", foreign, document)
	require.Equal(t, http.StatusNoContent, camera.send("DELETE", camera.createUpload("b"), "").status)
	f.requireSuccess("DELETE", camera.createUpload("b"), "")

	// An upload of cluster version 1 or 2 has no owner.
	bucket := f.backend.GetMap().Buckets["photos"]
	created, err := f.backend.Mutate(t.Context(), bucket, &object.Command{Key: "c", CreateUpload: &object.CreateUpload{}})
	require.NoError(t, err)
	ownerless := "/photos/c?uploadId=" + created.Upload.ID.String()
	camera.requireCode("AccessDenied", "DELETE", ownerless, "")
	camera.requireSuccess("POST", ownerless, camera.uploadOnlyPart(ownerless, "video"))
}

func TestDateConditionsSeeTheCompletionOfAMultipartUpload(t *testing.T) {
	version := &object.Version{Summary: object.Summary{ModifiedUnixMilli: 10_000}, CompletedUnixMilli: 70_000}
	for unixMilli, isModified := range map[int64]bool{5_000: true, 10_000: false, 40_000: true, 70_000: false} {
		date := formatHTTPTime(unixMilli)
		require.Equal(t, isModified, (&readConditions{ifModifiedSince: date}).evaluate(version) == http.StatusOK, date)
		require.Equal(t, isModified, (&readConditions{ifUnmodifiedSince: date}).evaluate(version) != http.StatusOK, date)
		require.Equal(t, unixMilli == 10_000, matchIfRange(date, version), date)
	}
}
