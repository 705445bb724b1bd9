package scenarios

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestSlowPutIsDatedAtItsStart(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.createOtherBucket(0)
		startTime := time.Now()
		finishPut := startIncompletePut(t, f, "/other/key", http.Header{}, []byte("content"))
		time.Sleep(8 * time.Second)
		require.Equal(t, http.StatusOK, finishPut())
		date, err := http.ParseTime(f.newCall(http.MethodGet, "/other/key", "").requireAttempt(1, http.StatusOK).Header.Get("Last-Modified"))
		require.NoError(t, err)
		require.WithinDuration(t, startTime, date, 2*time.Second)
	})
}

func TestPublicReadPutKeepsItsACLIfItsBucketBecomesPrivate(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.newCall(http.MethodPut, "/other", "", "X-Amz-Acl", "public-read-objects").requireAttempt(1, http.StatusOK)
		put := f.newCall(http.MethodPut, "/other/key", "content", "X-Amz-Acl", "public-read")
		finishPut := startIncompletePut(t, f, put.request.Target, put.request.Header, put.request.Body)
		finishPlainPut := startIncompletePut(t, f, "/other/plain", http.Header{}, []byte("content"))
		time.Sleep(time.Second)
		f.newCall(http.MethodPut, "/other?acl", "", "X-Amz-Acl", "private").requireAttempt(1, http.StatusOK)
		require.Equal(t, http.StatusOK, finishPlainPut())
		require.Equal(t, http.StatusOK, finishPut())

		read := f.newCall(http.MethodGet, "/other/key", "")
		read.request.IsAnonymous = true
		read.requireAttempt(1, http.StatusOK)
	})
}

func TestSlowSigV2PutIsRefusedIfItsBucketGetsObjectLock(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		const expiry, target = "4102444800", "/" + bucketName + "/key"
		digest := hmac.New(sha1.New, []byte(simcluster.SecretKey))
		digest.Write([]byte("PUT\n\n\n" + expiry + "\n" + target))
		query := url.Values{"AWSAccessKeyId": {simcluster.AccessKey}, "Expires": {expiry}, "Signature": {base64.StdEncoding.EncodeToString(digest.Sum(nil))}}
		f.configureBucket(f.GetMachine(0), "versioning", enabledVersioningDocument)
		finishPut := startIncompletePut(t, f, target+"?"+query.Encode(), http.Header{}, []byte("content"))
		time.Sleep(time.Second)
		f.configureBucket(f.GetMachine(0), "object-lock", defaultRetentionDocument)
		require.Equal(t, http.StatusServiceUnavailable, finishPut())
		f.requireStatus(http.StatusNotFound, f.GetMachine(0), http.MethodGet, "key", nil)
	})
}
