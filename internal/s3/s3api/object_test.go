package s3api

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

func listSDKAlgorithms() []types.ChecksumAlgorithm {
	return []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}
}

// The SDK signs the SHA-256 over HTTP, and sends a trailer over HTTPS.
func TestPutAndGetWithEveryChecksum(t *testing.T) {
	for _, f := range []*fixture{newFixture(t), newFixture(t, enableTLS(t))} {
		for _, algorithm := range listSDKAlgorithms() {
			for _, contents := range []string{"", strings.Repeat("0123456789", 30_000)} {
				put, err := f.client.PutObject(t.Context(), &s3.PutObjectInput{
					Bucket: new(bucketName), Key: new("a"), Body: strings.NewReader(contents), ChecksumAlgorithm: algorithm,
					ContentEncoding: new("gzip"), Metadata: map[string]string{"camera-model": "a  b"},
				})
				require.NoError(t, err)
				require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte(contents))), *put.ETag)
				f.requireContents("a", contents)
				header := f.requireSuccess("HEAD", "/photos/a", "", checksumModeHeader, "ENABLED").header
				require.NotEmpty(t, header.Get(checksumPrefix+string(algorithm)))
				require.Equal(t, "gzip", header.Get("Content-Encoding"))
				require.Equal(t, "a  b", header.Get("X-Amz-Meta-Camera-Model"))
			}
		}
	}
}

func TestKeysAreNeverNormalized(t *testing.T) {
	f := newFixture(t)
	keys := []string{"/", "a", "a b+c%2F?&#;=", "a/", "a/../b", "a//b", "a/b", "e\u0301", "\u00e9", strings.Repeat("\U0001F600", 256)}
	for _, key := range keys {
		_, err := f.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: &key, Body: strings.NewReader(key)})
		require.NoError(t, err)
	}
	for _, key := range keys {
		f.requireContents(key, key)
		f.requireSuccess("PUT", "/photos/copy", "", copySourceHeader, "/photos/"+url.QueryEscape(key))
		f.requireContents("copy", key)
	}
	require.Equal(t, keys[2], f.requireSuccess("GET", "/photos/a%20b+c%252F%3f&%23;=", "").body)
	f.requireCode("KeyTooLongError", "PUT", "/photos/"+strings.Repeat("k", 1025), "")
	f.requireCode("InvalidURI", "PUT", "/photos/%FF", "")
	f.requireCode("MetadataTooLarge", "PUT", "/photos/a", "", "x-amz-meta-a", strings.Repeat("v", maxMetadataBytes))
	f.requireCode("InvalidArgument", "PUT", "/photos/a?x-amz-meta-a=%0D%0ASet-Cookie:a", "")
}

func TestRangesAndConditions(t *testing.T) {
	f := newFixture(t)
	etag := f.requireSuccess("PUT", "/photos/a", "<html>6789", sdkAlgorithmHeader, "CRC32").header.Get("ETag")
	f.requireSuccess("PUT", "/photos/empty", "")
	modified := f.requireSuccess("HEAD", "/photos/a", "").header.Get("Last-Modified")
	earlier := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	for _, testCase := range []struct {
		header       []string
		status       int
		contentRange string
		body         string
	}{
		{[]string{"Range", "bytes=0-1"}, 206, "bytes 0-1/10", "<h"},
		{[]string{"Range", "bytes=7-99999999999999999999"}, 206, "bytes 7-9/10", "789"},
		{[]string{"Range", "bytes=-2"}, 206, "bytes 8-9/10", "89"},
		{[]string{"Range", "bytes=0-"}, 206, "bytes 0-9/10", "<html>6789"},
		{[]string{"Range", "bytes=0-1,3-4"}, 200, "", "<html>6789"},
		{[]string{"Range", "bytes=10-"}, 416, "bytes */10", ""},
		{[]string{"Range", "bytes=8-", "If-Range", etag}, 206, "bytes 8-9/10", "89"},
		{[]string{"Range", "bytes=80-", "If-Range", `"other"`}, 200, "", "<html>6789"},
		{[]string{"Range", "bytes=80-", "If-Match", `"other"`}, 412, "", ""},
		{[]string{"If-Match", etag, "If-Unmodified-Since", earlier}, 200, "", "<html>6789"},
		{[]string{"If-Unmodified-Since", earlier}, 412, "", ""},
		{[]string{"If-Unmodified-Since", modified}, 200, "", "<html>6789"},
		{[]string{"If-Modified-Since", modified}, 304, "", ""},
		{[]string{"If-None-Match", etag, "If-Modified-Since", earlier}, 304, "", ""},
		{[]string{"If-None-Match", `"other"`, "If-Modified-Since", modified}, 200, "", "<html>6789"},
	} {
		for _, method := range []string{"GET", "HEAD"} {
			response := f.send(method, "/photos/a", "", append(testCase.header, checksumModeHeader, "ENABLED")...)
			require.Equal(t, testCase.status, response.status, testCase.header)
			require.Equal(t, testCase.contentRange, response.header.Get("Content-Range"))
			require.Equal(t, len(testCase.body) == 10, response.header.Get("X-Amz-Checksum-Crc32") != "")
			if method == "GET" && testCase.body != "" {
				require.Equal(t, testCase.body, response.body)
				require.Equal(t, defaultContentType, response.header.Get("Content-Type"))
			}
		}
	}
	f.requireCode("InvalidRange", "GET", "/photos/empty", "", "Range", "bytes=0-")
	overridden := f.requireSuccess("GET", "/photos/a?response-content-type=text/plain&response-content-disposition=attachment", "")
	require.Equal(t, []string{"text/plain"}, overridden.header["Content-Type"])
	require.Equal(t, "attachment", overridden.header.Get("Content-Disposition"))

	f.requireCode("PreconditionFailed", "PUT", "/photos/a", "new", "If-None-Match", "*")
	f.requireCode("NoSuchKey", "PUT", "/photos/absent", "new", "If-Match", etag)
	f.requireCode("PreconditionFailed", "DELETE", "/photos/a", "", "If-Match", `"other"`)
	f.requireSuccess("DELETE", "/photos/a", "", "If-Match", etag)
	f.requireCode("NoSuchKey", "GET", "/photos/a", "")
}

func TestCopyObject(t *testing.T) {
	f := newFixture(t)
	etag := f.requireSuccess("PUT", "/photos/a", "data", "x-amz-meta-m", "old", "x-amz-tagging", "t=1", sdkAlgorithmHeader, "SHA1").header.Get("ETag")
	output, err := f.client.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: new(bucketName), Key: new("b"), CopySource: new("photos/a"), CopySourceIfMatch: &etag, Metadata: map[string]string{"m": "ignored"},
	})
	require.NoError(t, err)
	require.Equal(t, etag, *output.CopyObjectResult.ETag)
	require.NotNil(t, output.CopyObjectResult.ChecksumSHA1)
	header := f.requireSuccess("HEAD", "/photos/b", "").header
	require.Equal(t, []string{"old", "1"}, []string{header.Get("x-amz-meta-m"), header.Get("x-amz-tagging-count")})

	f.requireCode("PreconditionFailed", "PUT", "/photos/c", "", copySourceHeader, "photos/a", "x-amz-copy-source-if-none-match", etag)
	f.requireCode("PreconditionFailed", "PUT", "/photos/b", "", copySourceHeader, "photos/a", "If-None-Match", "*")
	f.requireCode("NoSuchKey", "PUT", "/photos/c", "", copySourceHeader, "photos/absent")
	f.requireCode("InvalidRequest", "PUT", "/photos/a", "", copySourceHeader, "photos/a")
	for _, value := range []string{"unversioned", "versioned"} {
		f.requireSuccess("PUT", "/photos/a", "", copySourceHeader, "photos/a", "x-amz-metadata-directive", "REPLACE", "x-amz-meta-m", value)
		require.Equal(t, value, f.requireSuccess("HEAD", "/photos/a", "").header.Get("x-amz-meta-m"))
		f.requireContents("a", "data")
		f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	}
	f.backend.removeBody("data")
	f.requireCode("ServiceUnavailable", "PUT", "/photos/c", "", copySourceHeader, "photos/a")
	f.requireCode("NoSuchKey", "GET", "/photos/c", "")
}

// uploadTwoParts uploads firstPart as part 1, and copies "tail" into part 3 from another object.
func (f *fixture) uploadTwoParts(algorithm types.ChecksumAlgorithm, firstPart string) *s3.CompleteMultipartUploadInput {
	ctx, bucket, key := f.t.Context(), new(bucketName), new("video")
	f.requireSuccess("PUT", "/photos/source", "..tail..")
	created, err := f.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, ChecksumAlgorithm: algorithm})
	require.NoError(f.t, err)
	first, err := f.client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: created.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(firstPart), ChecksumAlgorithm: algorithm,
	})
	require.NoError(f.t, err)
	copied, err := f.client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: bucket, Key: key, UploadId: created.UploadId, PartNumber: new(int32(3)), CopySource: new("photos/source"), CopySourceRange: new("bytes=2-5"),
	})
	require.NoError(f.t, err)
	last := copied.CopyPartResult
	return &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{
		Parts: []types.CompletedPart{
			{PartNumber: new(int32(1)), ETag: first.ETag, ChecksumSHA256: first.ChecksumSHA256, ChecksumCRC64NVME: first.ChecksumCRC64NVME},
			{PartNumber: new(int32(3)), ETag: new(strings.Trim(*last.ETag, `"`)), ChecksumSHA256: last.ChecksumSHA256, ChecksumCRC64NVME: last.ChecksumCRC64NVME},
		},
	}}
}

func TestMultipartUpload(t *testing.T) {
	firstPart := strings.Repeat("x", object.MinPartSize)
	for algorithm, checksumType := range map[types.ChecksumAlgorithm]types.ChecksumType{"SHA256": compositeChecksum, "CRC64NVME": fullObjectChecksum} {
		f := newFixture(t)
		input := f.uploadTwoParts(algorithm, firstPart)
		uploads, err := f.client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: input.Bucket})
		require.NoError(t, err)
		require.Equal(t, input.UploadId, uploads.Uploads[0].UploadId)
		parts, err := f.client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: input.Bucket, Key: input.Key, UploadId: input.UploadId, MaxParts: new(int32(1))})
		require.NoError(t, err)
		require.True(t, *parts.IsTruncated)
		require.Equal(t, "1", *parts.NextPartNumberMarker)
		require.Equal(t, input.MultipartUpload.Parts[0].ETag, parts.Parts[0].ETag)

		for range 2 {
			completed, err := f.client.CompleteMultipartUpload(t.Context(), input)
			require.NoError(t, err)
			require.True(t, strings.HasSuffix(*completed.ETag, `-2"`))
			require.Equal(t, checksumType, completed.ChecksumType)
		}
		f.requireCode("NoSuchUpload", "DELETE", "/photos/video?uploadId="+*input.UploadId, "")
		f.requireContents("video", firstPart+"tail")

		part, err := f.client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: input.Bucket, Key: input.Key, PartNumber: new(int32(2))})
		require.NoError(t, err)
		contents, err := io.ReadAll(part.Body)
		require.NoError(t, err)
		require.Equal(t, "tail", string(contents))
		require.EqualValues(t, 2, *part.PartsCount)
		require.Equal(t, input.MultipartUpload.Parts[1].ChecksumSHA256, part.ChecksumSHA256)

		attributes, err := f.client.GetObjectAttributes(t.Context(), &s3.GetObjectAttributesInput{
			Bucket: input.Bucket, Key: input.Key, ObjectAttributes: types.ObjectAttributes("").Values(),
		})
		require.NoError(t, err)
		require.EqualValues(t, len(firstPart)+4, *attributes.ObjectSize)
		require.EqualValues(t, 2, *attributes.ObjectParts.TotalPartsCount)
		require.EqualValues(t, 4, *attributes.ObjectParts.Parts[1].Size)
		require.Equal(t, checksumType, attributes.Checksum.ChecksumType)
	}
}

func TestMultipartRefusals(t *testing.T) {
	f := newFixture(t)
	input := f.uploadTwoParts("SHA256", "small")
	_, err := f.client.CompleteMultipartUpload(t.Context(), input)
	requireSDKCode(t, "EntityTooSmall", err)
	parts := input.MultipartUpload.Parts
	parts[0], parts[1] = parts[1], parts[0]
	_, err = f.client.CompleteMultipartUpload(t.Context(), input)
	requireSDKCode(t, "InvalidPartOrder", err)

	target := "/photos/video?uploadId=" + *input.UploadId
	f.requireCode("MalformedXML", "POST", target, "<CompleteMultipartUpload/>")
	f.requireCode("InvalidArgument", "PUT", target+"&partNumber=10001", "data")
	f.requireCode("InvalidRange", "PUT", target+"&partNumber=1", "", copySourceHeader, "photos/source", "x-amz-copy-source-range", "bytes=0-8")
	f.requireCode("InvalidArgument", "PUT", target+"&partNumber=1", "", copySourceHeader, "photos/source", "x-amz-copy-source-range", "bytes=2-")
	f.requireCode("InvalidRequest", "POST", "/photos/video?uploads", "", algorithmHeader, "SHA1", checksumTypeHeader, fullObjectChecksum)
	f.requireCode("NoSuchUpload", "GET", "/photos/source?uploadId="+strings.Repeat("0", 32), "")
	f.requireSuccess("DELETE", target, "")
	f.requireCode("NoSuchUpload", "PUT", target+"&partNumber=1", "data")
}

func TestDownloadFailure(t *testing.T) {
	for _, f := range []*fixture{newFixture(t), newFixture(t, enableTLS(t))} {
		_, err := f.client.CompleteMultipartUpload(t.Context(), f.uploadTwoParts("SHA256", strings.Repeat("x", object.MinPartSize)))
		require.NoError(t, err)
		f.backend.removeBody("tail")

		beforeFirstByte := f.requireCode("ServiceUnavailable", "GET", "/photos/video", "", "Range", "bytes=-4")
		require.Empty(t, beforeFirstByte.header.Get("ETag")+beforeFirstByte.header.Get("Content-Range"))

		afterFirstByte, err := f.httpClient.Do(f.newRequest("GET", "/photos/video", ""))
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, afterFirstByte.Body)
		require.Error(t, err)
	}
}

func TestRetryWithSameInvocationIDIsAppliedOnce(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.requireSuccess("PUT", "/photos/a", "data", "If-None-Match", "*", "amz-sdk-invocation-id", "1", "User-Agent", uniqueIDAgent)
	}
	f.requireCode("PreconditionFailed", "PUT", "/photos/a", "data", "If-None-Match", "*", "amz-sdk-invocation-id", "2")
	f.requireSuccess("PUT", "/photos/b", "other", "amz-sdk-invocation-id", "1")
	f.requireContents("b", "other")
	for _, key := range []string{"a", "b"} {
		f.requireSuccess("POST", "/photos?delete", "<Delete><Object><Key>"+key+"</Key></Object></Delete>", "amz-sdk-invocation-id", "1")
		f.requireCode("NoSuchKey", "GET", "/photos/"+key, "")
	}
}
