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

const pausedUploadSize = 1 << 20

func configureLargeChunks(memoryBytes int64) simcluster.Config {
	return simcluster.Config{ChunkSize: pausedUploadSize, ConfigureNode: func(_ *machine, config *node.Config) { config.MemoryBytes = memoryBytes }}
}

// blockingReader is empty, and returns once it is closed.
type blockingReader chan struct{}

func (r blockingReader) Read([]byte) (int, error) {
	<-r
	return 0, io.EOF
}

// startPausedUpload sends most of one chunk. finish sends the remainder and returns the status.
func (f *fixture) startPausedUpload(m *machine, key string) (finish func() int) {
	body, pause, status := makeBody(pausedUploadSize), make(blockingReader), make(chan int, 1)
	f.SetInterceptor(func(next http.RoundTripper, request *http.Request) (*http.Response, error) {
		if request.ContentLength == pausedUploadSize {
			request.Body = io.NopCloser(io.MultiReader(io.LimitReader(request.Body, pausedUploadSize/4*3), pause, request.Body))
		}
		return next.RoundTrip(request)
	})
	go func() { status <- send(m, http.MethodPut, key, body).Status }()
	f.objects[key] = body
	return func() int {
		close(pause)
		return <-status
	}
}

func TestForwardedBodyIsDurableWhenAcknowledged(t *testing.T) {
	for _, restartCount := range []int{0, 1} {
		runScenario(t, configureLargeChunks(128<<20), func(t *testing.T, f *fixture) {
			leader, follower, last := f.getShardMachines()
			f.putObject(leader, "first", objectSize)
			finish := f.startPausedUpload(leader, "key")
			time.Sleep(50 * time.Millisecond)
			for range restartCount {
				follower.Kill()
				f.startMachines(follower)
			}
			last.Kill()
			require.Equal(t, http.StatusOK, finish())
			require.Equal(t, restartCount, f.getMetric(leader, "kavrel_gateway_resent_bodies_total"))
			follower.CutPower(0)
			leader.WipeBodies()
			f.startMachines(leader, follower, last)
			f.requireHealed()
			f.requireObjects(last)
		})
	}
}

func TestSpoolIsEmptyAfterAnUploadAndAfterACrash(t *testing.T) {
	runScenario(t, configureLargeChunks(16<<20), func(t *testing.T, f *fixture) {
		_, gateway, _ := f.getShardMachines()
		listSpoolFiles := func() []string { return gateway.GetDisks().Bodies.ListFiles(".spool") }
		finish := f.startPausedUpload(gateway, "stored")
		time.Sleep(time.Second)
		require.NotEmpty(t, listSpoolFiles())
		require.Equal(t, http.StatusOK, finish())
		time.Sleep(time.Minute)
		require.Empty(t, listSpoolFiles())

		finish = f.startPausedUpload(gateway, "lost")
		time.Sleep(time.Second)
		gateway.Kill()
		require.Zero(t, finish())
		require.NotEmpty(t, listSpoolFiles())
		f.startMachines(gateway)
		require.Empty(t, listSpoolFiles())
		f.objects["lost"] = nil
		f.requireHealed()
		f.requireObjects(gateway)
	})
}
