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

func TestOverlappedSlowPutIsDatedAtItsStartAndMatchesNoOlderDate(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.createOtherBucket(0)
		time.Sleep(time.Until(time.Now().Add(time.Second).Truncate(time.Second)))
		finishPut := startIncompletePut(t, f, "/other/key", http.Header{}, []byte("content"))
		readDate := func() string {
			return f.newCall(http.MethodGet, "/other/key", "").requireAttempt(1, http.StatusOK).Header.Get("Last-Modified")
		}
		f.newCall(http.MethodPut, "/other/key", "first").requireAttempt(1, http.StatusOK)
		dates := []string{readDate()}
		time.Sleep(3 * time.Second)
		f.newCall(http.MethodPut, "/other/key", "second").requireAttempt(1, http.StatusOK)
		dates = append(dates, readDate())
		time.Sleep(3 * time.Second)
		require.Equal(t, http.StatusOK, finishPut())
		require.Equal(t, dates[0], readDate())
		for _, date := range dates {
			f.newCall(http.MethodGet, "/other/key", "", "If-Modified-Since", date).requireAttempt(1, http.StatusOK)
			f.newCall(http.MethodGet, "/other/key", "", "If-Unmodified-Since", date).requireAttempt(1, http.StatusPreconditionFailed)
			f.newCall(http.MethodGet, "/other/key", "", "If-Range", date, "Range", "bytes=1-").requireAttempt(1, http.StatusOK)
			f.newCall(http.MethodDelete, "/other/key", "", "X-Amz-If-Match-Last-Modified-Time", date).requireAttempt(1, http.StatusPreconditionFailed)
		}
	})
}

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

func TestPutThatWaitsForItsShardIsDatedAtItsStart(t *testing.T) {
	for _, transferDuration := range []time.Duration{100 * time.Millisecond, 3 * time.Second} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			startTime := time.Now()
			finishPut := startIncompletePut(t, f, "/bucket/key", http.Header{}, []byte("content"))
			time.Sleep(transferDuration)
			f.Partition(f.GetMachine(0))
			time.AfterFunc(6*time.Second, f.Network.Heal)
			require.Equal(t, http.StatusOK, finishPut())
			require.Greater(t, time.Since(startTime), 6*time.Second)
			date, err := http.ParseTime(f.newCall(http.MethodGet, "/bucket/key", "").requireAttempt(1, http.StatusOK).Header.Get("Last-Modified"))
			require.NoError(t, err)
			require.WithinDuration(t, startTime, date, 2*time.Second)
		})
	}
}

// The gateway must learn of the bucket before it reads the body.
func TestPutThatWaitsBeforeItsBodyIsDatedAtItsStart(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		send := func(m *simcluster.Machine, call *sdkCall) *simcluster.Response {
			response, err := m.SendS3Request(t.Context(), call.request)
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
			return response
		}
		f.Partition(gateway)
		time.Sleep(5 * time.Second)
		send(leader, f.newCall(http.MethodPut, "/other", ""))
		startTime := time.Now()
		time.AfterFunc(3*time.Second, f.Network.Heal)
		send(gateway, f.newCall(http.MethodPut, "/other/key", "content"))
		require.Greater(t, time.Since(startTime), 3*time.Second)
		date, err := http.ParseTime(send(leader, f.newCall(http.MethodGet, "/other/key", "")).Header.Get("Last-Modified"))
		require.NoError(t, err)
		require.WithinDuration(t, startTime, date, 1500*time.Millisecond)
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
