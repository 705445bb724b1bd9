package scenarios

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	slowTransferSize = 4 * pausedUploadSize
	slowReadBytes    = 4 << 10
)

// slowReader needs duration for slowTransferSize bytes.
type slowReader struct {
	io.ReadCloser
	duration time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), slowReadBytes)])
	time.Sleep(r.duration / slowTransferSize * time.Duration(count))
	return count, err
}

// stopDuringTransfer stops a node during a PUT or GET that needs duration of simulated time. A zero timeout selects the default.
func stopDuringTransfer(t *testing.T, method string, duration, timeout time.Duration) (isComplete bool, stopDuration time.Duration) {
	config := configureLargeChunks(128 << 20)
	configureMemory := config.ConfigureNode
	config.ConfigureNode = func(m *machine, config *node.Config) {
		configureMemory(m, config)
		config.StopTransferTimeout = timeout
	}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		m, results := f.GetMachine(0), make(chan bool, 1)
		f.putObject(m, "key", slowTransferSize)
		f.SetInterceptor(func(next http.RoundTripper, request *http.Request) (*http.Response, error) {
			if request.ContentLength == slowTransferSize {
				request.Body = slowReader{request.Body, duration}
			}
			response, err := next.RoundTrip(request)
			if err == nil && response.ContentLength == slowTransferSize {
				response.Body = slowReader{response.Body, duration}
			}
			return response, err
		})
		go func() {
			request := simcluster.Request{Method: method, Target: "/" + bucketName + "/key"}
			if method == http.MethodPut {
				request.Body = f.objects["key"]
			}
			response, err := m.SendS3Request(t.Context(), request)
			results <- err == nil && response.Status == http.StatusOK
		}()
		// The client sends the header with the first block of the body.
		time.Sleep(duration / 10)
		startTime := time.Now()
		m.Stop()
		stopDuration = time.Since(startTime)
		isComplete = <-results
	})
	return isComplete, stopDuration
}

func TestStopWaitsForASlowTransfer(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		t.Run(method, func(t *testing.T) {
			isComplete, _ := stopDuringTransfer(t, method, 2*time.Minute, 0)
			require.True(t, isComplete)
		})
	}
}

// The files in deploy/ allow a stop 11 minutes.
func TestSlowTransferDelaysAStopByAtMostTenMinutes(t *testing.T) {
	_, stopDuration := stopDuringTransfer(t, http.MethodPut, 12*time.Minute, 0)
	require.Equal(t, 10*time.Minute, stopDuration.Round(time.Minute))
}

func TestStopWaitsForATransferUpToTheConfiguredTimeout(t *testing.T) {
	isComplete, _ := stopDuringTransfer(t, http.MethodPut, 12*time.Minute, 15*time.Minute)
	require.True(t, isComplete)
	isComplete, stopDuration := stopDuringTransfer(t, http.MethodPut, 12*time.Minute, time.Minute)
	require.False(t, isComplete)
	require.Equal(t, time.Minute, stopDuration.Round(time.Minute))
}
