package clients

import (
	"bytes"
	"io"
	"maps"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func (t target) requireBody(expected []byte, body io.ReadCloser) {
	t.Helper()
	defer body.Close()
	actual, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the body of %d bytes differs from the expected %d bytes", len(actual), len(expected))
}

func (t target) requireObject(client *s3.Client, key string, expected []byte) *s3.GetObjectOutput {
	t.Helper()
	output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &t.bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(t, err)
	t.requireBody(expected, output.Body)
	return output
}

func TestGoSDKObjects(t *testing.T) {
	runOverBothSchemes(t, func(t target) {
		client, files := t.createBucket(), generateFiles()
		for key, contents := range files {
			_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &t.bucket, Key: &key, Body: bytes.NewReader(contents)})
			require.NoError(t, err)
			require.NotNil(t, t.requireObject(client, key, contents).ChecksumCRC32)
		}
		var keys []string
		var deletion types.Delete
		for pages := s3.NewListObjectsV2Paginator(client, &s3.ListObjectsV2Input{Bucket: &t.bucket, MaxKeys: new(int32(2))}); pages.HasMorePages(); {
			page, err := pages.NextPage(t.Context())
			require.NoError(t, err)
			for _, entry := range page.Contents {
				keys, deletion.Objects = append(keys, *entry.Key), append(deletion.Objects, types.ObjectIdentifier{Key: entry.Key})
			}
		}
		require.Equal(t, slices.Sorted(maps.Keys(files)), keys)

		presigned, err := s3.NewPresignClient(client).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &t.bucket, Key: &keys[0]})
		require.NoError(t, err)
		response, err := t.newHTTPClient().Get(presigned.URL)
		require.NoError(t, err)
		t.requireBody(files[keys[0]], response.Body)

		_, err = client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: &t.bucket, Delete: &deletion})
		require.NoError(t, err)
		_, err = client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &t.bucket})
		require.NoError(t, err)
	})
}

func TestGoSDKMultipartChecksums(t *testing.T) {
	runOverBothSchemes(t, func(t target) {
		client, parts := t.createBucket(), [][]byte{generateData(5 << 20), generateData(1)}
		for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
			key := string(algorithm)
			upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &t.bucket, Key: &key, ChecksumAlgorithm: algorithm})
			require.NoError(t, err)
			var completed types.CompletedMultipartUpload
			for index, contents := range parts {
				number := int32(index + 1)
				part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{
					Bucket: &t.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number, ChecksumAlgorithm: algorithm, Body: bytes.NewReader(contents),
				})
				require.NoError(t, err)
				completed.Parts = append(completed.Parts, types.CompletedPart{
					PartNumber: &number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumCRC32C: part.ChecksumCRC32C,
					ChecksumCRC64NVME: part.ChecksumCRC64NVME, ChecksumSHA1: part.ChecksumSHA1, ChecksumSHA256: part.ChecksumSHA256,
				})
			}
			_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
				Bucket: &t.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &completed,
			})
			require.NoError(t, err)
			require.NotEmpty(t, t.requireObject(client, key, slices.Concat(parts...)).ChecksumType)
		}
	})
}

func TestMinioGo(t *testing.T) {
	runOverBothSchemes(t, func(t target) {
		endpoint, err := url.Parse(t.endpoint)
		require.NoError(t, err)
		client, err := minio.New(endpoint.Host, &minio.Options{
			Creds: credentials.NewStaticV4(t.AccessKey, t.SecretKey, ""), Secure: endpoint.Scheme == "https",
			Transport: t.newHTTPClient().Transport, TrailingHeaders: true, MaxRetries: 1,
		})
		require.NoError(t, err)
		require.NoError(t, client.MakeBucket(t.Context(), t.bucket, minio.MakeBucketOptions{}))
		files := generateFiles()
		for key, contents := range files {
			// A size of -1 selects a streaming multipart upload.
			for _, size := range []int64{-1, int64(len(contents))} {
				_, err := client.PutObject(t.Context(), t.bucket, key, bytes.NewReader(contents), size, minio.PutObjectOptions{PartSize: 5 << 20})
				require.NoError(t, err, "key %q, size %d", key, size)
				body, err := client.GetObject(t.Context(), t.bucket, key, minio.GetObjectOptions{})
				require.NoError(t, err)
				t.requireBody(contents, body)
			}
		}

		source := minio.CopySrcOptions{Bucket: t.bucket, Object: "video.mp4"}
		_, err = client.ComposeObject(t.Context(), minio.CopyDestOptions{Bucket: t.bucket, Object: "composed"}, source, source)
		require.NoError(t, err)
		presigned, err := client.PresignedGetObject(t.Context(), t.bucket, "composed", time.Minute, nil)
		require.NoError(t, err)
		response, err := t.newHTTPClient().Get(presigned.String())
		require.NoError(t, err)
		t.requireBody(slices.Repeat(files["video.mp4"], 2), response.Body)

		listed := client.ListObjects(t.Context(), t.bucket, minio.ListObjectsOptions{Recursive: true, MaxKeys: 2})
		for failure := range client.RemoveObjects(t.Context(), t.bucket, listed, minio.RemoveObjectsOptions{}) {
			require.NoError(t, failure.Err)
		}
		require.NoError(t, client.RemoveBucket(t.Context(), t.bucket))
	})
}
