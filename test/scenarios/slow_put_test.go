package scenarios

import (
	"net/http"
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
