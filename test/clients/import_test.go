package clients

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/replication/remote"
)

// openAsOtherStore returns a client that uses only the S3 API of t. source is nil for an import.
func (t target) openAsOtherStore(source *cluster.Bucket) remote.Bucket {
	bucket, err := remote.Open(&cluster.Remote{Endpoint: t.endpoint, AccessKeyID: t.AccessKey, Secret: t.SecretKey}, t.bucket, 1, source, nil)
	require.NoError(t, err)
	t.Cleanup(bucket.Close)
	return bucket
}

func TestListingOfMinIOContinuesInsideADirectory(t *testing.T) {
	t.Parallel()
	store := startMinIO(t)
	require.NoError(t, store.client.MakeBucket(t.Context(), store.bucket, minio.MakeBucketOptions{}))
	keys := []string{"a/photos/1", "a/photos/2", "a/photos0", "a/videos/1", "a0", "b"}
	for index := range 1100 {
		keys = append(keys, fmt.Sprint("a/photos-old/", index))
	}
	slices.Sort(keys)
	var group errgroup.Group
	group.SetLimit(8)
	for _, key := range keys {
		group.Go(func() error {
			_, err := store.client.PutObject(t.Context(), store.bucket, key, strings.NewReader("x"), 1, minio.PutObjectOptions{})
			return err
		})
	}
	require.NoError(t, group.Wait())
	for range 2 {
		entries, err := store.openAsOtherStore(nil).ListPage(t.Context(), "", "a/photos/1", 100)
		require.NoError(t, err)
		var listedKeys []string
		for _, entry := range entries {
			listedKeys = append(listedKeys, entry.Key)
		}
		require.Equal(t, keys[slices.Index(keys, "a/photos/2"):], listedKeys)
		require.NoError(t, store.client.EnableVersioning(t.Context(), store.bucket))
	}
}

func TestOtherStoreKeepsTagsAndHeadersUnchanged(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	openVersionedStore(s.target).createLockedBucket()
	bucket := s.openAsOtherStore(&cluster.Bucket{ID: 1})
	for key, size := range map[string]int{" ": 1, "multipart": 9 << 20} {
		content := generateData(size)
		version := &destination.Version{Key: key}
		version.Sequence, version.Size, version.HasVersionID = 5, int64(size), true
		version.Attributes.Metadata = object.Metadata{ContentType: "binary/octet-stream", Expires: "0", User: map[string]string{"city": "=?UTF-8?B?TcO8bmNoZW4=?="}}
		for _, value := range []string{"München + Köln", "Zürich"} {
			version.Attributes.Tags = []object.Tag{{Key: "city", Value: value}, {Key: "keep", Value: "forever"}}
			require.NoError(t, bucket.PutVersion(t.Context(), version, func(_ context.Context, offset, _ int64) (io.ReadCloser, error) {
				return io.NopCloser(bytes.NewReader(content[offset:])), nil
			}))
			entries, err := bucket.ListPage(t.Context(), key, "", 10)
			require.NoError(t, err)
			require.Len(t, entries, 1)
			stored, _, err := bucket.Describe(t.Context(), &entries[0])
			require.NoError(t, err)
			require.Equal(t, version.Attributes, stored.Attributes)
		}
	}
}

func TestImportFailsForAKeyThatMayNotReadLocksOrTags(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	store := openVersionedStore(s.target)
	store.createLockedBucket()
	store.put("record", []byte("text"), minio.PutObjectOptions{LegalHold: minio.LegalHoldEnabled, UserTags: map[string]string{"a": "b"}})
	for _, operation := range []string{"GetObjectRetention", "GetObjectLegalHold", "GetObjectTagging"} {
		reader := s.target
		_, err := fmt.Sscan(s.runCommands(fmt.Sprintf(`echo '{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": ["s3:Get*", "s3:List*"], "Resource": "*"},
{"Effect": "Deny", "Action": "s3:GetObject*%s", "Resource": "*"}]}' > policy.json
kavrel key create --policy policy.json > key.env 2> /dev/null; . ./key.env; echo $AWS_ACCESS_KEY_ID $AWS_SECRET_ACCESS_KEY`, strings.TrimPrefix(operation, "GetObject"))), &reader.AccessKey, &reader.SecretKey)
		require.NoError(t, err)
		bucket := reader.openAsOtherStore(nil)
		entries, err := bucket.ListPage(t.Context(), "", "", 10)
		require.NoError(t, err)
		_, _, err = bucket.Describe(t.Context(), &entries[0])
		require.ErrorIs(t, err, destination.ErrAccessDenied)
		require.ErrorContains(t, err, operation)
	}
}

func TestImportPublishesNoBlockedACL(t *testing.T) {
	t.Parallel()
	old, current := startSite(t, t.TempDir()), startSite(t, t.TempDir())
	const block = "<PublicAccessBlockConfiguration><%[1]s>true</%[1]s></PublicAccessBlockConfiguration>"
	for _, s := range []site{old, current} {
		s.runCommands("kavrel bucket create photos")
	}
	openVersionedStore(old.target).put("key", []byte("text"), minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-acl": "public-read"}})
	getAnonymousStatus := func() int {
		response, err := http.Get(current.endpoint + "/photos/key")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	current.addRemote(old.target)
	const runImport = "kavrel bucket import photos --remote other --update"
	current.requireStatus(http.StatusOK, http.MethodPut, "?publicAccessBlock", fmt.Sprintf(block, "BlockPublicAcls"))
	current.requireFailure(runImport, `key "key"`)
	require.Equal(t, http.StatusForbidden, getAnonymousStatus())

	current.requireStatus(http.StatusNoContent, http.MethodDelete, "?publicAccessBlock", "")
	old.requireStatus(http.StatusOK, http.MethodPut, "?publicAccessBlock", fmt.Sprintf(block, "IgnorePublicAcls"))
	current.runCommands(runImport)
	require.Equal(t, "text", current.getBody("/key"))
	require.Equal(t, http.StatusForbidden, getAnonymousStatus())

	old.requireStatus(http.StatusNoContent, http.MethodDelete, "?publicAccessBlock", "")
	current.runCommands(runImport)
	require.Equal(t, http.StatusOK, getAnonymousStatus())
}

func TestRepeatedImportDeletesAKeyWhoseVersionsHaveExpired(t *testing.T) {
	t.Parallel()
	other, s := startMinIO(t), startSite(t, t.TempDir())
	other.createLockedBucket()
	versionID := other.putText("key", "text")
	imported := s.importBucket(other.target)
	other.remove("key", "")
	other.remove("key", versionID)
	s.runCommands("kavrel bucket import photos --remote other")
	require.Equal(t, "absent", imported.describeVersion("key", ""))
}

func TestRepeatedImportOfAReplicaFollowsDeletions(t *testing.T) {
	t.Parallel()
	other, s := startMinIO(t), startSite(t, t.TempDir())
	source, restored := openVersionedStore(s.target), openVersionedStore(s.target)
	restored.bucket = "restored"
	source.createLockedBucket()
	other.createLockedBucket()
	s.addRemote(other.target)
	s.runCommands("kavrel replication add photos --remote other")
	removeNewest := func() { source.remove("key", source.listVersions("key")[0].VersionID) }
	addMarker, addVersion := func() { source.remove("key", "") }, func() { source.putText("key", "text") }
	for index, change := range []func(){addVersion, addMarker, removeNewest, addMarker, removeNewest, removeNewest, addVersion} {
		change()
		s.runCommands("kavrel replication wait photos --timeout 2m", "kavrel bucket import restored --remote other --remote-bucket photos")
		require.Equal(t, source.describeVersion("key", ""), restored.describeVersion("key", ""), "after change %d", index)
	}
}

func TestImportThroughTheS3APIKeepsAPrivateACL(t *testing.T) {
	t.Parallel()
	s := startSite(t, t.TempDir())
	s.runCommands("kavrel bucket create photos")
	store := openVersionedStore(s.target)
	store.put("private", []byte("text"), minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-acl": "private"}})
	store.put("public", []byte("text"), minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-acl": "public-read"}})
	store.putText("without-acl", "text")
	for range 2 {
		bucket := s.openAsOtherStore(nil)
		entries, err := bucket.ListPage(t.Context(), "", "", 10)
		require.NoError(t, err)
		require.Len(t, entries, 3)
		for _, entry := range entries {
			version, _, err := bucket.Describe(t.Context(), &entry)
			require.NoError(t, err)
			require.Equal(t, entry.Key == "private", version.Attributes.IsPrivate, entry.Key)
			require.False(t, version.Attributes.IsPublic, entry.Key)
		}
		require.NoError(t, store.client.EnableVersioning(t.Context(), store.bucket))
	}
}

func TestOtherStoreComparesOnlyTheStampsOfOneSource(t *testing.T) {
	t.Parallel()
	other := startMinIO(t)
	other.createLockedBucket()
	putVersion := func(bucket remote.Bucket, key string, sequence object.Sequence, stamp uint64, isPrivate bool) {
		version := &destination.Version{Key: key, Stamp: stamp}
		version.Sequence, version.HasVersionID, version.Attributes.IsPrivate = sequence, true, isPrivate
		require.NoError(t, bucket.PutVersion(t.Context(), version, func(context.Context, int64, int64) (io.ReadCloser, error) { return http.NoBody, nil }))
	}
	first, second := other.openAsOtherStore(&cluster.Bucket{ID: 1}), other.openAsOtherStore(&cluster.Bucket{ID: 2})
	keys := []string{"deleted", "private", "reverted"}
	for _, key := range keys {
		putVersion(first, key, 5, 100, false)
	}
	putVersion(first, "reverted", 6, 100, false)
	for _, test := range []struct {
		source               remote.Bucket
		expectedVersionCount int
	}{{first, 4}, {second, 7}} {
		require.NoError(t, test.source.DeleteVersion(t.Context(), object.VersionName{Key: "deleted", Sequence: 5}, object.DeletedState{}, 10))
		putVersion(test.source, "private", 5, 10, true)
		putVersion(test.source, "reverted", 5, 10, false)
		require.Len(t, other.listVersions(""), test.expectedVersionCount)
	}
}
