package s3api

import (
	"cmp"
	"io"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// putAfterContinue sends the body only after "100 Continue". It returns the error code or "OK", after "100, " if
// the server asked for the body.
func (f *fixture) putAfterContinue(target string, header ...string) string {
	const body = "data"
	connection := f.dialServer()
	connection.writeRequest(f.newRequest("PUT", target, body, append(header, "Expect", "100-continue")...), len(body))
	if response := connection.readResponse(); response.status != http.StatusContinue {
		return response.code
	}
	_, err := io.WriteString(connection.Conn, body)
	require.NoError(f.t, err)
	return "100, " + cmp.Or(connection.readResponse().code, "OK")
}

func TestFailedConditionIsRefusedBeforeTheBody(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	// In the second round the current version is a delete marker.
	for range 2 {
		require.Equal(t, "NoSuchKey", f.putAfterContinue("/photos/a", "If-Match", "*"))
		require.Equal(t, "100, OK", f.putAfterContinue("/photos/a", "If-None-Match", "*"))
		require.Equal(t, "PreconditionFailed", f.putAfterContinue("/photos/a", "If-None-Match", "*"))
		require.Equal(t, "PreconditionFailed", f.putAfterContinue("/photos/a", "If-Match", `"other"`))
		require.Equal(t, "100, OK", f.putAfterContinue("/photos/a", "If-Match", f.requireSuccess("GET", "/photos/a", "").header.Get("ETag")))
		f.requireSuccess("DELETE", "/photos/a", "")
	}
}

func TestPartOfAbortedUploadIsRefusedBeforeTheBody(t *testing.T) {
	f := newFixture(t)
	upload, err := f.client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucketName), Key: new("a")})
	require.NoError(t, err)
	target := "/photos/a?uploadId=" + *upload.UploadId
	require.Equal(t, "100, OK", f.putAfterContinue(target+"&partNumber=1"))
	f.requireSuccess("DELETE", target, "")
	require.Equal(t, "NoSuchUpload", f.putAfterContinue(target+"&partNumber=1"))
}

func TestRetryOfASuccessfulCallIsNotRefusedBeforeTheBody(t *testing.T) {
	f := newFixture(t)
	sendAttempt := func(invocationID, attempt string) string {
		return f.putAfterContinue("/photos/a", "If-None-Match", "*", "Amz-Sdk-Invocation-Id", invocationID, "Amz-Sdk-Request", attempt, "User-Agent", uniqueIDAgent)
	}
	for _, attempt := range []string{"attempt=1", "attempt=2", ""} {
		require.Equal(t, "100, OK", sendAttempt("first", attempt))
	}
	require.Equal(t, "PreconditionFailed", sendAttempt("second", "attempt=1"))
	require.Equal(t, "100, PreconditionFailed", sendAttempt("second", "attempt=2"))
}
