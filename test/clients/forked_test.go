package clients

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/prerequisite"
)

// forkedWorkers runs pyarrow's AWS SDK for C++ in forked processes, behind a relay that can fail one write.
type forkedWorkers struct {
	target
	client   *s3.Client
	commands io.Writer
	outcomes *bufio.Scanner
	// fault, unless nil, handles the next write. Its client then gets no response.
	fault atomic.Pointer[func(deliver func())]
	// firstAttemptIDs has the invocation ID of each write with the attempt number 1.
	firstAttemptIDs sync.Map
	hasRepeatedID   atomic.Bool
}

func startForkedWorkers(test *testing.T) *forkedWorkers {
	test.Parallel()
	// In one conda environment, pyarrow would force an older AWS CLI.
	python := cmp.Or(os.Getenv("PYARROW_PYTHON"), "python3")
	prerequisite.Require(test, "pyarrow", exec.CommandContext(test.Context(), python, "-c", "import pyarrow.fs").Run())
	address := sharedCluster.GetNode(0).S3Address
	w := &forkedWorkers{target: newTarget(test, "http://"+address)}
	w.client = w.createBucket()
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodHead && request.Method != http.MethodGet {
			if strings.Contains(request.Header.Get("Amz-Sdk-Request"), "attempt=1") {
				if _, isRepeated := w.firstAttemptIDs.LoadOrStore(request.Header.Get("Amz-Sdk-Invocation-Id"), nil); isRepeated {
					w.hasRepeatedID.Store(true)
				}
			}
			if fault := w.fault.Swap(nil); fault != nil {
				(*fault)(func() { relay.ServeHTTP(httptest.NewRecorder(), request) })
				panic(http.ErrAbortHandler)
			}
		}
		relay.ServeHTTP(writer, request)
	}))
	test.Cleanup(server.Close)
	command := exec.Command(python, "testdata/pyarrow_workers.py", server.URL, w.AccessKey, w.SecretKey, w.bucket) //nolint:noctx // It ends with its input.
	command.Env, command.Stderr = append(command.Environ(), "AWS_EC2_METADATA_DISABLED=true"), test.Output()
	commands, err := command.StdinPipe()
	require.NoError(test, err)
	outcomes, err := command.StdoutPipe()
	require.NoError(test, err)
	require.NoError(test, command.Start())
	test.Cleanup(func() {
		require.NoError(test, commands.Close())
		require.NoError(test, command.Wait())
	})
	w.commands, w.outcomes = commands, bufio.NewScanner(outcomes)
	return w
}

// runWorker writes text to the key, or deletes it if text is empty, and returns "ok" or the worker's error.
func (w *forkedWorkers) runWorker(text string) string {
	verb := "write"
	if text == "" {
		verb = "delete"
	}
	return w.runCommand(verb, text)
}

func (w *forkedWorkers) runCommand(verb, text string) string {
	_, err := fmt.Fprintln(w.commands, verb, w.bucket+"/key", text)
	require.NoError(w, err)
	require.True(w, w.outcomes.Scan())
	return w.outcomes.Text()
}

func (w *forkedWorkers) putText(text string) {
	_, err := w.client.PutObject(w.Context(), &s3.PutObjectInput{Bucket: &w.bucket, Key: new("key"), Body: strings.NewReader(text)})
	assert.NoError(w, err)
}

// requireText checks the key's content. An empty text means that it is absent.
func (w *forkedWorkers) requireText(expected string) {
	w.Helper()
	if expected != "" {
		w.requireObject(w.client, "key", []byte(expected))
		return
	}
	_, err := w.client.GetObject(w.Context(), &s3.GetObjectInput{Bucket: &w.bucket, Key: new("key")})
	require.ErrorContains(w, err, "NoSuchKey")
}

func TestEqualCallsOfForkedWorkersAllTakeEffect(t *testing.T) {
	w := startForkedWorkers(t)
	for _, text := range []string{"A", "B", "A", "", "A", ""} {
		// A signature has whole seconds.
		time.Sleep(time.Second)
		require.Equal(t, "ok", w.runWorker(text))
		w.requireText(text)
	}
	require.True(t, w.hasRepeatedID.Load(), "the workers share no invocation ID")
}

func TestPoolOfForkedWorkersSharesADirectory(t *testing.T) {
	w := startForkedWorkers(t)
	require.Equal(t, "ok", w.runCommand("churn", ""))
	_, err := w.client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &w.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	// A signature has whole seconds.
	time.Sleep(time.Second)
	require.Equal(t, "ok", w.runCommand("churn", ""))
	require.True(t, w.hasRepeatedID.Load(), "the workers share no invocation ID")
}

func TestRetryOfAForkedWorkerSucceedsWhileItsKeyIsUnchanged(t *testing.T) {
	w := startForkedWorkers(t)
	for _, text := range []string{"A", ""} {
		w.fault.Store(new(func(deliver func()) { deliver() }))
		require.Equal(t, "ok", w.runWorker(text))
		require.Nil(t, w.fault.Load())
		w.requireText(text)
	}
}

func TestForkedWorkerThatLosesItsFirstAttemptGetsNoOtherWorkersSuccess(t *testing.T) {
	w := startForkedWorkers(t)
	require.Equal(t, "ok", w.runWorker("A"))
	w.putText("newer")
	time.Sleep(time.Second)
	w.fault.Store(new(func(func()) {}))
	require.Contains(t, w.runWorker("A"), "forked process")
	w.requireText("newer")
}

// libcurl resends the DELETE with the attempt number 1, because it follows a HEAD on its connection.
func TestDeleteThatLibcurlResendsRemovesNoNewerObject(t *testing.T) {
	w := startForkedWorkers(t)
	w.putText("older")
	w.fault.Store(new(func(deliver func()) {
		deliver()
		w.putText("newer")
	}))
	require.Contains(t, w.runWorker(""), "forked process")
	require.True(t, w.hasRepeatedID.Load(), "libcurl has resent no request")
	w.requireText("newer")
}
