package scenarios

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Each round starts the retry a little later.
func TestOverlappingAttemptsOfABucketDeletionBothSucceed(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		for round := range 60 {
			f.newCall(http.MethodPut, "/other", "").requireAttempt(1, http.StatusOK)
			deletion := f.newCall(http.MethodDelete, "/other", "")
			statuses := async.Map([]int{1, 2}, func(number int) int {
				time.Sleep(time.Duration((number-1)*round) * 300 * time.Microsecond)
				return deletion.sendAttempt(number).Status
			})
			require.Equal(t, []int{http.StatusNoContent, http.StatusNoContent}, statuses, "round %d", round)
		}
	})
}

// Attempt 1 has a slow link. Each round sends attempt 2 a little later, while an object exists.
func TestNoAttemptDeletesABucketAfterBucketNotEmpty(t *testing.T) {
	const linkDelay = 50 * time.Millisecond
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		slow := f.AddMachine()
		f.startMachines(slow)
		f.requireHealed()
		conditions := simcluster.NormalConditions()
		conditions.Delay = linkDelay
		f.Network.SetConditions(conditions, slow.Name)
		refusalCount := 0
		for round := range 20 {
			bucket := fmt.Sprint("/race-", round)
			f.newCall(http.MethodPut, bucket, "").requireAttempt(1, http.StatusOK)
			deletion := f.newCall(http.MethodDelete, bucket, "", "Amz-Sdk-Request", "attempt=1")
			var firstAttempt sync.WaitGroup
			firstAttempt.Go(func() { _, _ = slow.SendS3Request(t.Context(), deletion.request) })
			time.Sleep(time.Duration(round) * linkDelay)
			f.newCall(http.MethodPut, bucket+"/key", "").sendAttempt(1)
			status := deletion.sendAttempt(2).Status
			f.newCall(http.MethodDelete, bucket+"/key", "").sendAttempt(1)
			if firstAttempt.Wait(); status == http.StatusConflict {
				refusalCount++
				f.newCall(http.MethodHead, bucket, "").requireAttempt(1, http.StatusOK)
			}
		}
		require.Positive(t, refusalCount)
	})
}
