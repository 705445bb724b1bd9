package clients

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// rclone replaces the User-Agent of its SDK, by which a node knows that an invocation ID is unique.
func TestRcloneFinishesAnUploadThatLosesEachFirstResponse(t *testing.T) {
	t.Parallel()
	requireProgram(t, "rclone", "version")
	address := sharedCluster.GetNode(0).S3Address
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	var seenTargets sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isRetry := seenTargets.LoadOrStore(request.Method+request.RequestURI, nil); !isRetry && request.Method == http.MethodPost {
			relay.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		relay.ServeHTTP(writer, request)
	}))
	defer server.Close()
	target, data := newTarget(t, server.URL), generateData(9<<20)
	client := target.createBucket()
	target.runProgram("rclone", "copy", "--low-level-retries", "2", target.writeDirectory(map[string][]byte{"video": data}), ":s3:"+target.bucket)
	target.requireObject(client, "video", data)
	listing, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &target.bucket})
	require.NoError(t, err)
	require.Empty(t, listing.Uploads)
}
