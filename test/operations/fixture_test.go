package operations

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	manifestName   = "manifest.json"
	fixturePattern = "testdata/*.zip"
)

var fixtureName = flag.String("write-fixture", "", "make TestWriteFixture create testdata/NAME.zip, which is never changed afterwards")

// fixtureManifest says what a fixture's data directory holds.
type fixtureManifest struct {
	// Key is read-only.
	Key adminapi.Key
	// Versions are in the order of their writes.
	Versions []fixtureVersion
	// DeletedKeys have a delete marker as their current version.
	DeletedKeys []string
}

type fixtureVersion struct {
	Key, VersionID, ETag string
	// Size and Text determine the body.
	Size int
	Text string
	Tags []types.Tag
}

func (v fixtureVersion) makeBody() []byte {
	return bytes.Repeat([]byte(v.Text), v.Size/len(v.Text)+1)[:v.Size]
}

func newFixtureCluster(t *testing.T, directory string) *localcluster.Cluster {
	return newCluster(t, localcluster.Config{Directory: directory, NodeCount: 1, ShardCount: 2, InitFlags: []string{"--chunk-size", "1MiB"}})
}

func TestWriteFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("-write-fixture is not set")
	}
	ctx, directory, bucket := t.Context(), t.TempDir(), aws.String(bucketName)
	cluster := newFixtureCluster(t, directory)
	require.NoError(t, cluster.Start(ctx))
	node, root := cluster.GetNode(0), cluster.GetConfig().Credentials
	client := newS3Client(node.GetEndpoint(), root.AccessKey, root.SecretKey, nil)
	var manifest fixtureManifest
	put := func(key, text string, size int) {
		version := fixtureVersion{Key: key, Text: text, Size: size, Tags: []types.Tag{{Key: aws.String("text"), Value: &text}}}
		output := requireResult(client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: bucket, Key: &key, Body: bytes.NewReader(version.makeBody()), Tagging: aws.String("text=" + text), Metadata: map[string]string{"text": text},
		}))(t)
		version.VersionID, version.ETag = "null", *output.ETag
		if output.VersionId != nil {
			version.VersionID = *output.VersionId
		}
		manifest.Versions = append(manifest.Versions, version)
	}

	requireResult(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))(t)
	put("2026/fotó 1.jpg", "unversioned", 3000)
	put("empty", "nothing", 0)
	requireResult(client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))(t)
	put("2026/fotó 1.jpg", "second", 5000)
	put("large", "eleven-chunks", 10<<20+1)
	// The restart seals the segments and flushes the metadata to tables. The rest stays in the logs.
	require.NoError(t, errors.Join(node.Stop(), node.Start(ctx), cluster.WaitHealed(ctx, waitTimeout)))
	put("2026/fotó 1.jpg", "third", 100)
	put("deleted", "hidden", 10)
	requireResult(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: aws.String("deleted")}))(t)
	manifest.DeletedKeys = []string{"deleted"}
	manifest.Versions = append(manifest.Versions, uploadMultipart(t, client))
	require.NoError(t, json.Unmarshal(requireResult(cluster.RunAdminCommand(ctx, "key", "create", "fixture", "--read-only", "--json"))(t), &manifest.Key))
	node.Kill()

	require.NoError(t, os.WriteFile(filepath.Join(directory, manifestName), requireResult(json.Marshal(manifest))(t), 0o600))
	for _, name := range []string{"logs", "run", "credentials.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	file := requireResult(os.OpenFile(filepath.Join("testdata", *fixtureName+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))(t)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}

func uploadMultipart(t *testing.T, client *s3.Client) fixtureVersion {
	const firstPartSize = 5 << 20
	version := fixtureVersion{Key: "multipart", Text: "two-parts", Size: firstPartSize + 1000, Tags: []types.Tag{}}
	ctx, bucket, body := t.Context(), aws.String(bucketName), version.makeBody()
	upload := requireResult(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: &version.Key, Metadata: map[string]string{"text": version.Text},
	}))(t)
	completed := &types.CompletedMultipartUpload{}
	for index, part := range [][]byte{body[:firstPartSize], body[firstPartSize:]} {
		number := aws.Int32(int32(index + 1))
		output := requireResult(client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: &version.Key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(part),
		}))(t)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: output.ETag})
	}
	output := requireResult(client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: &version.Key, UploadId: upload.UploadId, MultipartUpload: completed,
	}))(t)
	version.VersionID, version.ETag = *output.VersionId, *output.ETag
	return version
}

func listFixtures(t *testing.T) []string {
	paths := requireResult(filepath.Glob(fixturePattern))(t)
	require.NotEmpty(t, paths)
	return paths
}

func extractFixture(t *testing.T, path string) (cluster *localcluster.Cluster, manifest fixtureManifest) {
	archive, directory := requireResult(zip.OpenReader(path))(t), t.TempDir()
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
	require.NoError(t, json.Unmarshal(requireResult(os.ReadFile(filepath.Join(directory, manifestName)))(t), &manifest))
	return newFixtureCluster(t, directory), manifest
}

func TestDataDirectoriesOfEarlierReleasesAreReadable(t *testing.T) {
	t.Parallel()
	for _, path := range listFixtures(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			ctx, bucket := t.Context(), aws.String(bucketName)
			cluster, manifest := extractFixture(t, path)
			require.NoError(t, cluster.Start(ctx))
			require.NoError(t, errors.Join(cluster.WaitHealed(ctx, waitTimeout), cluster.Verify(ctx)))
			endpoint, root := cluster.GetNode(0).GetEndpoint(), cluster.GetConfig().Credentials
			client := newS3Client(endpoint, manifest.Key.AccessKey, manifest.Key.SecretKey, nil)

			currentBodies := map[string][]byte{}
			for _, version := range manifest.Versions {
				requireVersion(t, client, version)
				currentBodies[version.Key] = version.makeBody()
			}
			for _, key := range manifest.DeletedKeys {
				delete(currentBodies, key)
			}
			listing := requireResult(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket}))(t)
			require.Len(t, listing.Contents, len(currentBodies))
			for _, entry := range listing.Contents {
				require.True(t, bytes.Equal(currentBodies[*entry.Key], requireResult(readObject(ctx, client, *entry.Key, nil))(t)), *entry.Key)
			}
			history := requireResult(client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket}))(t)
			require.Len(t, history.Versions, len(manifest.Versions))
			require.Len(t, history.DeleteMarkers, len(manifest.DeletedKeys))
			waitForExactUsage(t, cluster, manifest.Versions)

			write := &s3.PutObjectInput{Bucket: bucket, Key: aws.String("new"), Body: bytes.NewReader([]byte("new"))}
			require.NotNil(t, requireResult(newS3Client(endpoint, root.AccessKey, root.SecretKey, nil).PutObject(ctx, write))(t).VersionId)
			_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: write.Key})
			require.ErrorContains(t, err, "AccessDenied")
		})
	}
}

// waitForExactUsage fails if the usage of the only bucket is neither marked as partial nor that of versions.
func waitForExactUsage(t *testing.T, cluster *localcluster.Cluster, versions []fixtureVersion) {
	expected := adminapi.BucketUsage{ObjectCount: int64(len(versions))}
	for _, version := range versions {
		expected.Bytes += int64(version.Size)
	}
	var buckets []adminapi.Bucket
	waitUntil(t, func() error {
		require.NoError(t, json.Unmarshal(requireResult(cluster.RunAdminCommand(t.Context(), "bucket", "list", "--json"))(t), &buckets))
		if buckets[0].Usage.IsPartial {
			return errors.New("the usage is partial")
		}
		return nil
	})
	require.Equal(t, expected, *buckets[0].Usage)
}

func requireVersion(t *testing.T, client *s3.Client, version fixtureVersion) {
	ctx, bucket := t.Context(), aws.String(bucketName)
	require.True(t, bytes.Equal(version.makeBody(), requireResult(readObject(ctx, client, version.Key, &version.VersionID))(t)), version.Key)
	head := requireResult(client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: &version.Key, VersionId: &version.VersionID}))(t)
	require.Equal(t, version.ETag, *head.ETag)
	require.Equal(t, map[string]string{"text": version.Text}, head.Metadata)
	tagging := requireResult(client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: bucket, Key: &version.Key, VersionId: &version.VersionID}))(t)
	require.ElementsMatch(t, version.Tags, tagging.TagSet)
}

func TestNewerDiskFormatIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	cluster, _ := extractFixture(t, listFixtures(t)[0])
	node := cluster.GetNode(0)
	setFormat := func(version int) {
		store := requireResult(pebble.Open(filepath.Join(node.DataDirectory, "metadata"), &pebble.Options{Logger: testLogger{t}}))(t)
		require.NoError(t, errors.Join(store.Set(metastore.SpaceNode.MakeNamedKey("format"), codec.Marshal(version), pebble.Sync), store.Close()))
	}
	setFormat(metastore.FormatVersion + 1)
	expected := fmt.Sprintf("has format %d, expected at most %d: %v", metastore.FormatVersion+1, metastore.FormatVersion, metastore.ErrNewerFormat)
	require.ErrorContains(t, node.Start(t.Context()), expected)
	setFormat(1)
	require.NoError(t, errors.Join(cluster.Start(t.Context()), cluster.WaitHealed(t.Context(), waitTimeout), cluster.Verify(t.Context())))
}

// testLogger implements pebble.Logger.
type testLogger struct{ *testing.T }

func (l testLogger) Infof(format string, values ...any) { l.Logf(format, values...) }
