package scenarios

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Each round starts the write a little later, and two rounds in three kill the deleting node part of the way through.
func TestBucketDeletionNeverRemovesAnAcknowledgedWrite(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 4}, func(t *testing.T, f *fixture) {
		writer, deleter := f.GetMachine(0), f.GetMachine(1)
		callBucket := func(m *machine, method, target string) int {
			ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
			defer cancel()
			response, err := m.SendS3Request(ctx, simcluster.Request{Method: method, Target: target})
			if err != nil {
				return 0
			}
			return response.Status
		}
		outcomes := map[int]int{}
		for round := range 36 {
			bucket := fmt.Sprint("/race-", round)
			require.Equal(t, http.StatusOK, callBucket(deleter, http.MethodPut, bucket))
			require.Equal(t, http.StatusOK, callBucket(writer, http.MethodHead, bucket))
			var putStatus, deleteStatus int
			var requests sync.WaitGroup
			requests.Go(func() { deleteStatus = callBucket(deleter, http.MethodDelete, bucket) })
			requests.Go(func() {
				time.Sleep(time.Duration(round*round) * 20 * time.Microsecond)
				putStatus = callBucket(writer, http.MethodPut, bucket+"/key")
			})
			if round%3 != 0 {
				time.Sleep(time.Duration(round*7%36) * 600 * time.Microsecond)
				deleter.Kill()
			}
			requests.Wait()
			f.startMachines(deleter)
			outcomes[putStatus]++
			if putStatus == http.StatusOK {
				require.NotEqual(t, http.StatusNoContent, deleteStatus)
			}
			f.waitUntil("the deletion is finished or undone", 5*time.Minute, func() bool {
				status := callBucket(writer, http.MethodPut, bucket+"/later")
				return status == http.StatusOK || status == http.StatusNotFound
			})
			if putStatus == http.StatusOK {
				require.Equal(t, http.StatusOK, callBucket(deleter, http.MethodGet, bucket+"/key"))
			}
		}
		require.Positive(t, outcomes[http.StatusOK], "%v", outcomes)
		require.Positive(t, outcomes[http.StatusNotFound], "%v", outcomes)
	})
}
