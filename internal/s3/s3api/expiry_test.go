package s3api

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/token"
)

// Each request is valid for five minutes. The two clocks that answer differ by 50 s.
func TestExpiryBetweenTwoClocksIsNoFinalRefusal(t *testing.T) {
	const lifetime, difference = 5 * time.Minute, 50 * time.Second
	startTime := time.Now()
	var earliestOffset atomic.Int64
	root := newFixture(t, func(config *Config) {
		config.WaitForTime = func(context.Context) (cluster.TimeInterval, error) {
			earliest := startTime.Add(time.Duration(earliestOffset.Load()))
			return cluster.TimeInterval{Earliest: earliest, Latest: earliest.Add(difference)}, nil
		}
	})
	expiry, anonymous := startTime.Add(lifetime), root.withKey(nil)
	root.requireSuccess("PUT", "/photos/a", "")
	root.setPolicy(fmt.Sprintf(`"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"ARN:photos/a","Condition":{"DateLessThan":{"aws:CurrentTime":%q}}`,
		expiry.UTC().Format(time.RFC3339)))
	root.requireSuccess("PUT", "/photos/b", "")

	expiring, parent := root.withKey(&cluster.AccessKey{ExpiresUnixMilli: expiry.UnixMilli()}), &cluster.AccessKey{}
	session := root.withKey(parent)
	issued, err := token.Issue(parent, token.Session{Subject: "alice", ExpiresUnixMilli: expiry.UnixMilli()}, startTime.UnixMilli())
	require.NoError(t, err)
	session.signer = &sigv4.Signer{AccessKeyID: issued.AccessKeyID, Secret: issued.SecretAccessKey}
	form, err := s3.NewPresignClient(root.client).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: new("c")},
		func(options *s3.PresignPostOptions) { options.Expires = lifetime })
	require.NoError(t, err)
	sigV4URL := signer.PreSignV4(*anonymous.newRequest("GET", "/photos/b", ""), rootKeyID, rootSecret, "", region, int64(lifetime.Seconds())).URL
	sigV2URL := signer.PreSignV2(*anonymous.newRequest("GET", "/photos/b", ""), rootKeyID, rootSecret, int64(lifetime.Seconds()), false).URL

	for name, send := range map[string]func() testResponse{
		"key": func() testResponse { return expiring.send("GET", "/photos/b", "") },
		"session": func() testResponse {
			return session.send("GET", "/photos/b", "", sessionTokenHeader, issued.SessionToken)
		},
		"SigV4 URL": func() testResponse { return anonymous.send("GET", sigV4URL.RequestURI(), "") },
		"SigV2 URL": func() testResponse { return anonymous.send("GET", sigV2URL.RequestURI(), "") },
		"form":      func() testResponse { return root.postForm(form.Values, "") },
		"policy":    func() testResponse { return anonymous.send("GET", "/photos/a", "") },
	} {
		fetchStatusAt := func(offset time.Duration) int {
			earliestOffset.Store(int64(offset))
			return send().status
		}
		require.Less(t, fetchStatusAt(lifetime-2*difference), http.StatusMultipleChoices, name)
		require.Equal(t, http.StatusServiceUnavailable, fetchStatusAt(lifetime-time.Second), name)
		require.Contains(t, []int{http.StatusBadRequest, http.StatusForbidden}, fetchStatusAt(2*lifetime), name)
	}
}
