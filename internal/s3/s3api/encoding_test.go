package s3api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func (f *fixture) addLargeBucketRecords() {
	require.NoError(f.t, f.backend.updateMap(func(m *cluster.Map) error {
		for index := range 1000 {
			name := fmt.Sprint("bucket-", index)
			m.Buckets[name] = &cluster.Bucket{Name: name}
		}
		m.Buckets["bucket-0"].LifecycleRules = []cluster.LifecycleRule{{ID: "rule", Prefix: strings.Repeat("p", 100<<10), ExpirationDays: 1}}
		return nil
	}))
}

func TestLargeResponsesFromTheMapWaitForMemoryBeforeTheyAreBuilt(t *testing.T) {
	runOverPipe(t, func(f *fixture, connection *rawConnection) {
		f.addLargeBucketRecords()
		getCode := func(target string) string {
			connection.writeRequest(f.newRequest("GET", target, ""), 0)
			return connection.readResponse().code
		}
		for _, target := range []string{"/", "/bucket-0?lifecycle"} {
			require.True(f.t, f.server.encodingMemory.TryAcquire(minDocumentMemoryBytes), "an earlier request has kept its reservation")
			require.Equal(f.t, "SlowDown", getCode(target))
			require.Empty(f.t, getCode("/photos?versioning"), "a small response does not wait")
			time.AfterFunc(maxEncodingWait/2, func() { f.server.encodingMemory.Release(minDocumentMemoryBytes) })
			require.Empty(f.t, getCode(target))
		}
	})
}

func TestStalledResponseRetainsNeitherEncodingMemoryNorTheMap(t *testing.T) {
	f := newFixture(t)
	f.addLargeBucketRecords()
	clusterMap := weak.Make(f.backend.GetMap())
	var requests sync.WaitGroup
	defer requests.Wait()
	writer := stalledWriter{httptest.NewRecorder(), make(chan int, 1), make(chan struct{})}
	defer close(writer.resumed)
	request := f.newRequest("GET", "/", "")
	request.Host = f.address
	requests.Go(func() { f.server.serveHTTP(writer, request) })
	require.Equal(t, http.StatusOK, <-writer.statuses)

	require.True(t, f.server.encodingMemory.TryAcquire(minDocumentMemoryBytes))
	f.addLargeBucketRecords()
	runtime.GC()
	require.True(t, clusterMap.Value() == nil, "the superseded map is still reachable")
}
