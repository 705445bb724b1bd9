package s3api

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

func computeCRC32(data string) string {
	digest := crc32.NewIEEE()
	digest.Write([]byte(data))
	return object.Checksum{Algorithm: object.ChecksumCRC32, Value: digest.Sum(nil)}.String()
}

func TestRefusedBodyLeavesOldObject(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "old")
	trailer := "0\r\nx-amz-checksum-crc32:" + computeCRC32("new") + "\r\n\r\n"
	chunked := []string{sigv4.PayloadHashHeader, streamingUnsignedTrailer, decodedLengthHeader, "3", trailerHeader, "x-amz-checksum-crc32"}
	for _, testCase := range []struct {
		code, body string
		header     []string
	}{
		{"XAmzContentSHA256Mismatch", "new", []string{sigv4.PayloadHashHeader, sigv4.EmptyPayloadHash}},
		{"XAmzContentSHA256Mismatch", "", []string{sigv4.PayloadHashHeader, sigv4.HashPayload([]byte("new"))}},
		{"InvalidArgument", "new", []string{sigv4.PayloadHashHeader, "abcd"}},
		{"BadDigest", "new", []string{"Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg=="}},
		{"InvalidDigest", "new", []string{"Content-MD5", "bm90"}},
		{"BadDigest", "new", []string{"x-amz-checksum-crc32", emptyBodyCRC32}},
		{"InvalidRequest", "new", []string{"x-amz-checksum-crc32", computeCRC32("new"), "x-amz-checksum-crc32c", emptyBodyCRC32}},
		{"InvalidRequest", "new", []string{trailerHeader, "x-amz-checksum-crc32"}},
		{"BadDigest", "3\r\nnow\r\n" + trailer, chunked},
		{"IncompleteBody", "2\r\nne\r\n" + trailer, chunked},
		{"IncompleteBody", "4\r\nnewt\r\n" + trailer, chunked},
		{"IncompleteBody", "3\r\nnew\r\n", chunked},
		{"InvalidRequest", "2\r\nnew\r\n" + trailer, chunked},
		{"InvalidRequest", "-3\r\nnew\r\n" + trailer, chunked},
		{"MalformedTrailerError", "3\r\nnew\r\n0\r\n\r\n", chunked},
		{"MalformedTrailerError", "3\r\nnew\r\n" + trailer + "x-amz-meta-a:b\r\n", chunked},
		{"MissingContentLength", "3\r\nnew\r\n" + trailer, chunked[:2]},
		{"EntityTooLarge", "3\r\nnew\r\n" + trailer, append(chunked[:2:2], decodedLengthHeader, "5368709121")},
	} {
		f.requireCode(testCase.code, "PUT", "/photos/a", testCase.body, testCase.header...)
		f.requireContents("a", "old")
	}
	response := f.requireSuccess("PUT", "/photos/a", "1\r\nn\r\n2\r\new\r\n"+trailer, append(chunked, "Content-Encoding", "aws-chunked")...)
	require.Equal(t, computeCRC32("new"), response.header.Get("x-amz-checksum-crc32"))
	require.NotContains(t, f.requireSuccess("GET", "/photos/a", "").header, "Content-Encoding")
	f.requireContents("a", "new")
}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

// minio-go, which restic uses, is the oracle for signed chunks.
func TestSignedChunks(t *testing.T) {
	f := newFixture(t).withKey(nil)
	contents := strings.Repeat("0123456789", 15_000)
	for _, hasTrailer := range []bool{false, true} {
		request := f.newRequest("PUT", "/photos/a", contents)
		if hasTrailer {
			request.Trailer = http.Header{"X-Amz-Checksum-Crc32": {computeCRC32(contents)}}
		}
		request = signer.StreamingSignV4(request, rootKeyID, rootSecret, "", region, int64(len(contents)), time.Now().UTC(), closableHash{sha256.New()})
		encoded, err := io.ReadAll(request.Body)
		require.NoError(t, err)
		sendEncoded := func(body []byte) testResponse {
			request.Body, request.ContentLength, request.Trailer = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
			return f.roundTrip(request)
		}
		require.Equal(t, "SignatureDoesNotMatch", sendEncoded(bytes.Replace(encoded, []byte("01234567890"), []byte("x1234567890"), 1)).code)
		lastSignature := bytes.Clone(encoded)
		lastSignature[len(encoded)-5] = 'x'
		require.Equal(t, "SignatureDoesNotMatch", sendEncoded(lastSignature).code)
		require.Equal(t, http.StatusOK, sendEncoded(encoded).status)
		f.requireContents("a", contents)
	}
}
