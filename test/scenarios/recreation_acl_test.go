package scenarios

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/sigv4"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestOpenPublicReadPutIsRefusedByABucketRecreatedAsPrivate(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.newCall(http.MethodPut, "/other", "", "X-Kavrel-Prefix-Depth", "0", "X-Amz-Acl", "public-read").requireAttempt(1, http.StatusOK)
		address, put := f.GetMachine(0).GetS3Address(), f.newCall(http.MethodPut, "/other/key", "content", "X-Amz-Acl", "public-read")
		request, err := http.NewRequest(http.MethodPut, "http://"+address+put.request.Target, bytes.NewReader(put.request.Body))
		require.NoError(t, err)
		request.Header = put.request.Header.Clone()
		request.Header.Set("Amz-Sdk-Request", "attempt=1; max=5")
		signer := sigv4.Signer{AccessKeyID: simcluster.AccessKey, Secret: simcluster.SecretKey}
		require.NoError(t, signer.Sign(request, sigv4.HashPayload(put.request.Body), time.Now()))
		var encoded bytes.Buffer
		require.NoError(t, request.Write(&encoded))
		connection, err := f.Network.StartHost("uploader").Dial(t.Context(), address)
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.CopyN(connection, &encoded, int64(encoded.Len()-1))
		require.NoError(t, err)
		time.Sleep(time.Second)

		f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
		f.createOtherBucket(0)
		_, err = io.Copy(connection, &encoded)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)

		put.requireAttempt(2, http.StatusOK)
		read := f.newCall(http.MethodGet, "/other/key", "")
		read.request.IsAnonymous = true
		read.requireAttempt(1, http.StatusOK)
	})
}
