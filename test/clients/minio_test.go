package clients

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/tags"
	"github.com/stretchr/testify/require"
)

// versionedStore is a bucket at a Kavrel site or at MinIO.
type versionedStore struct {
	target
	client *minio.Client
}

func openVersionedStore(t target) versionedStore {
	client, err := minio.New(strings.TrimPrefix(t.endpoint, "http://"), &minio.Options{Creds: credentials.NewStaticV4(t.AccessKey, t.SecretKey, ""), Region: region})
	require.NoError(t, err)
	return versionedStore{t, client}
}

// startMinIO returns a server on loopback without the bucket "photos".
func startMinIO(t *testing.T) versionedStore {
	requireProgram(t, "minio", "--version")
	listener, err := net.Listen("tcp", strings.Split(sharedCluster.GetNode(0).S3Address, ":")[0]+":0")
	require.NoError(t, err)
	store := target{T: t, endpoint: "http://" + listener.Addr().String(), bucket: "photos"}
	store.AccessKey, store.SecretKey = "minio-root", "minio-root-secret"
	require.NoError(t, listener.Close())
	command := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", listener.Addr().String(), t.TempDir())
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + store.AccessKey, "MINIO_ROOT_PASSWORD=" + store.SecretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on",
	}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.Eventually(t, func() bool {
		response, err := http.Get(store.endpoint + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 100*time.Millisecond)
	return openVersionedStore(store)
}

func (s versionedStore) createLockedBucket() {
	require.NoError(s, s.client.MakeBucket(s.Context(), s.bucket, minio.MakeBucketOptions{ObjectLocking: true}))
}

func (s versionedStore) put(key string, body []byte, options minio.PutObjectOptions) (versionID string) {
	options.SendContentMd5, options.PartSize = true, 5<<20
	info, err := s.client.PutObject(s.Context(), s.bucket, key, bytes.NewReader(body), int64(len(body)), options)
	require.NoError(s, err, key)
	return info.VersionID
}

func (s versionedStore) putText(key, text string) string {
	return s.put(key, []byte(text), minio.PutObjectOptions{})
}

// remove adds a delete marker if versionID is empty.
func (s versionedStore) remove(key, versionID string) {
	require.NoError(s, s.client.RemoveObject(s.Context(), s.bucket, key, minio.RemoveObjectOptions{VersionID: versionID}))
}

func (s versionedStore) listVersions(prefix string) (versions []minio.ObjectInfo) {
	for listed := range s.client.ListObjectsIter(s.Context(), s.bucket, minio.ListObjectsOptions{WithVersions: true, Recursive: true, Prefix: prefix}) {
		require.NoError(s, listed.Err)
		versions = append(versions, listed)
	}
	return versions
}

// writeHistory writes each kind of version and attribute.
func (s versionedStore) writeHistory() {
	until := time.Now().Add(24 * time.Hour).Truncate(time.Second)
	s.put("a b+c%20&é.jpg", []byte("photo"), minio.PutObjectOptions{
		ContentType: "image/jpeg", CacheControl: "max-age=60", ContentDisposition: "inline", ContentLanguage: "de", ContentEncoding: "gzip",
		UserMetadata: map[string]string{"camera": "x 100"}, UserTags: map[string]string{"album": "a b", "year": "2026"},
	})
	s.put("locked", []byte("locked"), minio.PutObjectOptions{Mode: minio.Governance, RetainUntilDate: until, LegalHold: minio.LegalHoldEnabled})
	s.put("video", generateData(11<<20), minio.PutObjectOptions{})
	s.putText("empty", "")
	for _, key := range []string{"deleted", "revived"} {
		s.putText(key, "first")
		s.remove(key, "")
	}
	s.putText("revived", "second")
	for index := range 40 {
		s.putText("edited", fmt.Sprint("edit ", index))
	}
}

// describeVersion covers the content and all attributes, but neither the ID nor the date. An empty versionID selects the current one.
func (s versionedStore) describeVersion(key, versionID string) string {
	body, info, header, err := minio.Core{Client: s.client}.GetObject(s.Context(), s.bucket, key, minio.GetObjectOptions{VersionID: versionID})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return "absent"
	}
	require.NoError(s, err, key)
	defer body.Close()
	content, err := io.ReadAll(body)
	require.NoError(s, err)
	tagging, err := s.client.GetObjectTagging(s.Context(), s.bucket, key, minio.GetObjectTaggingOptions{VersionID: versionID})
	require.NoError(s, err)
	until, _ := time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
	description := fmt.Sprintf("%x %s %v %v %d", sha256.Sum256(content), info.ETag, info.UserMetadata, tagging.ToMap(), until.Unix())
	for _, name := range []string{"Content-Type", "Cache-Control", "Content-Disposition", "Content-Language", "Content-Encoding", "X-Amz-Object-Lock-Mode", "X-Amz-Object-Lock-Legal-Hold"} {
		description += "|" + header.Get(name)
	}
	return description
}

// describeHistory describes each version in the listing. A replica keeps no date or ID of a delete marker.
func (s versionedStore) describeHistory(includesIDs bool) (descriptions []string) {
	for _, listed := range s.listVersions("") {
		description := fmt.Sprint(listed.Key, " ", listed.IsLatest)
		if !listed.IsDeleteMarker {
			description += fmt.Sprint(" ", listed.LastModified.Unix(), " ", s.describeVersion(listed.Key, listed.VersionID))
		}
		if includesIDs && !listed.IsDeleteMarker {
			description += " " + listed.VersionID
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func (s site) addRemote(remote target) {
	s.runCommands(fmt.Sprintf("KAVREL_REMOTE_ACCESS_KEY=%s KAVREL_REMOTE_SECRET_KEY=%s kavrel remote add other --endpoint %s", remote.AccessKey, remote.SecretKey, remote.endpoint))
}

func (s site) importBucket(remote target) versionedStore {
	s.addRemote(remote)
	s.runCommands("kavrel bucket import photos --remote other")
	return openVersionedStore(s.target)
}

func TestImportFromMinIOKeepsTheHistory(t *testing.T) {
	t.Parallel()
	other, s := startMinIO(t), startSite(t, t.TempDir())
	other.createLockedBucket()
	other.writeHistory()
	imported := s.importBucket(other.target)
	require.Equal(t, other.describeHistory(false), imported.describeHistory(false))

	// The versions of one key span pages of the listing, and the keys span pages of the import.
	for index := range 1100 {
		other.putText(fmt.Sprintf("many/%04d", min(index, 950)), "text")
	}
	other.putText("newest", "text")
	require.Contains(t, s.runCommands("kavrel bucket import photos --remote other"), "Copied 1,101 versions")
	require.Len(t, imported.listVersions(""), len(other.listVersions("")))
	imported.putText("edited", "written here")
	require.Equal(t, int64(len("written here")), imported.listVersions("edited")[0].Size)
}

func TestReplicaAtMinIORestoresTheHistory(t *testing.T) {
	t.Parallel()
	other, s := startMinIO(t), startSite(t, t.TempDir())
	source := openVersionedStore(s.target)
	source.createLockedBucket()
	source.writeHistory()
	s.addRemote(other.target)
	const add, wait = "kavrel replication add photos --remote other", "kavrel replication wait photos --timeout 2m"
	s.requireFailure(add, "does not exist")
	require.NoError(t, other.client.MakeBucket(t.Context(), "plain", minio.MakeBucketOptions{}))
	s.requireFailure(add+" --remote-bucket plain", "versioning")
	require.NoError(t, other.client.EnableVersioning(t.Context(), "plain"))
	_, err := other.client.PutObject(t.Context(), "plain", "foreign", strings.NewReader(""), 0, minio.PutObjectOptions{})
	require.NoError(t, err)
	s.requireFailure(add+" --remote-bucket plain", "not approved")
	other.createLockedBucket()
	require.NoError(t, other.client.SetBucketObjectLockConfig(t.Context(), other.bucket, new(minio.Governance), new(uint(1)), new(minio.Days)))
	s.runCommands(add, wait)
	require.Len(t, other.listVersions(""), len(source.listVersions(""))+1)

	// These changes follow the first transfer of their versions, of which one is current.
	oldID := source.listVersions("edited")[5].VersionID
	tagging, err := tags.MapToObjectTags(map[string]string{"state": "kept"})
	require.NoError(t, err)
	require.NoError(t, source.client.PutObjectTagging(t.Context(), source.bucket, "edited", tagging, minio.PutObjectTaggingOptions{VersionID: oldID}))
	require.NoError(t, source.client.PutObjectLegalHold(t.Context(), source.bucket, "edited", minio.PutObjectLegalHoldOptions{VersionID: oldID, Status: new(minio.LegalHoldEnabled)}))
	require.NoError(t, source.client.PutObjectLegalHold(t.Context(), source.bucket, "video", minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldEnabled)}))
	s.runCommands("aws s3api put-object-acl --bucket photos --key empty --acl private", wait)
	require.Contains(t, s.runCommands("kavrel replication verify photos"), "sent 0 ")
	restoredSite := startSite(t, t.TempDir())
	restored := restoredSite.importBucket(other.target)
	require.Equal(t, source.describeHistory(true), restored.describeHistory(true))
	header, _ := restoredSite.requireStatus(http.StatusOK, http.MethodHead, "/empty?x-kavrel-acl", "")
	require.Equal(t, "private", header.Get("X-Kavrel-Acl"))

	// The remote deletes no version, but its current ones follow the source.
	versionCount := len(other.listVersions(""))
	for _, key := range []string{"deleted", "revived", "edited"} {
		source.remove(key, source.listVersions(key)[0].VersionID)
	}
	s.runCommands(wait)
	require.Len(t, other.listVersions(""), versionCount+3)
	require.Contains(t, s.runCommands("kavrel replication verify photos"), "sent 0 ")
	restored = startSite(t, t.TempDir()).importBucket(other.target)
	for _, key := range []string{"deleted", "revived", "edited"} {
		require.Equal(t, source.describeVersion(key, ""), restored.describeVersion(key, ""), key)
	}
}

func TestRecreatedBucketAtMinIOIsFilledAgain(t *testing.T) {
	t.Parallel()
	other, s := startMinIO(t), startSite(t, t.TempDir())
	source := openVersionedStore(s.target)
	source.createLockedBucket()
	source.putText("key", "text")
	s.addRemote(other.target)
	for range 2 {
		require.NoError(t, other.client.MakeBucket(t.Context(), other.bucket, minio.MakeBucketOptions{}))
		require.NoError(t, other.client.EnableVersioning(t.Context(), other.bucket))
		s.runCommands("kavrel replication add photos --remote other", "kavrel replication wait photos --timeout 2m")
		require.Len(t, other.listVersions("key"), 1)
		require.NoError(t, other.client.RemoveBucketWithOptions(t.Context(), other.bucket, minio.RemoveBucketOptions{ForceDelete: true}))
	}
}

func TestImportFromMinIOGivesANullVersionItsOwnTags(t *testing.T) {
	t.Parallel()
	other, s := startMinIO(t), startSite(t, t.TempDir())
	require.NoError(t, other.client.MakeBucket(t.Context(), other.bucket, minio.MakeBucketOptions{}))
	other.put("key", []byte("old"), minio.PutObjectOptions{UserTags: map[string]string{"state": "kept"}})
	require.NoError(t, other.client.EnableVersioning(t.Context(), other.bucket))
	other.put("key", []byte("new"), minio.PutObjectOptions{UserTags: map[string]string{"state": "temporary"}})
	s.importBucket(other.target)
	require.Contains(t, s.getBody("/key?tagging&versionId=null"), "kept")
}

func TestVersionThatMinIOWouldNotKeepIsNotCompleted(t *testing.T) {
	t.Parallel()
	other, s := startMinIO(t), startSite(t, t.TempDir())
	source := openVersionedStore(s.target)
	source.createLockedBucket()
	require.NoError(t, other.client.MakeBucket(t.Context(), other.bucket, minio.MakeBucketOptions{}))
	require.NoError(t, other.client.EnableVersioning(t.Context(), other.bucket))
	s.addRemote(other.target)
	source.putText("directory/", "")
	const wait = "kavrel replication wait photos --timeout 2m"
	s.runCommands("kavrel replication add photos --remote other", wait)

	require.NoError(t, other.client.SuspendVersioning(t.Context(), other.bucket))
	source.putText("key", "first")
	source.putText("key", "second")
	require.Eventually(t, func() bool { return len(other.listVersions("key")) > 0 }, time.Minute, 100*time.Millisecond)
	require.NoError(t, other.client.EnableVersioning(t.Context(), other.bucket))
	s.runCommands(wait)
	require.Len(t, slices.DeleteFunc(other.listVersions("key"), func(version minio.ObjectInfo) bool { return version.VersionID == "null" }), 2)

	source.putText("/"+strings.Repeat("k", 1000), "text")
	require.Eventually(t, func() bool {
		status, _ := s.tryCommand("kavrel replication status photos")
		return strings.Contains(status, "leading slash")
	}, time.Minute, 250*time.Millisecond)
}
