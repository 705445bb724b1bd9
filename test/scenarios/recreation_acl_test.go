package scenarios

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// startIncompletePut sends all but the last byte of body. finishPut sends that and returns the status.
func startIncompletePut(t *testing.T, f *fixture, target string, header http.Header, body []byte) (finishPut func() int) {
	return startPacedPut(t, f, target, header, body, 0)
}

// startPacedPut is startIncompletePut that sleeps for byteInterval after each byte of body.
func startPacedPut(t *testing.T, f *fixture, target string, header http.Header, body []byte, byteInterval time.Duration) (finishPut func() int) {
	address := f.GetMachine(0).GetS3Address()
	request, err := http.NewRequest(http.MethodPut, "http://"+address+target, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header = header.Clone()
	request.Header.Set("Amz-Sdk-Request", "attempt=1; max=5")
	signer := sigv4.Signer{AccessKeyID: simcluster.AccessKey, Secret: simcluster.SecretKey}
	if isPresigned := request.URL.Query().Has("Signature"); !isPresigned {
		require.NoError(t, signer.Sign(request, sigv4.HashPayload(body), time.Now()))
	}
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))
	connection, err := f.Network.StartHost("uploader-"+path.Base(request.URL.Path)).Dial(t.Context(), address)
	require.NoError(t, err)
	for remainingCount := len(body) - 1; remainingCount > 0; remainingCount-- {
		_, err = io.CopyN(connection, &encoded, int64(encoded.Len()-remainingCount))
		require.NoError(t, err)
		time.Sleep(byteInterval)
	}
	return func() int {
		defer connection.Close()
		_, err = io.Copy(connection, &encoded)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
}

func TestOpenPublicReadPutIsRefusedByABucketRecreatedAsPrivate(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.newCall(http.MethodPut, "/other", "", "X-Kavrel-Prefix-Depth", "0", "X-Amz-Acl", "public-read").requireAttempt(1, http.StatusOK)
		put := f.newCall(http.MethodPut, "/other/key", "content", "X-Amz-Acl", "public-read")
		finishPut := startIncompletePut(t, f, put.request.Target, put.request.Header, put.request.Body)
		time.Sleep(time.Second)

		f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
		f.createOtherBucket(0)
		require.Equal(t, http.StatusServiceUnavailable, finishPut())

		put.requireAttempt(2, http.StatusOK)
		read := f.newCall(http.MethodGet, "/other/key", "")
		read.request.IsAnonymous = true
		read.requireAttempt(1, http.StatusOK)
	})
}
